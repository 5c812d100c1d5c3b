#include "control/admission.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>

#include "base/test_hooks.hpp"
#include "control/node_selection.hpp"
#include "io/endpoint_text.hpp"
#include "map/drain_transitions.hpp"
#include "map/map_format.hpp"
#include "map/node_transitions.hpp"

namespace symblock {
namespace {

// A controller is readmitted as drained after this many evictions that each followed its
// readmission within kRelapsePeriod failure timeouts.
constexpr uint32_t kMinRelapseCount = 2;
constexpr int kRelapsePeriod = 10;

constexpr size_t kMaxProbedPeerCount = 16;

// Returns the endpoints of other nodes, evenly spaced among all that the map or the file names.
std::vector<Endpoint> choose_peer_endpoints(const ControlContext& context) {
  std::vector<Endpoint> endpoints = context.options.configured_endpoints;
  for (const auto& [id, node] : *context.get_map()->nodes) {
    if (std::ranges::count(endpoints, node.control_endpoint) == 0) {
      endpoints.push_back(node.control_endpoint);
    }
  }
  std::erase(endpoints, context.node.control_endpoint);
  std::vector<Endpoint> chosen(std::min(endpoints.size(), kMaxProbedPeerCount));
  for (size_t index = 0; index < chosen.size(); ++index) {
    chosen[index] = endpoints[index * endpoints.size() / chosen.size()];
  }
  return chosen;
}

void log_rollback_evidence(const Node& node) {
  if (node.cache_modified_version >= node.start_version) {
    spdlog::warn("the cache of {} was modified by another program: its data is distrusted",
                 node.name);
  } else if (node.rollback_version >= node.start_version) {
    spdlog::warn("the {} of {} is older than its recorded sequence number: its data is distrusted",
                 node.role == NodeRole::kPool ? "disk" : "cache", node.name);
  }
}

}  // namespace

Result<void> check_storage_owner(const ClusterMap& map, const Node& node) {
  for (const auto& [id, other] : *map.nodes) {
    if (other.name == node.name || other.storage_id != node.storage_id) continue;
    return make_error(EEXIST, "the {} of {} belongs to node {}; correct the cluster file",
                      node.role == NodeRole::kPool ? "data_dir" : "cache_path", node.name,
                      other.name);
  }
  return {};
}

PeerProbe::PeerProbe(ControlContext& context)
    : context_(context),
      messenger_(context.reactor, context.store,
                 {.cluster_id = context.options.cluster_id,
                  .name = context.node.name,
                  .credential = context.options.credential},
                 *this) {}

PeerProbe::Outcome PeerProbe::poll_nodes(std::span<const NodeId> nodes) {
  if (messenger_.get_map() != context_.get_map()) return Outcome::kPending;
  open_channels(nodes);
  Outcome outcome = is_refused_ ? Outcome::kRefused : Outcome::kUnreachable;
  for (const ChannelId id : channel_ids_) {
    const Channel* channel = messenger_.find_channel(id);
    if (channel != nullptr && channel->is_established()) outcome = Outcome::kAccepted;
  }
  if (outcome == Outcome::kUnreachable &&
      context_.get_running_time() - start_time_ < context_.options.failure_timeout) {
    return Outcome::kPending;
  }
  close_channels();
  return outcome;
}

bool PeerProbe::poll_peer_maps() {
  if (messenger_.get_map() != context_.get_map()) return false;
  if (channel_ids_.empty()) {
    start_time_ = context_.get_running_time();
    for (const Endpoint& endpoint : choose_peer_endpoints(context_)) {
      channel_ids_.push_back(messenger_.connect(endpoint).get_id());
    }
  }
  // A peer that is not admitted refuses the channel, which closes once it has fetched the map.
  bool is_any_open = false;
  bool is_any_established = false;
  for (const ChannelId id : channel_ids_) {
    const Channel* channel = messenger_.find_channel(id);
    is_any_open |= channel != nullptr;
    is_any_established |= channel != nullptr && channel->is_established();
  }
  if (is_any_open && (!is_any_established || context_.store.is_fetch_claimed()) &&
      context_.get_running_time() - start_time_ < context_.options.startup_timeout / 2) {
    return false;
  }
  close_channels();
  return true;
}

void PeerProbe::open_channels(std::span<const NodeId> nodes) {
  if (!channel_ids_.empty()) return;
  start_time_ = context_.get_running_time();
  is_refused_ = false;
  for (const NodeId node : nodes) {
    channel_ids_.push_back(messenger_.connect(ShardId{node, kControlShardIndex}).get_id());
  }
}

void PeerProbe::close_channels() {
  for (const ChannelId id : std::exchange(channel_ids_, {})) {
    if (Channel* channel = messenger_.find_channel(id)) messenger_.close(*channel);
  }
}

void PeerProbe::handle_close(Channel& channel, int error) {
  if (error == ECONNREFUSED && std::ranges::count(channel_ids_, channel.get_id()) != 0) {
    is_refused_ = true;
  }
}

Admission::Admission(ControlContext& context, const SequenceRecorder& recorder)
    : context_(context), recorder_(recorder), probe_(context) {}

Result<void> Admission::update_state() {
  // No upgrade commits while the map lists this process, so only one that starts can be too old.
  if (!was_admitted_ && is_rule_enabled("control.exit_at_later_format")) {
    if (auto result = context_.store.check_format_support(); !result) return result;
  }
  // The store may be ahead of the adopted map, for example by this node's own admission.
  const MapPointer& map = context_.get_map();
  if (map == nullptr || map != context_.store.get_map()) return {};
  if (map->settings.cluster_id != context_.options.cluster_id) {
    return make_error(EINVAL, "the map belongs to cluster {:016x}, not to cluster {:016x}",
                      map->settings.cluster_id, context_.options.cluster_id);
  }
  const Node* entry = map->find_node(context_.node.name);
  if (entry != nullptr && entry->incarnation == context_.node.incarnation) {
    if (!entry->is_up) {
      request_readmission(*map, *entry);
    } else if (!was_admitted_ || eviction_time_) {
      spdlog::info("{} is admitted as node {} at map version {}", entry->name, entry->id,
                   map->version);
      if (!was_admitted_) log_rollback_evidence(*entry);
      if (entry->failure_domain != context_.node.failure_domain) {
        spdlog::warn("{} stays in failure domain {:?} until it is drained and restarted",
                     entry->name, entry->failure_domain);
      }
      admission_time_ = context_.get_running_time();
      eviction_time_.reset();
    }
    context_.storage.record_admission(*map);
    if (entry->is_up && entry->machine_id != context_.node.machine_id) record_machine_id(*map);
    was_admitted_ = true;
    return {};
  }
  if (!was_admitted_) return request_first_admission(*map);
  if (entry == nullptr) {
    return make_error(ENOENT, "node {} has been removed from the cluster", context_.node.name);
  }
  return make_error(EEXIST, "another process at {} has been admitted as node {}",
                    format_endpoint_text(entry->control_endpoint), entry->name);
}

Result<void> Admission::request_first_admission(const ClusterMap& map) {
  if (is_proposing_ || !recorder_.get_previous_record()) return {};
  if (auto result = check_storage_owner(map, context_.node); !result) return result;
  if (auto result = check_admission(map, context_.node); !result) return result;
  // The admission would change the map's format, and older nodes could no longer take over.
  if (map.format_version < kFirstClusterVersion && !has_checked_releases_) {
    if (!release_probe_) {
      release_probe_.emplace(context_.reactor, context_.get_map(), context_.node.name,
                             context_.options.credential);
    }
    const auto result = release_probe_->get_result();
    if (!result || !*result) return result.value_or(Result<void>());
    release_probe_.reset();
    has_checked_releases_ = true;
  }
  // If etcd was rolled back while this node was down, the admission would fork the history.
  if (!has_fetched_peer_maps_ && !probe_.poll_peer_maps()) return {};
  has_fetched_peer_maps_ = true;
  if (is_map_foreign_to_cache(map)) return {};
  const Node* entry = map.find_node(context_.node.name);
  if (entry == nullptr && !context_.options.new_node_refusal.empty()) {
    return make_error(EINVAL, "{}", context_.options.new_node_refusal);
  }
  // A predecessor at the same endpoint is dead, since this process listens there.
  if (entry != nullptr && entry->is_up &&
      entry->control_endpoint != context_.node.control_endpoint) {
    const Result<bool> may_replace = probe_predecessor(map, *entry);
    if (!may_replace) return tl::unexpected(may_replace.error());
    if (!*may_replace) return {};
  }
  if (entry != nullptr && entry->role == NodeRole::kController && !entry->is_shutting_down &&
      entry->storage_id != context_.node.storage_id) {
    spdlog::warn(
        "{} starts with an empty cache: its machine has restarted, or its cache file was "
        "deleted",
        entry->name);
  }
  propose_admission();
  return {};
}

// Without a saved map, only the storage shows that etcd has lost versions. An admission would fork
// the history, and drop the dirty data of slices that `map` does not assign to this controller.
bool Admission::is_map_foreign_to_cache(const ClusterMap& map) {
  const NodeStorage& storage = context_.storage;
  if (storage.is_admission_in_history(map) || storage.may_join_distrusted(map)) return false;
  if (std::exchange(has_logged_foreign_map_, true)) return true;
  if (context_.node.role == NodeRole::kPool) {
    spdlog::error(
        "map version {} is older than the pool files of {}, or of another history: stop the node, "
        "copy 'used-map' to 'map' in its data_dir, and reseed etcd. To rebuild it from the other "
        "replicas instead, replace its disk",
        map.version, context_.node.name);
  } else {
    spdlog::error(
        "map version {} is older than the cache of {}, or of another history: restore or reseed "
        "etcd. To give up the later map versions and its dirty data instead, delete its cache_path "
        "and cache image",
        map.version, context_.node.name);
  }
  return true;
}

Result<bool> Admission::probe_predecessor(const ClusterMap& map, const Node& entry) {
  std::vector<NodeId> nodes{entry.id};
  if (is_probing_other_nodes_) {
    nodes = list_up_node_ids(map, entry.role);
    std::erase(nodes, entry.id);
    nodes.resize(std::min(nodes.size(), kMaxProbedPeerCount));
  }
  const PeerProbe::Outcome outcome =
      nodes.empty() ? PeerProbe::Outcome::kRefused : probe_.poll_nodes(nodes);
  if (outcome == PeerProbe::Outcome::kPending) return false;
  if (std::exchange(is_probing_other_nodes_, false))
    return outcome != PeerProbe::Outcome::kAccepted;
  if (outcome == PeerProbe::Outcome::kAccepted) {
    return make_error(EEXIST, "node {} is already running at {}", entry.name,
                      format_endpoint_text(entry.control_endpoint));
  }
  // Only this link may be broken. Other nodes evict a dead predecessor, except in a stopped
  // cluster.
  is_probing_other_nodes_ =
      outcome == PeerProbe::Outcome::kUnreachable && !map.settings.is_stopping;
  return !is_probing_other_nodes_;
}

void Admission::request_readmission(const ClusterMap& map, const Node& entry) {
  const ControlOptions& options = context_.options;
  const Timestamp now = context_.get_running_time();
  if (!eviction_time_) {
    const bool is_relapse = readmission_delay_ != Duration() &&
                            now - admission_time_ < kRelapsePeriod * options.failure_timeout;
    relapse_count_ = is_relapse ? relapse_count_ + 1 : 0;
    if (now - admission_time_ > 2 * options.max_readmission_delay) readmission_delay_ = {};
    readmission_delay_ = std::clamp(2 * readmission_delay_, options.min_readmission_delay,
                                    options.max_readmission_delay);
    eviction_time_ = now;
    spdlog::warn("{} has been evicted, and asks for admission again in {} ms or more", entry.name,
                 readmission_delay_ / std::chrono::milliseconds(1));
  }
  const Duration overdue_time = now - *eviction_time_ - readmission_delay_;
  if (is_proposing_ || overdue_time < Duration() ||
      (context_.disk.is_stalled && is_rule_enabled("control.await_disk_recovery")) ||
      context_.get_shard_stall() > options.failure_timeout / 2) {
    return;
  }
  // The unreachable peers may be dead nodes that nobody can evict until this one is back.
  if (overdue_time >= options.max_readmission_delay || can_reach_peers(map, entry)) {
    record_probe("control.readmission");
    propose_admission();
  }
}

bool Admission::can_reach_peers(const ClusterMap& map, const Node& entry) {
  std::vector<NodeId> peers;
  for (const auto& [id, node] : *map.nodes) {
    if (node.is_up && peers.size() < context_.options.monitored_node_count) peers.push_back(id);
  }
  if (map.is_node_up(entry.unreachable_peer)) peers = {entry.unreachable_peer};
  if (peers.empty()) return true;
  const PeerProbe::Outcome outcome = probe_.poll_nodes(peers);
  return outcome == PeerProbe::Outcome::kAccepted || outcome == PeerProbe::Outcome::kRefused;
}

// An admission below cluster version 5 could not store it.
void Admission::record_machine_id(const ClusterMap& map) {
  if (is_proposing_ || map.settings.cluster_version < kClusterVersion5) return;
  is_proposing_ = true;
  const auto transition = [this](MapEditor& editor) -> Result<void> {
    const NodeId id = context_.get_admitted_id(editor.get_map());
    if (id == 0) return make_error(ESTALE, "the process has been evicted");
    Node node = *editor.get_map().find_node(id);
    node.machine_id = context_.node.machine_id;
    editor.put_node(node);
    return {};
  };
  context_.proposer.propose(transition, Urgency::kBatched,
                            [this](const Result<void>&) { is_proposing_ = false; });
}

void Admission::propose_admission() {
  is_proposing_ = true;
  const auto transition = [this](MapEditor& editor) -> Result<void> {
    const Node* entry = editor.get_map().find_node(context_.node.name);
    const bool is_listed = entry != nullptr && entry->incarnation == context_.node.incarnation;
    if (was_admitted_ && !is_listed) return make_error(ESTALE, "the process has been replaced");
    if (!is_listed && !recorder_.get_previous_record())
      return make_error(EAGAIN, "the previous process's record must be read again");
    if (auto result = check_admission(editor.get_map(), context_.node); !result) return result;
    StorageEvidence evidence{.exit_map_version = context_.storage.exit_map_version};
    for (const SequenceRecord& record : {recorder_.get_previous_record().value_or(SequenceRecord()),
                                         context_.storage.final_record}) {
      if (entry == nullptr || entry->incarnation != record.incarnation) continue;
      evidence.has_exact_record |= record.is_exact;
      evidence.recorded_version = std::max(evidence.recorded_version, record.map_version);
      raise_sequence_numbers(editor, entry->id, record);
      entry = editor.get_map().find_node(context_.node.name);
    }
    // Any copy of the predecessor's final state is current, whatever its change time.
    if (entry != nullptr && entry->start_version == context_.storage.exited_start_version) {
      context_.node.cache_change_times.found = entry->cache_change_times.opened;
    }
    // The final state of an earlier process proves a rollback, even if no record is newer yet.
    if (entry != nullptr && !is_listed && context_.storage.exited_start_version != 0 &&
        context_.node.cache_change_times.found != entry->cache_change_times.opened) {
      raise_sequence_numbers(editor, entry->id, {entry->incarnation, {{entry->start_version, 0}}});
    }
    // A discarded map version may have evicted this cache, so it counts as an old copy.
    if (entry != nullptr && !is_listed &&
        context_.storage.may_join_distrusted(editor.get_predecessor())) {
      raise_sequence_numbers(editor, entry->id,
                             {entry->incarnation, {{editor.get_map().version, 0}}});
    }
    context_.node.marks_final_state = context_.storage.marks_final_state;
    context_.node.sequence_numbers = recorder_.read_current_record().numbers;
    return admit_node(editor, context_.node, evidence).map([&] {
      if (relapse_count_ >= kMinRelapseCount && context_.node.role == NodeRole::kController &&
          drain_slow_node(editor, context_.get_admitted_id(editor.get_map()), false)) {
        record_probe("control.readmission_as_drained");
      }
    });
  };
  context_.proposer.propose(transition, Urgency::kBatched,
                            [this](const Result<void>&) { is_proposing_ = false; });
}

}  // namespace symblock
