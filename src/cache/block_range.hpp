// Consecutive blocks of one volume.
#pragma once

#include <cstdint>

#include "block/record.hpp"
#include "cache/control_cell.hpp"

namespace symblock {

struct BlockRange {
  VolumeId volume_id = 0;
  uint64_t first_block = 0;
  uint64_t block_count = 0;

  [[nodiscard]] constexpr uint64_t get_end_block() const { return first_block + block_count; }
  [[nodiscard]] constexpr bool is_overlapping(const BlockRange& other) const {
    return volume_id == other.volume_id && first_block < other.get_end_block() &&
           other.first_block < get_end_block();
  }
};

constexpr BlockRange get_volume_range(VolumeId volume_id) { return {volume_id, 0, UINT64_MAX}; }

constexpr BlockRange get_auxiliary_range(VolumeId volume_id) {
  return {volume_id, kAuxiliaryFlag, UINT64_MAX - kAuxiliaryFlag};
}

constexpr BlockRange get_range(const RecordHeader& header) {
  return {header.volume_id, header.first_block, header.block_count};
}

constexpr BlockRange get_range(const LockValue& lock) {
  return {lock.intent.volume_id, lock.first_block, lock.block_count};
}

}  // namespace symblock
