#include "control/disk_watchdog.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/test_hooks.hpp"
#include "control/node_selection.hpp"
#include "map/node_transitions.hpp"

namespace symblock {
namespace {

using std::chrono::milliseconds;

// If most disks stall, they share a cause. Evictions would then rebuild onto stalled disks, or fill
// the few others. `metrics` includes this node's.
bool are_most_disks_stalled(const std::vector<NodeMetrics>& metrics, Duration disk_timeout) {
  const size_t stalled_count = std::ranges::count_if(metrics, [&](const NodeMetrics& node) {
    return node.is_disk_stalled ||
           std::cmp_greater_equal(node.disk_wait_milliseconds, disk_timeout / milliseconds(2));
  });
  return 2 * stalled_count > metrics.size() && is_rule_enabled("control.compare_disks");
}

}  // namespace

Duration DiskWatchdog::ObservedWait::measure_duration(const WaitIndicator& indicator,
                                                      Timestamp now) {
  const uint64_t previous_id = std::exchange(wait_id, indicator.get_wait_id());
  if (wait_id == 0 || wait_id != previous_id) start_time = now;
  return now - start_time;
}

void DiskWatchdog::handle_tick() {
  update_disk_state();
  if (context_.get_map() == nullptr || !is_blocking_requests(*context_.get_map())) return;
  if (context_.get_map()->find_node(context_.node.name)->is_draining) {
    propose_eviction();
  } else if (context_.get_running_time() >= next_comparison_time_) {
    next_comparison_time_ = context_.get_running_time() + context_.options.disk_timeout / 2;
    compare_with_peers();
  }
}

void DiskWatchdog::update_disk_state() {
  const Timestamp now = context_.get_running_time();
  const Duration timeout = context_.options.disk_timeout;
  DiskState& disk = context_.disk;
  const WaitIndicator* map_indicator = context_.hooks.save_map_wait;
  disk.wait_time =
      map_indicator != nullptr ? map_wait_.measure_duration(*map_indicator, now) : Duration();
  for (size_t index = 0; index < shard_waits_.size(); ++index) {
    disk.wait_time = std::max(disk.wait_time, shard_waits_[index].measure_duration(
                                                  context_.metrics[index].disk_wait, now));
  }
  if (disk.wait_time >= timeout / 2) last_long_wait_time_ = now;
  if (!disk.is_stalled && disk.wait_time >= timeout) {
    disk.is_stalled = true;
    spdlog::error("the disk of {} has made no progress for {} ms", context_.node.name,
                  disk.wait_time / milliseconds(1));
  } else if (disk.is_stalled && now - last_long_wait_time_ >= timeout) {
    disk.is_stalled = false;
    spdlog::info("the disk of {} works again", context_.node.name);
  }
}

// A controller's requests do not use data_dir.
bool DiskWatchdog::is_blocking_requests(const ClusterMap& map) const {
  return context_.disk.wait_time >= context_.options.disk_timeout &&
         context_.node.role == NodeRole::kPool && context_.get_admitted_id(map) != 0 &&
         is_rule_enabled("control.evict_stalled_disk");
}

void DiskWatchdog::compare_with_peers() {
  const std::vector<NodeId> nodes = list_up_node_ids(*context_.get_map(), NodeRole::kPool);
  collector_.collect_metrics(nodes, [this](const std::vector<NodeMetrics>& metrics) {
    if (are_most_disks_stalled(metrics, context_.options.disk_timeout)) {
      record_probe("control.most_disks_stalled");
    } else {
      propose_eviction();
    }
  });
}

void DiskWatchdog::propose_eviction() {
  if (std::exchange(is_proposing_, true)) return;
  const auto transition = [this](MapEditor& editor) -> Result<void> {
    if (!is_blocking_requests(editor.get_map())) {
      return make_error(ESTALE, "the disk has made progress, or the node is down");
    }
    const NodeId id = context_.get_admitted_id(editor.get_map());
    raise_sequence_numbers(editor, id, recorder_.read_current_record());
    evict_node(editor, id);
    maintainer_.repair_placement(editor);
    return {};
  };
  context_.proposer.propose(transition, Urgency::kImmediate, [this](const Result<void>& result) {
    is_proposing_ = false;
    if (!result) return;
    record_probe("control.disk_eviction");
    spdlog::warn("evicted {}, whose disk makes no progress", context_.node.name);
  });
}

}  // namespace symblock
