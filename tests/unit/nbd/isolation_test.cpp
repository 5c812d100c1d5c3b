// The NBD port of a controller that is cut off, and so stays up in its own map.
#include "unit/nbd/nbd_fixture.hpp"

namespace symblock::nbd {
namespace {

struct ConfirmationOwner {
  MapConfirmation confirmation;
};

class NbdIsolationTest : protected ConfirmationOwner, public NbdFixture {};

TEST_F(NbdIsolationTest, ClosesItsConnectionsAndServesAgainAfterward) {
  options.map_confirmation = &confirmation;
  RawClient& client = open_export();
  confirmation.set_isolated(true);
  world.run_for(std::chrono::seconds(1));
  EXPECT_TRUE(client.wait_for_close());
  confirmation.set_isolated(false);
  RawClient& next_client = open_export();
  next_client.send_command(kCommandTrim, 0, kBlockSize);
  EXPECT_EQ(next_client.receive_simple_error(), 0U);
}

}  // namespace
}  // namespace symblock::nbd
