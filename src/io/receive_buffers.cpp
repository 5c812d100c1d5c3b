#include "io/receive_buffers.hpp"

#include <algorithm>
#include <atomic>
#include <bit>
#include <cerrno>
#include <utility>

namespace symblock {
namespace {

constexpr uint32_t kMaxCount = 16384;
constexpr uint32_t kMinTargetCount = 64;
// The target count halves after this many consecutive batches that used at most a quarter of it.
constexpr uint32_t kSmallBatchLimit = 256;

}  // namespace

Result<std::unique_ptr<ReceiveBuffers>> ReceiveBuffers::create(uint32_t max_count, uint32_t size) {
  if (!std::has_single_bit(max_count) || max_count > kMaxCount || size == 0) {
    return make_error(EINVAL,
                      "invalid receive buffers: receive_buffer_count {} must be a power of two up "
                      "to {}, and receive_buffer_size {} must be positive",
                      max_count, kMaxCount, size);
  }
  return BufferMapping::create(max_count * sizeof(io_uring_buf), max_count, size)
      .map([&](BufferMapping mapping) {
        return std::unique_ptr<ReceiveBuffers>(
            new ReceiveBuffers(std::move(mapping), max_count, size));
      });
}

ReceiveBuffers::ReceiveBuffers(BufferMapping mapping, uint32_t max_count, uint32_t size)
    : mapping_(std::move(mapping)),
      max_count_(max_count),
      size_(size),
      target_count_(std::min(max_count, kMinTargetCount)) {
  for (uint32_t count = max_count; count > 0; --count) spare_ids_.push_back(count - 1);
  provide_buffers();
}

io_uring_buf_reg ReceiveBuffers::get_registration() const {
  io_uring_buf_reg registration{};
  registration.ring_addr = reinterpret_cast<uint64_t>(mapping_.get_header());
  registration.ring_entries = max_count_;
  return registration;
}

// liburing 2.3's io_uring_buf_ring has the wrong layout in C++, so this fills the entries directly.
void ReceiveBuffers::provide_buffers() {
  auto* entries = reinterpret_cast<io_uring_buf*>(mapping_.get_header());
  for (; max_count_ - spare_ids_.size() < target_count_; spare_ids_.pop_back()) {
    io_uring_buf& entry = entries[ring_tail_++ & (max_count_ - 1)];
    entry.addr = reinterpret_cast<uint64_t>(mapping_.get_buffer(spare_ids_.back()));
    entry.len = size_;
    entry.bid = spare_ids_.back();
  }
  std::atomic_ref(entries[0].resv).store(ring_tail_, std::memory_order_release);
}

void ReceiveBuffers::release_buffer(uint16_t buffer_id) {
  ++released_count_;
  spare_ids_.push_back(buffer_id);
  provide_buffers();
}

void ReceiveBuffers::finish_batch(bool is_starved) {
  const uint32_t released_count = std::exchange(released_count_, 0);
  if (is_starved || released_count > target_count_ / 4) {
    small_batch_count_ = 0;
  } else if (++small_batch_count_ % kSmallBatchLimit == 0 && target_count_ > kMinTargetCount) {
    target_count_ /= 2;
  }
  if (!is_starved) return;
  target_count_ = std::min(2 * target_count_, max_count_);
  provide_buffers();
}

}  // namespace symblock
