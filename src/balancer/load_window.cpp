#include "balancer/load_window.hpp"

#include <algorithm>
#include <map>
#include <span>

#include "wire/io_messages.hpp"

namespace symblock {
namespace {

struct WorkCost {
  float request;
  float additional_block;
};

// In units of a 4 KiB read at its home. A mirror only confirms a read. The balancer evens out homes
// and mirrors almost separately, so an error of a factor of 2 here costs only a few percent.
constexpr WorkCost kHomeReadCost{1.0F, 0.1F};
constexpr WorkCost kHomeWriteCost{1.3F, 0.25F};
constexpr WorkCost kMirrorReadCost{0.3F, 0};
constexpr WorkCost kMirrorWriteCost{0.6F, 0.15F};

uint32_t count_blocks(const RequestSample& sample) {
  return std::max(count_touched_blocks(sample.offset, sample.length), 1U);
}

uint32_t count_blocks_in_extent(const RequestSample& sample) {
  return std::min<uint32_t>(count_blocks(sample), kBlocksPerExtent - sample.key % kBlocksPerExtent);
}

// `samples` are ordered by key and length.
std::vector<RangeLoad> list_ranges(std::span<const RequestSample> samples, double scale) {
  std::vector<RangeLoad> ranges;
  for (const RequestSample& sample : samples) {
    if (sample.is_part) continue;
    const uint32_t block_count = count_blocks_in_extent(sample);
    if (ranges.empty() || ranges.back().key != sample.key ||
        ranges.back().block_count != block_count) {
      ranges.push_back({.key = sample.key,
                        .block_count = block_count,
                        .volume_id = sample.volume_id,
                        .block_index = sample.offset / kBlockSize});
    }
    const Load load = estimate_request_load(sample) * (sample.weight * scale);
    ranges.back().operations += load.operations;
    ranges.back().work += load.home_work;
    if (sample.is_write) ranges.back().write_work += load.home_work;
  }
  return ranges;
}

// A subsample bounds the report without the bias of a list of the busiest entries: a host's
// requests go to every controller, and need not stand out at any.
std::vector<ClientLoad> list_clients(std::span<const RequestSample> samples,
                                     uint64_t RequestSample::* id, size_t max_sample_count,
                                     double scale) {
  if (max_sample_count == 0) return {};
  const size_t stride = samples.size() / max_sample_count + 1;
  std::map<uint64_t, ClientLoad> clients;
  for (size_t index = 0; index < samples.size(); index += stride) {
    const RequestSample& sample = samples[index];
    if (sample.is_part) continue;
    const auto operations =
        static_cast<float>(sample.weight * (sample.follower_count + 1.0) * scale * stride);
    ClientLoad& client = clients.try_emplace(sample.*id, ClientLoad{sample.*id}).first->second;
    client.operations += operations;
    client.bytes += operations * sample.length;
    if (sample.was_throttled) client.throttled_operations += operations;
  }
  const auto loads = std::views::values(clients);
  return {loads.begin(), loads.end()};
}

}  // namespace

Load estimate_request_load(const RequestSample& sample) {
  const auto get_work = [&](const WorkCost& cost) {
    return cost.request + cost.additional_block * static_cast<float>(count_blocks(sample) - 1);
  };
  return {.operations = sample.is_part ? 0.0F : 1.0F,
          .home_work = get_work(sample.is_write ? kHomeWriteCost : kHomeReadCost),
          .mirror_work = get_work(sample.is_write ? kMirrorWriteCost : kMirrorReadCost)};
}

void LoadWindow::add_sample(uint32_t shard_index, const RequestSample& sample) {
  if (sample.is_forwarded) {
    forwarding_work_[shard_index] += (estimate_request_load(sample) * sample.weight).home_work;
  } else {
    samples_.push_back(sample);
  }
}

void LoadWindow::add_latency(const LatencySample& sample) {
  latency_sums_[sample.volume_id].add_scaled(
      {.replies = 1, .reply_seconds = static_cast<float>(sample.microseconds) / 1e6F},
      static_cast<float>(sample.weight));
}

LoadReport LoadWindow::build_report(const ClusterMap& map, const LoadQuery& query,
                                    Duration duration) {
  const double scale = 1 / std::chrono::duration<double>(duration).count();
  LoadReport report{.volumes = list_clients(samples_, &RequestSample::volume_id,
                                            query.max_client_sample_count, scale),
                    .sessions = list_clients(samples_, &RequestSample::session_id,
                                             query.max_client_sample_count, scale)};
  for (ClientLoad& volume : report.volumes) {
    volume.add_scaled(latency_sums_[volume.id], static_cast<float>(scale));
  }
  for (const float work : forwarding_work_) report.forwarding_work.push_back(work * scale);

  std::ranges::sort(samples_, {},
                    [](const auto& sample) { return std::pair(sample.key, sample.length); });
  for (auto first = samples_.begin(); first != samples_.end();) {
    const Slice& slice = map.get_slice(first->key);
    SliceLoad& entry = report.slices.emplace_back(SliceLoad{slice.first_key, slice.last_key});
    auto end = first;
    for (; end != samples_.end() && end->key <= slice.last_key; ++end) {
      entry.load += estimate_request_load(*end) * (end->weight * scale);
      report.combined_operations += static_cast<float>(end->weight * scale * end->follower_count);
    }
    if (entry.load.operations >= query.hot_threshold.operations ||
        entry.load.home_work >= query.hot_threshold.home_work) {
      entry.ranges = list_ranges({first, end}, scale);
    }
    first = end;
  }
  return report;
}

void LoadWindow::clear() {
  samples_.clear();
  latency_sums_.clear();
  std::ranges::fill(forwarding_work_, 0);
}

}  // namespace symblock
