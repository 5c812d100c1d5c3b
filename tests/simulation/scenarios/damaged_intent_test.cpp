// The stored state of a write that spans slices is corrupt on every pool replica.
#include <gtest/gtest.h>

#include <cerrno>

#include "simulation/scenarios/part_frames.hpp"
#include "simulation/scenarios/scenario.hpp"
#include "wire/io_messages.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

// The write starts in the middle of its anchor, so a payload block belongs to two data blocks.
constexpr uint64_t kAnchor = kBlock - 2;
constexpr uint64_t kTouchedBlockCount = 7;

// Leaves the write with its anchor's part applied, and only in the pool. Then corrupts
// `auxiliary_block`, and destroys the coordinator.
void interrupt_and_corrupt(Scenario& scenario, uint64_t auxiliary_block) {
  scenario.write(0, kAnchor - 1, kTouchedBlockCount + 2);
  scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
  FrameTrap& trap = scenario.add_trap(match_part_at(PartOperation::kLockAndApply, kNextBlock));
  scenario.get_host(0).submit(make_request(kWrite, scenario.volume,
                                           kAnchor * kBlockSize + kBlockSize / 2,
                                           (kTouchedBlockCount - 1) * kBlockSize));
  scenario.wait_for_trap(trap);
  const auto map = scenario.get_map();
  for (const auto& replica : map->get_base_slice(scenario.get_key(auxiliary_block)).pool_replicas) {
    scenario.get_node(replica.shard).corrupt_stored_block({scenario.volume.id, auxiliary_block});
  }
  SimulatedNode& caching_home = scenario.get_home(auxiliary_block);
  if (&caching_home != &scenario.get_home()) scenario.destroy_node(caching_home);
  scenario.destroy_node(scenario.get_home());
}

void check_corrupt_payload(uint64_t auxiliary_block, const std::set<uint64_t>& damaged_blocks) {
  run_scenario("mark_damaged_parts", [&](Scenario& scenario) {
    for (const uint64_t block : damaged_blocks) {
      scenario.get_checker().allow_block_damage({scenario.volume.id, block});
    }
    interrupt_and_corrupt(scenario, auxiliary_block);
    scenario.wait_for_requests();
    for (uint64_t block = kAnchor - 1; block <= kAnchor + kTouchedBlockCount; ++block) {
      scenario.wait_for(scenario.submit(1, kRead, block), damaged_blocks.contains(block) ? EIO : 0);
    }
    scenario.write(1, *damaged_blocks.begin(), damaged_blocks.size());
    scenario.run_admin_request({.operation = AdminOperation::kResumeCluster});
    scenario.finish_scenario();
  });
}

void check_corrupt_anchor_payload(uint32_t payload_index) {
  SCOPED_TRACE(payload_index);
  check_corrupt_payload(make_auxiliary_block(kAnchor, kFirstPayloadIndex + payload_index),
                        {kAnchor + payload_index, kAnchor + payload_index + 1});
}

TEST(DamagedIntent, CorruptPayloadBlockFailsOnlyTheBlocksThatItBelongsTo) {
  run_with_unstaged_writes([] {
    for (const uint32_t payload_index : {0, 2, 3, 5}) check_corrupt_anchor_payload(payload_index);
  });
  check_corrupt_anchor_payload(0);
  check_corrupt_payload(make_auxiliary_block(kAnchor, kFirstPayloadIndex + 2), {kBlock});
  for (const uint32_t index : {0, 3}) {
    check_corrupt_payload(make_auxiliary_block(kNextBlock, kFirstStagedIndex + index),
                          {kNextBlock + index});
  }
}

TEST(DamagedIntent, CorruptControlBlockIsALossInsteadOfAHang) {
  for (const uint32_t auxiliary_index : {kLockIndex, kIntentIndex}) {
    SCOPED_TRACE(auxiliary_index);
    run_scenario({}, [auxiliary_index](Scenario& scenario) {
      scenario.get_checker().allow_pool_loss(scenario.get_key());
      interrupt_and_corrupt(scenario, make_auxiliary_block(kAnchor, auxiliary_index));
      scenario.wait_for(scenario.submit(1, kRead), EIO);
      scenario.wait_for_requests();
      scenario.restore_volume(scenario.volume);
      scenario.run_admin_request({.operation = AdminOperation::kResumeCluster});
      scenario.finish_scenario();
    });
  }
}

}  // namespace
}  // namespace symblock::simulation
