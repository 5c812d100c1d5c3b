#include "control/metrics_collector.hpp"

#include <algorithm>
#include <utility>

#include "base/serialization.hpp"
#include "base/test_hooks.hpp"
#include "control/node_selection.hpp"

namespace symblock {
namespace {

constexpr Duration kCopySampleInterval = std::chrono::milliseconds(200);
constexpr size_t kMaxCopySampleCount = 25;
constexpr Duration kFailureRetentionTime = std::chrono::seconds(10);
// Commands must work even if most disks fail, and within AdminClientOptions::attempt_timeout.
constexpr Duration kMaxSaveWait = std::chrono::milliseconds(500);
constexpr Duration kSavePollInterval = std::chrono::microseconds(500);

// Adds each counter of `source` to the same field of `sum`.
template <typename Value>
void add_counters(const ShardCounters<Value>& source, ShardSample& sum) {
  const auto sources = tie_fields(source);
  const auto sums = tie_fields(sum);
  [&]<size_t... kIndex>(std::index_sequence<kIndex...>) {
    ((std::get<kIndex>(sums) += std::get<kIndex>(sources)), ...);
  }(std::make_index_sequence<count_fields<ShardSample>()>());
}

}  // namespace

void MetricsCollector::update_failure_record(FailureRecord& record,
                                             Counter ShardMetrics::* counter) const {
  uint64_t count = 0;
  for (const ShardMetrics& shard : context_.metrics) count += shard.*counter;
  const Timestamp now = context_.get_running_time();
  if (count != record.count && context_.get_map() != nullptr) {
    record = {count, now, context_.get_map()->version};
  } else if (now - record.time > kFailureRetentionTime) {
    record.map_version = 0;
  }
}

void MetricsCollector::handle_tick() {
  update_failure_record(no_space_failure_, &ShardMetrics::no_space_request_count);
  update_failure_record(lost_data_failure_, &ShardMetrics::lost_data_request_count);
  load_reporter_.handle_tick();
  report_flood();
  const Timestamp now = context_.get_running_time();
  if (!copy_samples_.empty() && now - copy_samples_.back().first < kCopySampleInterval) return;
  uint64_t copied_bytes = 0;
  for (const ShardMetrics& shard : context_.metrics) {
    copied_bytes += shard.synced_bytes + shard.pool_copied_bytes;
  }
  copy_samples_.emplace_back(now, copied_bytes);
  while (copy_samples_.size() > kMaxCopySampleCount ||
         (copy_samples_.size() > 1 && copy_samples_[0].second == copy_samples_[1].second)) {
    copy_samples_.pop_front();
  }
}

void MetricsCollector::report_flood() {
  std::optional<LoadReport> report = load_reporter_.take_flood_report();
  if (!report || context_.get_planner_id() == 0) return;
  record_probe("control.flood_reported");
  MetricsReply reply{kFloodRoundId, read_counters()};
  reply.metrics.load = std::move(report);
  if (context_.is_planner()) return load_handler_(std::move(reply.metrics), true);
  send_encoded(context_.get_channel(context_.get_planner_id()), MessageType::kMetricsReply, reply);
}

NodeMetrics MetricsCollector::read_counters() const {
  const MapVersion map_version = context_.get_map() == nullptr ? 0 : context_.get_map()->version;
  NodeMetrics metrics{.node = context_.messenger.get_identity().shard.node,
                      .fenced_map_version = map_version,
                      .has_unrecorded_writes = recorder_.has_unrecorded_writes(),
                      .database_error = context_.proposer.get_database_error(),
                      .disk_wait_milliseconds = static_cast<uint64_t>(context_.disk.wait_time /
                                                                      std::chrono::milliseconds(1)),
                      .is_disk_stalled = context_.disk.is_stalled,
                      .stored_map_version = map_version,
                      .cut_map_version = map_version,
                      .destaged_map_version = map_version,
                      .flushed_map_version = map_version,
                      .wall_time = context_.reactor.get_wall_time()};
  metrics.slow_nodes.assign(context_.slow_nodes.begin(), context_.slow_nodes.end());
  metrics.pause_timeout_nanoseconds = context_.pause_timeout.count();
  metrics.no_space_version = no_space_failure_.map_version;
  metrics.lost_data_version = lost_data_failure_.map_version;
  metrics.resource_shortage = context_.hooks.get_resource_shortage();
  metrics.total.damaged_message_count = context_.damaged_frame_count;
  for (uint32_t index = 0; index < context_.metrics.size(); ++index) {
    const ShardMetrics& source = context_.metrics[index];
    ShardSample& sample = metrics.shards.emplace_back();
    add_counters(source, sample);
    if (context_.hooks.get_busy_time) {
      sample.busy_nanoseconds = context_.hooks.get_busy_time(index).count();
    }
    for (const LatencyCounters* latencies : {&source.requests.reads, &source.requests.writes}) {
      sample.request_microseconds += latencies->sum_microseconds;
      for (const Counter& count : latencies->bucket_counts) sample.request_count += count;
    }
    add_counters(sample, metrics.total);
    // A shard that is ahead of the reply's map version may have given a slice to another home.
    std::unique_lock fence_lock(source.fence_mutex);
    const MapVersion fenced_version = source.fenced_map_version.load();
    std::ranges::copy(source.revoked_writes, std::back_inserter(metrics.revoked_writes));
    fence_lock.unlock();
    metrics.is_ahead_of_reply |= fenced_version > map_version;
    metrics.fenced_map_version = std::min(metrics.fenced_map_version, fenced_version);
    const auto add_version = [map_version](MapVersion& lowest_version, MapVersion version) {
      lowest_version = version > map_version ? 0 : std::min(lowest_version, version);
    };
    add_version(metrics.stored_map_version, source.stored_map_version);
    add_version(metrics.cut_map_version, source.cut_map_version);
    add_version(metrics.destaged_map_version, source.destaged_map_version);
    add_version(metrics.flushed_map_version, source.flushed_map_version);
  }
  context_.hooks.add_process_metrics(metrics);
  if (copy_samples_.size() > 1) {
    const auto& [first_time, first_bytes] = copy_samples_.front();
    const auto& [last_time, last_bytes] = copy_samples_.back();
    metrics.copy_bytes_per_second = (last_bytes - first_bytes) * 1000 /
                                    ((last_time - first_time) / std::chrono::milliseconds(1));
  }
  return metrics;
}

NodeMetrics MetricsCollector::read_metrics() const {
  NodeMetrics metrics = read_counters();
  if (balancer_source_) metrics.balancer = balancer_source_();
  for (const ShardMetrics& shard : context_.metrics) {
    const std::scoped_lock lock(shard.damage_mutex);
    const size_t free_count = kMaxDamagedExtentCount - metrics.damaged_extents.size();
    std::ranges::copy(shard.damaged_extents | std::views::take(free_count),
                      std::back_inserter(metrics.damaged_extents));
  }
  return metrics;
}

NodeMetrics MetricsCollector::build_reply(const MetricsRequest& request) {
  NodeMetrics metrics = request.load_query ? read_counters() : read_metrics();
  if (!request.needs_revoked_writes) metrics.revoked_writes.clear();
  if (request.load_query) {
    metrics.etcd_members.clear();  // The planner's frequent queries do not need them.
    metrics.load = load_reporter_.take_report(*request.load_query);
    return metrics;
  }
  if (request.max_open_volume_count != 0 && context_.get_map() != nullptr) {
    metrics.open_volumes = context_.open_volumes.list_open_volumes(
        *context_.get_map(), context_.get_running_time(), request.last_open_volume,
        request.max_open_volume_count);
  }
  if (!request.needs_volume_usage) return metrics;
  for (const ShardMetrics& shard : context_.metrics) {
    shard.stored_blocks.add_counts_to(metrics.stored_block_counts);
  }
  return metrics;
}

void MetricsCollector::collect_open_volumes(OpenVolumeKey last_key, Duration max_wait,
                                            std::function<void(OpenVolumePage)> callback) {
  const std::vector<NodeId> nodes = list_up_node_ids(*context_.get_map(), NodeRole::kController);
  const auto merge_pages = [node_count = nodes.size(), callback = std::move(callback)](
                               const std::vector<NodeMetrics>& replies) {
    OpenVolumePage page = merge_open_volume_pages(replies);
    page.has_all_reports &= replies.size() == node_count;
    callback(std::move(page));
  };
  const size_t max_count =
      kMaxOpenVolumePageSize / std::clamp<size_t>(nodes.size(), 1, kMaxOpenVolumePageSize);
  collect_metrics(nodes, merge_pages,
                  {.max_open_volume_count = static_cast<uint32_t>(max_count),
                   .last_open_volume = std::move(last_key)},
                  max_wait);
}

void MetricsCollector::collect_metrics(const std::vector<NodeId>& nodes, Callback callback,
                                       MetricsRequest request, Duration max_wait) {
  request.round_id = next_round_id_++;
  request.is_proposer_stalled = context_.proposer.is_stalled();
  request.common_peak_latency_nanoseconds = context_.common_peak_latency.count();
  Round& round = rounds_[request.round_id];
  round.deadline =
      context_.get_running_time() + std::min(context_.options.failure_timeout / 2, max_wait);
  round.callback = std::move(callback);
  for (const NodeId node : nodes) {
    if (node == context_.messenger.get_identity().shard.node) {
      round.metrics.push_back(build_reply(request));
    } else {
      round.awaited_nodes.insert(node);
      send_encoded(context_.get_channel(node), MessageType::kMetricsRequest, request);
    }
  }
}

void MetricsCollector::await_saved_map(std::function<void()> callback) {
  const ClusterMap& map = *context_.get_map();
  const MetricsRequest request{.round_id = next_round_id_++, .saved_version = map.version};
  Round& round = rounds_[request.round_id];
  round.deadline = context_.get_running_time() + kMaxSaveWait;
  round.callback = [callback = std::move(callback)](const auto& /*metrics*/) { callback(); };
  context_.hooks.try_save_map(map.version);
  for (const auto& [id, node] : *map.nodes) {
    if (!node.is_up || id == context_.messenger.get_identity().shard.node) continue;
    round.awaited_nodes.insert(id);
    send_encoded(context_.get_channel(id), MessageType::kMetricsRequest, request);
  }
  round.sufficient_count = (round.awaited_nodes.size() + 1) / 2;
}

void MetricsCollector::answer_save_requests() {
  std::erase_if(save_requests_, [this](const SaveRequest& request) {
    if (!context_.hooks.try_save_map(request.version)) {
      return context_.get_running_time() >= request.deadline;
    }
    if (Channel* channel = context_.messenger.find_channel(request.channel_id)) {
      send_encoded(*channel, MessageType::kMetricsReply, MetricsReply{request.round_id});
    }
    return true;
  });
  if (save_requests_.empty()) {
    save_timer_.reset();
  } else if (!save_timer_) {
    save_timer_ = context_.reactor.add_timer(kSavePollInterval, [this] { answer_save_requests(); });
  }
}

void MetricsCollector::handle_request(Channel& channel, const MetricsRequest& request) {
  if (request.saved_version != 0 && context_.hooks.try_save_map) {
    save_requests_.push_back({channel.get_id(), request.round_id, request.saved_version,
                              context_.get_running_time() + kMaxSaveWait});
    return answer_save_requests();
  }
  if (request.load_query && !request.load_query->is_from_standby) {
    context_.record_planner_state(request.is_proposer_stalled);
    context_.common_peak_latency = std::clamp(Duration(request.common_peak_latency_nanoseconds),
                                              Duration(), context_.options.failure_timeout);
  }
  send_encoded(channel, MessageType::kMetricsReply,
               MetricsReply{request.round_id, build_reply(request)});
}

void MetricsCollector::handle_reply(NodeId node, MetricsReply reply) {
  reply.metrics.node = node;
  const auto round = rounds_.find(reply.round_id);
  if (round != rounds_.end() && round->second.awaited_nodes.erase(node) != 0) {
    round->second.metrics.push_back(std::move(reply.metrics));
  } else if (reply.metrics.load) {
    load_handler_(std::move(reply.metrics), reply.round_id == kFloodRoundId);
  }
}

void MetricsCollector::handle_close(NodeId node) {
  for (auto& [id, round] : rounds_) round.awaited_nodes.erase(node);
}

void MetricsCollector::complete_due_rounds() {
  for (auto position = rounds_.begin(); position != rounds_.end();) {
    Round& round = position->second;
    if (!round.awaited_nodes.empty() && round.metrics.size() < round.sufficient_count &&
        context_.get_running_time() < round.deadline) {
      ++position;
      continue;
    }
    std::ranges::sort(round.metrics, {}, &NodeMetrics::node);
    round.callback(std::move(round.metrics));
    position = rounds_.erase(position);
  }
}

}  // namespace symblock
