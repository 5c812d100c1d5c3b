// What a cluster of an earlier release leaves behind.
#include <gtest/gtest.h>

#include "map/map_format.hpp"
#include "simulation/scenarios/part_frames.hpp"

namespace symblock::simulation {
namespace {

// Formats up to 3 have no cluster_version, so it has its default.
ClusterMap make_earlier_genesis_map() {
  const ByteVector genesis = encode_genesis_map(1, 2).value();
  ByteSpan update = genesis;
  ClusterMap map = *apply_map_change(nullptr, consume_map_change(update).value()).value();
  map.settings.cluster_version = kFirstClusterVersion;
  return map;
}

TEST(Upgrade, OnlyAnEarlierFormatMayHaveUnstagedWrites) {
  const ByteVector bytes = encode_map_snapshot(make_earlier_genesis_map());
  ByteSpan update = bytes;
  EncodedMapChange change = consume_map_change(update).value();
  for (const uint32_t format_version : {1, 2, 3}) {
    change.header.format_version = format_version;
    EXPECT_EQ(apply_map_change(nullptr, change).value()->settings.may_have_unstaged_writes,
              format_version < 3);
  }
}

// A stopped cluster still takes writes.
TEST(Upgrade, StoppedClusterOfAnEarlierFormatMayHaveUnstagedWrites) {
  ClusterMap map = make_earlier_genesis_map();
  map.settings.is_stopping = true;
  const ByteVector bytes = encode_map_snapshot(map);
  ByteSpan update = bytes;
  EncodedMapChange change = consume_map_change(update).value();
  change.header.format_version = 2;
  EXPECT_TRUE(apply_map_change(nullptr, change).value()->settings.may_have_unstaged_writes);
}

TEST(Upgrade, UnstagedWriteDoesNotReplaceANewerWrite) {
  const auto script = [](Scenario& scenario) {
    FrameTrap& trap = scenario.add_trap(match_part_at(PartOperation::kLockAndApply, kNextBlock));
    scenario.submit(0, RequestType::kWrite, kBlock, 2);
    scenario.wait_for_trap(trap);
    scenario.propose([](MapEditor& editor) {
      editor.edit_settings().may_have_unstaged_writes = true;
      return Result<void>();
    });
    scenario.wait_until("the home has the flag", [&] {
      return scenario.get_home(kNextBlock).get_map()->settings.may_have_unstaged_writes;
    });

    const RequestPointer write = scenario.submit(1, RequestType::kWrite, kNextBlock);
    scenario.run_for(2 * kShortDelay);
    scenario.release_trap(trap);
    scenario.wait_for(write);
    scenario.run_for(kShortDelay);
    const RequestPointer read = scenario.submit(1, RequestType::kRead, kNextBlock);
    scenario.wait_for(read);
    // The history checker lets a write take effect for as long as it is pending.
    if (read->data != write->data) throw SimulationFailure("an old write replaced a newer one");
    scenario.finish_scenario();
  };
  run_with_unstaged_writes([&] { run_scenario("await_unstaged_writes", script); });
}

}  // namespace
}  // namespace symblock::simulation
