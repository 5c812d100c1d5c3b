#include "bench/resource_monitor.hpp"

#include <algorithm>
#include <cmath>
#include <ctime>
#include <fstream>
#include <numeric>
#include <string>

#include "bench/load_thread.hpp"

namespace symblock::bench {
namespace {

using Json = nlohmann::ordered_json;
using NodeTable = std::map<NodeId, NodeMetrics>;
using Counter = uint64_t ShardSample::*;

constexpr Duration kReplyTimeout = std::chrono::seconds(2);
constexpr size_t kBalanceWindowSeconds = 5;

ResourceSample sample_machine() {
  ResourceSample sample{.time = read_clock()};
  timespec time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  sample.process_cpu_time = std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
  // The first line is "cpu" and then the ticks in each state. The eighth state is steal.
  std::ifstream file("/proc/stat");
  std::string label;
  file >> label;
  for (int column = 0; column < 8 && file >> sample.steal_ticks; ++column) {
    sample.total_ticks += sample.steal_ticks;
  }
  return sample;
}

// Returns null for a zero denominator.
Json compute_ratio(double numerator, double denominator) {
  return denominator > 0 ? Json(std::round(numerator / denominator * 1e3) / 1e3) : Json();
}

// Returns the counter's increase on each node that is in both tables and did not restart.
std::vector<double> list_increases(const NodeTable& first, const NodeTable& last, Counter counter) {
  std::vector<double> increases;
  for (const auto& [id, metrics] : last) {
    const auto entry = first.find(id);
    if (entry != first.end() && entry->second.total.*counter <= metrics.total.*counter) {
      increases.push_back(
          static_cast<double>(metrics.total.*counter - entry->second.total.*counter));
    }
  }
  return increases;
}

// Returns the nodes' busy time per second, over the intervals in which any of them answered.
double compute_busy_cores(const std::vector<ResourceSample>& samples,
                          NodeTable ResourceSample::* nodes) {
  double busy_nanoseconds = 0;
  Duration length{};
  for (size_t index = 1; index < samples.size(); ++index) {
    const auto increases = list_increases(samples[index - 1].*nodes, samples[index].*nodes,
                                          &ShardSample::busy_nanoseconds);
    busy_nanoseconds += std::reduce(increases.begin(), increases.end());
    if (!increases.empty()) length += samples[index].time - samples[index - 1].time;
  }
  return busy_nanoseconds / static_cast<double>(length.count());
}

Json compute_imbalance(const ResourceSample& first, const ResourceSample& last, Counter counter) {
  const auto increases = list_increases(first.controllers, last.controllers, counter);
  if (increases.empty()) return nullptr;
  return compute_ratio(std::ranges::max(increases) * static_cast<double>(increases.size()),
                       std::reduce(increases.begin(), increases.end()));
}

Json describe_balance(const ResourceSample& first, const ResourceSample& last) {
  return {{"host_ops", compute_imbalance(first, last, &ShardSample::host_operation_count)},
          {"busy_time", compute_imbalance(first, last, &ShardSample::busy_nanoseconds)}};
}

}  // namespace

void ResourceMonitor::request_sample() {
  const auto sample = samples_.emplace_back(std::make_shared<ResourceSample>(sample_machine()));
  if (!samples_cluster_) return;
  const auto store_metrics = [sample,
                              &store = admin_.get_store()](const Result<AdminReply>& reply) {
    // A late reply would attribute later counters to this sample's time.
    if (!reply || read_clock() - sample->time > kWindowLength) return;
    const MapPointer map = store.get_map();
    for (const NodeMetrics& metrics : reply->metrics) {
      const Node* node = map->find_node(metrics.node);
      if (node == nullptr) continue;
      NodeTable& table = node->role == NodeRole::kPool ? sample->pool_nodes : sample->controllers;
      table[metrics.node].total = metrics.total;
    }
  };
  admin_.submit_request({.operation = AdminOperation::kGetMetrics}, store_metrics);
}

std::vector<ResourceSample> ResourceMonitor::collect_samples() {
  const Timestamp deadline = read_clock() + kReplyTimeout;
  std::vector<ResourceSample> samples;
  for (const auto& sample : samples_) {
    while (sample.use_count() > 1 && read_clock() < deadline) admin_.poll(deadline - read_clock());
    samples.push_back(*sample);
  }
  return samples;
}

Json summarize_resources(const std::vector<ResourceSample>& samples, double operations_per_second,
                         uint32_t part_count) {
  const ResourceSample& first = samples.front();
  const ResourceSample& last = samples.back();
  const auto compute_cost = [&](double cores) {
    return compute_ratio(cores * 1e6, operations_per_second);
  };
  const double host_cores =
      std::chrono::duration<double>(last.process_cpu_time - first.process_cpu_time) /
      (last.time - first.time);

  Json balance = describe_balance(first, last);
  balance["windows"] = Json::array();
  for (size_t end = kBalanceWindowSeconds; end < samples.size(); end += kBalanceWindowSeconds) {
    Json window{{"start_seconds", end - kBalanceWindowSeconds}};
    window.update(describe_balance(samples[end - kBalanceWindowSeconds], samples[end]));
    balance["windows"].push_back(std::move(window));
  }
  return {
      {"cpu_us_per_op",
       {{"hosts", compute_cost(host_cores)},
        {"controllers",
         compute_cost(compute_busy_cores(samples, &ResourceSample::controllers) / part_count)},
        {"pool_nodes",
         compute_cost(compute_busy_cores(samples, &ResourceSample::pool_nodes) / part_count)}}},
      {"steal_fraction", compute_ratio(static_cast<double>(last.steal_ticks - first.steal_ticks),
                                       static_cast<double>(last.total_ticks - first.total_ticks))},
      {"balance", std::move(balance)}};
}

Json sum_controller_gauge(const ResourceSample& sample, uint64_t ShardSample::* gauge) {
  uint64_t total = 0;
  for (const auto& [id, metrics] : sample.controllers) total += metrics.total.*gauge;
  return sample.controllers.empty() ? Json() : Json(total);
}

}  // namespace symblock::bench
