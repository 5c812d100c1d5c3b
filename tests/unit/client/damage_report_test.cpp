#include "map/write_damage.hpp"
#include "unit/client/client_fixture.hpp"

namespace symblock {
namespace {

using DamageReportTest = ClientFixture;

TEST_F(DamageReportTest, EachHandleOfOneMapVersionFailsAFlush) {
  volume.open_version = cluster.get_map()->version;
  cluster.edit_map([&](MapEditor& editor) {
    EXPECT_TRUE(make_damage_transition(volume.id, volume.open_version, true)(editor));
  });
  for (const int expected_error : {EIO, 0}) {
    for (const uint64_t handle_id : {1, 2}) {
      volume.handle_id = handle_id;
      EXPECT_EQ(wait_for_completion(submit(RequestType::kFlush, 0, 0)), expected_error);
    }
  }
}

}  // namespace
}  // namespace symblock
