// The locks and intents of writes that span slices. Records and the pool hold each value as the
// start of an otherwise zero block. A cache keeps a committed one in a cell: it cannot be evicted,
// and one write may have a lock for each of its 8,192 blocks.
#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "base/bytes.hpp"
#include "base/types.hpp"
#include "block/record.hpp"
#include "block/routing.hpp"
#include "cache/entry_tag.hpp"

namespace symblock {

constexpr bool is_lock_block(uint64_t block_index) {
  return is_control_block(block_index) && get_auxiliary_index(block_index) != kIntentIndex;
}

// Identifies the write.
struct IntentId {
  SessionId session_id = 0;
  uint64_t request_id = 0;
  VolumeId volume_id = 0;
  uint64_t anchor_block = 0;
  uint64_t map_version = 0;  // At which its coordinator took the first lock.

  friend bool operator==(const IntentId&, const IntentId&) = default;
};

// In an auxiliary block of the first locked block. Unless that is the anchor, the new data of the
// locked blocks is staged in its auxiliary blocks from kFirstStagedIndex on.
struct LockValue {
  IntentId intent;
  uint64_t first_block = 0;
  uint32_t block_count = 0;
  // The bytes from the anchor block's start to the write's end, plus 1 for a trim. It is 0 in a
  // write of 0.1.0 or 0.2.0, which stages nothing.
  uint32_t write_span = 0;
  // A higher one, other than kIntentIndex, only if a lost intent's lock starts at the same block.
  uint32_t auxiliary_index = kLockIndex;
  // 1 from the staging of a part until its home learns that the writer has confirmed the write.
  // Always 0 in a write of 0.3.0 or earlier, which needs no confirmation.
  uint32_t is_tentative = 0;

  [[nodiscard]] bool has_staged_data() const {
    return write_span != 0 && write_span % 2 == 0 && first_block != intent.anchor_block;
  }
  [[nodiscard]] BlockAddress get_address() const {
    return {intent.volume_id, make_auxiliary_block(first_block, auxiliary_index)};
  }
};
static_assert(sizeof(LockValue) == 64);

// In auxiliary block kIntentIndex of the anchor. The payload is the write's bytes that are not
// staged, from auxiliary block kFirstPayloadIndex on.
struct IntentValue {
  IntentId id;
  uint64_t offset = 0;
  uint32_t length = 0;
  uint32_t is_trim = 0;
};

// Stored format.
struct ControlCell {
  static constexpr uint32_t kLockTrimFlag = uint32_t{1} << 31;
  static constexpr uint32_t kLockTentativeFlag = uint32_t{1} << 30;

  BlockAddress address;
  WriteVersion version;
  SessionId session_id;
  uint64_t request_id;
  uint64_t position;  // A lock's anchor block, or an intent's offset.
  MapVersion intent_map_version;
  // An intent's length, plus 1 for a trim. Or the sum of a lock's block count, the whole sectors of
  // its write_span in bytes, kLockTrimFlag for a trim, and kLockTentativeFlag.
  uint32_t size;

  [[nodiscard]] bool is_lock() const { return is_lock_block(address.block_index); }
  [[nodiscard]] LockValue get_lock() const {
    return {{session_id, request_id, address.volume_id, position, intent_map_version},
            get_anchor_block(address.block_index),
            size % kSectorSize,
            size % kLockTentativeFlag - size % kSectorSize + size / kLockTrimFlag,
            get_auxiliary_index(address.block_index),
            size / kLockTentativeFlag % 2};
  }
  [[nodiscard]] IntentValue get_intent() const {
    return {{session_id, request_id, address.volume_id, get_anchor_block(address.block_index),
             intent_map_version},
            position,
            size - size % 2,
            size % 2};
  }
};

// Corrects and counts a flipped bit in the block of a lock or an intent, or in its `checksum`.
// Returns whether they now match.
inline bool repair_control_block(MutableByteSpan block, uint32_t& checksum, DamageCounts& counts) {
  if (verify_block(block, checksum) != BlockIntegrity::kChecksumMismatch) return true;
  std::array<std::byte, kBlockSize> copy{};
  store_bytes(copy.data(), block.first(sizeof(LockValue)));
  const auto is_intact = [&] { return compute_checksum(copy) == checksum; };
  if (std::has_single_bit(compute_checksum(block) ^ checksum)) {
    checksum = compute_checksum(block);
  } else if (is_intact() ||
             correct_flipped_bit(std::span(copy).first(sizeof(LockValue)), is_intact)) {
    store_bytes(block.data(), copy);
  } else {
    ++counts.unrepairable_count;
    return false;
  }
  ++counts.repaired_count;
  return true;
}

inline ControlCell make_control_cell(const BlockAddress& address, WriteVersion version,
                                     ByteSpan block) {
  const auto make_cell = [&](const IntentId& id, uint64_t position, uint64_t size) {
    return ControlCell{address,
                       version,
                       id.session_id,
                       id.request_id,
                       position,
                       static_cast<MapVersion>(id.map_version),
                       static_cast<uint32_t>(size)};
  };
  if (is_lock_block(address.block_index)) {
    const auto lock = load_value<LockValue>(block.data());
    return make_cell(lock.intent, lock.intent.anchor_block,
                     lock.block_count + lock.write_span / kSectorSize * kSectorSize +
                         lock.write_span % 2 * ControlCell::kLockTrimFlag +
                         lock.is_tentative * ControlCell::kLockTentativeFlag);
  }
  const auto intent = load_value<IntentValue>(block.data());
  return make_cell(intent.id, intent.offset, intent.length + intent.is_trim);
}

}  // namespace symblock
