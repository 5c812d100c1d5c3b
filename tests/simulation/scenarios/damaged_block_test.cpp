// A request fails if, and only if, it needs a block that is damaged in every copy.
#include <gtest/gtest.h>

#include <cerrno>

#include "controller/replication/peer_messages.hpp"
#include "simulation/cluster/cache_damage.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

void damage_cached_block(Scenario& scenario, uint64_t block) {
  const BlockAddress address{scenario.volume.id, block};
  scenario.get_checker().allow_block_damage(address);
  const Slice slice = scenario.get_slice(block);
  for (const auto& copy : {slice.home, slice.mirror}) {
    Scenario::require(corrupt_cached_block(scenario.get_node(copy->shard), address) != 0,
                      "the block is cached");
  }
}

void damage_stored_block(Scenario& scenario, uint64_t block) {
  const BlockAddress address{scenario.volume.id, block};
  scenario.empty_caches();
  scenario.get_checker().allow_block_damage(address);
  for (SimulatedNode& node : scenario.get_nodes()) {
    if (!node.is_controller()) node.corrupt_stored_block(address);
  }
}

// Covers the last sector of kBlock and the first of kNextBlock.
RequestPointer submit_across_slices(Scenario& scenario, RequestType type) {
  RequestPointer request = make_request(
      type, scenario.volume, kNextBlock * kBlockSize - kSectorSize, uint64_t{2} * kSectorSize);
  scenario.get_host(0).submit(request);
  return request;
}

void expect_result(Scenario& scenario, const RequestPointer& request, int expected_error) {
  scenario.wait_until("the request completes", [&] { return request->is_complete; });
  if (request->error != expected_error) {
    throw SimulationFailure(
        fmt::format("errno is {}, expected {}", request->error, expected_error));
  }
}

TEST(DamagedBlock, SpanningWriteOverSomeOfItIsRefusedWithoutEffect) {
  for (const auto damage_block : {damage_cached_block, damage_stored_block}) {
    for (const uint64_t damaged_block : {kBlock, kNextBlock}) {
      run_scenario("check_edge_blocks", [=](Scenario& scenario) {
        const uint64_t intact_block = damaged_block == kBlock ? kNextBlock : kBlock;
        scenario.write(0, damaged_block);
        const RequestPointer write = scenario.submit(0, kWrite, intact_block);
        scenario.wait_for(write);
        damage_block(scenario, damaged_block);
        for (const RequestType type : {kWrite, kTrim}) {
          expect_result(scenario, submit_across_slices(scenario, type), EIO);
        }
        const RequestPointer read = scenario.submit(1, kRead, intact_block);
        scenario.wait_for(read);
        if (read->data != write->data) throw SimulationFailure("a refused write took effect");
        scenario.write(0, kBlock, 2);
        scenario.finish_scenario();
      });
    }
  }
}

void damage_block_after_its_check(bool has_takeover, Scenario& scenario) {
  scenario.write(0, kNextBlock);
  const auto is_part =
      match_frames(MessageType::kPartRequest, {}, scenario.get_home(kNextBlock).get_host());
  FrameTrap& trap = scenario.add_trap([is_part](const Frame& frame) {
    return is_part(frame) &&
           load_value<PartHeader>(frame.body.data() + sizeof(IoRequest)).operation ==
               PartOperation::kLockAndApply;
  });
  const RequestPointer write = submit_across_slices(scenario, kWrite);
  scenario.wait_for_trap(trap);
  damage_cached_block(scenario, kNextBlock);
  if (has_takeover) {
    FrameTrap& reply_trap = scenario.add_trap(
        match_frames(MessageType::kIoReply, scenario.get_home().get_host(), "host-1"));
    scenario.release_trap(trap);
    scenario.wait_for_trap(reply_trap);
    scenario.get_home().kill();
  } else {
    scenario.release_trap(trap);
  }
  expect_result(scenario, write, EIO);
  scenario.write(0, kNextBlock);
  scenario.finish_scenario();
}

TEST(DamagedBlock, SpanningWriteFailsIfTheDamageFollowsItsCheck) {
  run_scenario({}, std::bind_front(damage_block_after_its_check, false));
}

TEST(DamagedBlock, SpanningWriteFailsAgainAfterATakeover) {
  run_scenario("verify_duplicate_edges", std::bind_front(damage_block_after_its_check, true));
}

TEST(DamagedBlock, RequestsAcrossItSucceedIfTheyDoNotNeedItsStoredVersion) {
  run_scenario("use_intact_fetched_blocks", [](Scenario& scenario) {
    scenario.write(0, 0, 8);
    damage_stored_block(scenario, 1);
    scenario.write(0, 1);
    expect_result(scenario, scenario.submit(1, kRead, 0, 3), 0);
    damage_stored_block(scenario, 5);
    expect_result(scenario, scenario.submit(1, kRead, 4, 3), EIO);
    const RequestPointer write = make_request(kWrite, scenario.volume, 4 * kBlockSize + kSectorSize,
                                              uint64_t{2} * kBlockSize);
    scenario.get_host(0).submit(write);
    expect_result(scenario, write, 0);
    scenario.finish_scenario();
  });
}

TEST(DamagedBlock, FailedReadFromTheCacheIsCounted) {
  run_scenario("fail_damaged_reads", [](Scenario& scenario) {
    scenario.write(0);
    damage_cached_block(scenario, kBlock);
    expect_result(scenario, scenario.submit(1, kRead), EIO);
    const ShardMetrics& metrics =
        scenario.get_home().get_metrics()[scenario.get_slice().home->shard.index];
    if (metrics.lost_data_request_count != 1)
      throw SimulationFailure("lost_data_request_count is not 1");
  });
}

TEST(DamagedBlock, ReadUsesTheOtherReplicaAfterAFailure) {
  ClusterOptions options = make_scenario_options();
  options.pool.index_cache_bytes = 0;
  for (const size_t replica_index : {0, 1}) {
    run_scenario(
        replica_index == 0 ? "alternate_replicas" : "",
        [replica_index](Scenario& scenario) {
          scenario.write(0, kBlock - 63, 64);
          scenario.empty_caches();
          scenario.run_for(1s);
          for (Disk& disk : scenario.get_replica(replica_index).get_disks()) {
            disk.get_options().read_error_probability = 1;
          }
          const MapVersion pool_epoch =
              scenario.get_map()->get_base_slice(scenario.get_key()).pool_epoch;
          scenario.read(1);
          if (scenario.get_map()->get_base_slice(scenario.get_key()).pool_epoch != pool_epoch) {
            throw SimulationFailure("the read waited for an eviction");
          }
        },
        options);
  }
}

// The mirror's overwrite reaches one replica, and the former home recovers its damaged version.
TEST(DamagedBlock, RepeatedFuaWriteFailsOnlyForItsOwnBlocks) {
  for (const uint64_t damaged_block : {kBlock - 1, kBlock}) {
    run_scenario("", [damaged_block](Scenario& scenario) {
      const BlockAddress address{scenario.volume.id, damaged_block};
      scenario.get_checker().allow_block_damage(address);
      const auto damage_block = [&] {
        scenario.write(1, damaged_block);
        scenario.run_for(kShortDelay);
        corrupt_cached_block(scenario.get_home(), address);
        corrupt_cached_block(scenario.get_mirror(), address);
        scenario.wait_for(scenario.submit(1, kRead, damaged_block), EIO);
      };
      scenario.wait_for(scenario.submit(0, kRead));  // Gets the home's shard_time.
      // The write is applied, but its host has no reply when the slice moves.
      FrameTrap& trap = scenario.add_trap(
          match_frames(MessageType::kIoReply, scenario.get_home().get_host(), "host-1"));
      const RequestPointer write = scenario.submit_fua_write(0);
      scenario.wait_for_trap(trap);
      damage_block();
      scenario.swap_slice();
      expect_result(scenario, write, damaged_block == kBlock ? EIO : 0);
      expect_result(scenario, scenario.submit_flush(1), EIO);
    });
  }
}

TEST(DamagedBlock, FlushReportsDamageThatOnlyAnInterruptedWriteHasReplaced) {
  run_scenario("require_replicated_replacement", [](Scenario& scenario) {
    const BlockAddress address{scenario.volume.id, kBlock};
    scenario.write(1);
    scenario.write(1, kBlock - 1);
    scenario.run_for(kShortDelay);
    SimulatedNode& home = scenario.get_home();
    SimulatedNode& mirror = scenario.get_mirror();
    scenario.get_checker().allow_block_damage(address);
    mirror.set_proposals_held(true);
    corrupt_cached_block(mirror, address);
    home.kill();
    corrupt_cached_block(home, address);
    scenario.wait_for_home(mirror);
    scenario.run_for(kFailureTimeout);
    FrameTrap& trap = scenario.add_trap(
        [is_write = match_frames(MessageType::kPoolWrite, mirror.get_host(),
                                 scenario.get_replica(1).get_host())](const Frame& frame) {
          return is_write(frame) && frame.body.size() > kBlockSize;
        });
    scenario.submit(0, kWrite);
    scenario.wait_for_trap(trap);
    scenario.run_for(kShortDelay);
    scenario.destroy_node(mirror);
    scenario.get_host(0).kill();
    home.start();
    mirror.start();
    expect_result(scenario, scenario.submit_flush(1), EIO);
  });
}

}  // namespace
}  // namespace symblock::simulation
