#include "etcd/etcd_map_client.hpp"

#include <spdlog/spdlog.h>

#include <cerrno>
#include <sstream>

#include "base/byte_string.hpp"
#include "base/serialization.hpp"
#include "etcd/compression.hpp"
#include "etcd/member_connections.hpp"

namespace symblock {
namespace {

constexpr uint32_t kEtcdFormatVersion = 1;
constexpr std::string_view kHeadKey = "head";
constexpr std::string_view kSnapshotKey = "snapshot";
constexpr std::string_view kSnapshotVersionKey = "snapshot_version";
// Extends the timeout of a large request, for a throughput of at least 4 MB/s.
constexpr Duration kTimeoutPerByte = std::chrono::nanoseconds(250);
constexpr uint32_t kAuditReadTimeoutFactor = 2;
constexpr uint32_t kMaxTimeoutDoublings = 6;

std::string format_delta_key(uint64_t version) { return fmt::format("delta/{:010}", version); }

std::string format_audit_key(uint64_t id) { return fmt::format("audit/{:020}", id); }

std::string format_node_key(std::string_view name) { return fmt::format("node/{}", name); }

std::string format_head(MapHead head) {
  return fmt::format("{} {} {}", kEtcdFormatVersion, head.version, head.hash);
}

Result<MapHead> parse_head(const std::string& text) {
  MapHead head;
  if (text.empty()) return head;
  uint32_t format_version = 0;
  std::istringstream(text) >> format_version >> head.version >> head.hash;
  if (text != format_head(head)) {
    return make_error(EPROTO, "the map's head in etcd is '{:.80}'; expected format version {}",
                      text, kEtcdFormatVersion);
  }
  return head;
}

// Returns the value of the first key of the transaction's range operation `operation_index`.
std::string get_range_value(const Json& response, size_t operation_index) {
  return get_bytes_field(response,
                         fmt::format("/responses/{}/response_range/kvs/0/value", operation_index));
}

// Returns the revision that last changed the key of the first range operation. Empty without a key.
std::string get_range_revision(const Json& response) {
  return get_string_field(response, "/responses/0/response_range/kvs/0/mod_revision");
}

bool has_succeeded(const Json& response) { return get_field(response, "/succeeded") == true; }

Duration get_timeout(const EtcdCluster& cluster) {
  return cluster.connections->get_timeout(cluster.request_timeout);
}

// A member that refuses the connection has received nothing, so the next one is tried at once.
Result<Json> post_to_cluster(EtcdCluster& cluster, std::string_view method, const Json& request,
                             Duration timeout) {
  const size_t member_count = cluster.connections->get_member_count();
  const size_t first_index = cluster.member_index;
  for (size_t attempt_index = 0;; ++attempt_index) {
    size_t index = (first_index + attempt_index) % member_count;
    auto response = cluster.connections->post_request(index, method, request, timeout);
    if (response) return response;
    cluster.member_index.compare_exchange_strong(index, (index + 1) % member_count);
    if (response.error().code != ECONNREFUSED || attempt_index + 1 == member_count) return response;
  }
}

// Builds the body of a kv/txn request. Keys are relative to the cluster's prefix.
class Transaction {
 public:
  explicit Transaction(EtcdCluster& cluster) : cluster_(cluster) {}

  // An empty `value` requires that the key does not exist.
  void require_value(std::string_view key, std::string_view value) {
    Json comparison{{"key", encode_key(key)}, {"result", "EQUAL"}};
    if (value.empty()) {
      comparison.update({{"target", "VERSION"}, {"version", "0"}});
    } else {
      comparison.update({{"target", "VALUE"}, {"value", encode_base64(value)}});
    }
    request_["compare"].push_back(std::move(comparison));
  }

  void require_head(MapHead head) {
    require_value(kHeadKey, head == MapHead{} ? "" : format_head(head));
  }

  // `range` holds further fields of etcd's RangeRequest.
  void get_value(std::string_view key, Json range = Json::object()) {
    range["key"] = encode_key(key);
    add_operation("request_range", std::move(range));
  }

  void get_range(std::string_view first_key, std::string_view end_key,
                 Json range = Json::object()) {
    range["range_end"] = encode_key(end_key);
    get_value(first_key, std::move(range));
  }

  void get_deltas(uint64_t first_version, uint64_t end_version, Json range) {
    get_range(format_delta_key(first_version), format_delta_key(end_version), std::move(range));
  }

  void put_value(std::string_view key, std::string_view value) {
    upload_size_ += value.size();
    add_operation("request_put", {{"key", encode_key(key)}, {"value", encode_base64(value)}});
  }

  void replace_snapshot(MapVersion version, ByteSpan snapshot, uint64_t first_kept_version) {
    put_value(kSnapshotKey, compress_value(snapshot));
    put_value(kSnapshotVersionKey, std::to_string(version));
    delete_range(format_delta_key(0), format_delta_key(first_kept_version));
  }

  void delete_range(std::string_view first_key, std::string_view end_key) {
    add_operation("request_delete_range",
                  {{"key", encode_key(first_key)}, {"range_end", encode_key(end_key)}});
  }

  // etcd refuses a deletion that overlaps a put, so the new entries are kept even if too many.
  void append_audit_entries(const std::vector<AuditEntry>& entries) {
    const uint64_t first_id = entries.front().id;
    put_value(format_audit_key(first_id), compress_value(encode_value(entries)));
    if (entries.back().id <= kMaxAuditEntryCount) return;
    const uint64_t first_kept_id = entries.back().id + 1 - kMaxAuditEntryCount;
    delete_range(format_audit_key(0), format_audit_key(std::min(first_id, first_kept_id)));
  }

  [[nodiscard]] Result<Json> commit(uint32_t timeout_factor = 1) const {
    const Duration timeout = (get_timeout(cluster_) * timeout_factor) +
                             (kTimeoutPerByte * static_cast<int64_t>(upload_size_));
    return post_to_cluster(cluster_, "kv/txn", request_, timeout);
  }

 private:
  [[nodiscard]] std::string encode_key(std::string_view key) const {
    return encode_base64(cluster_.key_prefix + std::string(key));
  }

  void add_operation(const char* type, Json operation) {
    request_["success"].push_back({{type, std::move(operation)}});
  }

  EtcdCluster& cluster_;
  Json request_;
  size_t upload_size_ = 0;
};

}  // namespace

EtcdCluster::EtcdCluster(const ClusterConfig& config)
    : key_prefix(fmt::format("/symblock/{:016x}/", config.cluster_id)),
      connections(std::make_unique<MemberConnections>(config)),
      request_timeout(get_election_timeout(config)) {}

EtcdCluster::~EtcdCluster() = default;

AppendOutcome EtcdMapClient::append_delta(MapHead expected, MapHead next, ByteSpan delta,
                                          const std::vector<AuditEntry>& audit_entries) {
  Transaction transaction(cluster_);
  transaction.require_head(expected);
  transaction.put_value(format_delta_key(next.version), compress_value(delta));
  transaction.put_value(kHeadKey, format_head(next));
  if (!audit_entries.empty()) transaction.append_audit_entries(audit_entries);
  const auto response = transaction.commit();
  if (!response) {
    spdlog::debug("map version {} has an unknown outcome: {}", next.version,
                  response.error().message);
    return AppendOutcome::kUnknown;
  }
  return has_succeeded(*response) ? AppendOutcome::kCommitted : AppendOutcome::kConflict;
}

Result<std::vector<AuditEntry>> EtcdMapClient::read_audit_entries(uint64_t first_id,
                                                                  uint64_t end_id) {
  Transaction transaction(cluster_);
  transaction.get_range(format_audit_key(first_id), format_audit_key(end_id));
  const auto response = transaction.commit(kAuditReadTimeoutFactor);
  if (!response) {
    return make_error(EAGAIN, "cannot read the audit log from etcd: {}", response.error().message);
  }
  std::vector<AuditEntry> entries;
  for (const Json& pair : get_field(*response, "/responses/0/response_range/kvs")) {
    auto batch = decompress_value(get_bytes_field(pair, "/value")).and_then([](ByteSpan bytes) {
      return decode_value<std::vector<AuditEntry>>(bytes, "audit entries");
    });
    if (!batch) return batch;
    std::ranges::move(*batch, std::back_inserter(entries));
  }
  return entries;
}

// The first transaction is small and linearizable, so the short timeout suits it.
Result<MapHistory> EtcdMapClient::read_history(MapVersion known_version) {
  Transaction transaction(cluster_);
  transaction.get_value(kHeadKey);
  transaction.get_value(kSnapshotVersionKey);
  transaction.get_value(format_delta_key(known_version + uint64_t{1}), {{"count_only", true}});
  const auto response = transaction.commit();
  if (!response) return tl::unexpected(response.error());
  const auto head = parse_head(get_range_value(*response, 0));
  if (!head) return tl::unexpected(head.error());
  MapHistory history{.head = *head};
  if (head->version <= known_version) return history;

  MapVersion snapshot_version = 0;
  std::istringstream(get_range_value(*response, 1)) >> snapshot_version;
  const bool needs_snapshot = snapshot_version > known_version &&
                              get_field(*response, "/responses/2/response_range/count") != "1";
  return download_history(get_string_field(*response, "/header/revision"),
                          needs_snapshot ? snapshot_version : known_version, needs_snapshot,
                          history)
      .map([&history] { return std::move(history); });
}

Result<MapVersion> EtcdMapClient::read_applied_version() {
  Transaction transaction(cluster_);
  transaction.get_value(kHeadKey, {{"serializable", true}});
  return transaction.commit()
      .and_then([](const Json& response) { return parse_head(get_range_value(response, 0)); })
      .map([](MapHead head) { return head.version; });
}

// Reads the deltas after `base_version` as of etcd's `revision`.
Result<void> EtcdMapClient::download_history(const std::string& revision, MapVersion base_version,
                                             bool needs_snapshot, MapHistory& history) {
  const Json range{{"revision", revision}, {"serializable", true}};
  Transaction transaction(cluster_);
  transaction.get_deltas(base_version + uint64_t{1}, history.head.version + uint64_t{1}, range);
  if (needs_snapshot) transaction.get_value(kSnapshotKey, range);
  const uint32_t doublings = std::min(cluster_.download_timeout_count.load(), kMaxTimeoutDoublings);
  const auto response = transaction.commit(1U << doublings);
  if (!response) {
    if (response.error().code == ETIMEDOUT) ++cluster_.download_timeout_count;
    return tl::unexpected(response.error());
  }
  cluster_.download_timeout_count = 0;

  for (const Json& entry : get_field(*response, "/responses/0/response_range/kvs")) {
    auto delta = decompress_value(get_bytes_field(entry, "/value"));
    if (!delta) return tl::unexpected(delta.error());
    history.deltas.push_back(std::move(*delta));
  }
  if (needs_snapshot) {
    auto snapshot = decompress_value(get_range_value(*response, 1));
    if (!snapshot) return tl::unexpected(snapshot.error());
    history.snapshot = std::move(*snapshot);
  }
  if (base_version + history.deltas.size() != history.head.version) {
    return make_error(EPROTO, "etcd has {} deltas between map versions {} and {}",
                      history.deltas.size(), base_version, history.head.version);
  }
  return {};
}

// On a slow disk every attempt may commit after its timeout. So an attempt first looks for the
// previous one's result, and compacts whatever its own outcome is.
Result<void> EtcdMapClient::store_snapshot(MapHead head, ByteSpan snapshot,
                                           MapVersion first_kept_version) {
  const auto check_head = [head](const Json& response) -> Result<Json> {
    if (has_succeeded(response)) return response;
    return make_error(ESTALE, "map version {} is no longer the newest", head.version);
  };
  Transaction version_read(cluster_);
  version_read.require_head(head);
  version_read.get_value(kSnapshotVersionKey);
  const auto previous = version_read.commit().and_then(check_head);
  if (!previous) return tl::unexpected(previous.error());
  if (get_range_value(*previous, 0) == std::to_string(head.version)) return {};

  Transaction transaction(cluster_);
  transaction.require_head(head);
  transaction.replace_snapshot(head.version, snapshot, first_kept_version);
  const auto response = transaction.commit().and_then(check_head);
  // Reads in progress use later revisions. After a failure, the next snapshot compacts this range.
  if (const std::string revision = get_range_revision(*previous); !revision.empty()) {
    const auto compacted =
        post_to_cluster(cluster_, "kv/compaction", {{"revision", revision}}, get_timeout(cluster_));
    if (!compacted) spdlog::debug("compaction failed: {}", compacted.error().message);
  }
  return response.map([](const Json& /*response*/) {});
}

Result<void> EtcdMapClient::reseed_history(MapHead replaced_head, MapHead head, ByteSpan snapshot) {
  Transaction transaction(cluster_);
  transaction.require_head(replaced_head);
  transaction.replace_snapshot(head.version, snapshot, uint64_t{UINT32_MAX} + 1);
  transaction.put_value(kHeadKey, format_head(head));
  const auto response = transaction.commit();
  if (!response) return tl::unexpected(response.error());
  if (has_succeeded(*response)) return {};
  return make_error(ESTALE, "the map in etcd changed during the reseed with version {}; retry it",
                    head.version);
}

Result<void> EtcdMapClient::store_node_record(std::string_view node_name, ByteSpan record) {
  Transaction transaction(cluster_);
  transaction.put_value(format_node_key(node_name), as_string_view(record));
  return transaction.commit().map([](const Json& /*response*/) {});
}

Result<ByteVector> EtcdMapClient::read_node_record(std::string_view node_name) {
  Transaction transaction(cluster_);
  transaction.get_value(format_node_key(node_name));
  return transaction.commit().map(
      [](const Json& response) { return copy_bytes(get_range_value(response, 0)); });
}

Result<std::map<std::string, ByteVector>> EtcdMapClient::read_node_records() {
  Transaction transaction(cluster_);
  transaction.get_range(format_node_key(""), format_node_key("\xff"));
  return transaction.commit().map([this](const Json& response) {
    const size_t prefix_size = cluster_.key_prefix.size() + format_node_key("").size();
    std::map<std::string, ByteVector> records;
    for (const Json& entry : get_field(response, "/responses/0/response_range/kvs")) {
      records.emplace(get_bytes_field(entry, "/key").erase(0, prefix_size),
                      copy_bytes(get_bytes_field(entry, "/value")));
    }
    return records;
  });
}

Result<void> EtcdMapClient::replace_node_record(MapHead head, std::string_view node_name,
                                                ByteSpan expected, ByteSpan record) {
  Transaction transaction(cluster_);
  transaction.require_head(head);
  transaction.require_value(format_node_key(node_name), as_string_view(expected));
  transaction.put_value(format_node_key(node_name), as_string_view(record));
  const auto response = transaction.commit();
  if (!response) return tl::unexpected(response.error());
  if (has_succeeded(*response)) return {};
  return make_error(
      ESTALE, "the map or the record of {} in etcd changed during its repair; retry it", node_name);
}

}  // namespace symblock
