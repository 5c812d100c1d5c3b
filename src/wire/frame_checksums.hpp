// Detects frames that were damaged in transit. TCP's 16-bit checksum misses some damage on the
// wire, and all damage inside a device that computes it again.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/bytes.hpp"
#include "base/checksum.hpp"
#include "wire/message_type.hpp"

namespace symblock {

// Starts every frame for which has_frame_checksums is true.
struct ChecksummedHeader {
  FrameHeader frame;
  uint32_t checksum_limit = 0;  // body_checksum covers at most this many bytes.
  uint32_t body_checksum = 0;
  // Of the preceding fields, so that a receiver does not wait for the body of a damaged body_size.
  uint32_t header_checksum = 0;
};

inline constexpr uint32_t kNoChecksumLimit = UINT32_MAX;
// The checksum_limit of the messages on the request path that Channel::store_blocks completes.
// Beyond it they have only blocks and block checksums, which their receiver verifies.
inline constexpr uint32_t kRequestPathChecksumLimit = 128;

// The frames up to a refusal have the same header in every protocol version, so that a peer of
// another version can read the reason. Damage to the first three fails the authentication.
constexpr bool has_frame_checksums(MessageType type) {
  return type != MessageType::kHello && type != MessageType::kChallenge &&
         type != MessageType::kProof && type != MessageType::kRefusal;
}

constexpr size_t get_frame_header_size(MessageType type) {
  return has_frame_checksums(type) ? sizeof(ChecksummedHeader) : sizeof(FrameHeader);
}

// For a frame that ends with blocks. Every other frame has kNoChecksumLimit.
constexpr uint32_t choose_checksum_limit(MessageType type, bool is_host_channel) {
  const bool is_host_io =
      is_host_channel && (type == MessageType::kIoRequest || type == MessageType::kIoReply);
  return is_host_io || type == MessageType::kMirrorRecord ? kRequestPathChecksumLimit
                                                          : kNoChecksumLimit;
}

// In the following functions, `frame` starts with a ChecksummedHeader.

inline uint32_t compute_header_checksum(ByteSpan frame) {
  return compute_checksum(frame.first(offsetof(ChecksummedHeader, header_checksum)));
}

inline uint32_t compute_body_checksum(ByteSpan frame, uint32_t checksum_limit) {
  const ByteSpan body = frame.subspan(sizeof(ChecksummedHeader));
  return compute_checksum(body.first(std::min<size_t>(body.size(), checksum_limit)));
}

// Completes `frame`, whose FrameHeader and body are final.
inline void store_frame_checksums(MutableByteSpan frame, uint32_t checksum_limit) {
  std::byte* output = store_value(frame.data() + sizeof(FrameHeader), checksum_limit);
  output = store_value(output, compute_body_checksum(frame, checksum_limit));
  store_value(output, compute_header_checksum(frame));
}

// `frame` may be incomplete.
inline bool is_frame_header_intact(ByteSpan frame) {
  return load_value<ChecksummedHeader>(frame.data()).header_checksum ==
         compute_header_checksum(frame);
}

inline bool is_frame_body_intact(ByteSpan frame) {
  const auto header = load_value<ChecksummedHeader>(frame.data());
  return header.body_checksum == compute_body_checksum(frame, header.checksum_limit);
}

}  // namespace symblock
