#include "synthetic_file.hpp"

#include "base/checksum.hpp"
#include "base/result.hpp"
#include "pool/extent.hpp"

namespace symblock::pool {
namespace {

constexpr uint64_t kBackingSize = uint64_t{1} << 30;

}  // namespace

SyntheticFile::SyntheticFile(std::unique_ptr<File> file, uint64_t extent_count)
    : file_(std::move(file)),
      extent_count_(extent_count),
      first_block_slot_(file_->get_size() / kSlotSize / 5),
      first_page_slot_(file_->get_size() / kSlotSize - kMaxSlotsPerSegment -
                       kPageCopyCount * extent_count) {}

void SyntheticFile::read(uint64_t offset, MutableByteSpan buffer, Callback callback) {
  ++read_totals_.read_count;
  read_totals_.byte_count += buffer.size();
  if (extent_count_ == 0 || offset + buffer.size() <= get_slot_offset(first_page_slot_) ||
      offset >= get_slot_offset(first_page_slot_ + kPageCopyCount * extent_count_)) {
    return file_->read(offset, buffer, std::move(callback));
  }
  const auto generate_pages = [this, offset, buffer, callback = std::move(callback)](int error) {
    for (uint32_t slot = std::max<uint64_t>((offset - kLogOffset + kSlotSize - 1) / kSlotSize,
                                            first_page_slot_);
         get_slot_offset(slot + 1) <= offset + buffer.size(); ++slot) {
      generate_page((slot - first_page_slot_) % extent_count_,
                    &buffer[get_slot_offset(slot) - offset]);
    }
    callback(error);
  };
  file_->read(SlotRange(first_block_slot_, first_block_slot_).offset + offset % kBackingSize,
              buffer, generate_pages);
}

void SyntheticFile::write(uint64_t offset, ByteSpan buffer, Callback callback) {
  if (offset < kLogOffset) {
    const uint64_t sequence = load_value<Superblock>(buffer.data()).checkpoint.sequence;
    if (std::exchange(checkpoint_sequence_, sequence) != sequence && should_crash_)
      has_crashed_ = true;
  }
  if (!has_crashed_) file_->write(offset, buffer, std::move(callback));
}

Task<> SyntheticFile::write_backing_range() {
  const AlignedBuffer buffer(kExtentSize);
  std::ranges::fill(buffer.get_bytes(), std::byte{1});
  for (uint64_t offset = 0; offset < kBackingSize; offset += kExtentSize) {
    const int error = co_await write_bytes(
        *file_, SlotRange(first_block_slot_, first_block_slot_).offset + offset,
        buffer.get_bytes());
    SYMBLOCK_CHECK(error == 0);
  }
}

// Beyond the file's capacity, extents share slots.
ByteSpan SyntheticFile::generate_page(uint64_t extent, std::byte* slot_bytes) const {
  const uint32_t first_slot =
      first_block_slot_ +
      extent * kBlocksPerExtent % (first_page_slot_ - first_block_slot_ - kBlocksPerExtent);
  std::byte* block = slot_bytes + sizeof(SlotHeader);
  std::byte* payload =
      store_value(block, PageHeader{{1, extent * kBlocksPerExtent},
                                    static_cast<uint32_t>(extent % kBaseSliceCount),
                                    Extent::kMaxEncodedSize});
  std::byte* output = std::fill_n(payload, sizeof(BlockBitmap), std::byte{0xff});
  for (uint32_t index = 0; index < kBlocksPerExtent; ++index) {
    output = store_value(output, BlockEntry{kFirstVersion - index, first_slot + index});
  }
  std::fill(output, block + kBlockSize, std::byte{0});
  const uint32_t checksum = compute_checksum({block, kBlockSize});
  store_value(slot_bytes, SlotHeader{.version = kPageVersionFlag | checksum, .checksum = checksum});
  return {payload, output};
}

PageRecord SyntheticFile::make_page_record(uint64_t extent) const {
  std::array<std::byte, kSlotSize> slot_bytes;
  const ByteSpan payload = generate_page(extent, slot_bytes.data());
  static const uint64_t digest =
      Extent::decode_entries(payload, kNoSlot).value_or(Extent()).get_digest();
  const uint32_t slot = first_page_slot_ + extent;
  return {{1, extent * kBlocksPerExtent},
          digest,
          {{slot, static_cast<uint32_t>(slot + extent_count_)},
           load_value<SlotHeader>(slot_bytes.data()).checksum},
          kBlocksPerExtent};
}

}  // namespace symblock::pool
