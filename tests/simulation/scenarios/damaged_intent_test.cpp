// The stored state of a write that spans slices is corrupt on every pool replica.
#include <gtest/gtest.h>

#include <cerrno>

#include "simulation/scenarios/scenario.hpp"
#include "wire/io_messages.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

// The write starts in the middle of its anchor, so a payload block belongs to two data blocks.
constexpr uint64_t kAnchor = kBlock - 2;
constexpr uint64_t kTouchedBlockCount = 7;

// Leaves the write with its anchor's part applied, and only in the pool. Then corrupts the
// auxiliary block `auxiliary_index`, and destroys the coordinator.
void interrupt_and_corrupt(Scenario& scenario, uint32_t auxiliary_index) {
  scenario.write(0, kAnchor - 1, kTouchedBlockCount + 2);
  scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
  FrameTrap& trap = scenario.add_trap([](const Frame& frame) {
    return frame.header.type == MessageType::kPartRequest &&
           load_value<IoRequest>(frame.body.data()).offset == kNextBlock * kBlockSize;
  });
  scenario.get_host(0).submit(make_request(kWrite, scenario.volume,
                                           kAnchor * kBlockSize + kBlockSize / 2,
                                           (kTouchedBlockCount - 1) * kBlockSize));
  scenario.wait_for_trap(trap);
  for (const size_t index : {0, 1}) {
    scenario.get_replica(index).corrupt_stored_block(
        {scenario.volume.id, make_auxiliary_block(kAnchor, auxiliary_index)});
  }
  scenario.destroy_node(scenario.get_home());
}

TEST(DamagedIntent, CorruptPayloadBlockFailsOnlyTheBlocksThatItBelongsTo) {
  for (const uint32_t payload_index : {0, 2, 3, 5}) {
    SCOPED_TRACE(payload_index);
    run_scenario("mark_damaged_parts", [payload_index](Scenario& scenario) {
      const std::set<uint64_t> damaged_blocks{kAnchor + payload_index, kAnchor + payload_index + 1};
      for (const uint64_t block : damaged_blocks) {
        scenario.get_checker().allow_block_damage({scenario.volume.id, block});
      }
      interrupt_and_corrupt(scenario, kFirstPayloadIndex + payload_index);
      scenario.wait_for_requests();
      for (uint64_t block = kAnchor - 1; block <= kAnchor + kTouchedBlockCount; ++block) {
        scenario.wait_for(scenario.submit(1, kRead, block),
                          damaged_blocks.contains(block) ? EIO : 0);
      }
      scenario.write(1, *damaged_blocks.begin(), damaged_blocks.size());
      scenario.run_admin_request({.operation = AdminOperation::kResumeCluster});
      scenario.finish_scenario();
    });
  }
}

TEST(DamagedIntent, CorruptControlBlockIsALossInsteadOfAHang) {
  for (const uint32_t auxiliary_index : {kLockIndex, kIntentIndex}) {
    SCOPED_TRACE(auxiliary_index);
    run_scenario({}, [auxiliary_index](Scenario& scenario) {
      scenario.get_checker().allow_pool_loss(scenario.get_key());
      interrupt_and_corrupt(scenario, auxiliary_index);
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
