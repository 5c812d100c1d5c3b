// Parts and forwarded requests get no tickets, and must not starve beside smaller ones.
#include <gtest/gtest.h>

#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

constexpr uint32_t kSmallWriterCount = 40;
constexpr uint64_t kSmallWriteBlockCount = 16;

// A shard then has 1 MiB for parts, and 1.125 MiB for forwarded requests.
ClusterOptions make_peer_admission_options() {
  ClusterOptions options = make_scenario_options();
  options.controller_count = 4;
  options.host_count = kSmallWriterCount + 1;
  options.shard_cache_size = size_t{64} << 20;
  options.controller.memory_divisor = 32;
  options.client = {};
  return options;
}

// Returns the first block of an extent that has the home `node`, and follows one that has not.
uint64_t find_extent_after_other_home(Scenario& scenario, const SimulatedNode& node) {
  uint64_t block = kBlocksPerExtent;
  while (&scenario.get_home(block) != &node || &scenario.get_home(block - 1) == &node) {
    block += kBlocksPerExtent;
  }
  return block;
}

enum class PeerRequestKind : uint8_t { kPart, kForwarded };

// Host 0 writes `block_count` blocks at one home, while the other hosts keep its class full.
void write_beside_small_writes(Scenario& scenario, PeerRequestKind kind, uint64_t block_count,
                               size_t other_writer_count = kSmallWriterCount,
                               uint64_t other_block_count = kSmallWriteBlockCount) {
  SimulatedNode& home = scenario.get_home();
  // The writes of one volume would all commit together, and leave the class empty.
  std::vector<std::pair<Volume, uint64_t>> extents;
  while (extents.size() <= kSmallWriterCount) {
    scenario.use_new_volume(WritePolicy::kWriteBack);
    extents.emplace_back(scenario.volume, find_extent_after_other_home(scenario, home));
  }
  if (kind == PeerRequestKind::kForwarded) {
    for (const SimulatedHost& host : scenario.get_hosts()) {
      scenario.get_network().block(host.get_name(), home.get_host());
    }
  }
  const auto submit_write = [&](size_t host_index, uint64_t count) {
    const uint64_t anchor_count = kind == PeerRequestKind::kPart ? 1 : 0;
    scenario.volume = extents[host_index].first;
    return scenario.submit_fua_write(host_index, extents[host_index].second - anchor_count,
                                     count + anchor_count);
  };
  for (size_t index = 0; index <= kSmallWriterCount; ++index) submit_write(index, 1);
  scenario.wait_for_requests();
  // A FUA write keeps its memory until the pool has it.
  for (SimulatedNode& node : scenario.get_nodes()) {
    if (!node.is_controller()) node.get_disks().front().get_options() = {5ms, 20ms};
  }
  RequestPointer large_write;
  for (Duration time{0}; !large_write || !large_write->is_complete; time += 1ms) {
    for (size_t index = 1; index <= other_writer_count; ++index) {
      if (time < index * 3ms || !scenario.get_host(index).get_pending_requests().empty()) continue;
      submit_write(index, other_block_count);
    }
    if (time == 300ms) large_write = submit_write(0, block_count);
    Scenario::require(time < 3s, "the large write within 2.7 s");
    scenario.run_for(1ms);
  }
  scenario.finish_scenario();
}

// Just below half of either class.
constexpr uint64_t kLargeWriteBlockCount = kBlocksPerExtent / 2 - 8;

TEST(PeerAdmission, LargePartDoesNotStarve) {
  const auto script = [](Scenario& scenario) {
    write_beside_small_writes(scenario, PeerRequestKind::kPart, kLargeWriteBlockCount);
  };
  run_scenario({}, script, make_peer_admission_options());
}

TEST(PeerAdmission, LargeForwardedWriteDoesNotStarve) {
  const auto script = [](Scenario& scenario) {
    write_beside_small_writes(scenario, PeerRequestKind::kForwarded, kLargeWriteBlockCount);
  };
  run_scenario({}, script, make_peer_admission_options());
  EXPECT_EQ(run_script(script, make_peer_admission_options(), 1, "admit_oldest_peer_request"),
            "script: expected the large write within 2.7 s");
}

TEST(PeerAdmission, ForwardedWriteOfMoreThanHalfItsClassDoesNotStarve) {
  const auto script = [](Scenario& scenario) {
    write_beside_small_writes(scenario, PeerRequestKind::kForwarded, kBlocksPerExtent);
  };
  run_scenario({}, script, make_peer_admission_options());
  EXPECT_EQ(
      run_script(script, make_peer_admission_options(), 1, "leave_memory_for_largest_request"),
      "script: expected the large write within 2.7 s");
}

// Each write of the other host finds the class empty.
TEST(PeerAdmission, ForwardedWriteDoesNotStarveBesideOnesThatFillItsClass) {
  const auto script = [](Scenario& scenario) {
    write_beside_small_writes(scenario, PeerRequestKind::kForwarded, kBlocksPerExtent, 1,
                              kBlocksPerExtent);
  };
  run_scenario({}, script, make_peer_admission_options());
  // Without the rule, a retry is admitted only if it arrives between two of those writes, which
  // happens in about half of the seeds.
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    const std::string failure =
        run_script(script, make_peer_admission_options(), seed, "keep_empty_class_for_oldest");
    if (failure.empty()) continue;
    EXPECT_EQ(failure, "script: expected the large write within 2.7 s");
    EXPECT_EQ(run_script(script, make_peer_admission_options(), seed), "");
    return;
  }
  ADD_FAILURE() << "the large write did not starve without the rule";
}

}  // namespace
}  // namespace symblock::simulation
