// Passes a random sample of a shard's requests to the control loop.
#pragma once

#include <atomic>
#include <boost/lockfree/spsc_queue.hpp>
#include <cstdint>

#include "base/hash.hpp"
#include "base/types.hpp"

namespace symblock {

struct RequestSample {
  RoutingKey key = 0;
  VolumeId volume_id = 0;
  SessionId session_id = 0;
  uint64_t offset = 0;
  uint32_t length = 0;          // A trim or a query counts as one block.
  uint32_t weight = 0;          // The number of requests that the sample stands for.
  uint32_t follower_count = 0;  // The equal requests that another shard has combined with each.
  bool is_write = false;
  bool is_part = false;  // Of a write that spans slices, which its first home counts.
  bool is_forwarded = false;
  bool has_backlog = false;  // More requests of its flow wait in the host.
  bool was_throttled = false;
};

// From the arrival of a sampled request to its reply.
struct LatencySample {
  VolumeId volume_id = 0;
  uint32_t weight = 0;
  uint32_t microseconds = 0;
};

// One shard counts and pushes. One other thread drains and sets the interval.
class RequestSampler {
 public:
  static constexpr size_t kCapacity = 2048;

  // Returns whether the request is to be pushed.
  [[nodiscard]] bool count_request() { return --countdown_ == 0; }

  // The weights add up to the number of requests: if the queue is full, the next sample gets this
  // one's weight. The gaps are random, so that they cannot resonate with sequential requests.
  // Returns the weight, or 0 if the queue is full.
  uint32_t push_sample(RequestSample sample) {
    sample.weight = pending_weight_;
    const bool is_pushed = queue_.push(sample);
    if (is_pushed) pending_weight_ = 0;
    const uint32_t interval = interval_.load(std::memory_order_relaxed);
    countdown_ = interval / 2 + 1 + static_cast<uint32_t>(IntegerHash()(++gap_count_) % interval);
    pending_weight_ += countdown_;
    return is_pushed ? sample.weight : 0;
  }
  void push_latency(const LatencySample& sample) { latencies_.push(sample); }

  template <typename Consumer>
  void drain_samples(const Consumer& consumer) {
    queue_.consume_all(consumer);
  }
  template <typename Consumer>
  void drain_latencies(const Consumer& consumer) {
    latencies_.consume_all(consumer);
  }
  // About one request in `interval` is sampled. It must not be 0.
  void set_interval(uint32_t interval) { interval_.store(interval, std::memory_order_relaxed); }

 private:
  // Allocated storage stays untouched in a pool shard.
  boost::lockfree::spsc_queue<RequestSample> queue_{kCapacity};
  boost::lockfree::spsc_queue<LatencySample> latencies_{kCapacity};
  alignas(64) uint32_t countdown_ = 1;
  uint32_t pending_weight_ = 1;
  uint64_t gap_count_ = 0;
  alignas(64) std::atomic<uint32_t> interval_{1};
};

}  // namespace symblock
