// How much a host may have in transit to a shard: sent, and not known to have been received.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/types.hpp"
#include "wire/io_messages.hpp"

namespace symblock {

// Credits are per connection, so hundreds of hosts could queue seconds of requests ahead of a
// shard's mirroring, handshakes and heartbeats (journal/hot-spot-at-scale.md). The windows of all
// hosts that have a backlog for one shard add up to kShardBudget instead, or up to kMaxBudgetFactor
// times that if the shard receives it within the target delay.
//
// Any reply proves that the shard has received the earlier requests of the stream. So a host with a
// full window sends a ping, and requests that wait inside the shard never block others. The shard
// counts pings, and the count's increase over one round trip is the number of competing hosts.
// Sizes and positions are sums of get_request_cost.
class SendWindow {
 public:
  static constexpr uint32_t kInitialSize = 8 * kBlockSize;

  // One request of any cost may exceed the window.
  [[nodiscard]] bool is_open() const { return sent_position_ - received_position_ < size_; }

  // Returns the position to pass to record_reply.
  uint64_t record_request(uint32_t cost) { return sent_position_ += cost; }
  void record_reply(uint64_t position, uint32_t ping_count) {
    received_position_ = std::max(received_position_, position);
    newest_ping_count_ = ping_count;
  }

  // At most one ping is outstanding.
  void record_ping(uint64_t tick) {
    ping_tick_ = tick;
    ping_position_ = sent_position_;
    start_ping_count_ = newest_ping_count_;
  }

  // After an idle period the count spans more than a round trip, which the next ping corrects.
  void record_ping_reply(uint32_t ping_count, uint64_t tick, uint64_t target_delay_ticks) {
    record_reply(ping_position_, ping_count);
    const uint32_t competitor_count = std::max(ping_count - start_ping_count_, 1U);
    const uint64_t share = std::max(kShardBudget / competitor_count, 1U);
    const uint64_t target_size =
        size_ * target_delay_ticks / std::max<uint64_t>(tick - ping_tick_, 1);
    const uint32_t max_size = std::min(kGrowthFactor * std::max(size_, kInitialSize), kShardBudget);
    size_ = std::min<uint64_t>(std::clamp(target_size, share, kMaxBudgetFactor * share), max_size);
  }

  // Call it periodically while no request waits. All hosts may use their idle windows at once.
  void decay(uint32_t outstanding_bytes) {
    size_ = std::max(kInitialSize, outstanding_bytes < size_ / kGrowthFactor ? size_ / 2 : size_);
  }

 private:
  static constexpr uint32_t kGrowthFactor = 4;
  static constexpr uint64_t kMaxBudgetFactor = 4;

  uint64_t sent_position_ = 0;
  uint64_t received_position_ = 0;
  uint32_t size_ = kInitialSize;
  uint32_t newest_ping_count_ = 0;
  // When the outstanding ping was sent.
  uint64_t ping_position_ = 0;
  uint64_t ping_tick_ = 0;
  uint32_t start_ping_count_ = 0;
};

}  // namespace symblock
