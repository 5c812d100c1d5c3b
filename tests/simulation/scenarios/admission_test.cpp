// A shard admits requests within a bound on its memory, and the rest waits in the hosts.
#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "base/test_hooks.hpp"
#include "simulation/scenarios/part_frames.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

// The limits are then 1 MiB for bulk writes, and 256 KiB for small ones and for each kind of read.
constexpr uint32_t kMemoryDivisor = 64;
constexpr uint64_t kBulkWriteLimit = 1 << 20;
constexpr uint64_t kBulkReadLimit = 256 << 10;
constexpr uint64_t kShortReplyAllowance = 32 << 10;
constexpr uint32_t kBulkBlockCount = 32;

ClusterOptions make_admission_options(uint32_t host_count) {
  ClusterOptions options = make_scenario_options();
  options.host_count = host_count;
  options.shard_cache_size = size_t{8} << 20;
  options.controller.memory_divisor = kMemoryDivisor;
  options.client = {};
  return options;
}

// Returns the first blocks of `count` extents of the volume that have the home `node`.
std::vector<uint64_t> list_extents(Scenario& scenario, const SimulatedNode& node, size_t count) {
  std::vector<uint64_t> blocks;
  for (uint64_t block = 0; blocks.size() < count; block += kBlocksPerExtent) {
    if (&scenario.get_home(block) == &node) blocks.push_back(block);
  }
  return blocks;
}

// Returns the highest admitted_bytes of `node` until `condition` is true.
uint64_t measure_peak_bytes(Scenario& scenario, const SimulatedNode& node,
                            const std::function<bool()>& condition) {
  uint64_t peak_bytes = 0;
  scenario.poll_until("the requests complete", [&] {
    peak_bytes = std::max<uint64_t>(peak_bytes, node.get_metrics()[0].admitted_bytes);
    return condition();
  });
  return peak_bytes;
}

bool are_hosts_idle(Scenario& scenario) {
  return std::ranges::all_of(scenario.get_hosts(), [](const SimulatedHost& host) {
    return host.get_pending_requests().empty();
  });
}

void expect_failure_without(std::string_view rule, const std::function<void(Scenario&)>& script,
                            const ClusterOptions& options, const std::string& expected_failure) {
  EXPECT_EQ(run_script(script, options, 1), "");
  EXPECT_EQ(run_script(script, options, 1, rule), expected_failure);
}

// A slow network leaves the frames incomplete for most of the time.
TEST(Admission, WritesOfManyHostsStayWithinTheBoundAndAreSentAboutOnce) {
  constexpr uint32_t kHostCount = 16;
  constexpr uint32_t kQueueDepth = 8;
  uint64_t payload_count = 0;
  uint64_t request_count = 0;
  const auto script = [&](Scenario& scenario) {
    SimulatedNode& home = scenario.get_home();
    const std::vector<uint64_t> blocks = list_extents(scenario, home, kHostCount);
    for (const SimulatedHost& host : scenario.get_hosts()) {
      scenario.get_network().set_link_speed(host.get_name(), {}, 4 << 20);
    }
    payload_count = request_count = 0;
    scenario.add_trap([&](const Frame& frame) {
      if (frame.header.type != MessageType::kIoRequest ||
          load_value<IoRequest>(frame.body.data()).operation != IoOperation::kWrite) {
        return false;
      }
      ++request_count;
      if (frame.body.size() > kBlockSize) ++payload_count;
      return false;
    });
    for (uint32_t index = 0; index < kHostCount * kQueueDepth; ++index) {
      scenario.submit(index % kHostCount, RequestType::kWrite,
                      blocks[index % kHostCount] + index / kHostCount * kBulkBlockCount,
                      kBulkBlockCount);
    }
    const uint64_t peak_bytes =
        measure_peak_bytes(scenario, home, [&] { return are_hosts_idle(scenario); });
    Scenario::require(peak_bytes >= kBulkWriteLimit, "that the writes reach the bound");
    Scenario::require(peak_bytes <= kBulkWriteLimit + kShortReplyAllowance,
                      "no more than the bound");
    scenario.finish_scenario();
  };
  const ClusterOptions options = make_admission_options(kHostCount);
  EXPECT_EQ(run_script(script, options, 1, "bound_memory"),
            "script: expected no more than the bound");
  const uint64_t unbounded_count = payload_count;
  EXPECT_EQ(run_script(script, options, 1), "");
  // Only the writes that a host sends before its first reply may be discarded.
  EXPECT_LE(payload_count, unbounded_count + 3 * kHostCount);
  EXPECT_LE(request_count, 2 * payload_count);
}

// Each host stops once it has sent its reads, and so takes neither its replies nor its turn.
TEST(Admission, StoppedReadersStayWithinTheBoundAndDelayOthersOnlyOnce) {
  constexpr uint32_t kHostCount = 16;
  const auto script = [](Scenario& scenario) {
    SimulatedNode& home = scenario.get_home();
    const uint64_t block = list_extents(scenario, home, 1).front();
    scenario.get_network().get_options().socket_buffer_size = kBlockSize;
    for (uint32_t index = 0; index < kHostCount; ++index) {
      scenario.wait_for(scenario.submit(index, RequestType::kRead, block, kBulkBlockCount));
    }
    for (uint32_t index = 1; index < kHostCount; ++index) {
      FrameTrap& trap = scenario.add_trap(
          match_frames(MessageType::kIoRequest, scenario.get_host(index).get_name()));
      scenario.submit(index, RequestType::kRead, block, kBulkBlockCount);
      scenario.wait_for_trap(trap);
      scenario.get_host(index).get_process().set_paused(true);
      scenario.release_trap(trap);
    }
    scenario.run_for(50ms);
    const Timestamp deadline = scenario.get_world().get_time() + 1500ms;
    const RequestPointer read = scenario.submit(0, RequestType::kRead, block, kBulkBlockCount);
    const uint64_t peak_bytes = measure_peak_bytes(scenario, home, [&] {
      return read->is_complete || scenario.get_world().get_time() >= deadline;
    });
    Scenario::require(peak_bytes <= kBulkReadLimit + kShortReplyAllowance,
                      "no more than the bound");
    Scenario::require(read->is_complete, "the read within 1.5 s");
    for (SimulatedHost& host : scenario.get_hosts()) host.get_process().set_paused(false);
    scenario.finish_scenario();
  };
  const ClusterOptions options = make_admission_options(kHostCount);
  expect_failure_without("bound_memory", script, options,
                         "script: expected no more than the bound");
  for (const std::string_view rule : {"close_stalled_transfers", "skip_silent_hosts"}) {
    EXPECT_EQ(run_script(script, options, 1, rule), "script: expected the read within 1.5 s");
  }
}

TEST(Admission, WritesThatWaitForThePoolLeaveMemoryToOtherVolumes) {
  constexpr uint32_t kHostCount = 8;
  ClusterOptions options = make_admission_options(kHostCount);
  options.pool_count = 2;
  const auto script = [](Scenario& scenario) {
    SimulatedNode& home = scenario.get_home();
    const Volume other_volume = scenario.volume;
    scenario.write(0);
    scenario.use_new_volume(WritePolicy::kWriteBack);
    const std::vector<uint64_t> blocks = list_extents(scenario, home, kHostCount);
    SimulatedNode& replica = scenario.get_node("pool-1");
    replica.get_process().set_paused(true);
    scenario.wait_for_eviction(replica);
    scenario.refresh_host_maps();
    for (uint32_t index = 0; index < kHostCount * 16; ++index) {
      scenario.submit_fua_write(index % kHostCount, blocks[index % kHostCount] + index);
    }
    scenario.run_for(kShortDelay);
    scenario.volume = other_volume;
    const Timestamp deadline = scenario.get_world().get_time() + 3s;
    uint64_t write_count = 0;
    for (; scenario.get_world().get_time() < deadline; ++write_count) {
      const RequestPointer write = scenario.submit(0, RequestType::kWrite);
      Scenario::require(scenario.run_until([&] { return write->is_complete; }, 200ms),
                        "each write within 200 ms");
      scenario.run_for(10ms);
    }
    Scenario::require(write_count >= 200, "that most writes do not wait");
    scenario.finish_scenario();
  };
  expect_failure_without("return_stalled_requests", script, options,
                         "script: expected each write within 200 ms");
}

constexpr const char* kOtherWriteDescription = "the other volume's write within 500 ms";

// `start_writes` leaves a bulk write waiting for a node, at the home of kBlock in a new volume with
// `policy`. A write of another volume then needs all of that shard's memory for bulk writes.
void write_beside_blocked_write(WritePolicy policy,
                                const std::function<void(Scenario&)>& start_writes,
                                Scenario& scenario) {
  scenario.use_new_volume(WritePolicy::kWriteBack);
  const Volume other_volume = scenario.volume;
  scenario.use_new_volume(policy);
  start_writes(scenario);
  const SimulatedNode& home = scenario.get_home();
  scenario.run_for(kShortDelay);
  Scenario::require(!scenario.get_host(0).get_pending_requests().empty(), "a blocked write");
  scenario.volume = other_volume;
  uint64_t block = 0;
  while (!scenario.get_slice(block).mirror || &scenario.get_home(block) != &home) {
    block += kBlocksPerExtent;
  }
  const RequestPointer write = scenario.submit(1, RequestType::kWrite, block, kBlocksPerExtent);
  Scenario::require(scenario.run_until([&] { return write->is_complete; }, 500ms),
                    kOtherWriteDescription);
  for (SimulatedNode& node : scenario.get_nodes()) {
    for (Disk& disk : node.get_disks()) disk.get_options().stalled_operations = 0;
  }
  scenario.finish_scenario();
}

void expect_memory_beside_blocked_writes(std::string_view rule, WritePolicy policy,
                                         const std::function<void(Scenario&)>& start_writes,
                                         uint32_t controller_count = 3) {
  ClusterOptions options = make_admission_options(2);
  options.pool_count = 2;
  options.controller_count = controller_count;
  const auto script = std::bind_front(write_beside_blocked_write, policy, start_writes);
  run_scenario({}, script, options);
  EXPECT_EQ(run_script(script, options, 1, rule),
            fmt::format("script: expected {}", kOtherWriteDescription));
}

// Kills a pool node while a write of host 0 is in transit to it.
void kill_replica_during_write(Scenario& scenario, uint64_t block, uint64_t block_count,
                               bool is_fua) {
  SimulatedNode& replica = scenario.get_node("pool-1");
  FrameTrap& trap =
      scenario.add_trap(match_frames(MessageType::kPoolWrite, {}, replica.get_host()));
  if (is_fua) {
    scenario.submit_fua_write(0, block, block_count);
  } else {
    scenario.submit(0, RequestType::kWrite, block, block_count);
  }
  scenario.wait_for_trap(trap);
  replica.kill();
  scenario.wait_for_eviction(replica);
  scenario.release_trap(trap);
}

TEST(Admission, FuaWriteThatWaitsForItsFlushLeavesMemoryToOtherVolumes) {
  expect_memory_beside_blocked_writes(
      "charge_fua_flush_as_flush", WritePolicy::kWriteBack,
      [](Scenario& scenario) { kill_replica_during_write(scenario, 0, kBulkBlockCount, true); });
}

TEST(Admission, LoggedWriteThatWaitsForThePoolLeavesMemoryToOtherVolumes) {
  expect_memory_beside_blocked_writes(
      "release_blocked_writes", WritePolicy::kWriteThrough,
      [](Scenario& scenario) { kill_replica_during_write(scenario, 0, kBulkBlockCount, false); });
}

TEST(Admission, WriteAcrossSlicesThatWaitsForThePoolLeavesMemoryToOtherVolumes) {
  expect_memory_beside_blocked_writes(
      "release_blocked_writes", WritePolicy::kWriteThrough, [](Scenario& scenario) {
        kill_replica_during_write(scenario, kBlock, kBulkBlockCount, false);
      });
}

TEST(Admission, WriteIntoAnOfflineSliceLeavesMemoryToOtherVolumes) {
  const auto start_write = [](Scenario& scenario) {
    while (scenario.get_slice(kNextBlock).mirror->shard == scenario.get_slice().home->shard) {
      scenario.use_new_volume(WritePolicy::kWriteBack);
    }
    scenario.write(0, kNextBlock);
    const Slice slice = scenario.get_slice(kNextBlock);
    scenario.get_node(slice.home->shard).kill();
    scenario.get_node(slice.mirror->shard).kill();
    scenario.wait_until("the slice is offline",
                        [&] { return !scenario.get_slice(kNextBlock).home; });
    scenario.run_for(10 * kFailureTimeout);
    scenario.submit(0, RequestType::kWrite, kBlock, kBulkBlockCount);
  };
  expect_memory_beside_blocked_writes("release_blocked_writes", WritePolicy::kWriteBack,
                                      start_write, 6);
}

void stall_all_disks(Scenario& scenario, uint32_t operations) {
  for (SimulatedNode& node : scenario.get_nodes()) {
    for (Disk& disk : node.get_disks()) disk.get_options().stalled_operations = operations;
  }
}

TEST(Admission, WriteThatWaitsForStalledDisksLeavesMemoryToOtherVolumes) {
  const auto start_write = [](Scenario& scenario) {
    stall_all_disks(scenario, kDiskSync);
    scenario.submit_fua_write(0, 0, kBulkBlockCount);
  };
  const auto script =
      std::bind_front(write_beside_blocked_write, WritePolicy::kWriteBack, start_write);
  ClusterOptions options = make_admission_options(2);
  run_scenario({}, script, options);
  EXPECT_EQ(run_script(script, options, 1, "mark_overdue_operations"),
            fmt::format("script: expected {}", kOtherWriteDescription));
  options.controller.memory_divisor = 1;
  EXPECT_EQ(run_script(script, options, 1), "");
}

TEST(Admission, WriteAcrossSlicesThatWaitsForStalledDisksLeavesMemoryToOtherVolumes) {
  expect_memory_beside_blocked_writes(
      "mark_overdue_operations", WritePolicy::kWriteThrough, [](Scenario& scenario) {
        stall_all_disks(scenario, kDiskSync);
        scenario.submit(0, RequestType::kWrite, kBlock, kBulkBlockCount);
      });
}

// The memory that the first writes release must not admit ever more copies into the connections.
TEST(Admission, StalledDisksGetNoWritesBeyondTheBound) {
  constexpr uint32_t kHostCount = 8;
  const auto script = [](Scenario& scenario) {
    SimulatedNode& home = scenario.get_home();
    const std::vector<uint64_t> blocks = list_extents(scenario, home, kHostCount);
    const auto sent_bytes = std::make_shared<uint64_t>(0);
    scenario.add_trap([sent_bytes, is_write = match_frames(MessageType::kPoolWrite,
                                                           home.get_host())](const Frame& frame) {
      if (is_write(frame)) *sent_bytes += frame.body.size();
      return false;
    });
    stall_all_disks(scenario, kDiskSync);
    for (uint32_t index = 0; index < kHostCount * 8; ++index) {
      scenario.submit_fua_write(index % kHostCount,
                                blocks[index % kHostCount] + index / kHostCount * kBulkBlockCount,
                                kBulkBlockCount);
    }
    scenario.run_for(3s);
    Scenario::require(*sent_bytes >= kBulkWriteLimit, "writes to the pool");
    Scenario::require(*sent_bytes <= 2 * kBulkWriteLimit + kShortReplyAllowance,
                      "at most two copies of the bound");
    stall_all_disks(scenario, 0);
    scenario.finish_scenario();
  };
  ClusterOptions options = make_admission_options(kHostCount);
  options.pool_count = 2;
  options.shard_cache_size = size_t{32} << 20;
  EXPECT_EQ(run_script(script, options, 1), "");
}

// Reads of uncached blocks, or writes that read their edge blocks, fill their class.
TEST(Admission, RequestsThatReadFromStalledDisksLeaveMemoryToOtherVolumes) {
  const auto script = [](RequestType type, Scenario& scenario) {
    SimulatedNode& home = scenario.get_home();
    const Volume other_volume = scenario.volume;
    const uint64_t other_block = list_extents(scenario, home, 1).front();
    scenario.wait_for(scenario.submit(1, RequestType::kWrite, other_block, kBulkBlockCount));
    scenario.use_new_volume(WritePolicy::kWriteBack);
    const uint64_t block = list_extents(scenario, home, 1).front();
    scenario.write(0, block + kBlocksPerExtent - 1);
    FrameTrap& trap = scenario.add_trap(match_frames(MessageType::kPoolRead, home.get_host()));
    const uint64_t limit = type == RequestType::kRead ? kBulkReadLimit : kBulkWriteLimit;
    scenario.get_host(0).submit(
        make_request(type, scenario.volume, block * kBlockSize + kSectorSize, limit - kBlockSize));
    scenario.wait_for_trap(trap);
    scenario.volume = other_volume;
    const RequestPointer request = scenario.submit(1, type, other_block, kBulkBlockCount);
    Scenario::require(scenario.run_until([&] { return request->is_complete; }, 500ms),
                      "the other volume's request within 500 ms");
    scenario.release_trap(trap);
    scenario.finish_scenario();
  };
  ClusterOptions options = make_admission_options(2);
  options.control.failure_timeout = options.controller.failure_timeout = 2s;
  for (const RequestType type : {RequestType::kRead, RequestType::kWrite}) {
    expect_failure_without("release_fetching_requests", std::bind_front(script, type), options,
                           "script: expected the other volume's request within 500 ms");
  }
}

TEST(Admission, WriteThatNeedsAllMemoryIsNotOvertakenForEver) {
  constexpr uint32_t kHostCount = 6;
  const auto script = [](Scenario& scenario) {
    const std::vector<uint64_t> blocks = list_extents(scenario, scenario.get_home(), kHostCount);
    // The writes hold their memory until a mirror has answered.
    Duration delay = 5ms;
    for (const SimulatedNode& node : scenario.get_nodes()) {
      if (!node.is_controller() || &node == &scenario.get_home()) continue;
      scenario.get_network().set_link_speed(node.get_host(), delay += 2ms, 0);
    }
    RequestPointer large_write;
    for (Duration time{0}; time < 500ms; time += 1ms) {
      for (uint32_t index = 1; index < kHostCount; ++index) {
        if (time < index * 3ms || !scenario.get_host(index).get_pending_requests().empty())
          continue;
        scenario.submit(index, RequestType::kWrite, blocks[index], kBulkBlockCount);
      }
      if (time == 100ms) {
        large_write = scenario.submit(0, RequestType::kWrite, blocks[0], kBlocksPerExtent);
      }
      scenario.run_for(1ms);
    }
    Scenario::require(large_write->is_complete, "the large write within 400 ms");
    scenario.finish_scenario();
  };
  expect_failure_without("admit_in_turn", script, make_admission_options(kHostCount),
                         "script: expected the large write within 400 ms");
}

// Each write has parts in the extents in which the next two start, and one part fills a shard.
TEST(Admission, PartsThatWaitForALockLeaveMemoryToItsHolder) {
  ClusterOptions options = make_admission_options(6);
  options.controller_count = 2;
  options.shard_cache_size = size_t{64} << 20;
  options.controller.memory_divisor = 4096;
  const auto script = [](Scenario& scenario) {
    for (size_t index = 0; index < 6; ++index) {
      scenario.submit(index, RequestType::kWrite, index * kBlocksPerExtent + kBlock,
                      kBlocksPerExtent + 3);
    }
    scenario.finish_scenario();
  };
  run_scenario("return_waiting_parts", script, options, RuleKind::kLiveness);
}

// The waiting part takes less than half of the memory for parts, and the holder's needs all of it.
TEST(Admission, SmallWaitingPartLeavesMemoryToALargeOne) {
  ClusterOptions options = make_admission_options(2);
  options.controller.memory_divisor = 1024;
  const auto script = [](Scenario& scenario) {
    FrameTrap& trap = scenario.add_trap(match_part_frames(PartOperation::kStage));
    scenario.submit(0, RequestType::kWrite, kNextBlock, kBlocksPerExtent + 1);
    scenario.wait_for_trap(trap);
    scenario.submit(1, RequestType::kWrite, kBlock, 2);
    scenario.run_for(kShortDelay);
    scenario.release_trap(trap);
    scenario.finish_scenario();
  };
  run_scenario("return_waiting_parts", script, options, RuleKind::kLiveness);
}

// A host that reads at 4 MiB/s asks for more than the bound.
TEST(Admission, SlowHostLeavesMemoryToOthers) {
  ClusterOptions options = make_admission_options(2);
  options.controller.memory_divisor = 3;
  const auto script = [](Scenario& scenario) {
    SimulatedNode& home = scenario.get_home();
    std::vector<std::pair<Volume, uint64_t>> extents;
    while (extents.size() < 24) {
      scenario.use_new_volume(WritePolicy::kWriteBack);
      extents.emplace_back(scenario.volume, list_extents(scenario, home, 1).front());
    }
    scenario.get_network().set_link_speed(scenario.get_host(1).get_name(), {}, 4 << 20);
    for (const auto& [volume, block] : extents) {
      scenario.volume = volume;
      for (int index = 0; index < 8; ++index)
        scenario.submit(1, RequestType::kRead, block, kBulkBlockCount);
    }
    scenario.run_for(2s);
    const Timestamp start_time = scenario.get_world().get_time();
    for (int index = 0; index < 4; ++index) {
      scenario.wait_for(
          scenario.submit(0, RequestType::kRead, extents.back().second, kBulkBlockCount));
    }
    Scenario::require(scenario.get_world().get_time() - start_time < 20ms, "4 reads in 20 ms");
    scenario.finish_scenario();
  };
  expect_failure_without("limit_transfers", script, options, "script: expected 4 reads in 20 ms");
}

}  // namespace
}  // namespace symblock::simulation
