// What survives the destruction of caches, and what fails instead of returning old data.
#include <gtest/gtest.h>

#include <cerrno>

#include "simulation/scenarios/part_frames.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

void lose_last_copy(Scenario& scenario, SimulatedNode& last_holder) {
  scenario.destroy_node(last_holder);
  scenario.start_all();
  scenario.wait_until("the slice is lost", [&] { return scenario.get_slice().loss_version != 0; });
  scenario.wait_for_redundancy();
}

TEST(Durability, WriteToASliceWithOneCopyIsInThePool) {
  run_scenario("write_through_without_mirror", [](Scenario& scenario) {
    SimulatedNode& home = scenario.get_home();
    SimulatedNode& mirror = scenario.get_mirror();
    home.set_proposals_held(true);
    FrameTrap& copy = scenario.add_trap(match_frames(MessageType::kSyncBegin, home.get_host()));
    scenario.destroy_node(mirror);
    scenario.wait_for_eviction(mirror);
    scenario.write(0);
    copy.is_armed = false;
    lose_last_copy(scenario, home);
    scenario.get_checker().require_block_survival({scenario.volume.id, kBlock});
    scenario.accept_loss(scenario.volume);
    scenario.finish_scenario();
  });
}

TEST(Durability, PartialWriteDoesNotReachThePoolBeforeTheWriteThatItMerges) {
  run_scenario("order_dependent_records", [](Scenario& scenario) {
    scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
    const auto set_write_error_probability = [&](double probability) {
      for (const size_t index : {0, 1}) {
        scenario.get_replica(index).get_disks().front().get_options().write_error_probability =
            probability;
      }
    };
    // The first write fails on both replicas, and the home never learns that.
    set_write_error_probability(1);
    scenario.add_trap(match_frames(MessageType::kPoolReply, {}, scenario.get_home().get_host()));
    scenario.submit(0, RequestType::kWrite, kBlock - 1, 2);
    scenario.run_for(kShortDelay);
    set_write_error_probability(0);
    scenario.get_host(0).submit(
        make_request(RequestType::kWrite, scenario.volume, kBlock * kBlockSize, kSectorSize));
    scenario.run_for(2 * kShortDelay);
    scenario.destroy_node(scenario.get_home());
    scenario.restart_host(0);
    scenario.run_admin_request({.operation = AdminOperation::kResumeCluster});
    scenario.finish_scenario();
  });
}

TEST(Durability, RetryThatOnlyThePromotedMirrorHadIsWrittenThrough) {
  run_scenario("rewrite_duplicate", [](Scenario& scenario) {
    scenario.read(0);
    SimulatedNode& home = scenario.get_home();
    SimulatedNode& mirror = scenario.get_mirror();
    mirror.set_proposals_held(true);
    FrameTrap& reply = scenario.add_trap(match_frames(MessageType::kIoReply, {}, "host-1"));
    const RequestPointer write = scenario.submit(0, kWrite);
    scenario.wait_for_trap(reply);
    // This write tells the mirror that the first one has committed.
    scenario.submit(1, kWrite, kBlock - 1);
    scenario.run_for(kShortDelay);
    scenario.destroy_node(home);
    scenario.wait_for(write);
    lose_last_copy(scenario, mirror);
    scenario.get_checker().require_block_survival({scenario.volume.id, kBlock});
    scenario.accept_loss(scenario.volume);
    scenario.read(1);
    scenario.write(1, kBlock - 1);
    scenario.finish_scenario();
  });
}

TEST(Durability, DestroyedDirtyDataFailsInsteadOfReturningOldData) {
  run_scenario("fail_lost_ranges", [](Scenario& scenario) {
    scenario.write(0);
    scenario.empty_caches();
    scenario.write(0);
    scenario.destroy_node(scenario.get_mirror());
    lose_last_copy(scenario, scenario.get_home());
    scenario.wait_for(scenario.submit(1, kRead), EIO);
    scenario.wait_for(scenario.submit(1, kWrite), EIO);
    scenario.restore_volume(scenario.volume);
    scenario.finish_scenario();
  });
}

TEST(Durability, WriteThroughVolumeStaysOnlineAfterASitePowerFailure) {
  run_scenario("write_through_policy", [](Scenario& scenario) {
    scenario.write(0);
    const Volume write_back_volume = scenario.volume;
    scenario.use_new_volume(WritePolicy::kWriteThrough);
    for (uint64_t extent = 0; extent < 16; ++extent) {
      scenario.write(0, extent * kBlocksPerExtent + kBlock, 2);
    }
    for (SimulatedNode& node : scenario.get_nodes()) node.cut_power();
    scenario.start_all();
    scenario.read_back(scenario.volume);
    scenario.write(1);
    scenario.volume = write_back_volume;
    scenario.wait_for(scenario.submit(1, kRead), EIO);
  });
}

TEST(Durability, RewrittenBlockIsDestagedInEveryPeriod) {
  constexpr Duration kMaxDirtyAge = 400ms;
  ClusterOptions options = make_scenario_options();
  options.controller.max_dirty_age = kMaxDirtyAge;
  const auto script = [&](Scenario& scenario) {
    const auto get_destaged_bytes = [&]() -> uint64_t {
      return scenario.get_home()
          .get_metrics()[scenario.get_slice().home->shard.index]
          .destaged_bytes;
    };
    scenario.write(0);
    for (int period = 0; period < 4; ++period) {
      const uint64_t initial_bytes = get_destaged_bytes();
      for (Duration elapsed{}; elapsed < kMaxDirtyAge + 2 * kShortDelay; elapsed += kShortDelay) {
        scenario.submit(0, kWrite);
        scenario.run_for(kShortDelay);
      }
      Scenario::require(get_destaged_bytes() > initial_bytes, "the block was destaged");
    }
    scenario.finish_scenario();
  };
  run_scenario({}, script, options);
}

TEST(Durability, LateReplyToAMissIsNotCached) {
  run_scenario("invalidate_fetch", [](Scenario& scenario) {
    scenario.write(0);
    scenario.empty_caches();
    for (const size_t host_index : {0, 1}) scenario.read(host_index, kBlock - 1);
    scenario.run_for(kFailureTimeout);
    const auto set_disk_options = [&](const DiskOptions& options) {
      for (const size_t index : {0, 1}) {
        scenario.get_replica(index).get_disks().front().get_options() = options;
      }
    };
    // Only an older trim passes the read, so it is sent under an earlier map and delayed.
    FrameTrap& trap =
        scenario.add_trap(match_frames(MessageType::kIoRequest, scenario.get_host(0).get_name()));
    const RequestPointer trim = scenario.submit(0, kTrim);
    scenario.wait_for_trap(trap);
    scenario.open_volume(scenario.get_host(1),
                         scenario.create_volume("unused", kExtentSize, WritePolicy::kWriteBack));
    set_disk_options({.min_delay = 2 * kShortDelay, .max_delay = 2 * kShortDelay});
    const RequestPointer miss = scenario.submit(1, kRead);
    scenario.run_for(3ms);
    set_disk_options({});
    // A trim reaches the pool and leaves the caches at once.
    scenario.release_trap(trap);
    scenario.wait_for(trim);
    Scenario::require(!miss->is_complete, "that the trim passes the read");
    scenario.wait_for(miss);
    scenario.read(1);
    scenario.finish_scenario();
  });
}

TEST(Durability, MissDoesNotShowPartOfAnUncommittedTrim) {
  run_scenario("miss_awaits_pending_write", [](Scenario& scenario) {
    scenario.write(0, kBlock - 1, 2);
    scenario.empty_caches();
    scenario.read(1, kBlock - 1);
    // The miss goes to the other replica, which has the trim and has answered.
    FrameTrap& reply =
        scenario.add_trap(match_frames(MessageType::kPoolReply, scenario.get_replica(0).get_host(),
                                       scenario.get_home().get_host()));
    scenario.submit(0, kTrim, kBlock - 1, 2);
    scenario.wait_for_trap(reply);
    for (const uint64_t block : {kBlock, kBlock - 1}) {
      scenario.run_for(kShortDelay);
      scenario.submit(1, kRead, block);
    }
    scenario.run_for(kShortDelay);
    scenario.finish_scenario();
  });
}

TEST(Durability, DestageOfAPausedHomeDoesNotOverwriteNewerData) {
  ClusterOptions options = make_scenario_options();
  options.controller.max_dirty_age = 20ms;
  const auto script = [](Scenario& scenario) {
    SimulatedNode& home = scenario.get_home();
    FrameTrap& trap = scenario.add_trap(match_frames(MessageType::kPoolWrite, home.get_host()));
    scenario.write(0);
    scenario.wait_for_trap(trap);
    home.get_process().set_paused(true);
    scenario.trim(1);
    scenario.release_trap(trap);
    home.get_process().set_paused(false);
    scenario.wait_for_redundancy();
    scenario.empty_caches();
    scenario.finish_scenario();
  };
  run_scenario({}, script, options);
}

TEST(Durability, RecreatedVolumeHasNoneOfItsPredecessorsData) {
  run_scenario({}, [](Scenario& scenario) {
    scenario.write(0, kBlock - 1, 3);
    SimulatedNode& home = scenario.get_home();
    home.get_process().set_paused(true);
    const Volume old_volume = scenario.volume;
    scenario.get_checker().begin_volume_deletion(old_volume.id);
    scenario.run_admin_request(
        {.operation = AdminOperation::kDeleteVolumes, .names = {old_volume.name}});
    const Volume new_volume =
        scenario.create_volume(old_volume.name, old_volume.size, old_volume.policy);
    scenario.refresh_host_maps();
    scenario.wait_for(scenario.submit(0, kWrite), ENODEV);
    scenario.volume = new_volume;
    scenario.write(0);
    home.get_process().set_paused(false);
    scenario.wait_for_redundancy();
    scenario.empty_caches();
    scenario.wait_for(scenario.submit(1, kRead, kBlock - 1, 3));
    scenario.finish_scenario();
  });
}

TEST(Durability, WriteThatSpansSlicesPassesTheLockOfALostIntent) {
  ClusterOptions options = make_scenario_options();
  options.controller_count = 6;
  const auto script = [](Scenario& scenario) {
    scenario.split_slice();
    SimulatedNode& lost_home = scenario.get_uninvolved_node();
    SimulatedNode& lost_mirror = scenario.get_uninvolved_node(&lost_home);
    scenario.move_slice(lost_home);
    scenario.start_copy(lost_mirror);
    scenario.wait_for_quiescence();
    FrameTrap& trap = scenario.add_trap(match_frames(
        MessageType::kIoReply, scenario.get_home(kNextBlock).get_host(), lost_home.get_host()));
    scenario.submit(0, kWrite, kBlock, 2);
    scenario.wait_for_trap(trap);
    const RequestPointer write = scenario.submit(1, kWrite, kBlock - 1, 3);
    scenario.run_for(kShortDelay);
    scenario.destroy_node(lost_mirror);
    lose_last_copy(scenario, lost_home);
    scenario.wait_for_requests();
    Scenario::require(write->error == EIO, "that the second write reports its lost block");
    scenario.read(2, kBlock - 1);
    // The home of a staged part finishes its write without the anchor.
    scenario.wait_for(scenario.submit(2, kRead, kNextBlock),
                      is_rule_enabled("stage_parts") ? 0 : EIO);
    scenario.restore_volume(scenario.volume);
    scenario.finish_scenario();
  };
  run_with_both_write_kinds("pass_lost_locks", [&](std::string_view rule) {
    run_scenario(rule, script, options, RuleKind::kLiveness);
  });
}

}  // namespace
}  // namespace symblock::simulation
