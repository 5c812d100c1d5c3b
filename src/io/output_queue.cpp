#include "io/output_queue.hpp"

#include <algorithm>
#include <climits>

namespace symblock {
namespace {

constexpr size_t kMaxFreeBytesPerSize = size_t{8} << 20;
constexpr size_t kMaxChunkCount = 32;  // Per send.

// Returns kChunkSizes.size() for a chunk that is too large to pool.
size_t get_size_index(size_t size) {
  return std::ranges::lower_bound(ChunkPool::kChunkSizes, size) - ChunkPool::kChunkSizes.begin();
}

}  // namespace

ByteBuffer ChunkPool::acquire_chunk(size_t min_size) {
  const size_t index = get_size_index(min_size);
  ByteBuffer chunk;
  if (index == kChunkSizes.size()) {
    chunk.reserve(min_size);
  } else if (free_chunks_[index].empty()) {
    chunk.reserve(kChunkSizes[index]);
  } else {
    chunk = std::move(free_chunks_[index].back());
    free_chunks_[index].pop_back();
  }
  return chunk;
}

void ChunkPool::release_chunk(ByteBuffer chunk) {
  const size_t index = get_size_index(chunk.capacity());
  if (index == kChunkSizes.size() || chunk.capacity() == 0 ||
      free_chunks_[index].size() * chunk.capacity() >= kMaxFreeBytesPerSize) {
    return;
  }
  chunk.clear();
  free_chunks_[index].push_back(std::move(chunk));
}

void OutputQueue::add_chunk(size_t min_size) {
  if (last_chunk_.capacity() != 0) {
    full_chunks_.push_back(std::move(last_chunk_));
    min_size = std::max(min_size, ChunkPool::kChunkSizes[1]);
  }
  last_chunk_ = pool_.acquire_chunk(min_size);
}

void OutputQueue::consume(size_t size) {
  size_ -= size;
  offset_ += size;
  auto chunk = full_chunks_.begin();
  for (; chunk != full_chunks_.end() && offset_ >= chunk->size(); ++chunk) {
    offset_ -= chunk->size();
    pool_.release_chunk(std::move(*chunk));
  }
  full_chunks_.erase(full_chunks_.begin(), chunk);
  if (empty()) {
    offset_ = 0;
    pool_.release_chunk(std::move(last_chunk_));
  }
}

const msghdr& OutputQueue::prepare_message(std::span<const ByteSpan> parts, size_t replaced_size) {
  segments_.clear();
  const auto add_segment = [this](ByteSpan bytes) {
    segments_.push_back({const_cast<std::byte*>(bytes.data()), bytes.size()});
  };
  for (size_t index = 0; index <= full_chunks_.size() && index < kMaxChunkCount; ++index) {
    const ByteSpan bytes = index < full_chunks_.size()
                               ? full_chunks_[index].get_bytes()
                               : last_chunk_.get_bytes().first(last_chunk_.size() - replaced_size);
    add_segment(bytes.subspan(index == 0 ? offset_ : 0));
  }
  if (full_chunks_.size() < kMaxChunkCount) {
    std::ranges::for_each(parts.first(std::min(parts.size(), IOV_MAX - segments_.size())),
                          add_segment);
  }
  message_.msg_iov = segments_.data();
  message_.msg_iovlen = segments_.size();
  return message_;
}

}  // namespace symblock
