#include "control/isolation_monitor.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <string_view>

#include "control/node_selection.hpp"
#include "shard/map_confirmation.hpp"

namespace symblock {
namespace {

constexpr int kIsolationPeriod = 6;  // In failure timeouts.
constexpr size_t kMaxProbedNodeCount = 8;

}  // namespace

void IsolationMonitor::handle_tick() {
  MapConfirmation* confirmation = context_.hooks.map_confirmation;
  if (confirmation == nullptr) return;
  const Timestamp now = context_.get_running_time();
  if (!round_) {
    if (!monitor_.has_suspects()) contact_time_ = now;
    const uint64_t number = confirmation->get_requested_number();
    if (confirmation->is_confirmed(number) && now - contact_time_ < monitor_.get_timeout()) return;
    round_ = {number, context_.proposer.request_read(), now, now};
  }

  const bool has_read = context_.proposer.is_read_complete(round_->read_sequence);
  // Heartbeats to further nodes are needed only without etcd.
  const bool has_majority = !has_read &&
                            now - round_->start_time >= context_.options.heartbeat_interval &&
                            probe_controllers(round_->start_time);
  if (!has_read && !has_majority) {
    // Pool nodes confirm no map, but their replies announce an eviction. A closed NBD connection
    // cannot be opened again without etcd.
    Timestamp& contact_time = round_->pool_contact_time;
    if (now - contact_time >= monitor_.get_timeout() && probe_pool_domains(contact_time)) {
      contact_time = now;
      set_isolated(false);
    }
    if (now - contact_time > kIsolationPeriod * monitor_.get_timeout()) set_isolated(true);
    return;
  }
  // A heartbeat's reply does not wait for its map version.
  if (has_read || !context_.store.is_fetch_claimed()) {
    confirmation->record_confirmation(round_->number);
  }
  round_.reset();
  contact_time_ = now;
  set_isolated(false);
}

bool IsolationMonitor::probe_controllers(Timestamp time) {
  const ClusterMap& map = *context_.get_map();
  std::vector<NodeId> ids = list_up_node_ids(map, NodeRole::kController);
  std::erase(ids, context_.get_admitted_id(map));
  return probe_majority(ids, time);
}

bool IsolationMonitor::probe_pool_domains(Timestamp time) {
  const ClusterMap& map = *context_.get_map();
  const Node* own_node = map.find_node(context_.node.name);
  if (own_node == nullptr) return false;
  std::set<std::string_view> domains{own_node->failure_domain};
  std::vector<NodeId> ids;
  for (const NodeId id : list_up_node_ids(map, NodeRole::kPool)) {
    if (domains.insert(map.find_node(id)->failure_domain).second) ids.push_back(id);
  }
  return !ids.empty() && probe_majority(ids, time);
}

bool IsolationMonitor::probe_majority(const std::vector<NodeId>& ids, Timestamp time) {
  const size_t probed_count = std::min(ids.size(), kMaxProbedNodeCount);
  size_t answered_count = 0;
  for (size_t index = 0; index < probed_count; ++index) {
    if (monitor_.probe_liveness(ids[index * ids.size() / probed_count], time)) ++answered_count;
  }
  return 2 * (answered_count + 1) > probed_count + 1;
}

void IsolationMonitor::set_isolated(bool is_isolated) const {
  if (!context_.hooks.map_confirmation->set_isolated(is_isolated)) return;
  if (is_isolated) {
    spdlog::warn(
        "neither etcd nor most controllers or pool nodes answer; disconnecting NBD and NVMe hosts");
  } else {
    spdlog::info(
        "etcd, most controllers or most pool nodes answer again; accepting NBD and NVMe hosts");
  }
}

}  // namespace symblock
