// A limit on the memory of a front end's requests, which keeps a reserve for each volume.
#pragma once

#include <tsl/robin_map.h>

#include <cstdint>

#include "base/hash.hpp"
#include "base/types.hpp"

namespace symblock {

class MemoryPartition {
 public:
  explicit MemoryPartition(uint64_t max_bytes) : max_bytes_(max_bytes) {}

  // The first `requester` that is refused goes first, so that long requests do not starve. It calls
  // cancel_wait before it asks again, or closes.
  bool admit_request(const void* requester, VolumeId volume_id, uint32_t size) {
    if (is_within_volume_reserve(volume_id, size)) return true;
    if (first_waiter_ != nullptr) return false;
    if (used_bytes_ == 0 || used_bytes_ + size <= max_bytes_) return true;
    first_waiter_ = requester;
    return false;
  }

  void cancel_wait(const void* requester) {
    if (first_waiter_ == requester) first_waiter_ = nullptr;
  }

  void add_usage(VolumeId volume_id, int64_t size) {
    used_bytes_ += size;
    auto& volume_bytes = volume_bytes_[volume_id];
    volume_bytes += size;
    if (volume_bytes == 0) volume_bytes_.erase(volume_id);
  }

  [[nodiscard]] bool is_half_full(uint32_t added_size) const {
    return used_bytes_ + added_size > max_bytes_ / 2;
  }
  [[nodiscard]] bool is_exhausted() const { return first_waiter_ != nullptr; }

 private:
  // Every volume may use this fraction of the limit, until twice the limit is in use.
  static constexpr uint64_t kVolumeReserveDivisor = 64;

  // The requests of other volumes may hold the whole limit until a pool node returns.
  [[nodiscard]] bool is_within_volume_reserve(VolumeId volume_id, uint32_t size) const {
    const auto entry = volume_bytes_.find(volume_id);
    return (entry == volume_bytes_.end() ||
            entry->second + size <= max_bytes_ / kVolumeReserveDivisor) &&
           used_bytes_ + size <= 2 * max_bytes_;
  }

  const uint64_t max_bytes_;
  uint64_t used_bytes_ = 0;
  tsl::robin_map<VolumeId, uint64_t, IntegerHash> volume_bytes_;  // The parts of used_bytes_.
  const void* first_waiter_ = nullptr;
};

// A request can wait minutes for a rate limit, and keeps its buffer meanwhile. So the volumes with
// such limits have `max_bytes` of their own.
class FrontEndMemoryBudget {
 public:
  explicit FrontEndMemoryBudget(uint64_t max_bytes)
      : unlimited_(max_bytes), rate_limited_(max_bytes) {}

  MemoryPartition& get_partition(bool has_rate_limit) {
    return has_rate_limit ? rate_limited_ : unlimited_;
  }

 private:
  MemoryPartition unlimited_;
  MemoryPartition rate_limited_;
};

}  // namespace symblock
