#include "bench/request_source.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/hash.hpp"
#include "client/operation.hpp"

namespace symblock::bench {
namespace {

// Longer requests would make every host open a second connection to each shard.
constexpr uint32_t kScanLength = kMaxSmallCost;

double convert_to_fraction(uint64_t bits) { return static_cast<double>(bits >> 11) * 0x1p-53; }

std::vector<double> compute_zipf_weights(uint32_t count, double exponent) {
  std::vector<double> weights(count);
  for (uint32_t rank = 0; rank < count; ++rank) weights[rank] = std::pow(rank + 1, -exponent);
  return weights;
}

// Leaves room for the largest request in both the hot and the cold part of a volume.
uint64_t compute_hot_data_size(const Workload& workload, uint64_t volume_size) {
  const uint64_t min_size = std::max<uint64_t>(workload.max_request_size, kBlockSize);
  const auto size =
      static_cast<uint64_t>(workload.hot_data_fraction * static_cast<double>(volume_size));
  return std::clamp(size - (size % kBlockSize), min_size, volume_size - min_size);
}

}  // namespace

VolumeScan::VolumeScan(const DataLayout& layout, RequestClass request_class)
    : layout_(layout), request_class_(request_class), first_indexes_{0} {
  for (const uint64_t size : layout.volume_sizes) {
    first_indexes_.push_back(first_indexes_.back() + ((size + kScanLength - 1) / kScanLength));
  }
}

std::optional<RequestPlan> VolumeScan::generate_request(Duration /*elapsed*/) {
  const uint64_t index = next_index_++;
  if (index >= first_indexes_.back()) return std::nullopt;
  const auto volume_index = static_cast<uint32_t>(std::ranges::upper_bound(first_indexes_, index) -
                                                  first_indexes_.begin() - 1);
  const uint64_t offset = (index - first_indexes_[volume_index]) * kScanLength;
  const auto length = std::min<uint64_t>(kScanLength, layout_.volume_sizes[volume_index] - offset);
  return RequestPlan{request_class_, volume_index, offset, static_cast<uint32_t>(length)};
}

TrafficGenerator::TrafficGenerator(const Workload& workload, const DataLayout& layout,
                                   TrafficPosition& position, std::seed_seq& seed,
                                   ThreadPosition thread)
    : workload_(workload),
      layout_(layout),
      position_(position),
      random_(seed),
      volume_distribution_(
          compute_zipf_weights(layout.data_volume_count, workload.volume_zipf_exponent)),
      data_size_(get_data_size(workload, layout)),
      hot_data_size_(compute_hot_data_size(workload, data_size_)) {
  if (workload.max_host_burst > 1) {
    host_bursts_.emplace(workload, volume_distribution_.probabilities(), thread);
    flushed_volumes_ = host_bursts_->get_owned_volumes();
    // The first host flushes the volumes that all hosts share.
    for (uint32_t index = layout.data_volume_count;
         thread.index == 0 && index < layout.volume_sizes.size(); ++index) {
      flushed_volumes_.push_back({index, 0});
    }
  }
}

// The volumes take turns, evenly spaced over the interval.
std::optional<RequestPlan> TrafficGenerator::take_due_flush(Duration elapsed) {
  if (workload_.flush_interval == Duration{}) return std::nullopt;
  const double due_count = std::chrono::duration<double>(elapsed) / workload_.flush_interval *
                           static_cast<double>(layout_.volume_sizes.size());
  while (auto plan = host_bursts_ ? take_owned_turn(due_count) : take_shared_turn(due_count)) {
    // The flushed volumes are evenly spread over the ranks.
    const double fraction = workload_.flushed_volume_fraction;
    if (std::ceil((plan->volume_index + 1) * fraction) ==
        std::ceil(plan->volume_index * fraction)) {
      continue;
    }
    plan->request_class = RequestClass::kFlush;
    plan->interval_factor = 0;  // Flushes are in addition to the offered rate.
    return plan;
  }
  return std::nullopt;
}

std::optional<RequestPlan> TrafficGenerator::take_shared_turn(double due_count) {
  uint64_t count = position_.flush_count.load(std::memory_order_relaxed);
  if (static_cast<double>(count) >= due_count ||
      !position_.flush_count.compare_exchange_strong(count, count + 1)) {
    return std::nullopt;
  }
  return RequestPlan{.volume_index = static_cast<uint32_t>(count % layout_.volume_sizes.size())};
}

std::optional<RequestPlan> TrafficGenerator::take_owned_turn(double due_count) {
  if (flushed_volumes_.empty()) return std::nullopt;
  const OwnedVolume& volume = flushed_volumes_[owned_turn_count_ % flushed_volumes_.size()];
  const uint64_t interval_count = owned_turn_count_ / flushed_volumes_.size();
  const uint64_t count = (interval_count * layout_.volume_sizes.size()) + volume.volume_index;
  if (static_cast<double>(count) >= due_count) return std::nullopt;
  ++owned_turn_count_;
  return RequestPlan{.volume_index = volume.volume_index, .host_index = volume.host_index};
}

std::vector<RequestPlan> TrafficGenerator::start_commits() {
  std::vector<RequestPlan> plans;
  if (workload_.commit_log_count == 0) return plans;
  for (const OwnedVolume& volume : host_bursts_.value().get_owned_volumes()) {
    if (volume.volume_index >= workload_.commit_log_count) break;
    plans.push_back({.request_class = RequestClass::kLogWrite,
                     .volume_index = volume.volume_index,
                     .offset = data_size_,
                     .length = static_cast<uint32_t>(workload_.log_write_size),
                     .is_commit = true,
                     .host_index = volume.host_index});
  }
  return plans;
}

// A commit's flush keeps the offset of its write.
RequestPlan TrafficGenerator::continue_commits(RequestPlan plan) {
  if (plan.request_class == RequestClass::kLogWrite) {
    plan.request_class = RequestClass::kFlush;
    plan.length = 0;
    return plan;
  }
  plan.request_class = RequestClass::kLogWrite;
  plan.length = static_cast<uint32_t>(workload_.log_write_size);
  plan.offset = data_size_ + ((plan.offset - data_size_ + plan.length) % workload_.log_size);
  return plan;
}

std::optional<RequestPlan> TrafficGenerator::generate_request(Duration elapsed) {
  if (const auto flush = take_due_flush(elapsed)) return flush;
  if (!host_bursts_) return generate_read_or_write(elapsed);
  const uint32_t host_index = host_bursts_->start_request(random_);
  const double interval_factor = host_bursts_->get_interval_factor();
  RequestPlan plan = generate_read_or_write(elapsed);
  plan.host_index = host_index;
  plan.interval_factor = interval_factor;
  return plan;
}

RequestPlan TrafficGenerator::generate_read_or_write(Duration elapsed) {
  const double log_fraction = elapsed < workload_.log_delay ? 0 : workload_.log_fraction;
  const double target = generate_fraction();
  if (target < log_fraction) {
    const uint64_t position = position_.log_offset.fetch_add(workload_.log_write_size);
    return RequestPlan{RequestClass::kLogWrite, layout_.data_volume_count,
                       position % workload_.log_size,
                       static_cast<uint32_t>(workload_.log_write_size),
                       generate_chance(workload_.log_fua_fraction)};
  }
  RequestPlan plan;
  if (generate_fraction() * (1 - log_fraction) < workload_.write_fraction - log_fraction) {
    plan.request_class = RequestClass::kWrite;
    plan.is_fua = generate_chance(workload_.fua_fraction);
  }
  if (target < log_fraction + workload_.hot_spot_fraction) {
    const Duration interval = workload_.hot_spot_jump_interval;
    const auto jump_count = static_cast<uint64_t>(interval == Duration{} ? 0 : elapsed / interval);
    plan.volume_index = static_cast<uint32_t>(layout_.volume_sizes.size() - 1);
    choose_range(jump_count % kHotSpotPositionCount * kExtentSize, workload_.hot_spot_size, plan);
    return plan;
  }
  plan.volume_index = choose_volume(elapsed);
  if (workload_.hot_access_fraction == 0) {
    choose_range(0, data_size_, plan);
  } else if (generate_fraction() < workload_.hot_access_fraction) {
    choose_range(0, hot_data_size_, plan);
  } else {
    choose_range(hot_data_size_, data_size_ - hot_data_size_, plan);
  }
  return plan;
}

double TrafficGenerator::generate_fraction() { return convert_to_fraction(random_()); }

bool TrafficGenerator::generate_chance(double probability) {
  return probability > 0 && generate_fraction() < probability;
}

uint64_t TrafficGenerator::generate_below(uint64_t limit) {
  return std::uniform_int_distribution<uint64_t>(0, limit - 1)(random_);
}

// Rejection sampling. All threads derive the same bursting volumes from the time.
uint32_t TrafficGenerator::choose_volume(Duration elapsed) {
  while (true) {
    const uint32_t volume_index =
        host_bursts_ ? host_bursts_->choose_volume(random_) : volume_distribution_(random_);
    if (workload_.burst_volume_fraction == 0) return volume_index;
    const auto period = static_cast<uint64_t>(elapsed / workload_.burst_interval);
    const IntegerHash hash;
    if (convert_to_fraction(hash(hash(period + 1) + volume_index)) <
            workload_.burst_volume_fraction ||
        generate_fraction() * workload_.burst_factor < 1) {
      return volume_index;
    }
  }
}

void TrafficGenerator::choose_range(uint64_t region_offset, uint64_t region_size,
                                    RequestPlan& plan) {
  uint64_t length = workload_.min_request_size;
  if (length < workload_.max_request_size) {
    length <<= generate_below(std::bit_width(workload_.max_request_size / length));
  }
  uint64_t alignment = std::min(length, workload_.max_alignment);
  if (generate_chance(workload_.unaligned_fraction)) {
    alignment = kSectorSize;
    if (length > workload_.min_request_size) {
      length -= generate_below(length / 2 / kSectorSize) * kSectorSize;
    }
  }
  plan.length = static_cast<uint32_t>(length);
  plan.offset =
      region_offset + (generate_below(((region_size - length) / alignment) + 1) * alignment);
}

}  // namespace symblock::bench
