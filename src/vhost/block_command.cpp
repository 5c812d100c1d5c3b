#include "vhost/block_command.hpp"

#include <bit>
#include <cerrno>

namespace symblock::vhost {
namespace {

// With the header and the status, a request fits in QEMU's default queue of 128 entries.
constexpr uint32_t kMaxSegmentCount = 126;
constexpr uint32_t kMaxSegmentSize = 256 << 10;
static_assert(kMaxSegmentCount * kMaxSegmentSize <= kMaxRequestSize);
constexpr uint32_t kMaxTrimSectorCount = (uint32_t{1} << 30) / kSectorSize;

template <PackedValue Value>
Value read_chain_value(GuestMemory& memory, const DescriptorChain& chain, uint64_t offset) {
  Value value{};
  memory.read_segments(chain.readable_segments, offset,
                       std::as_writable_bytes(std::span(&value, 1)));
  return value;
}

BlockCommand make_range_command(RequestType type, uint64_t sector, uint64_t length) {
  const uint64_t max_length =
      type == RequestType::kTrim ? uint64_t{kMaxTrimSectorCount} * kSectorSize : kMaxRequestSize;
  if (sector > UINT64_MAX / kSectorSize || length > max_length) return {VIRTIO_BLK_S_IOERR};
  if (length == 0) return {VIRTIO_BLK_S_OK};
  return {.type = type, .offset = sector * kSectorSize, .length = length};
}

// A trimmed range reads as zeros, so it serves both commands.
BlockCommand decode_trim(GuestMemory& memory, const DescriptorChain& chain, uint32_t known_flags) {
  using Range = virtio_blk_discard_write_zeroes;
  if (chain.readable_size != sizeof(virtio_blk_outhdr) + sizeof(Range)) {
    return {VIRTIO_BLK_S_UNSUPP};
  }
  const auto range = read_chain_value<Range>(memory, chain, sizeof(virtio_blk_outhdr));
  if ((range.flags & ~known_flags) != 0) return {VIRTIO_BLK_S_UNSUPP};
  return make_range_command(RequestType::kTrim, range.sector,
                            uint64_t{range.num_sectors} * kSectorSize);
}

}  // namespace

uint64_t get_block_features(bool is_read_only) {
  const uint64_t features =
      make_feature(VIRTIO_BLK_F_SIZE_MAX) | make_feature(VIRTIO_BLK_F_SEG_MAX) |
      make_feature(VIRTIO_BLK_F_BLK_SIZE) | make_feature(VIRTIO_BLK_F_FLUSH) |
      make_feature(VIRTIO_BLK_F_TOPOLOGY) | make_feature(VIRTIO_BLK_F_MQ) |
      make_feature(VIRTIO_BLK_F_DISCARD) | make_feature(VIRTIO_BLK_F_WRITE_ZEROES);
  return features | (is_read_only ? make_feature(VIRTIO_BLK_F_RO) : 0);
}

std::array<std::byte, kMaxConfigSize> encode_block_config(uint64_t volume_size) {
  constexpr uint16_t kBlockSectorCount = kBlockSize / kSectorSize;
  const virtio_blk_config config{
      .capacity = volume_size / kSectorSize,
      .size_max = kMaxSegmentSize,
      .seg_max = kMaxSegmentCount,
      .blk_size = kSectorSize,
      .physical_block_exp = std::countr_zero(kBlockSectorCount),
      .min_io_size = kBlockSectorCount,
      .wce = 1,
      .num_queues = kMaxQueueCount,  // QEMU replaces it with its own number.
      .max_discard_sectors = kMaxTrimSectorCount,
      .max_discard_seg = 1,
      .discard_sector_alignment = kBlockSectorCount,
      .max_write_zeroes_sectors = kMaxTrimSectorCount,
      .max_write_zeroes_seg = 1,
      .write_zeroes_may_unmap = 1};
  std::array<std::byte, kMaxConfigSize> bytes{};
  store_value(bytes.data(), config);
  return bytes;
}

std::array<char, VIRTIO_BLK_ID_BYTES> format_serial(const DiskIdentity& disk) {
  std::array<char, VIRTIO_BLK_ID_BYTES> serial{};
  fmt::format_to_n(serial.data(), serial.size(), "{:08x}-{}",
                   static_cast<uint32_t>(disk.cluster_id), disk.volume_id);
  return serial;
}

BlockCommand decode_command(GuestMemory& memory, const DescriptorChain& chain, bool is_read_only) {
  if (chain.readable_size < sizeof(virtio_blk_outhdr) || chain.writable_size == 0) {
    memory.record_error(
        make_error(EPROTO, "the chain at descriptor {} lacks a header or a status", chain.head));
    return {VIRTIO_BLK_S_IOERR};
  }
  const auto header = read_chain_value<virtio_blk_outhdr>(memory, chain, 0);
  if (is_read_only && (header.type == VIRTIO_BLK_T_OUT || header.type == VIRTIO_BLK_T_DISCARD ||
                       header.type == VIRTIO_BLK_T_WRITE_ZEROES)) {
    return {VIRTIO_BLK_S_IOERR};
  }
  const uint64_t input_size = chain.readable_size - sizeof header;
  const uint64_t output_size = chain.writable_size - 1;
  switch (header.type) {
    case VIRTIO_BLK_T_IN:
      if (input_size != 0) return {VIRTIO_BLK_S_IOERR};
      return make_range_command(RequestType::kRead, header.sector, output_size);
    case VIRTIO_BLK_T_OUT:
      if (output_size != 0) return {VIRTIO_BLK_S_IOERR};
      return make_range_command(RequestType::kWrite, header.sector, input_size);
    case VIRTIO_BLK_T_FLUSH:
      return {.type = RequestType::kFlush};
    case VIRTIO_BLK_T_GET_ID:
      return {.status = VIRTIO_BLK_S_OK, .returns_serial = true};
    case VIRTIO_BLK_T_DISCARD:
      return decode_trim(memory, chain, 0);
    case VIRTIO_BLK_T_WRITE_ZEROES:
      return decode_trim(memory, chain, VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP);
    default:
      return {VIRTIO_BLK_S_UNSUPP};
  }
}

}  // namespace symblock::vhost
