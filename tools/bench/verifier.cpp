#include "bench/verifier.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <bit>

namespace symblock::bench {
namespace {

constexpr unsigned kTimeBits = 50;
constexpr uint64_t kTimeMask = (uint64_t{1} << kTimeBits) - 1;

// A lap number that wraps can only match a later write, whose time is still an upper bound.
uint64_t get_lap_tag(const std::vector<uint64_t>& ring, uint64_t index) {
  return (index >> std::countr_zero(ring.size())) << kTimeBits;
}

void store_time(std::vector<uint64_t>& ring, uint64_t index, uint64_t time) {
  std::atomic_ref(ring[index & (ring.size() - 1)])
      .store(get_lap_tag(ring, index) | time, std::memory_order_relaxed);
}

// Returns 0 if the entry was not stored yet or was overwritten.
uint64_t load_time(std::vector<uint64_t>& ring, uint64_t index) {
  const uint64_t entry =
      std::atomic_ref(ring[index & (ring.size() - 1)]).load(std::memory_order_relaxed);
  return (entry & ~kTimeMask) == get_lap_tag(ring, index) ? entry & kTimeMask : 0;
}

uint64_t get_thread_index(history::WriteId write_id) { return (write_id - 1) % kMaxThreadCount; }
uint64_t get_sequence(history::WriteId write_id) { return (write_id - 1) / kMaxThreadCount; }

}  // namespace

bool VerifierState::is_consistent() const {
  const auto has_valid_size = [&](uint64_t size) {
    return size % layout.alignment == 0 && size / layout.alignment <= floors.size();
  };
  const auto has_valid_rings = [](const AcknowledgementLog& log) {
    return std::has_single_bit(log.write_times.size()) &&
           std::has_single_bit(log.group_times.size());
  };
  return std::has_single_bit(layout.alignment) && layout.alignment >= kSectorSize &&
         layout.alignment <= kBlockSize && volume_ids.size() == layout.volume_sizes.size() &&
         std::ranges::all_of(layout.volume_sizes, has_valid_size) &&
         floors.size() == layout.get_total_size() / layout.alignment &&
         std::ranges::all_of(logs, has_valid_rings);
}

VerifierState make_verifier_state(DataLayout layout, std::vector<VolumeId> volume_ids,
                                  uint32_t thread_count, size_t ring_size) {
  std::vector<uint64_t> floors(layout.get_total_size() / layout.alignment);
  const AcknowledgementLog log{std::vector<uint64_t>(ring_size), std::vector<uint64_t>(ring_size),
                               std::vector<uint16_t>(ring_size)};
  return {std::move(layout), std::move(volume_ids), std::move(floors), {thread_count, log}};
}

Verifier::Verifier(VerifierState state)
    : state_(std::move(state)), unit_bits_(std::countr_zero(state_.layout.alignment)) {
  uint64_t unit_count = 0;
  for (const uint64_t size : state_.layout.volume_sizes) {
    first_units_.push_back(unit_count);
    unit_count += size >> unit_bits_;
  }
}

void Verifier::record_acknowledgement(const RequestPlan& write, history::WriteId write_id,
                                      Duration invocation_time, Duration response_time) {
  AcknowledgementLog& log = state_.logs[get_thread_index(write_id)];
  const auto time = static_cast<uint64_t>(response_time.count());
  store_time(log.write_times, get_sequence(write_id), time);
  const uint64_t group = get_sequence(write_id) / AcknowledgementLog::kGroupSize;
  uint16_t& count = log.group_counts[group & (log.group_counts.size() - 1)];
  if (++count == AcknowledgementLog::kGroupSize) {
    count = 0;
    store_time(log.group_times, group, time);
  }

  const auto new_floor = static_cast<uint64_t>(invocation_time.count());
  for (uint64_t& word : get_floors(write)) {
    const std::atomic_ref floor(word);
    uint64_t old_floor = floor.load(std::memory_order_relaxed);
    while (old_floor < new_floor && !floor.compare_exchange_weak(old_floor, new_floor)) {
    }
  }
}

void Verifier::sample_floors(const RequestPlan& read, std::vector<uint64_t>& floors) {
  floors.clear();
  for (uint64_t& word : get_floors(read)) floors.push_back(std::atomic_ref(word).load());
}

std::optional<std::string> Verifier::find_wrong_answer(const RequestPlan& read,
                                                       std::span<const uint64_t> floors,
                                                       std::span<const history::SectorRun> runs) {
  uint64_t position = 0;
  const auto describe = [&](history::WriteId write_id, std::string_view problem) {
    return fmt::format("a read of volume {} offset {} length {} returned {} at offset {}{}",
                       state_.volume_ids[read.volume_index], read.offset, read.length,
                       history::describe_contents(write_id), read.offset + position, problem);
  };
  for (const auto& [write_id, sector_count] : runs) {
    if (write_id > history::kMaxWriteId) return describe(write_id, "");
    if ((position & (state_.layout.alignment - 1)) != 0) {
      return describe(write_id, " in a torn block");
    }
    const uint64_t time = get_acknowledgement_time(write_id);
    for (const uint64_t end = position + (sector_count * kSectorSize); position < end;
         position = std::min(end, position + state_.layout.alignment)) {
      if (time < floors[position >> unit_bits_]) {
        return describe(write_id, ", which an acknowledged write had overwritten");
      }
    }
  }
  return std::nullopt;
}

std::span<uint64_t> Verifier::get_floors(const RequestPlan& plan) {
  return std::span(state_.floors)
      .subspan(first_units_[plan.volume_index] + (plan.offset >> unit_bits_),
               plan.length >> unit_bits_);
}

uint64_t Verifier::get_acknowledgement_time(history::WriteId write_id) {
  if (write_id == history::kZeroSector || get_thread_index(write_id) >= state_.logs.size())
    return 0;
  AcknowledgementLog& log = state_.logs[get_thread_index(write_id)];
  uint64_t time = load_time(log.write_times, get_sequence(write_id));
  if (time == 0) {
    time = load_time(log.group_times, get_sequence(write_id) / AcknowledgementLog::kGroupSize);
  }
  return time == 0 ? UINT64_MAX : time;
}

}  // namespace symblock::bench
