// A block that is damaged in one cache is repaired from another copy, whichever use finds it.
#include "simulation/cluster/cache_damage.hpp"

#include <gtest/gtest.h>

#include <cerrno>

#include "simulation/scenarios/scenario.hpp"
#include "wire/frame_checksums.hpp"
#include "wire/io_messages.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

void corrupt_block(Scenario& scenario, SimulatedNode& node) {
  Scenario::require(corrupt_cached_block(node, {scenario.volume.id, kBlock}) != 0,
                    "the block is cached");
}

// Runs `use_block` once the home's dirty copy of kBlock is damaged.
void run_damaged_home_scenario(const std::function<void(Scenario&)>& use_block,
                               RuleKind rule_kind) {
  const auto script = [&](Scenario& scenario) {
    scenario.write(0);
    scenario.run_for(kShortDelay);
    corrupt_block(scenario, scenario.get_home());
    use_block(scenario);
    scenario.empty_caches();
    scenario.finish_scenario();
  };
  run_scenario("repair_cached_blocks", script, make_scenario_options(), rule_kind);
}

TEST(CacheDamage, ReadRepairsTheBlockAndCountsIt) {
  const auto read_block = [](Scenario& scenario) {
    scenario.read(1);
    const ShardMetrics& metrics =
        scenario.get_home().get_metrics()[scenario.get_slice().home->shard.index];
    Scenario::require(metrics.cache_repaired_block_count == 1, "the repair is counted");
  };
  run_damaged_home_scenario(read_block, RuleKind::kLiveness);
}

TEST(CacheDamage, PartialWriteMergesWithTheIntactCopy) {
  const auto write_sector = [](Scenario& scenario) {
    const RequestPointer request =
        make_request(kWrite, scenario.volume, kBlock * kBlockSize, kSectorSize);
    scenario.get_host(0).submit(request);
    scenario.wait_for(request);
  };
  run_damaged_home_scenario(write_sector, RuleKind::kSafety);
}

// The pool and a syncing copy refuse the damaged block, so nothing completes without the repair.
TEST(CacheDamage, FlushStoresTheIntactCopy) {
  run_damaged_home_scenario([](Scenario& scenario) { scenario.flush(0); }, RuleKind::kLiveness);
}

TEST(CacheDamage, NewMirrorGetsTheIntactCopy) {
  const auto copy_slice = [](Scenario& scenario) {
    const ShardId home = scenario.get_slice().home->shard;
    const ShardId target = scenario.get_shard(scenario.get_spare_node());
    scenario.start_copy(scenario.get_node(target));
    scenario.wait_until("the same home has the new mirror", [&] {
      const Slice slice = scenario.get_slice();
      return slice.mirror && slice.mirror->shard == target && slice.home->shard == home;
    });
    scenario.destroy_node(scenario.get_home());
    scenario.read(1);
    scenario.start_all();
    scenario.wait_for_redundancy();
  };
  run_damaged_home_scenario(copy_slice, RuleKind::kLiveness);
}

TEST(CacheDamage, RecoveryCombinesTwoDamagedCaches) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0, kBlock - 1, 2);
    SimulatedNode& home = scenario.get_home();
    SimulatedNode& mirror = scenario.get_mirror();
    home.kill();
    mirror.kill();
    corrupt_block(scenario, home);
    corrupt_cached_block(mirror, {scenario.volume.id, kBlock - 1});
    scenario.finish_scenario();
  };
  run_scenario("repair_cached_blocks", script, make_scenario_options(), RuleKind::kLiveness);
}

TEST(CacheDamage, PromotedMirrorWaitsForTheIntactCopy) {
  run_scenario("await_intact_copy", [](Scenario& scenario) {
    scenario.write(0);
    scenario.write(0, kBlock - 1);
    scenario.run_for(kShortDelay);
    SimulatedNode& home = scenario.get_home();
    corrupt_block(scenario, scenario.get_mirror());
    home.kill();
    scenario.wait_for_eviction(home);
    const RequestPointer read = scenario.submit(1, kRead);
    scenario.run_for(4 * kFailureTimeout);
    scenario.write(0, kBlock - 1);
    scenario.read(0, kBlock - 1);
    home.start();
    scenario.wait_for(read);
    scenario.finish_scenario();
  });
}

TEST(CacheDamage, RecordThatNoOtherCopyHasIsRepeatedByItsHost) {
  run_scenario("withdraw_damaged_records", [](Scenario& scenario) {
    scenario.write(0, kBlock - 1);
    SimulatedNode& mirror = scenario.get_mirror();
    mirror.get_process().set_paused(true);
    const RequestPointer write = scenario.submit(0, kWrite, kBlock - 1, 2);
    const RequestPointer spanning_write = scenario.submit(0, kWrite, kBlock, 2);
    scenario.run_for(kShortDelay);
    corrupt_block(scenario, scenario.get_home());
    mirror.kill();
    mirror.start();
    scenario.wait_for(write);
    scenario.wait_for(spanning_write);
    scenario.finish_scenario();
  });
}

TEST(CacheDamage, RecordIsRepeatedAfterASwapThatTheMirrorNeverSaw) {
  run_scenario("withdraw_damaged_records", [](Scenario& scenario) {
    scenario.write(0, kBlock - 1);
    SimulatedNode& mirror = scenario.get_mirror();
    mirror.get_process().set_paused(true);
    const RequestPointer write = scenario.submit(0, kWrite);
    scenario.run_for(kShortDelay);
    corrupt_block(scenario, scenario.get_home());
    scenario.swap_slice();
    scenario.run_for(kShortDelay);
    mirror.kill();
    mirror.start();
    scenario.wait_for(write);
    scenario.finish_scenario();
  });
}

TEST(CacheDamage, RecordThatNoOtherCopyHasIsWithdrawnAfterARestart) {
  run_scenario("withdraw_damaged_records", [](Scenario& scenario) {
    scenario.write(0);
    SimulatedNode& home = scenario.get_home();
    SimulatedNode& mirror = scenario.get_mirror();
    const RoutingKey slice_key = scenario.get_slice().first_key;
    mirror.get_process().set_paused(true);
    const RequestPointer write = scenario.submit(0, kWrite);
    scenario.run_for(kShortDelay);
    corrupt_block(scenario, home);
    mirror.kill();
    // Another volume's write raises the shared version above the damaged record.
    const Volume other_volume =
        scenario.create_volume("other", 1024 * uint64_t{kExtentSize}, WritePolicy::kWriteBack);
    const Volume damaged_volume = std::exchange(scenario.volume, other_volume);
    uint64_t block = 0;
    while (scenario.get_slice(block).first_key != slice_key) block += kBlocksPerExtent;
    scenario.refresh_host_maps();
    scenario.write(1, block);
    scenario.volume = damaged_volume;
    home.kill();
    scenario.start_all();
    scenario.wait_for(write);
    scenario.read(1);
    scenario.finish_scenario();
  });
}

// The mirror replaces the block in the pool, and the former home then recovers the slice.
void recover_replaced_block(Scenario& scenario, const std::function<void()>& replace_block) {
  scenario.write(0);
  SimulatedNode& home = scenario.get_home();
  SimulatedNode& mirror = scenario.get_mirror();
  mirror.set_proposals_held(true);
  home.kill();
  corrupt_block(scenario, home);
  replace_block();
  scenario.destroy_node(mirror);
  scenario.start_all();
  scenario.wait_for_redundancy();
  scenario.flush(0);
  scenario.finish_scenario();
}

TEST(CacheDamage, RecoveryReportsNoDamageOfAVersionThatThePoolHasReplaced) {
  run_scenario("ignore_replaced_damage", [](Scenario& scenario) {
    recover_replaced_block(scenario, [&] { scenario.write(0); });
  });
}

TEST(CacheDamage, RecoveryReportsNoDamageOfAVersionThatThePoolHasDeleted) {
  // After the longer delay, the pool's version floor has replaced the tombstone.
  for (const Duration delay : {Duration(0), Duration(3s)}) {
    run_scenario("pool.report_deletions", [delay](Scenario& scenario) {
      recover_replaced_block(scenario, [&] {
        scenario.wait_for(scenario.submit(0, kTrim));
        scenario.run_for(delay);
      });
    });
  }
}

// The mirror recovers two acknowledged records that it has not committed. The first is damaged, and
// `remove_intact_copy` takes that block from the home.
void recover_damaged_record(Scenario& scenario,
                            const std::function<void(const BlockAddress&)>& remove_intact_copy) {
  const BlockAddress address{scenario.volume.id, kBlock - 1};
  scenario.write(0);
  SimulatedNode& home = scenario.get_home();
  SimulatedNode& mirror = scenario.get_mirror();
  scenario.add_trap(match_frames(MessageType::kSliceProgress, home.get_host(), mirror.get_host()));
  const RequestPointer first_write = scenario.submit(0, kWrite, address.block_index);
  scenario.wait_for(scenario.submit(0, kWrite));
  scenario.wait_for(first_write);
  home.set_proposals_held(true);
  mirror.kill();
  corrupt_cached_block(mirror, address);
  remove_intact_copy(address);
  scenario.wait_for_eviction(mirror);
  home.kill();
  mirror.start();
  scenario.wait_for_home(mirror);
  scenario.start_all();
  scenario.wait_for_redundancy();
}

TEST(CacheDamage, RecoveryKeepsTheRecordsAfterADamagedOneThatWasTrimmed) {
  run_scenario("pool.report_deletions", [](Scenario& scenario) {
    recover_damaged_record(
        scenario, [&](const BlockAddress& address) { scenario.trim(0, address.block_index); });
    scenario.flush(0);
    scenario.finish_scenario();
  });
}

TEST(CacheDamage, RecoveryKeepsTheRecordsAfterOneThatIsDamagedInBothCaches) {
  run_scenario("keep_shared_records", [](Scenario& scenario) {
    recover_damaged_record(scenario, [&](const BlockAddress& address) {
      scenario.get_checker().allow_block_damage(address);
      corrupt_cached_block(scenario.get_home(), address);
    });
    scenario.read(1);
    scenario.get_checker().check_history();
    scenario.wait_for(scenario.submit_flush(1), EIO);
    scenario.write(1, kBlock - 1);
    scenario.finish_scenario();
  });
}

TEST(CacheDamage, CleanBlockIsReadFromThePoolAgain) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    scenario.flush(0);
    corrupt_block(scenario, scenario.get_home());
    corrupt_block(scenario, scenario.get_mirror());
    scenario.read(1);
    scenario.finish_scenario();
  };
  run_scenario("repair_cached_blocks", script, make_scenario_options(), RuleKind::kLiveness);
}

TEST(CacheDamage, BlockThatIsDamagedInBothCachesFailsUntilItIsOverwritten) {
  run_scenario({}, [](Scenario& scenario) {
    scenario.write(0, kBlock - 1, 2);
    scenario.get_checker().allow_block_damage({scenario.volume.id, kBlock});
    corrupt_block(scenario, scenario.get_home());
    corrupt_block(scenario, scenario.get_mirror());
    scenario.wait_for(scenario.submit(1, kRead), EIO);
    scenario.empty_caches();
    scenario.wait_for(scenario.submit(1, kRead), EIO);
    scenario.read(1, kBlock - 1);
    scenario.write(0);
    scenario.read(1);
    scenario.finish_scenario();
  });
}

// Runs `use_block` after kBlock was damaged in both caches, and before the flush.
void run_flush_scenario(const std::function<void(Scenario&)>& use_block) {
  const auto script = [&](Scenario& scenario) {
    scenario.write(0);
    scenario.get_checker().allow_block_damage({scenario.volume.id, kBlock});
    corrupt_block(scenario, scenario.get_home());
    corrupt_block(scenario, scenario.get_mirror());
    use_block(scenario);
    scenario.wait_for(scenario.submit_flush(1), EIO);
    scenario.write(1);
    scenario.flush(1);
    scenario.finish_scenario();
  };
  run_scenario({}, script);
  EXPECT_NE(run_script(script, make_scenario_options(), 1, "flush_reports_damage"), "");
}

TEST(CacheDamage, FlushFailsForABlockThatIsDamagedInBothCaches) {
  run_flush_scenario([](Scenario&) {});
}

TEST(CacheDamage, FlushFailsAfterAMoveOfTheDamagedBlock) {
  run_flush_scenario([](Scenario& scenario) { scenario.move_slice(scenario.get_spare_node()); });
}

TEST(CacheDamage, FlushFailsAfterTheDestageOfTheDamagedBlock) {
  run_flush_scenario([](Scenario& scenario) { scenario.empty_caches(); });
}

TEST(CacheDamage, FlushFailsAgainIfItsReplyIsLost) {
  run_flush_scenario([](Scenario& scenario) {
    scenario.add_trap([&scenario, is_armed = true](const Frame& frame) mutable {
      if (frame.header.type == MessageType::kIoReply &&
          load_value<IoReply>(frame.body.data()).status == IoStatus::kDataLost &&
          std::exchange(is_armed, false)) {
        flip_frame_bit(scenario.get_network(), frame, 8 * sizeof(ChecksummedHeader));
      }
      return false;
    });
  });
}

TEST(CacheDamage, NoFlippedMetadataBitAffectsARunningController) {
  const auto script = [](Scenario& scenario) {
    for (size_t bit_index = 0; bit_index < kEntryBitCount; ++bit_index) {
      const RequestPointer write = scenario.submit(0, kWrite, kBlock, 2);
      scenario.run_for(bit_index % 16 * 50us);
      corrupt_cache_metadata(scenario.get_home(), bit_index);
      corrupt_cache_metadata(scenario.get_mirror(), bit_index);
      scenario.wait_for(write);
      scenario.read(1);
    }
    scenario.empty_caches();
    scenario.finish_scenario();
  };
  EXPECT_EQ(run_script(script, make_scenario_options(), 1), "");
}

TEST(CacheDamage, RestartCorrectsFlippedMetadataBits) {
  run_scenario("cache.repair_entries", [](Scenario& scenario) {
    scenario.write(0);
    scenario.run_for(kShortDelay);
    for (SimulatedNode* node : {&scenario.get_home(), &scenario.get_mirror()}) {
      node->kill();
      corrupt_cache_metadata(*node, 8 * offsetof(BlockAddress, block_index));
    }
    scenario.finish_scenario();
  });
}

}  // namespace
}  // namespace symblock::simulation
