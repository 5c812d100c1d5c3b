#include "pool/disk_access.hpp"

#include <sys/mman.h>

#include "base/checksum.hpp"
#include "base/result.hpp"
#include "base/test_hooks.hpp"
#include "block/record.hpp"
#include "map/map_check.hpp"

namespace symblock::pool {
namespace {

// Calls `visit(first_index, end_index, SlotRange)` for each run of consecutive slots.
void for_each_slot_run(std::span<const StoredBlock> blocks, auto&& visit) {
  for (size_t first = 0, end = 1; first < blocks.size(); first = end++) {
    while (end < blocks.size() && blocks[end].slot == blocks[end - 1].slot + 1) ++end;
    visit(first, end, SlotRange(blocks[first].slot, blocks[end - 1].slot + 1));
  }
}

struct SlotHash {
  uint32_t checksum_mask;
  uint16_t check;  // Not 0.
};

SlotHash compute_slot_hash(const StoredBlock& block, ByteSpan bytes) {
  const std::array<uint64_t, 4> input{block.address.volume_id, block.address.block_index,
                                      block.version, compute_hash(bytes)};
  const uint64_t hash = compute_hash(get_value_bytes(input));
  return {static_cast<uint32_t>(hash), std::max<uint16_t>(hash >> 48, 1)};
}

}  // namespace

// The kernel pins and maps a huge page for direct I/O at about the cost of a small one.
AlignedBuffer::AlignedBuffer(size_t size) : size_(size) {
  constexpr size_t kHugePageSize = size_t{2} << 20;
  const size_t alignment = size < kHugePageSize ? kBlockSize : kHugePageSize;
  void* data = nullptr;
  SYMBLOCK_CHECK(posix_memalign(&data, alignment, size) == 0);
  data_.reset(static_cast<std::byte*>(data));
  if (alignment == kHugePageSize) madvise(data, size, MADV_HUGEPAGE);
}

MutableByteSpan BufferPool::acquire_buffer() {
  if (free_buffers_.empty()) {
    const size_t count = std::max<size_t>(kSlabSize / buffer_size_, 1);
    const MutableByteSpan slab = slabs_.emplace_back(std::max(kSlabSize, buffer_size_)).get_bytes();
    for (size_t index = count; index-- > 0;) {
      free_buffers_.push_back(slab.subspan(index * buffer_size_, buffer_size_));
    }
  }
  ++used_count_;
  const MutableByteSpan buffer = free_buffers_.back();
  free_buffers_.pop_back();
  return buffer;
}

void BufferPool::release_buffer(MutableByteSpan buffer) {
  --used_count_;
  free_buffers_.push_back(buffer);
}

void BufferPool::free_idle_memory() {
  if (used_count_ != 0) return;
  free_buffers_.clear();
  slabs_.clear();
}

Task<int> read_bytes(File& file, uint64_t offset, MutableByteSpan buffer) {
  Future<int> error;
  file.read(offset, buffer, error.get_callback());
  co_return co_await error;
}

Task<std::vector<size_t>> read_disk_blocks(File& file, uint64_t offset, MutableByteSpan buffer) {
  std::vector<size_t> failed_offsets;
  for (size_t position = 0; position < buffer.size(); position += kBlockSize) {
    const MutableByteSpan bytes = buffer.subspan(position, kBlockSize);
    const int error = co_await read_bytes(file, offset + position, bytes);
    if (error == 0) continue;
    std::ranges::fill(bytes, std::byte{0});
    failed_offsets.push_back(position);
  }
  co_return failed_offsets;
}

Task<int> write_bytes(File& file, uint64_t offset, ByteSpan buffer) {
  Future<int> error;
  file.write(offset, buffer, error.get_callback());
  co_return co_await error;
}

Task<int> write_bytes_durably(File& file, uint64_t offset, ByteSpan buffer) {
  Future<int> error;
  file.write_durably(offset, buffer, error.get_callback());
  co_return co_await error;
}

Task<int> sync_file(File& file) {
  Future<int> error;
  file.sync(error.get_callback());
  co_return co_await error;
}

Task<int> wait_for_all(std::vector<Task<int>>& tasks) {
  int result = 0;
  for (Task<int>& task : tasks) {
    const int error = co_await task;
    if (error != 0) result = error;
  }
  tasks.clear();
  co_return result;
}

bool BlockData::is_intact() const { return compute_checksum(get_bytes()) == checksum; }

uint32_t BlockData::compute_stored_checksum() const {
  const uint32_t true_checksum = compute_checksum(get_bytes());
  return checksum == true_checksum ? checksum : ~true_checksum;
}

BlockData get_corrupt_block() {
  return {.checksum = 0, .bytes = kZeroBlock.data()};  // The CRC32C of a block of zeros is not 0.
}

void store_slot(std::byte* slot_bytes, const StoredBlock& block, BlockData data, bool has_hash) {
  static_assert(kMaxBaseSliceCount <= UINT16_MAX);
  const SlotHash hash = has_hash ? compute_slot_hash(block, data.get_bytes()) : SlotHash();
  const SlotHeader header{block.address, block.version, static_cast<uint16_t>(block.base_index),
                          hash.check, data.checksum ^ hash.checksum_mask};
  store_bytes(store_value(slot_bytes, header), data.get_bytes());
}

BlockData get_slot_contents(const std::byte* slot_bytes, const StoredBlock& expected) {
  const auto header = load_value<SlotHeader>(slot_bytes);
  if (header.address != expected.address || header.version != expected.version) {
    return get_corrupt_block();
  }
  const BlockData data{header.checksum, slot_bytes + sizeof header};
  if (header.hash_check == 0) return data;
  const SlotHash hash = compute_slot_hash(expected, data.get_bytes());
  if (hash.check != header.hash_check) return get_corrupt_block();
  return {data.checksum ^ hash.checksum_mask, data.bytes};
}

Task<int> BlockReader::read_blocks(File& file, std::span<const StoredBlock> blocks) {
  blocks_ = blocks;
  slots_.assign(blocks.size(), nullptr);
  if (blocks.empty()) co_return 0;
  size_t size = 0;
  for_each_slot_run(blocks, [&](size_t, size_t, SlotRange range) { size += range.size; });
  if (size > buffer_.get_bytes().size()) buffer_ = AlignedBuffer(size);
  std::byte* buffer = buffer_.get_bytes().data();
  std::vector<Task<int>> reads;
  for_each_slot_run(blocks, [&](size_t first_index, size_t end_index, SlotRange range) {
    reads.push_back(read_run(file, first_index, end_index, buffer));
    buffer += range.size;
  });
  co_return co_await wait_for_all(reads);
}

Task<int> BlockReader::read_run(File& file, size_t first_index, size_t end_index,
                                std::byte* buffer) {
  const SlotRange range(blocks_[first_index].slot, blocks_[end_index - 1].slot + 1);
  const int error = co_await read_bytes(file, range.offset, MutableByteSpan(buffer, range.size));
  if (error != 0 && (end_index - first_index == 1 || !is_rule_enabled("pool.read_single_slots"))) {
    co_return error;
  }
  for (size_t index = first_index; index < end_index; ++index) {
    std::byte* slot_bytes = buffer + (get_slot_offset(blocks_[index].slot) - range.offset);
    if (error != 0) {
      // Neighboring slots share a disk block, which a failed read must not overwrite in `buffer`.
      BlockReader reader;
      const int retry_error = co_await reader.read_blocks(file, blocks_.subspan(index, 1));
      if (retry_error != 0) continue;
      store_bytes(slot_bytes, ByteSpan(reader.slots_[0], kSlotSize));
    }
    slots_[index] = slot_bytes;
  }
  co_return error;
}

BlockData BlockReader::get_block(size_t index) const {
  return slots_[index] == nullptr ? get_corrupt_block()
                                  : get_slot_contents(slots_[index], blocks_[index]);
}

}  // namespace symblock::pool
