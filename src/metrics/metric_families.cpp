#include "metrics/metric_families.hpp"

#include <limits>
#include <map>

#include "base/wall_clock.hpp"
#include "map/deleted_volumes.hpp"
#include "map/drain_transitions.hpp"
#include "map/map_health.hpp"
#include "map/pool_space.hpp"
#include "map/schedule_runs.hpp"
#include "map/volume_access.hpp"
#include "map/volume_replication.hpp"

namespace symblock {
namespace {

using prometheus::ClientMetric;
using prometheus::MetricType;
using Labels = std::vector<ClientMetric::Label>;

// A name that ends in "_total" is a counter's, and any other is a gauge's.
struct SampledMetric {
  const char* name;
  uint64_t ShardSample::* field;
  const char* help;
};

constexpr std::array kControllerMetrics = std::to_array<SampledMetric>({
    {"host_operations_total", &ShardSample::host_operation_count,
     "Requests executed as home, or combined."},
    {"mirrored_records_total", &ShardSample::mirrored_record_count, "Records stored as mirror."},
    {"forwarded_requests_total", &ShardSample::forwarded_request_count,
     "Requests passed on to their home."},
    {"held_writes", &ShardSample::held_write_count,
     "Writes that wait for their writer's confirmation, or for such writes of their blocks."},
    {"write_challenges_total", &ShardSample::challenge_count,
     "Writes whose writer was asked for a confirmation."},
    {"write_challenge_timeouts_total", &ShardSample::challenge_timeout_count,
     "Writes that were refused because their confirmation was late."},
    {"datagram_requests_total", &ShardSample::datagram_request_count,
     "Requests that arrived as datagrams."},
    {"datagram_retransmissions_total", &ShardSample::datagram_retransmission_count,
     "Requests repeated over TCP, because a datagram or its reply was lost or late."},
    {"retransmitted_segments_total", &ShardSample::retransmitted_segment_count,
     "Datagrams to other controllers that were sent again after a loss or reordering."},
    {"rejected_datagrams_total", &ShardSample::rejected_datagram_count,
     "Datagrams that were malformed, damaged, unauthenticated or of no open connection."},
    {"duplicate_datagrams_total", &ShardSample::duplicate_datagram_count,
     "Authentic datagrams that were repeated or late."},
    {"tcp_only_connections", &ShardSample::tcp_only_connection_count,
     "Connections whose peer finds that datagrams do not pass."},
    {"read_misses_total", &ShardSample::read_miss_count, "Reads that needed the pool."},
    {"write_through_records_total", &ShardSample::write_through_count,
     "Records that waited for the pool."},
    {"destaged_bytes_total", &ShardSample::destaged_bytes, "Dirty data written to the pool."},
    {"synced_bytes_total", &ShardSample::synced_bytes, "Data sent to new mirrors."},
    {"dirty_bytes", &ShardSample::dirty_bytes, "Data that is not in the pool yet, as home."},
    {"single_copy_bytes", &ShardSample::single_copy_bytes, "Dirty data without a mirror."},
    {"overdue_bytes", &ShardSample::overdue_bytes,
     "Dirty data of slices that were not destaged within destage_age."},
    {"pool_waits_total", &ShardSample::pool_wait_count,
     "Waits of cached writes, because the pool was behind."},
    {"cache_used_bytes", &ShardSample::used_bytes, "Cache space that cannot be reused yet."},
    {"cache_capacity_bytes", &ShardSample::capacity_bytes, "Cache space."},
    {"flushes_total", &ShardSample::flush_count, "Flushes of hosts."},
    {"cache_repaired_blocks_total", &ShardSample::cache_repaired_block_count,
     "Damaged blocks restored from another copy."},
    {"cache_unrepairable_blocks_total", &ShardSample::cache_unrepairable_block_count,
     "Dirty blocks that are damaged in every cache."},
    {"no_space_requests_total", &ShardSample::no_space_request_count,
     "Requests that failed for lack of pool space."},
    {"lost_data_requests_total", &ShardSample::lost_data_request_count,
     "Requests that failed on lost or damaged data."},
    {"stalled_requests", &ShardSample::stalled_request_count,
     "The oldest requests, if they have waited for 5 s."},
    {"admitted_bytes", &ShardSample::admitted_bytes, "Memory of requests and of unsent replies."},
    {"unadmitted_requests", &ShardSample::unadmitted_request_count,
     "Requests that wait in their hosts for that memory."},
});

constexpr std::array kPoolMetrics = std::to_array<SampledMetric>({
    {"pool_written_bytes_total", &ShardSample::pool_written_bytes, "Data written by controllers."},
    {"pool_read_bytes_total", &ShardSample::pool_read_bytes, "Data read by controllers."},
    {"pool_copied_bytes_total", &ShardSample::pool_copied_bytes, "Data from other replicas."},
    {"pool_relocated_bytes_total", &ShardSample::pool_relocated_bytes,
     "Data moved by garbage collection."},
    {"pool_scrubbed_bytes_total", &ShardSample::pool_scrubbed_bytes, "Data verified by scrubs."},
    {"pool_repaired_blocks_total", &ShardSample::pool_repaired_block_count,
     "Damaged blocks restored from another replica."},
    {"pool_unrepairable_blocks_total", &ShardSample::pool_unrepairable_block_count,
     "Damaged blocks without an intact replica."},
    {"pool_disk_errors_total", &ShardSample::pool_disk_error_count, "Failed disk operations."},
    {"pool_used_bytes", &ShardSample::used_bytes, "Stored data."},
    {"pool_snapshot_bytes", &ShardSample::pool_snapshot_bytes,
     "Stored data that only snapshots need."},
    {"pool_deleted_bytes", &ShardSample::pool_deleted_bytes, "Stored data of deleted volumes."},
    {"pool_capacity_bytes", &ShardSample::capacity_bytes, "Space for data."},
    {"pool_full_shards", &ShardSample::pool_full_shard_count, "Shards that refuse new blocks."},
    {"pool_damaged_shards", &ShardSample::pool_damaged_shard_count,
     "Shards with a block that no replica has intact."},
});

// Adds the name prefix, and the labels `cluster` and `node`. The serializer escapes label values.
class FamilyBuilder {
 public:
  explicit FamilyBuilder(const MetricSources& sources)
      : common_labels_{{"cluster", fmt::format("{:016x}", sources.cluster_id)},
                       {"node", sources.node_name}} {}

  template <typename Value>
  void add_value(std::string_view name, const char* help, Value value, const Labels& labels = {}) {
    const MetricType type = name.ends_with("_total") ? MetricType::Counter : MetricType::Gauge;
    ClientMetric& metric = add_metric(name, help, type, labels);
    metric.counter.value = metric.gauge.value = static_cast<double>(value);
  }

  // Adds one histogram per operation, summed over `threads`.
  void add_latencies(std::string_view name, const char* help,
                     const std::vector<const RequestMetrics*>& threads) {
    for (const auto& [operation, field] :
         {std::pair("read", &RequestMetrics::reads), std::pair("write", &RequestMetrics::writes)}) {
      ClientMetric::Histogram& histogram =
          add_metric(name, help, MetricType::Histogram, {{"operation", operation}}).histogram;
      for (size_t index = 0; index < LatencyCounters::kBucketCount; ++index) {
        for (const RequestMetrics* thread : threads) {
          histogram.sample_count += (thread->*field).bucket_counts[index];
        }
        const uint64_t bound = LatencyCounters::kFirstBoundMicroseconds << index;
        histogram.bucket.push_back({histogram.sample_count, static_cast<double>(bound) / 1e6});
      }
      histogram.bucket.back().upper_bound = std::numeric_limits<double>::infinity();
      for (const RequestMetrics* thread : threads) {
        histogram.sample_sum += static_cast<double>((thread->*field).sum_microseconds) / 1e6;
      }
    }
  }

  std::vector<prometheus::MetricFamily> take_families() { return std::move(families_); }

 private:
  // The metrics of one family are added consecutively.
  ClientMetric& add_metric(std::string_view name, const char* help, MetricType type,
                           const Labels& labels) {
    const std::string full_name = fmt::format("symblock_{}", name);
    if (families_.empty() || families_.back().name != full_name) {
      families_.push_back({.name = full_name, .help = help, .type = type});
    }
    ClientMetric& metric = families_.back().metric.emplace_back();
    metric.label = common_labels_;
    metric.label.insert(metric.label.end(), labels.begin(), labels.end());
    return metric;
  }

  Labels common_labels_;
  std::vector<prometheus::MetricFamily> families_;
};

const char* get_role_name(NodeRole role) { return role == NodeRole::kPool ? "pool" : "controller"; }

void add_backup_metrics(FamilyBuilder& builder, const ClusterMap& map) {
  const uint64_t time = read_wall_clock();
  std::map<std::string, size_t> counts{
      {"all", map.schedules->size()}, {"behind", 0}, {"incomplete", 0}, {"lagging", 0}};
  uint64_t max_lag = 0;
  for (const auto& [id, schedule] : *map.schedules) {
    counts["behind"] += is_schedule_behind(map, schedule, time) ? 1 : 0;
    counts["incomplete"] += schedule.skipped_volume_count != 0 ? 1 : 0;
    counts["lagging"] += is_replication_lagging(schedule, time) ? 1 : 0;
    max_lag = std::max(max_lag, get_replication_lag_seconds(schedule, time).value_or(0));
  }
  for (const auto& [state, count] : counts) {
    builder.add_value("cluster_schedules", "Snapshot schedules by state. States overlap.", count,
                      {{"state", state}});
  }
  builder.add_value(
      "cluster_rollback_volumes", "Volumes that are closed for a rollback.",
      std::ranges::count_if(std::views::values(*map.volumes), [](const Volume& volume) {
        return volume.is_rolling_back() && !volume.is_deleted();
      }));
  builder.add_value("cluster_replication_lag_seconds",
                    "The age of the oldest group that a replication's target has, or 0.", max_lag);
}

void add_cluster_metrics(FamilyBuilder& builder, const ClusterMap& map) {
  const HealthSummary summary = summarize_health(map);
  builder.add_value("cluster_health", "0 is ok, 1 degraded and 2 offline.", summary.health);
  builder.add_value("cluster_stopped", "Whether the cluster is stopped.", map.settings.is_stopping);
  builder.add_value("cluster_volumes", "Volumes.", count_live_volumes(map));
  builder.add_value("cluster_deleted_volumes", "Volumes that can be undeleted.",
                    map.volumes->size() - count_live_volumes(map));
  builder.add_value("cluster_provisioned_bytes", "The sum of the volumes' sizes.",
                    compute_provisioned_bytes(map));
  builder.add_value("cluster_pool_replicas", "The target number of pool replicas.",
                    map.settings.pool_replica_count);
  builder.add_value("cluster_usable_bytes",
                    "The data that the pool can rebuild after its largest failure domain fails.",
                    estimate_usable_bytes(map));
  builder.add_value(
      "cluster_blocked_rebuild_bytes", "The space that the pool's rebuilds lack.",
      summary.pool_degraded_count == 0 ? 0 : SpaceForecast(map).count_blocked_bytes());
  builder.add_value("cluster_sessions", "Open host sessions.", map.sessions->size());
  add_backup_metrics(builder, map);
  for (const auto& [state, count] :
       {std::pair("all", summary.slice_count), std::pair("syncing", summary.syncing_count),
        std::pair("unmirrored", summary.unmirrored_count),
        std::pair("pool_degraded", summary.pool_degraded_count),
        std::pair("without_home", summary.without_home_count),
        std::pair("pool_offline", summary.pool_offline_count),
        std::pair("lost", summary.lost_count)}) {
    builder.add_value("cluster_slices", "Slices by state. States overlap.", count,
                      {{"state", state}});
  }
  for (const NodeRole role : {NodeRole::kController, NodeRole::kPool}) {
    std::map<std::string, size_t> counts{{"up", 0}, {"draining", 0}, {"down", 0}};
    for (const auto& [id, node] : *map.nodes) {
      const char* up_state = node.is_draining ? "draining" : "up";
      counts[node.is_up ? up_state : "down"] += node.role == role;
    }
    for (const auto& [state, count] : counts) {
      builder.add_value("cluster_nodes", "Nodes in the map.", count,
                        {{"role", get_role_name(role)}, {"state", state}});
    }
  }
}

void add_membership_metrics(FamilyBuilder& builder, const Node& node, const ClusterMap* map) {
  const Node* entry = map == nullptr ? nullptr : map->find_node(node.name);
  const bool is_admitted =
      entry != nullptr && entry->is_up && entry->incarnation == node.incarnation;
  builder.add_value("node_admitted", "Whether the map lists this process as up.", is_admitted);
  for (const DrainReason reason : {DrainReason::kAdministrator, DrainReason::kShutdown,
                                   DrainReason::kSlow, DrainReason::kFileSystemFull}) {
    builder.add_value(
        "node_draining", "Whether the node is draining or drained.",
        is_admitted && entry->is_draining &&
            get_drain_reason_name(entry->drain_reason) == get_drain_reason_name(reason),
        {{"reason", std::string(get_drain_reason_name(reason))}});
  }
  // A process that is not admitted may have an old map.
  if (is_admitted && node.role == NodeRole::kController) add_cluster_metrics(builder, *map);
}

void add_volume_metrics(FamilyBuilder& builder, const ClusterMap& map,
                        const BalancerStatus& balancer) {
  const auto add_family = [&](const char* name, const char* help, auto get_value) {
    for (const ClientLoad& load : balancer.volumes) {
      const Volume* volume = map.find_live_volume(load.id);
      if (volume == nullptr) continue;
      builder.add_value(name, help, std::invoke(get_value, load), {{"volume", volume->name}});
    }
  };
  add_family("volume_operations_per_second", "Sampled requests.", &ClientLoad::operations);
  add_family("volume_bytes_per_second", "Sampled data read and written.", &ClientLoad::bytes);
  add_family("volume_latency_seconds", "Sampled mean, from arrival to reply.",
             &ClientLoad::get_mean_latency);
  add_family("volume_throttled_ratio", "The share of sampled requests that a limit was delaying.",
             &ClientLoad::get_throttled_fraction);
  const auto get_limit = [&](uint64_t VolumeLimits::* rate) {
    return [&map, rate](const ClientLoad& load) { return map.find_volume(load.id)->limits.*rate; };
  };
  add_family("volume_max_operations_per_second", "The limit, or 0 for none.",
             get_limit(&VolumeLimits::max_iops));
  add_family("volume_max_bytes_per_second", "The limit, or 0 for none.",
             get_limit(&VolumeLimits::max_bandwidth));
}

void add_slow_node_metrics(FamilyBuilder& builder, const MetricSources& sources,
                           std::span<const NodeId> slow_nodes) {
  // The node's own series keeps the family present while no node is slow.
  std::map<std::string, bool> values{{sources.node->name, false}};
  if (const MapPointer map = sources.store->get_map()) {
    for (const Node* node : list_undrained_nodes(*map, slow_nodes)) values[node->name] = true;
  }
  for (const auto& [name, is_slow] : values) {
    builder.add_value("undrained_slow_node", "Whether the node is slow, and cannot be drained.",
                      is_slow, {{"slow_node", name}});
  }
}

void add_shard_metrics(FamilyBuilder& builder, const MetricSources& sources) {
  const NodeMetrics metrics = sources.read_node_metrics();
  const bool is_pool = sources.node->role == NodeRole::kPool;
  builder.add_value("resource_shortage", "Whether the node is out of a local resource.",
                    !metrics.resource_shortage.empty());
  builder.add_value("etcd_available", "Whether the node can read and change the map.",
                    metrics.database_error.empty());
  builder.add_value("disk_stalled", "Whether the disk of data_dir makes no progress.",
                    metrics.is_disk_stalled);
  builder.add_value("disk_wait_seconds", "How long that disk has made no progress.",
                    static_cast<double>(metrics.disk_wait_milliseconds) / 1e3);
  for (const EtcdMemberStatus& member : metrics.etcd_members) {
    builder.add_value("etcd_member_up", "Whether the etcd member serves the node within a quorum.",
                      member.state == EtcdMemberState::kUp, {{"member", member.name}});
  }
  if (!is_pool) {
    builder.add_value("cache_file_deleted", "Whether the cache would end with the process.",
                      metrics.is_cache_file_deleted);
    builder.add_value("pause_timeout_seconds", "The silence after which it evicts a mirror.",
                      static_cast<double>(metrics.pause_timeout_nanoseconds) / 1e9);
    add_slow_node_metrics(builder, sources, metrics.slow_nodes);
  }
  for (size_t index = 0; index < metrics.shards.size(); ++index) {
    builder.add_value("shard_busy_seconds_total", "CPU time without idle polling.",
                      static_cast<double>(metrics.shards[index].busy_nanoseconds) / 1e9,
                      {{"shard", std::to_string(index)}});
  }
  using MetricList = std::span<const SampledMetric>;
  for (const SampledMetric& metric : is_pool ? MetricList(kPoolMetrics) : kControllerMetrics) {
    builder.add_value(metric.name, metric.help, metrics.total.*metric.field);
  }
  builder.add_value("damaged_messages_total", "Messages that failed a checksum.",
                    metrics.total.damaged_message_count);
  if (metrics.balancer) add_volume_metrics(builder, *sources.store->get_map(), *metrics.balancer);
  builder.add_latencies(is_pool ? "pool_request_duration_seconds" : "request_duration_seconds",
                        "From the arrival of a request to its reply.", sources.shards);
}

void add_front_end_metrics(FamilyBuilder& builder, const std::string& prefix,
                           std::string_view protocol,
                           const std::vector<const RequestMetrics*>& threads) {
  if (threads.empty()) return;
  builder.add_latencies(
      prefix + "_request_duration_seconds",
      fmt::format("From the start of an {} request to its reply, failovers included.", protocol)
          .c_str(),
      threads);
  uint64_t error_count = 0;
  uint64_t checksum_failure_count = 0;
  for (const RequestMetrics* thread : threads) {
    error_count += thread->error_count;
    checksum_failure_count += thread->checksum_failure_count;
  }
  builder.add_value(prefix + "_errors_total",
                    fmt::format("Valid {} requests that failed.", protocol).c_str(), error_count);
  builder.add_value(prefix + "_checksum_failures_total",
                    "Transfers to or from controllers that failed their checksums.",
                    checksum_failure_count);
}

}  // namespace

std::vector<prometheus::MetricFamily> collect_metric_families(const MetricSources& sources) {
  FamilyBuilder builder(sources);
  const Node* node = sources.node;
  builder.add_value("node_info", "Always 1.", 1,
                    {{"role", node == nullptr ? "agent" : get_role_name(node->role)},
                     {"failure_domain", node == nullptr ? "" : node->failure_domain},
                     {"version", SYMBLOCK_VERSION}});
  const MapPointer map = sources.store->get_map();
  builder.add_value("map_version", "The newest map that the process has.",
                    map == nullptr ? 0 : map->version);
  if (node != nullptr) {
    add_membership_metrics(builder, *node, map.get());
    add_shard_metrics(builder, sources);
  }
  add_front_end_metrics(builder, "nbd", "NBD", sources.nbd_threads);
  add_front_end_metrics(builder, "nvme", "NVMe", sources.nvme_threads);
  return builder.take_families();
}

}  // namespace symblock
