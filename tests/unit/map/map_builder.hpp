// Builds map histories for tests, and plays the shards' part in them.
#pragma once

#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "control/repair_planner.hpp"
#include "map/cut_transitions.hpp"
#include "map/loss_transitions.hpp"
#include "map/map_check.hpp"
#include "map/map_format.hpp"
#include "map/map_store.hpp"
#include "map/move_transitions.hpp"
#include "map/node_transitions.hpp"
#include "map/pool_placement.hpp"
#include "map/resize_transitions.hpp"
#include "map/shutdown_markers.hpp"
#include "map/slice_report.hpp"
#include "map/slice_transitions.hpp"

namespace symblock {

inline constexpr uint64_t kTestClusterId = 7;

// Returns the errno value, or 0.
template <typename Value>
int get_error_code(const Result<Value>& result) {
  return result ? 0 : result.error().code;
}

// The node is its own failure domain and host.
inline Node make_test_node(const std::string& name, NodeRole role, uint32_t shard_count) {
  return {.name = name,
          .role = role,
          .failure_domain = name,
          .control_endpoint = {name, 1000},
          .shard_count = shard_count,
          .incarnation = 1,
          .storage_id = 1,
          .max_cluster_version = kMaxClusterVersion};
}

// Returns what the homes on `node` would report once their copies and destages had finished.
inline std::vector<SliceReport> list_slice_reports(const ClusterMap& map, const Node& node) {
  std::vector<SliceReport> reports;
  for (const Slice& slice : map.get_slices()) {
    if (!slice.home || slice.home->shard.node != node.id) continue;
    if (slice.syncing) {
      reports.push_back({SliceStep::kCopy, slice.first_key, slice.epoch});
    } else if (is_swap_requested(slice)) {
      reports.push_back({SliceStep::kSwap, slice.first_key, slice.epoch});
    } else if (slice.may_be_dirty && !slice.mirror) {
      reports.push_back({SliceStep::kCleaning, slice.first_key, slice.epoch});
    } else if (slice.mirror && !slice.split_keys.empty()) {
      reports.push_back({SliceStep::kSplit, slice.first_key, slice.epoch});
    } else if (slice.merges_with_next && can_merge_with_next(map, slice)) {
      reports.push_back({SliceStep::kMerge, slice.first_key, slice.epoch,
                         map.get_slice(slice.last_key + 1).epoch});
    }
  }
  return reports;
}

// Returns what the shards of `node` would propose for their retained copies and pool replicas.
inline std::vector<Transition> list_shard_transitions(const ClusterMap& map, const Node& node) {
  std::vector<Transition> transitions;
  for (const Slice& slice : map.get_slices()) {
    for (const CacheCopy& copy : slice.retained) {
      if (slice.home || copy.shard.node != node.id || copy.shared_version != 0) continue;
      transitions.push_back(
          make_retained_report_transition(slice.first_key, copy.shard, node.incarnation, 1));
    }
  }
  std::map<ShardId, std::vector<ReplicaReport>> caught_up;
  for (uint32_t index = 0; index < map.base_slices.size(); ++index) {
    const BaseSlice& base = *map.base_slices[index];
    for (const PoolReplica& replica : base.pool_replicas) {
      if (replica.shard.node == node.id && replica.state != ReplicaState::kInSync) {
        caught_up[replica.shard].push_back({index, base.pool_epoch});
      }
    }
  }
  for (const auto& [shard, replicas] : caught_up) {
    transitions.push_back(make_caught_up_transition(shard, replicas));
  }
  for (uint32_t index = 0; index < node.shard_count; ++index) {
    if (Transition transition = plan_marker_report(map, nullptr, {node.id, index},
                                                   [](uint32_t) { return ShutdownMarkers(); })) {
      transitions.push_back(std::move(transition));
    }
  }
  return transitions;
}

class MapBuilder {
 public:
  explicit MapBuilder(uint32_t slice_count = 64,
                      size_t history_length = MapStore::kDefaultHistoryLength)
      : store(history_length) {
    SYMBLOCK_CHECK(store.apply_update(encode_genesis_map(kTestClusterId, slice_count).value()));
  }

  // Valid until the next commit.
  [[nodiscard]] const ClusterMap& get_map() const { return *store.get_map(); }
  [[nodiscard]] Node get_node(const std::string& name) const { return *get_map().find_node(name); }

  // Commits the edits of `edit`, if it makes any, checks the new version and returns whether it
  // did.
  template <typename Edit>
  bool commit(Edit edit) {
    MapEditor editor(store.get_map());
    edit(editor);
    if (editor.get_edit_count() == 0) return false;
    exempt_unaffected_volumes(editor);
    apply_failures_to_snapshots(editor);
    const auto result =
        store.apply_update(editor.encode_delta()).and_then([&] { return check_map(get_map()); });
    EXPECT_TRUE(result) << result.error().message;
    return true;
  }

  // Returns the transition's errno value, or 0.
  template <typename Edit>
  int run_transition(Edit transition) {
    int error = 0;
    const bool has_edited =
        commit([&](MapEditor& editor) { error = get_error_code(transition(editor)); });
    EXPECT_FALSE(has_edited && error != 0) << "a failed transition has edited the map";
    return error;
  }

  int admit(const Node& node) {
    return run_transition([&](MapEditor& editor) { return admit_node(editor, node); });
  }

  // Admits "c1" to "cN" and "p1" to "p3".
  void admit_cluster(uint32_t controller_count, uint32_t shard_count = 1) {
    for (uint32_t number = 1; number <= controller_count; ++number) {
      admit(make_test_node(fmt::format("c{}", number), NodeRole::kController, shard_count));
    }
    for (const char* name : {"p1", "p2", "p3"}) admit(make_test_node(name, NodeRole::kPool, 1));
  }

  void evict(const std::string& name) {
    commit([&](MapEditor& editor) { evict_node(editor, get_node(name).id); });
  }

  void restart(const std::string& name, bool has_new_storage = false) {
    Node node = get_node(name);
    ++node.incarnation;
    node.storage_id += has_new_storage ? 1 : 0;
    EXPECT_EQ(admit(node), 0);
  }

  bool plan(PlanningConditions conditions = {.should_balance = true}) {
    conditions.load_model = &load_model;
    conditions.previous_decisions = decisions;
    return commit(
        [&](MapEditor& editor) { decisions = plan_placement(editor, options, conditions); });
  }

  bool finish_shard_work() {
    return commit([&](MapEditor& editor) {
      for (const auto& [id, node] : *get_map().nodes) {
        if (!node.is_up) continue;
        for (const SliceReport& report : list_slice_reports(get_map(), node)) {
          apply_report(editor, report);
        }
        for (const Transition& transition : list_shard_transitions(get_map(), node)) {
          static_cast<void>(transition(editor));
        }
      }
    });
  }

  // Runs the planner and the shards until neither changes the map. Returns the number of versions.
  uint32_t converge() {
    constexpr uint32_t kMaxVersionCount = 2000;
    const MapVersion first_version = get_map().version;
    for (bool has_changed = true; has_changed;) {
      has_changed = plan();
      has_changed |= finish_shard_work();
      if (get_map().version - first_version > kMaxVersionCount) {
        ADD_FAILURE() << "the planner does not converge";
        break;
      }
    }
    return get_map().version - first_version;
  }

  MapStore store;
  ControlOptions options;
  LoadModel load_model;
  std::vector<Decision> decisions;  // Of the newest plan.
};

}  // namespace symblock
