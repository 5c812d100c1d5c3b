// What requests must have in common to be combined into one (journal/hot-blocks.md).
#pragma once

#include <compare>
#include <cstdint>

#include "block/snapshot_cut.hpp"
#include "wire/io_messages.hpp"

namespace symblock {

// A shard forwards a group of this many equal requests without waiting for more.
inline constexpr uint32_t kFullGroupSize = 16;

struct RequestRange {
  static constexpr uint32_t kMaxLength = 16 * kBlockSize;

  VolumeId volume_id = 0;  // From make_snapshot_volume_id.
  uint64_t offset = 0;
  uint32_t length = 0;
  IoOperation operation{};

  // `flags` are those of the IoRequest.
  [[nodiscard]] bool can_combine(uint16_t flags) const {
    return (operation == IoOperation::kRead || operation == IoOperation::kWrite) &&
           length <= kMaxLength && (flags & (kIoFua | kIoCancel)) == 0;
  }

  friend auto operator<=>(const RequestRange&, const RequestRange&) = default;
};

constexpr RequestRange get_request_range(const IoRequest& header) {
  return {make_snapshot_volume_id(header.volume_id, header.cut_version), header.offset,
          header.length, header.operation};
}

}  // namespace symblock
