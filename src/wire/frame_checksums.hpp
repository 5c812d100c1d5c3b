// Detects frames that were damaged in transit. TCP's 16-bit checksum misses some damage on the
// wire, and all damage inside a device that computes it again.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/bytes.hpp"
#include "base/checksum.hpp"
#include "base/types.hpp"
#include "wire/message_type.hpp"

namespace symblock {

// How a frame's body is protected. A CRC32C does not change if a sector or a block that ends with
// its own CRC32C replaces another, so all bytes that may hold blocks also need a hash.
enum class ChecksumMode : uint32_t {
  // The checksum covers `value` bytes. The rest are blocks, which their receiver verifies.
  kPrefix = 0,
  // Likewise, and the prefix ends with a block checksum that is XORed with compute_block_mask.
  kMaskedPrefix = 1,
  // The checksum is a hash of everything. In a ChecksummedHeader, `value` is compute_head_check.
  kHash = 2,
  kWhole = 3,  // The checksum covers everything.
};

struct ChecksumScope {
  static constexpr uint32_t kMaxValue = (1U << 30) - 1;

  constexpr ChecksumScope() : ChecksumScope(ChecksumMode::kWhole) {}
  constexpr explicit ChecksumScope(ChecksumMode scope_mode, size_t scope_value = kMaxValue)
      : value(scope_value & kMaxValue), mode(scope_mode) {}

  uint32_t value : 30;
  ChecksumMode mode : 2;
};

// Starts every frame for which has_frame_checksums is true.
struct ChecksummedHeader {
  FrameHeader frame;
  ChecksumScope scope;
  uint32_t body_checksum = 0;
  // Of the preceding fields, so that a receiver does not wait for the body of a damaged body_size.
  uint32_t header_checksum = 0;
};
static_assert(sizeof(ChecksummedHeader) == 24);

// Includes the header of a request. 0.4.0 covers no more of a frame that ends with blocks.
inline constexpr uint32_t kBodyHeadSize = 128;

// The frames up to a refusal have the same header in every protocol version, so that a peer of
// another version can read the reason. Damage to the first three fails the authentication.
constexpr bool has_frame_checksums(MessageType type) {
  return type != MessageType::kHello && type != MessageType::kChallenge &&
         type != MessageType::kProof && type != MessageType::kRefusal;
}

constexpr size_t get_frame_header_size(MessageType type) {
  return has_frame_checksums(type) ? sizeof(ChecksummedHeader) : sizeof(FrameHeader);
}

// Whether a frame of `type` that ends with blocks may leave them to its receiver's verification.
constexpr bool has_verified_blocks(MessageType type, bool is_host_channel) {
  const bool is_host_io =
      is_host_channel && (type == MessageType::kIoRequest || type == MessageType::kIoReply);
  return is_host_io || type == MessageType::kMirrorRecord;
}

// Returns the scope that covers all `size` bytes.
constexpr ChecksumScope choose_whole_scope(size_t size, uint32_t protocol_version) {
  const bool needs_hash = size >= kSectorSize && protocol_version >= kFirstHashedProtocolVersion;
  return ChecksumScope(needs_hash ? ChecksumMode::kHash : ChecksumMode::kWhole);
}

// Returns the scope for blocks that follow `prefix_size` bytes, which end with their checksums.
constexpr ChecksumScope choose_prefix_scope(size_t prefix_size, uint32_t protocol_version) {
  return ChecksumScope(protocol_version >= kFirstHashedProtocolVersion ? ChecksumMode::kMaskedPrefix
                                                                       : ChecksumMode::kPrefix,
                       prefix_size);
}

// `bytes` start at `offset` of what `scope` describes.
inline uint32_t compute_scoped_checksum(ByteSpan bytes, ChecksumScope scope, size_t offset = 0) {
  if (scope.mode == ChecksumMode::kHash) return static_cast<uint32_t>(compute_hash(bytes));
  const size_t size = scope.value - std::min<size_t>(scope.value, offset);
  return compute_checksum(bytes.first(std::min(bytes.size(), size)));
}

// Depends on the contents and the order of all blocks. The size of each of `parts` but the last is
// a multiple of kBlockSize.
inline uint32_t compute_block_mask(std::span<const ByteSpan> parts) {
  uint64_t sum = 0;
  for (ByteSpan rest : parts) {
    while (!rest.empty()) {
      const ByteSpan block = rest.first(std::min<size_t>(rest.size(), kBlockSize));
      sum = (sum + compute_hash(block)) * 0x9e3779b97f4a7c15U;
      rest = rest.subspan(block.size());
    }
  }
  return static_cast<uint32_t>(sum >> 32);
}

// Masks or unmasks the block checksum that ends at `prefix_end`.
inline void toggle_block_mask(std::byte* prefix_end, uint32_t mask) {
  std::byte* checksum = prefix_end - sizeof mask;
  store_value(checksum, load_value<uint32_t>(checksum) ^ mask);
}

// Restores the last block checksum in `bytes`, a receive buffer whose prefix was verified. If any
// block has changed in transit, that checksum is wrong afterward, and the receiver refuses them.
inline void unmask_block_checksum(ByteSpan bytes, ChecksumScope scope) {
  if (scope.mode != ChecksumMode::kMaskedPrefix || scope.value < sizeof(uint32_t) ||
      scope.value > bytes.size()) {
    return;
  }
  const ByteSpan blocks = bytes.subspan(scope.value);
  toggle_block_mask(const_cast<std::byte*>(blocks.data()), compute_block_mask({&blocks, 1}));
}

// In the following functions, `frame` starts with a ChecksummedHeader.

inline uint32_t compute_header_checksum(ByteSpan frame) {
  return compute_checksum(frame.first(offsetof(ChecksummedHeader, header_checksum)));
}

inline uint32_t compute_head_check(ByteSpan frame) {
  return compute_checksum(frame.subspan(sizeof(ChecksummedHeader), kBodyHeadSize)) &
         ChecksumScope::kMaxValue;
}

// Completes `frame`, whose FrameHeader and the bytes in `scope` are final.
inline void store_frame_checksums(MutableByteSpan frame, ChecksumScope scope) {
  if (scope.mode == ChecksumMode::kHash) scope.value = compute_head_check(frame);
  std::byte* output = store_value(frame.data() + sizeof(FrameHeader), scope);
  output =
      store_value(output, compute_scoped_checksum(frame.subspan(sizeof(ChecksummedHeader)), scope));
  store_value(output, compute_header_checksum(frame));
}

// `frame` may be incomplete.
inline bool is_frame_header_intact(ByteSpan frame) {
  return load_value<ChecksummedHeader>(frame.data()).header_checksum ==
         compute_header_checksum(frame);
}

// With a prefix as the scope, `frame` may end after that.
inline bool is_frame_body_intact(ByteSpan frame) {
  const auto header = load_value<ChecksummedHeader>(frame.data());
  return header.body_checksum ==
         compute_scoped_checksum(frame.subspan(sizeof header), header.scope);
}

}  // namespace symblock
