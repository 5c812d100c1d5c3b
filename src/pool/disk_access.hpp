// Aligned buffers, awaitable file operations and verified reads of stored blocks.
#pragma once

#include <cstdlib>
#include <memory>
#include <vector>

#include "io/file.hpp"
#include "pool/log_format.hpp"
#include "pool/task.hpp"

namespace symblock::pool {

// Uninitialized memory for direct I/O. `size` is a multiple of kBlockSize.
class AlignedBuffer {
 public:
  AlignedBuffer() = default;
  explicit AlignedBuffer(size_t size);

  [[nodiscard]] MutableByteSpan get_bytes() const { return {data_.get(), size_}; }

 private:
  struct Deleter {
    void operator()(std::byte* data) const { std::free(data); }
  };

  std::unique_ptr<std::byte, Deleter> data_;
  size_t size_ = 0;
};

// Reuses aligned buffers of one size, which are cut from huge pages.
class BufferPool {
 public:
  explicit BufferPool(size_t buffer_size) : buffer_size_(buffer_size) {}

  MutableByteSpan acquire_buffer();
  void release_buffer(MutableByteSpan buffer);
  // Does nothing while a buffer is in use.
  void free_idle_memory();

 private:
  static constexpr size_t kSlabSize = size_t{4} << 20;

  size_t buffer_size_;
  size_t used_count_ = 0;
  std::vector<AlignedBuffer> slabs_;
  std::vector<MutableByteSpan> free_buffers_;
};

// Each returns 0 or an errno value.
Task<int> read_bytes(File& file, uint64_t offset, MutableByteSpan buffer);
Task<int> write_bytes(File& file, uint64_t offset, ByteSpan buffer);
Task<int> write_bytes_durably(File& file, uint64_t offset, ByteSpan buffer);
Task<int> sync_file(File& file);
// Reads each 4 KiB separately. Zeroes those that fail, and returns their offsets in `buffer`.
Task<std::vector<size_t>> read_disk_blocks(File& file, uint64_t offset, MutableByteSpan buffer);
// Waits for all `tasks`, and returns the error of one that failed.
Task<int> wait_for_all(std::vector<Task<int>>& tasks);

// A block's contents, in a buffer that outlives it.
struct BlockData {
  uint32_t checksum = 0;
  const std::byte* bytes = nullptr;

  [[nodiscard]] ByteSpan get_bytes() const { return {bytes, kBlockSize}; }
  [[nodiscard]] bool is_intact() const;
  // The checksum that the log stores: the complement of the true one if the block is not intact.
  // That tells a block that was damaged before it was written from a torn write.
  [[nodiscard]] uint32_t compute_stored_checksum() const;
  [[nodiscard]] BlockData mark_if_damaged() const { return {compute_stored_checksum(), bytes}; }
  [[nodiscard]] bool is_torn() const { return compute_stored_checksum() != checksum; }
};

// Stands in for a block whose contents are lost, so that reading it fails.
BlockData get_corrupt_block();

// The block that a slot is expected to hold.
struct StoredBlock {
  BlockAddress address;
  WriteVersion version = 0;
  uint32_t slot = kNoSlot;
  uint32_t base_index = 0;
};

// Encodes a slot at `slot_bytes`. A disk may write its header without its data, and only the hash
// then detects an older block with the same checksum.
void store_slot(std::byte* slot_bytes, const StoredBlock& block, BlockData data, bool has_hash);
// Returns the contents of the slot at `slot_bytes`, which are not intact if it holds another block.
BlockData get_slot_contents(const std::byte* slot_bytes, const StoredBlock& expected);

// Reads blocks with one operation per run of consecutive slots.
class BlockReader {
 public:
  // `blocks` outlives the reader. Returns the error of a read that failed.
  Task<int> read_blocks(File& file, std::span<const StoredBlock> blocks);
  // Returns a corrupt block if the read failed or the slot has been reused.
  [[nodiscard]] BlockData get_block(size_t index) const;
  [[nodiscard]] bool has_read_failed(size_t index) const { return slots_[index] == nullptr; }
  // From now on get_block returns a corrupt block.
  void discard_block(size_t index) {
    if (!has_read_failed(index)) store_value(slots_[index], SlotHeader());
  }
  [[nodiscard]] bool has_hash(size_t index) const {
    return !has_read_failed(index) && load_value<SlotHeader>(slots_[index]).hash_check != 0;
  }

 private:
  Task<int> read_run(File& file, size_t first_index, size_t end_index, std::byte* buffer);

  std::span<const StoredBlock> blocks_;
  AlignedBuffer buffer_;
  std::vector<std::byte*> slots_;  // Null where the read failed.
};

}  // namespace symblock::pool
