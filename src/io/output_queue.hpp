// A connection's unsent output, in pooled chunks that never move and are released as they are sent.
#pragma once

#include <sys/socket.h>

#include <array>
#include <vector>

#include "io/byte_buffer.hpp"

namespace symblock {

// Shared by a reactor's connections: an idle one holds no memory, and a busy one gets the chunk
// that was used last.
class ChunkPool {
 public:
  // For a batch's few replies, for a stream of blocks, and for frames that hold whole extents.
  static constexpr std::array<size_t, 3> kChunkSizes{16 << 10, 256 << 10, 2304 << 10};

  ByteBuffer acquire_chunk(size_t min_size);
  void release_chunk(ByteBuffer chunk);

 private:
  std::array<std::vector<ByteBuffer>, kChunkSizes.size()> free_chunks_;
};

class OutputQueue {
 public:
  explicit OutputQueue(ChunkPool& pool) : pool_(pool) {}

  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }

  // Returns `size` contiguous, uninitialized bytes.
  std::byte* append(size_t size) {
    if (size > last_chunk_.capacity() - last_chunk_.size()) add_chunk(size);
    size_ += size;
    return last_chunk_.append(size);
  }
  // Removes `size` bytes from the front.
  void consume(size_t size);

  // The bytes at the front that are contiguous.
  [[nodiscard]] ByteSpan get_first_bytes() const {
    return (full_chunks_.empty() ? last_chunk_ : full_chunks_.front()).get_bytes().subspan(offset_);
  }
  [[nodiscard]] bool is_end(const std::byte* position) const {
    return position == std::to_address(last_chunk_.get_bytes().end());
  }
  // Describes the front of the queue for sendmsg. Valid until the next call. `parts` replace the
  // last `replaced_size` bytes of the last append.
  const msghdr& prepare_message(std::span<const ByteSpan> parts = {}, size_t replaced_size = 0);

 private:
  void add_chunk(size_t min_size);

  ChunkPool& pool_;
  size_t size_ = 0;
  size_t offset_ = 0;  // In the first chunk.
  ByteBuffer last_chunk_;
  std::vector<ByteBuffer> full_chunks_;
  std::vector<iovec> segments_;
  msghdr message_{};
};

}  // namespace symblock
