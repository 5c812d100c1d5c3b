#include "bench/host_bursts.hpp"

#include <algorithm>
#include <functional>
#include <limits>
#include <numeric>

namespace symblock::bench {
namespace {

struct HostShare {
  std::vector<uint32_t> volume_indexes;
  std::vector<double> volume_weights;
  double weight = 0;
  bool is_owner = false;
};

// Round robin. Hosts share volumes only if there are more hosts than volumes.
std::vector<HostShare> assign_volumes(uint32_t host_count, std::span<const double> volume_weights) {
  std::vector<HostShare> hosts(host_count);
  for (size_t index = 0; index < std::max(hosts.size(), volume_weights.size()); ++index) {
    HostShare& host = hosts[index % hosts.size()];
    const auto volume_index = static_cast<uint32_t>(index % volume_weights.size());
    host.volume_indexes.push_back(volume_index);
    host.volume_weights.push_back(volume_weights[volume_index]);
    host.is_owner = index < volume_weights.size();
    host.weight += volume_weights[volume_index];
  }
  std::ranges::stable_sort(hosts, std::greater(), &HostShare::weight);
  return hosts;
}

// Gives each thread as many hosts as it has sessions, with about equal total weights, so that no
// thread of the benchmark limits the rate. `hosts` is sorted by descending weight.
std::vector<HostShare> select_hosts(const std::vector<HostShare>& hosts, ThreadPosition thread) {
  std::vector<HostShare> selected_hosts;
  std::vector<double> excess_weights(thread.count);
  std::vector<size_t> host_counts(thread.count);
  for (const HostShare& host : hosts) {
    const size_t index = std::ranges::min_element(excess_weights) - excess_weights.begin();
    excess_weights[index] += host.weight - hosts.back().weight;
    if (++host_counts[index] ==
        ((index + 1) * hosts.size() / thread.count) - (index * hosts.size() / thread.count)) {
      excess_weights[index] = std::numeric_limits<double>::infinity();
    }
    if (index == thread.index) selected_hosts.push_back(host);
  }
  return selected_hosts;
}

double sum_weights(const std::vector<HostShare>& hosts) {
  return std::transform_reduce(hosts.begin(), hosts.end(), 0.0, std::plus(),
                               [](const HostShare& host) { return host.weight; });
}

}  // namespace

HostBursts::HostBursts(const Workload& workload, std::span<const double> volume_weights,
                       ThreadPosition thread)
    : length_distribution_(1, workload.max_host_burst) {
  const std::vector<HostShare> all_hosts = assign_volumes(workload.host_count, volume_weights);
  const std::vector<HostShare> own_hosts = select_hosts(all_hosts, thread);
  std::vector<double> weights;
  for (const HostShare& host : own_hosts) {
    for (const uint32_t volume_index : host.volume_indexes) {
      if (host.is_owner)
        owned_volumes_.push_back({volume_index, static_cast<uint32_t>(hosts_.size())});
    }
    hosts_.push_back(
        {host.volume_indexes, {host.volume_weights.begin(), host.volume_weights.end()}});
    weights.push_back(host.weight);
  }
  std::ranges::sort(owned_volumes_, {}, &OwnedVolume::volume_index);
  host_distribution_ = {weights.begin(), weights.end()};
  const double mean_length = (1.0 + workload.max_host_burst) / 2;
  burst_interval_factor_ =
      mean_length * sum_weights(all_hosts) / thread.count / sum_weights(own_hosts);
}

uint32_t HostBursts::start_request(std::mt19937_64& random) {
  if (remaining_count_ == 0) {
    host_index_ = host_distribution_(random);
    remaining_count_ = length_distribution_(random);
  }
  --remaining_count_;
  return host_index_;
}

uint32_t HostBursts::choose_volume(std::mt19937_64& random) const {
  const Host& host = hosts_[host_index_];
  return host.volume_indexes[host.volume_distribution(random)];
}

}  // namespace symblock::bench
