// Holders that return with old caches or disks, when no trusted copy may be left.
#include <gtest/gtest.h>

#include <array>
#include <cerrno>
#include <tuple>

#include "map/pool_replicas.hpp"
#include "simulation/scenarios/part_frames.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;
using enum NodeRole;

// Longer than the interval at which nodes record their sequence numbers.
constexpr Duration kRecordDelay = 250ms;

struct Holder {
  SimulatedNode& node;
  SimulatedNode::StorageSnapshot snapshot = node.take_storage_snapshot();

  void roll_back_storage() const { node.roll_back_storage(snapshot); }
};

std::array<Holder, 2> snapshot_holders(Scenario& scenario, NodeRole role) {
  if (role == kController) return {{{scenario.get_home()}, {scenario.get_mirror()}}};
  return {{{scenario.get_replica(0)}, {scenario.get_replica(1)}}};
}

// Returns the holders of kBlock, with snapshots that lack its last write.
std::array<Holder, 2> overwrite_after_snapshot(Scenario& scenario, NodeRole role) {
  scenario.write(0);
  std::array<Holder, 2> holders = snapshot_holders(scenario, role);
  scenario.write(0);
  return holders;
}

void use_volume_stored_by(Scenario& scenario, NodeRole role) {
  if (role == kPool) scenario.use_new_volume(WritePolicy::kWriteThrough);
}

void kill_all_nodes(Scenario& scenario) {
  for (SimulatedNode& node : scenario.get_nodes()) node.kill();
}

// A restarted controller has no clean blocks, so reads reach the pool.
void restart_controllers(Scenario& scenario) {
  for (SimulatedNode& node : scenario.get_nodes()) {
    if (!node.is_controller()) continue;
    node.kill();
    node.start();
  }
}

// The caches have the sequence numbers of the pool's replies, which would be further evidence.
void erase_caches(Scenario& scenario) {
  for (SimulatedNode& node : scenario.get_nodes()) {
    if (node.is_controller()) scenario.destroy_node(node);
  }
}

void require_declared_loss(Scenario& scenario) {
  scenario.wait_for(scenario.submit(1, kRead), EIO);
}

enum class OtherHolder : uint8_t { kIntact, kErased, kRolledBack, kRemoved };
enum class Order : uint8_t { kOldFirst, kOldLast, kTogether };

void start_or_remove_holder(Scenario& scenario, SimulatedNode& node, OtherHolder state) {
  if (state != OtherHolder::kRemoved) {
    node.start();
    return;
  }
  scenario.wait_for_eviction(node);
  scenario.run_admin_request({.operation = AdminOperation::kRemoveNode,
                              .name = node.get_name(),
                              .accept_data_loss = true});
}

void run_rollback_script(NodeRole role, OtherHolder other_state, Order order, Scenario& scenario) {
  use_volume_stored_by(scenario, role);
  scenario.write(0, kBlock - 1);
  scenario.get_checker().require_block_survival({scenario.volume.id, kBlock - 1});
  const auto [old, other] = overwrite_after_snapshot(scenario, role);
  scenario.run_for(kRecordDelay);
  old.node.kill();
  other.node.kill();
  if (role == kPool) restart_controllers(scenario);
  old.roll_back_storage();
  if (other_state == OtherHolder::kErased) other.node.erase_storage();
  if (other_state == OtherHolder::kRolledBack) other.roll_back_storage();

  const RequestPointer read = scenario.submit(1, kRead);
  if (order != Order::kOldLast) old.node.start();
  if (order == Order::kOldFirst) scenario.run_for(10 * kFailureTimeout);
  start_or_remove_holder(scenario, other.node, other_state);
  scenario.run_for(10 * kFailureTimeout);
  old.node.start();
  scenario.wait_for(read, other_state == OtherHolder::kIntact ? 0 : EIO);
  if (other_state != OtherHolder::kIntact) {
    scenario.start_all();
    scenario.wait_for_redundancy();
    scenario.accept_loss(scenario.volume);
  }
  scenario.finish_scenario();
}

class OldCopy : public testing::TestWithParam<std::tuple<NodeRole, OtherHolder, Order>> {};

TEST_P(OldCopy, IsALossUnlessTheOtherHolderIsIntact) {
  const auto [role, other_state, order] = GetParam();
  const std::string_view rule =
      role == kPool ? "map.compare_sequence_numbers" : "control.distrusted_copy_is_loss";
  run_scenario(other_state == OtherHolder::kIntact ? "" : rule,
               std::bind_front(run_rollback_script, role, other_state, order));
}

std::string format_parameters(const testing::TestParamInfo<OldCopy::ParamType>& info) {
  constexpr std::array kStateNames{"Intact", "Erased", "RolledBack", "Removed"};
  constexpr std::array kOrderNames{"Before", "After", "With"};
  const auto [role, other_state, order] = info.param;
  return fmt::format("{}{}{}Holder", role == kPool ? "Disk" : "Cache",
                     kOrderNames.at(static_cast<size_t>(order)),
                     kStateNames.at(static_cast<size_t>(other_state)));
}

INSTANTIATE_TEST_SUITE_P(
    Rollback, OldCopy,
    testing::Combine(testing::Values(kController, kPool),
                     testing::Values(OtherHolder::kIntact, OtherHolder::kErased,
                                     OtherHolder::kRolledBack, OtherHolder::kRemoved),
                     testing::Values(Order::kOldFirst, Order::kOldLast, Order::kTogether)),
    format_parameters);

// The cache keeps its change time, as in a snapshot of its machine.
TEST(Rollback, DatabaseHasTheEvidenceAfterAllNodesCrash) {
  for (const NodeRole role : {kController, kPool}) {
    run_scenario("control.record_sequence_periodically", [role](Scenario& scenario) {
      use_volume_stored_by(scenario, role);
      const auto [old, other] = overwrite_after_snapshot(scenario, role);
      scenario.run_for(kRecordDelay);
      kill_all_nodes(scenario);
      if (role == kPool) erase_caches(scenario);
      old.node.roll_back_file(old.snapshot);
      other.node.erase_storage();
      scenario.start_all();
      require_declared_loss(scenario);
    });
  }
}

ClusterOptions make_rare_record_options() {
  ClusterOptions options = make_scenario_options();
  options.control.sequence_record_interval = std::chrono::hours(1);
  return options;
}

TEST(Rollback, EvictionRecordsTheLastHeartbeat) {
  const auto script = [](Scenario& scenario) {
    const auto holders = overwrite_after_snapshot(scenario, kController);
    scenario.run_for(kFailureTimeout);
    for (const Holder& holder : holders) holder.node.kill();
    for (const Holder& holder : holders) {
      scenario.wait_for_eviction(holder.node);
      holder.roll_back_storage();
    }
    scenario.start_all();
    require_declared_loss(scenario);
  };
  run_scenario("control.record_sequence_at_eviction", script, make_rare_record_options());
}

TEST(Rollback, HomeRecordsTheLastReplyOfAnEvictedPoolNode) {
  const auto script = [](Scenario& scenario) {
    use_volume_stored_by(scenario, kPool);
    const auto [old, other] = overwrite_after_snapshot(scenario, kPool);
    old.node.kill();
    scenario.destroy_node(other.node);
    scenario.run_for(3 * kFailureTimeout);
    erase_caches(scenario);
    old.roll_back_storage();
    scenario.start_all();
    require_declared_loss(scenario);
  };
  run_scenario("record_sequence_of_replies", script, make_rare_record_options());
}

TEST(Rollback, ShutdownRecordsTheLastDestage) {
  const auto script = [](Scenario& scenario) {
    const auto [old, other] = overwrite_after_snapshot(scenario, kPool);
    scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
    for (SimulatedNode& node : scenario.get_nodes()) {
      if (&node != &old.node) node.kill();
    }
    old.node.shut_down();
    scenario.wait_until("the pool node exits", [&] { return !old.node.is_running(); });
    old.roll_back_storage();
    other.node.erase_storage();
    scenario.start_all();
    require_declared_loss(scenario);
  };
  run_scenario({}, script, make_rare_record_options());
}

TEST(Rollback, ShutdownRecordsTheLastWrite) {
  const auto script = [](Scenario& scenario) {
    use_volume_stored_by(scenario, kPool);
    const auto [old, other] = overwrite_after_snapshot(scenario, kPool);
    for (SimulatedNode& node : scenario.get_nodes()) {
      if (&node != &old.node) node.kill();
    }
    erase_caches(scenario);
    other.node.erase_storage();
    old.node.shut_down();
    scenario.wait_until("the pool node exits", [&] { return !old.node.is_running(); });
    old.roll_back_storage();
    scenario.start_all();
    require_declared_loss(scenario);
  };
  run_scenario("control.record_sequence_at_exit", script, make_rare_record_options());
}

TEST(Rollback, LongerLogOfAnAbandonedHistoryIsOld) {
  run_scenario("pool.store_start_version", [](Scenario& scenario) {
    use_volume_stored_by(scenario, kPool);
    const auto [old, other] = overwrite_after_snapshot(scenario, kPool);
    // The replica then stays on its node.
    scenario.get_spare_node(kPool).kill();
    for (int count = 0; count < 300; ++count) scenario.write(0);
    const Holder abandoned{old.node};
    old.node.kill();
    old.roll_back_storage();
    old.node.start();
    scenario.run_for(10 * kFailureTimeout);
    scenario.write(0);
    scenario.run_for(kRecordDelay);
    kill_all_nodes(scenario);
    abandoned.roll_back_storage();
    other.node.erase_storage();
    scenario.start_all();
    require_declared_loss(scenario);
  });
}

TEST(Rollback, OldShardFileLosesOnlyItsOwnBaseSlices) {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  options.max_pool_shard_count = 2;
  const auto script = [](Scenario& scenario) {
    use_volume_stored_by(scenario, kPool);
    const auto [old, other] = overwrite_after_snapshot(scenario, kPool);
    scenario.run_for(kRecordDelay);
    const MapPointer map = scenario.get_map();
    const ShardId shard = map->get_base_slice(scenario.get_key()).pool_replicas[0].shard;
    kill_all_nodes(scenario);
    old.node.roll_back_file(old.snapshot, shard.index);
    other.node.erase_storage();
    scenario.start_all();
    require_declared_loss(scenario);
    for (size_t index = 0; index < map->base_slices.size(); ++index) {
      Scenario::require((scenario.get_map()->base_slices[index]->pool_loss_version != 0) ==
                            (find_pool_replica(*map->base_slices[index], shard) != nullptr),
                        "a loss of exactly the base slices of the old file");
    }
  };
  run_scenario("map.compare_sequence_numbers", script, options);
}

TEST(Rollback, CachesThatWereCopiedAfterACrashAreNoLoss) {
  run_scenario("map.trust_agreeing_copies", [](Scenario& scenario) {
    scenario.write(0);
    scenario.run_for(kRecordDelay);
    kill_all_nodes(scenario);
    for (SimulatedNode& node : scenario.get_nodes()) node.touch_cache();
    scenario.finish_scenario();
  });
}

TEST(Rollback, CrashOrPowerLossOfTheOnlyCopyIsNoEvidence) {
  for (const NodeRole role : {kController, kPool}) {
    run_scenario({}, [role](Scenario& scenario) {
      use_volume_stored_by(scenario, role);
      const auto [survivor, other] = overwrite_after_snapshot(scenario, role);
      scenario.run_for(kRecordDelay);
      scenario.submit(0, kWrite);
      Random& random = scenario.get_world().get_random();
      scenario.run_for(random.draw_duration(10us, 2ms));
      scenario.destroy_node(other.node);
      for (int count = 0; count < 8; ++count) {
        if (role == kPool) survivor.node.cut_power();
        survivor.node.kill();
        survivor.node.start();
        scenario.run_for(random.draw_duration(100us, kFailureTimeout));
      }
      scenario.finish_scenario();
    });
  }
}

TEST(Rollback, FinishedWriteInAnOldCacheReplacesNoFlushedData) {
  ClusterOptions options = make_scenario_options();
  options.controller.max_dirty_age = 2 * kFailureTimeout;
  options.control.mark_idle_timeout = 10 * kFailureTimeout;
  const auto script = [](Scenario& scenario) {
    // The unwritten slice sends no version floor, so the pool's floor cannot reject the intent.
    scenario.split_slice();
    scenario.write(0);
    FrameTrap& trap = scenario.add_trap(match_part_frames(PartOperation::kLockAndApply));
    const RequestPointer write = scenario.submit(0, kWrite, kBlock, 2);
    scenario.wait_for_trap(trap);
    const auto [old, other] = snapshot_holders(scenario, kController);
    scenario.release_trap(trap);
    scenario.wait_for(write);
    for (const uint64_t block : {kBlock, kNextBlock}) scenario.write(0, block);
    // The loss then does not affect the volume, and so does not end its intents.
    scenario.wait_until("the volume is clean", [&] {
      return scenario.get_map()->find_volume(scenario.volume.id)->mark == DirtyMark::kClear;
    });
    scenario.destroy_node(other.node);
    old.node.kill();
    old.roll_back_storage();
    scenario.finish_scenario();
  };
  run_with_both_write_kinds("pool.filter_distrusted_records",
                            [&](std::string_view rule) { run_scenario(rule, script, options); });
}

// With the old cache's completion record and without its intent, the retry would be a duplicate.
TEST(Rollback, InterruptedWriteInAnOldCacheIsAppliedByItsRetry) {
  run_scenario({}, [](Scenario& scenario) {
    scenario.use_new_volume(WritePolicy::kWriteThrough);
    FrameTrap& trap = scenario.add_trap(match_frames(MessageType::kPoolWrite));
    const RequestPointer write = scenario.submit(0, kWrite, kBlock, 2);
    scenario.run_for(kShortDelay);
    scenario.wait_for_trap(trap);
    const auto [old, other] = snapshot_holders(scenario, kController);
    scenario.destroy_node(other.node);
    old.node.kill();
    old.roll_back_storage();
    scenario.start_all();
    scenario.wait_for(write);
    scenario.finish_scenario();
  });
}

TEST(Rollback, InterruptedRecoveryOfAnOldCacheIsOneLoss) {
  run_scenario({}, [](Scenario& scenario) {
    const auto [old, other] = overwrite_after_snapshot(scenario, kController);
    scenario.destroy_node(other.node);
    old.node.kill();
    old.roll_back_storage();
    scenario.start_all();
    scenario.wait_until("the slice is lost",
                        [&] { return scenario.get_slice().loss_version != 0; });
    const MapVersion loss_version = scenario.get_slice().loss_version;
    old.node.kill();
    old.node.start();
    scenario.wait_for_redundancy();
    Scenario::require(scenario.get_slice().loss_version == loss_version, "no second loss");
  });
}

}  // namespace
}  // namespace symblock::simulation
