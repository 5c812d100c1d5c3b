// The record: the unit of change in mirror streams, slice copies and pool writes.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/bytes.hpp"
#include "base/checksum.hpp"
#include "base/types.hpp"

namespace symblock {

inline constexpr std::array<std::byte, kBlockSize> kZeroBlock{};

// The blocks are deleted, and the record has no payload.
inline constexpr uint32_t kRecordDeletes = 1U << 0;
// The record commits only once the pool has it, even if the slice has a mirror.
inline constexpr uint32_t kRecordNeedsPool = 1U << 1;
// Likewise, unless the pool cannot be written and the volume's dirty mark has been set meanwhile.
inline constexpr uint32_t kRecordNeedsMark = 1U << 2;
// It deletes auxiliary blocks that were written after the slice's replicas became unwritable.
inline constexpr uint32_t kRecordDeletesUnstored = 1U << 3;
// In a slice copy: a newer write has replaced or trimmed the committed block, and a snapshot needs
// it.
inline constexpr uint32_t kRecordIsPreserved = 1U << 7;

// Sets or deletes `block_count` consecutive blocks that share `first_block / kBlocksPerExtent`.
// Unless it deletes, one checksum per block follows, and then the blocks.
//
// If session_id is not 0, the record also raises its window's watermark. If request_id is not 0
// either, it is that request's completion record, and belongs to the routing key of first_block.
// With a block_count of 0 it does nothing else.
struct RecordHeader {
  WriteVersion version = 0;
  VolumeId volume_id = 0;
  uint64_t first_block = 0;
  SessionId session_id = 0;
  uint64_t request_id = 0;
  uint64_t watermark = 0;
  uint32_t block_count = 0;
  uint32_t flags = 0;

  [[nodiscard]] constexpr bool is_deletion() const { return (flags & kRecordDeletes) != 0; }
  [[nodiscard]] constexpr uint32_t get_data_block_count() const {
    return is_deletion() ? 0 : block_count;
  }
  [[nodiscard]] constexpr size_t get_encoded_size() const {
    return sizeof(RecordHeader) + size_t{get_data_block_count()} * (sizeof(uint32_t) + kBlockSize);
  }
};

enum class BlockIntegrity : uint8_t {
  kIntact,
  // The checksum is the complement of the contents' checksum: no intact copy of this version was
  // left. The block is stored and copied like any other, and reading it fails.
  kMarkedDamaged,
  // The contents or the checksum have changed by accident. Another copy may be intact.
  kChecksumMismatch,
};

inline BlockIntegrity verify_block(ByteSpan block, uint32_t checksum) {
  const uint32_t computed_checksum = compute_checksum(block);
  if (checksum == computed_checksum) return BlockIntegrity::kIntact;
  return checksum == ~computed_checksum ? BlockIntegrity::kMarkedDamaged
                                        : BlockIntegrity::kChecksumMismatch;
}

// A record in a buffer that outlives it.
struct RecordView {
  RecordHeader header;
  const std::byte* payload = nullptr;

  [[nodiscard]] uint32_t get_checksum(uint32_t index) const {
    return load_value<uint32_t>(payload + index * sizeof(uint32_t));
  }
  [[nodiscard]] ByteSpan get_block(uint32_t index) const {
    return {payload + header.block_count * sizeof(uint32_t) + size_t{index} * kBlockSize,
            kBlockSize};
  }
  // Returns the index of the first block for which verify_block returns kChecksumMismatch. A
  // receiver refuses such a record.
  [[nodiscard]] std::optional<uint32_t> find_checksum_mismatch() const {
    for (uint32_t index = 0; index < header.get_data_block_count(); ++index) {
      if (verify_block(get_block(index), get_checksum(index)) ==
          BlockIntegrity::kChecksumMismatch) {
        return index;
      }
    }
    return std::nullopt;
  }
};

// Removes one record from the front of `input`. Returns nothing if it is malformed.
inline std::optional<RecordView> consume_record(ByteSpan& input) {
  if (input.size() < sizeof(RecordHeader)) return std::nullopt;
  const RecordView record{load_value<RecordHeader>(input.data()),
                          input.data() + sizeof(RecordHeader)};
  const RecordHeader& header = record.header;
  if (header.first_block % kBlocksPerExtent + header.block_count > kBlocksPerExtent ||
      header.get_encoded_size() > input.size()) {
    return std::nullopt;
  }
  input = input.subspan(header.get_encoded_size());
  return record;
}

}  // namespace symblock
