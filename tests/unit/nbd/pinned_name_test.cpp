#include "map/pinned_name.hpp"
#include "base/test_hooks.hpp"
#include "unit/nbd/nbd_fixture.hpp"

namespace symblock::nbd {
namespace {

class PinnedNameTest : public NbdFixture {
 protected:
  void TearDown() override { test_hooks.disabled_rule = {}; }

  // Sends a write whose server learns only from the challenge that it is superseded.
  RawClient& write_after_supersession(bool has_written) {
    cluster.is_announcing = false;
    RawClient& client = start_negotiation();
    const MapPointer map = cluster.get_map();
    const std::string name = format_pinned_name(*map, *map->find_volume(volume_id), map->version);
    EXPECT_EQ(client.exchange_go(name).back().type, kReplyAck);
    if (has_written) {
      client.send_command(kCommandWrite, kBlockSize, 512, std::string(512, 'a'));
      EXPECT_EQ(client.receive_simple_error(), 0U);
    }
    world.run_for(std::chrono::seconds(1));
    cluster.choose_status = [this](fake::ReceivedRequest& request) -> std::optional<IoStatus> {
      if (request.confirmation_count != 0) return IoStatus::kOk;
      cluster.challenge(request);
      return std::nullopt;
    };
    cluster.edit_map([](MapEditor& editor) {
      Attachment attachment = editor.get_map().attachments->begin()->second;
      attachment.is_superseded = true;
      editor.put_attachment(attachment);
    });
    client.send_command(kCommandWrite, 0, 512, std::string(512, 'a'));
    return client;
  }
};

TEST_F(PinnedNameTest, SupersededConnectionConfirmsNoChallenge) {
  EXPECT_EQ(write_after_supersession(true).receive_simple_error(), uint32_t{EPERM});
  EXPECT_EQ(cluster.read_bytes(volume_id, 0, 512)[0], std::byte{0});
}

TEST_F(PinnedNameTest, SupersededConnectionConfirmsByItsOldMapWithoutTheRule) {
  test_hooks.disabled_rule = "client.challenge_awaits_map";
  EXPECT_EQ(write_after_supersession(true).receive_simple_error(), 0U);
}

// Its client reconnects, as the destination of a migration does after its source has.
TEST_F(PinnedNameTest, SupersededConnectionThatHasNotWrittenIsClosed) {
  EXPECT_TRUE(write_after_supersession(false).wait_for_close());
  EXPECT_EQ(cluster.read_bytes(volume_id, 0, 512)[0], std::byte{0});
}

}  // namespace
}  // namespace symblock::nbd
