#include "node/reseed.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>
#include <list>
#include <map>
#include <set>

#include "base/identifier.hpp"
#include "base/serialization.hpp"
#include "etcd/etcd_map_client.hpp"
#include "etcd/quorum_check.hpp"
#include "io/endpoint_text.hpp"
#include "io/uring_reactor.hpp"
#include "management/command_error.hpp"
#include "map/map_format.hpp"
#include "map/map_lineage.hpp"
#include "map/rollback.hpp"
#include "node/stored_map.hpp"
#include "node/surviving_cache.hpp"
#include "wire/messenger.hpp"

namespace symblock {
namespace {

constexpr Duration kFetchTimeout = std::chrono::seconds(3);
constexpr Duration kEtcdTimeout = std::chrono::seconds(5);

// Fetches one node's map. A node sends it even if it refuses the connection for lack of admission.
class MapFetcher final : private MessageHandler {
 public:
  MapFetcher(Reactor& reactor, const ClusterConfig& config, const NodeConfig& node,
             const MapSupport& support)
      : node_(node),
        store_(support),
        messenger_(
            reactor, store_,
            {.cluster_id = config.cluster_id, .name = "reseed", .credential = config.credential},
            *this) {
    messenger_.connect(node.control_endpoint);
  }

  [[nodiscard]] bool is_finished() const { return is_finished_; }
  [[nodiscard]] const NodeConfig& get_node() const { return node_; }
  [[nodiscard]] MapStore& get_store() { return store_; }

 private:
  bool handle_message(Channel& /*channel*/, const Message& /*message*/) override { return true; }
  void handle_close(Channel& /*channel*/, int /*error*/) override { is_finished_ = true; }
  void handle_map(const ClusterMap* /*previous*/) override { is_finished_ = true; }

  const NodeConfig& node_;
  MapStore store_;
  Messenger messenger_;
  bool is_finished_ = false;
};

// Calls `handle_map` until it fails. The store has the node's map, unless that provided none.
Result<void> fetch_each_map(
    const ClusterConfig& config, const std::vector<NodeConfig>& nodes, const MapSupport& support,
    const std::function<Result<void>(const NodeConfig&, const MapStore&)>& handle_map) {
  const auto reactor = UringReactor::create(kControlReactorOptions);
  if (!reactor) return tl::unexpected(reactor.error());
  std::list<MapFetcher> fetchers;
  for (const NodeConfig& node : nodes) fetchers.emplace_back(**reactor, config, node, support);
  const Timestamp deadline = (*reactor)->get_time() + kFetchTimeout;
  while (!std::ranges::all_of(fetchers, &MapFetcher::is_finished) &&
         (*reactor)->get_time() < deadline) {
    (*reactor)->run_once(std::chrono::milliseconds(10));
  }

  for (MapFetcher& fetcher : fetchers) {
    const NodeConfig& node = fetcher.get_node();
    MapStore& store = fetcher.get_store();
    // A node with a later format is not unreachable, and may have the newest map.
    Result<void> result = store.check_format_support();
    if (result && store.get_map() == nullptr && !node.data_directory.empty()) {
      result = load_stored_map(node.data_directory, config.cluster_id, store);
    }
    if (result) result = handle_map(node, store);
    if (!result) {
      return make_error(result.error().code, "node {}: {}", node.name, result.error().message);
    }
  }
  return {};
}

// Whether a node without storage has begun `map` in an empty etcd, and it has no data to keep.
bool is_empty_history_beside(const ClusterMap& map, const ClusterMap& other) {
  return map.settings.next_volume_id == 1 && other.settings.next_volume_id != 1 &&
         map.settings.history_id != 0 && map.settings.history_id != other.settings.history_id;
}

// Leaves the newest of the nodes' maps in `newest`, and returns the nodes that provided none.
Result<std::vector<std::string>> fetch_maps(const ClusterConfig& config,
                                            const std::vector<NodeConfig>& nodes,
                                            MapStore& newest) {
  std::vector<std::pair<std::string, MapPointer>> maps;
  const auto add_map = [&](const NodeConfig& node, const MapStore& store) {
    maps.emplace_back(node.name, store.get_map());
    return Result<void>();
  };
  if (auto fetched = fetch_each_map(config, nodes, {}, add_map); !fetched) {
    return tl::unexpected(fetched.error());
  }
  std::vector<std::string> unreachable_nodes;
  for (const auto& entry : maps) {
    const MapPointer& map = entry.second;
    if (map == nullptr || std::ranges::any_of(std::views::values(maps), [&](const auto& other) {
          return other != nullptr && is_empty_history_beside(*map, *other);
        })) {
      unreachable_nodes.push_back(entry.first);
      continue;
    }
    const Result<void> merged = newest.apply_update(encode_map_snapshot(*map)).and_then([&] {
      return check_descent(*map, *newest.get_map());
    });
    if (merged) continue;
    return make_error(merged.error().code,
                      "node {}: {}; to discard one history, stop its nodes and delete the file "
                      "'map' in their data_dir, and any 'map-log'",
                      entry.first, merged.error().message);
  }
  return unreachable_nodes;
}

// As fetch_maps, for the nodes of the cluster file and those of every newer map that they provide.
// The file may be older than an addition or a change of address.
Result<std::vector<std::string>> collect_maps(const ClusterConfig& config, MapStore& newest) {
  std::set<std::pair<std::string, std::string>> asked_endpoints;
  std::map<std::string, bool> has_map_by_name;
  for (std::vector<NodeConfig> nodes = list_storage_nodes(config); !nodes.empty();) {
    auto unreachable_nodes = fetch_maps(config, nodes, newest);
    if (!unreachable_nodes) return unreachable_nodes;
    for (const NodeConfig& node : std::exchange(nodes, {})) {
      asked_endpoints.emplace(node.name, format_endpoint_text(node.control_endpoint));
      has_map_by_name[node.name] |= std::ranges::count(*unreachable_nodes, node.name) == 0;
    }
    const MapPointer map = newest.get_map();
    if (map == nullptr) break;
    for (const auto& [id, node] : *map->nodes) {
      if (has_map_by_name[node.name] ||
          asked_endpoints.contains({node.name, format_endpoint_text(node.control_endpoint)})) {
        continue;
      }
      nodes.push_back({.name = node.name, .control_endpoint = node.control_endpoint});
    }
  }
  std::vector<std::string> unreachable_nodes;
  for (const auto& [name, has_map] : has_map_by_name) {
    if (!has_map) unreachable_nodes.push_back(name);
  }
  return unreachable_nodes;
}

// A later release's changes cannot be applied, but must not be replaced as if they were a fork.
Result<void> check_format_versions(const MapHistory& history) {
  std::vector<ByteSpan> changes(history.deltas.begin(), history.deltas.end());
  changes.emplace_back(history.snapshot);
  for (ByteSpan bytes : changes) {
    const auto change = consume_map_change(bytes);
    if (!change && change.error().code == EPROTO) {
      return make_error(EPROTO, "etcd: {}", change.error().message);
    }
  }
  return {};
}

// Whether etcd's head is the store's map or one of its successors, which the store then adopts.
bool extends_history(const MapHistory& history, MapStore& store) {
  ByteVector update = history.snapshot;
  for (const ByteVector& delta : history.deltas) append_bytes(update, delta);
  return (update.empty() || store.apply_update(update)) && store.get_map() != nullptr &&
         store.get_map()->get_head() == history.head;
}

// A failed request only selects the next member, which then gets the client's later requests too.
Result<MapHistory> read_history_from_any_member(const ClusterConfig& config, EtcdMapClient& client,
                                                MapVersion known_version) {
  auto history = client.read_history(known_version);
  for (size_t count = 1; !history && count < config.etcd_members.size(); ++count) {
    history = client.read_history(known_version);
  }
  return history;
}

// Whether the deltas of `client` show that its history does not pass through `head`.
bool has_forked_from(EtcdMapClient& client, MapHead head) {
  const auto history = client.read_history(head.version);
  if (!history || history->deltas.empty()) return false;
  ByteSpan bytes = history->deltas.front();
  const auto change = consume_map_change(bytes);
  return change && change->header.base_version == head.version &&
         change->header.get_base_head() != head;
}

// A member records a commit only with its next write, so `store`, which has its map, may lack one
// version that the member has in its log. Any node can supply that one.
Result<void> apply_node_maps(const ClusterConfig& config, MapStore& store) {
  MapStore node_store;
  const auto unreachable_nodes = collect_maps(config, node_store);
  if (!unreachable_nodes) {
    spdlog::warn("{}", unreachable_nodes.error().message);
  } else if (unreachable_nodes->empty() || node_store.get_version() == store.get_version() + 1) {
    return store.apply_update(node_store.encode_update(0));
  }
  return {};
}

// Returns an empty record unless `bytes` is one of the process `node`.
SequenceRecord decode_record(ByteSpan bytes, const Node& node) {
  const auto record = decode_value<SequenceRecord>(bytes, "node record");
  return record && record->incarnation == node.incarnation ? *record : SequenceRecord();
}

// Replaces the records in `client` that are older than those in `stored_records`. After a rollback,
// no record is known to be a node's last one, so none stays exact. `map` is not older than
// `client_head`, and a later version may admit a process whose record `map` cannot decode.
Result<void> repair_node_records(EtcdMapClient& client, MapHead client_head, const ClusterMap& map,
                                 std::map<std::string, ByteVector> stored_records,
                                 bool is_rolled_back) {
  auto records = client.read_node_records();
  if (!records) return tl::unexpected(records.error());
  for (const auto& [id, node] : *map.nodes) {
    const ByteVector& bytes = (*records)[node.name];
    const SequenceRecord record = decode_record(bytes, node);
    const SequenceRecord stored = decode_record(stored_records[node.name], node);
    const bool is_outdated = record.numbers < stored.numbers;
    if (!is_outdated && !(is_rolled_back && record.is_exact)) continue;
    SequenceRecord repaired = is_outdated ? stored : record;
    repaired.is_exact = false;
    auto replaced =
        client.replace_node_record(client_head, node.name, bytes, encode_value(repaired));
    if (!replaced) return replaced;
  }
  return {};
}

// Throws unless a cache survives, and none shows that versions after `map` are lost.
void require_cache_evidence(const ClusterConfig& config, const ClusterMap& map) {
  if (const auto names = list_controllers_with_newer_cache(config, map); !names.empty()) {
    throw GuardError(
        {"--accept-data-loss"},
        "the caches of {} were used with a map that no node provides, so with version {} reads may "
        "return old data or another volume's; restore the newest etcd data or data_dir, or add "
        "--accept-data-loss, and then delete the caches whose controllers still wait",
        fmt::join(names, ", "), map.version);
  }
  if (has_surviving_cache(config, map)) return;
  throw GuardError(
      {"--accept-data-loss"},
      "no controller is known to have kept its cache, so nothing would detect pool "
      "disks that were restored from an older copy, or map versions that were lost with a node's "
      "data_dir, and reads would return old data; if no disk was lost in the same failure as etcd, "
      "restored or replaced by a copy, add --accept-data-loss");
}

}  // namespace

Result<void> restore_member_history(const ClusterConfig& config, EtcdMapClient& stored,
                                    EtcdMapClient& quorum) {
  const auto stored_history = stored.read_history(0);
  if (!stored_history) return tl::unexpected(stored_history.error());
  const MapVersion stored_version = stored_history->head.version;
  if (stored_version == 0) return {};
  MapStore store;
  if (!extends_history(*stored_history, store)) {
    return make_error(EBADMSG, "its map version {} cannot be decoded", stored_version);
  }
  const auto history = quorum.read_history(stored_version);
  if (!history) return make_error(EAGAIN, "{}", history.error().message);
  const bool is_quorum_behind = history->head.version < stored_version;
  if (is_quorum_behind ? has_forked_from(stored, history->head)
                       : !extends_history(*history, store)) {
    return make_error(EPROTO, "its map version {} and the quorum's version {} have forked",
                      stored_version, history->head.version);
  }
  if (history->head.version <= stored_version) {
    if (auto applied = apply_node_maps(config, store); !applied) return applied;
  }
  const bool is_rolled_back = store.get_version() != history->head.version;
  // Nodes are admitted as soon as the quorum has the map, so the records come first.
  auto stored_records = stored.read_node_records();
  if (!stored_records) return tl::unexpected(stored_records.error());
  const auto repaired = repair_node_records(quorum, history->head, *store.get_map(),
                                            std::move(*stored_records), is_rolled_back);
  if (!repaired) return make_error(EAGAIN, "{}", repaired.error().message);
  if (!is_rolled_back) return {};
  const auto reseeded =
      quorum.reseed_history(history->head, store.get_map()->get_head(), store.encode_update(0));
  if (!reseeded) return make_error(EAGAIN, "{}", reseeded.error().message);
  spdlog::warn("the other members had rolled back to map version {}; restored version {}",
               history->head.version, store.get_version());
  return {};
}

MapPointer fetch_database_map(const ClusterConfig& config) {
  EtcdCluster cluster(config);
  cluster.request_timeout = kEtcdTimeout;
  EtcdMapClient client(cluster);
  const auto history = read_history_from_any_member(config, client, 0);
  MapStore store;
  return history && extends_history(*history, store) ? store.get_map() : nullptr;
}

MapVersion fetch_newest_node_version(const ClusterConfig& config) {
  MapStore store;
  const auto collected = collect_maps(config, store);
  MapVersion version = store.get_version();
  if (collected) return version;
  spdlog::warn("{}", collected.error().message);
  // An etcd member may be upgraded after the nodes, and must still detect its own rollback.
  const auto include_version = [&](const NodeConfig& /*node*/, const MapStore& node_store) {
    version = std::max(version, node_store.get_version());
    return Result<void>();
  };
  std::ignore =
      fetch_each_map(config, list_storage_nodes(config), {.is_read_only = true}, include_version);
  return version;
}

ReseedReport reseed_map_database(const ClusterConfig& config, const ReseedOptions& options) {
  MapStore store;
  std::vector<std::string> unreachable_nodes = require_success(collect_maps(config, store));
  const MapPointer map = store.get_map();
  if (map == nullptr) throw CommandError(ENOENT, "no controller or pool node provided a map");

  EtcdCluster cluster(config);
  cluster.request_timeout = kEtcdTimeout;
  EtcdMapClient client(cluster);
  const MapHistory history =
      require_success(read_history_from_any_member(config, client, map->version));
  require_success(check_format_versions(history));
  ReseedReport report{.previous_version = history.head.version,
                      .version = history.head.version,
                      .unreachable_nodes = std::move(unreachable_nodes)};
  const ByteVector snapshot = store.encode_update(0);
  if (extends_history(history, store)) return report;
  std::ranges::move(list_members_outside_quorum(config),
                    std::back_inserter(report.unreachable_nodes));
  if (!report.unreachable_nodes.empty() && !options.ignores_unreachable) {
    throw GuardError({"--ignore-unreachable"},
                     "{} provided no map, and may have a newer one than version {}; start them, "
                     "or pass --ignore-unreachable",
                     fmt::join(report.unreachable_nodes, ", "), map->version);
  }
  // `store` may have adopted a part of etcd's history.
  MapStore seed;
  require_success(seed.apply_update(snapshot));
  if (!options.accept_data_loss) require_cache_evidence(config, *map);
  const bool may_lose_versions = options.accept_data_loss || !report.unreachable_nodes.empty();
  // Only a starting node converts an earlier release's map.
  if (may_lose_versions && !map->proposers->empty()) {
    require_success(skip_lost_versions(seed, history.head.version, generate_identifier()));
  }
  report.version = seed.get_version();
  report.has_changed = true;
  require_success(repair_node_records(client, history.head, *map, {}, /*is_rolled_back=*/true));
  require_success(
      client.reseed_history(history.head, seed.get_map()->get_head(), seed.encode_update(0)));
  return report;
}

}  // namespace symblock
