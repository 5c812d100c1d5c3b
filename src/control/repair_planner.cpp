#include "control/repair_planner.hpp"

#include <algorithm>
#include <map>
#include <tuple>

#include "balancer/balancer.hpp"
#include "base/test_hooks.hpp"
#include "map/interim_homes.hpp"
#include "map/move_transitions.hpp"
#include "map/pool_placement.hpp"
#include "map/rollback.hpp"
#include "map/slice_transitions.hpp"

namespace symblock {
namespace {

bool is_waiting_for_first_nodes(const ClusterMap& map, const ControlOptions& options,
                                const PlanningConditions& conditions) {
  const bool has_been_placed = map.base_slices.front()->pool_epoch > 1;
  return !has_been_placed && conditions.has_recent_admission &&
         map.nodes->size() < options.expected_node_count;
}

// Whether more than half of the controllers, at least half of the pool nodes, and all nodes that
// are up have started since the stop.
bool has_site_restarted(const ClusterMap& map) {
  std::map<NodeRole, int> margins;
  for (const auto& [id, node] : *map.nodes) {
    const bool has_restarted = node.start_version > map.settings.stop_version;
    if (node.is_up && !has_restarted) return false;
    margins[node.role] += has_restarted ? 1 : -1;
  }
  return margins[NodeRole::kController] > 0 && margins[NodeRole::kPool] >= 0 &&
         is_rule_enabled("control.resume_after_site_restart");
}

// Returns the retained copy with the highest shared_version, among the trusted ones if there are
// any, or null while a better one may still report.
const CacheCopy* choose_recovering_home(const SliceLayout& layout, const Slice& slice,
                                        const PlanningConditions& conditions) {
  const ClusterMap& map = layout.get_editor().get_map();
  const auto get_rank = [&](const CacheCopy& copy) {
    const int64_t home_count = layout.get_usage(copy.shard).home_count;
    return std::tuple(!is_copy_distrusted(map, copy),
                      is_rule_enabled("control.newest_retained_copy") ? copy.shared_version : 0,
                      -home_count);
  };
  const CacheCopy* best = nullptr;
  bool is_holder_down = false;
  for (const CacheCopy& copy : slice.retained) {
    if (!map.is_node_up(copy.shard.node)) {
      is_holder_down = true;
    } else if (copy.shared_version == 0) {
      return nullptr;
    } else if (best == nullptr || get_rank(copy) > get_rank(*best)) {
      best = &copy;
    }
  }
  if (best == nullptr || !is_holder_down) return best;
  return is_copy_distrusted(map, *best) || conditions.has_recent_admission ? nullptr : best;
}

void start_recovery(SliceLayout& layout, const Slice& slice, const CacheCopy& copy) {
  MapEditor& editor = layout.get_editor();
  const RoutingKey key = slice.first_key;
  const bool is_new_loss = !is_copy_current(editor.get_map(), slice, copy) &&
                           !is_copy_older_than_loss(slice, copy) &&
                           is_rule_enabled("control.distrusted_copy_is_loss");
  record_probe("control.recovering_home");
  layout.set_recovering_home(key, copy.shard);
  if (!is_new_loss) return;
  record_probe("control.only_distrusted_copies");
  editor.edit_slice(key).loss_version = editor.get_map().version;
}

// A slice whose absent copy no volume needs becomes clean instead.
void assign_interim_homes(SliceLayout& layout) {
  MapEditor& editor = layout.get_editor();
  const ClusterMap& map = editor.get_map();
  const std::vector<RoutingKey> keys =
      editor.select_slices([&](const Slice& slice) { return awaits_absent_copy(map, slice); });
  if (keys.empty()) return;
  const MapVersion marked_version = get_oldest_marked_version(map);
  for (const RoutingKey key : keys) {
    const Slice& slice = map.get_slice(key);
    const ShardUsage& target = *layout.choose_home();
    if ((slice.interim_version != 0 ? slice.interim_version : map.version) <= marked_version) {
      record_probe("control.absent_copy_dropped");
      layout.set_clean_home(key, target.id);
    } else if (!slice.home ||
               (map.find_node(slice.home->shard.node)->is_draining && !target.node->is_draining)) {
      record_probe("control.interim_home");
      layout.set_interim_home(key, target.id);
    }
  }
}

void assign_homes(SliceLayout& layout, const PlanningConditions& conditions) {
  MapEditor& editor = layout.get_editor();
  const ClusterMap& map = editor.get_map();
  for (const RoutingKey key :
       editor.select_slices([](const Slice& slice) { return !slice.home; })) {
    const Slice& slice = map.get_slice(key);
    if (!slice.may_be_dirty) {
      // The first home waits for the first pool replicas, which are its witnesses.
      if (map.get_base_slice(key).pool_epoch > 1) layout.set_home(key, layout.choose_home()->id);
    } else if (const CacheCopy* copy = choose_recovering_home(layout, slice, conditions)) {
      start_recovery(layout, slice, *copy);
    }
  }
  if (!conditions.has_recent_admission && is_rule_enabled("control.assign_interim_homes")) {
    assign_interim_homes(layout);
  }
}

void assign_mirrors(SliceLayout& layout) {
  MapEditor& editor = layout.get_editor();
  const auto needs_mirror = [](const Slice& slice) {
    return has_complete_home(slice) && !slice.is_recovering && !slice.mirror && !slice.syncing;
  };
  for (const RoutingKey key : editor.select_slices(needs_mirror)) {
    const ShardUsage* target = layout.choose_mirror(editor.get_map().get_slice(key));
    if (target != nullptr) layout.add_syncing(key, target->id);
  }
}

}  // namespace

// The machines may be about to lose power until the site or every controller has restarted. One
// that is down may only be paused or cut off.
bool has_restarted_after_stop(const ClusterMap& map) {
  if (!map.settings.is_stopping) return false;
  const bool awaits_down_controllers =
      !has_site_restarted(map) && is_rule_enabled("control.stop_awaits_down_controllers");
  const auto prevents_resumption = [&](const Node& node) {
    return node.role == NodeRole::kController && (node.is_up || awaits_down_controllers) &&
           (node.start_version <= map.settings.stop_version ||
            (node.is_up && node.is_shutting_down));
  };
  return std::ranges::none_of(std::views::values(*map.nodes), prevents_resumption);
}

std::vector<Decision> plan_placement(MapEditor& editor, const ControlOptions& options,
                                     const PlanningConditions& conditions) {
  const ClusterMap& map = editor.get_map();
  if (is_waiting_for_first_nodes(map, options, conditions)) return {};
  if (map.base_slices.front()->pool_epoch <= 1 &&
      map.settings.pool_replica_count < options.pool_replica_count) {
    editor.edit_settings().pool_replica_count = options.pool_replica_count;
  }
  if (conditions.should_plan_pool) plan_pool_replicas(editor);

  SliceLayout layout(editor);
  if (layout.get_shards().empty()) return {};
  assign_homes(layout, conditions);
  if (conditions.should_balance && !conditions.has_silent_pool_node &&
      has_restarted_after_stop(map)) {
    editor.edit_settings().is_stopping = false;
  }
  if (map.settings.is_stopping) return {};

  const bool should_balance = conditions.should_balance && options.planner.max_moves_per_shard != 0;
  if (should_balance) move_clean_homes(layout);
  assign_mirrors(layout);
  if (conditions.should_balance) advance_moves(editor);
  const LoadModel* model = conditions.load_model;
  if (conditions.is_after_takeover && model != nullptr &&
      options.planner.max_moves_per_shard != 0 && is_rule_enabled("control.swap_at_takeover")) {
    return swap_after_takeover(layout, *model);
  }
  if (!should_balance) return {};
  if (conditions.has_recent_admission ||
      (conditions.is_takeover_recent && has_repair_copies(map))) {
    model = nullptr;
  }
  return balance_slices(layout, model, options.planner.max_moves_per_shard,
                        conditions.previous_decisions);
}

}  // namespace symblock
