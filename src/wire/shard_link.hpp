// Reconnection and silence timeouts of one sender's requests to one shard.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "wire/messenger.hpp"

namespace symblock {

// The base class of the links of hosts, controllers and pool nodes. The derived class tracks its
// requests and chooses the intervals. `Time` is a tick count or a Timestamp.
template <typename Time>
class ShardLink {
 public:
  explicit ShardLink(ShardId shard) : shard_(shard) {}
  ShardLink(const ShardLink&) = delete;
  ShardLink& operator=(const ShardLink&) = delete;

  [[nodiscard]] ShardId get_shard() const { return shard_; }
  // Returns null while the link is disconnected.
  [[nodiscard]] Channel* find_channel() const { return channel_; }
  Channel& get_or_connect(Messenger& messenger) {
    return channel_ != nullptr ? *channel_ : attach_channel(messenger.connect(shard_));
  }
  Channel& attach_channel(Channel& channel) {
    channel_ = &channel;
    channel.context = this;
    return channel;
  }
  // Must run in the channel's handle_close at the latest.
  void detach_channel() {
    if (channel_ != nullptr) std::exchange(channel_, nullptr)->context = nullptr;
  }
  // The channel stays attached.
  void close_channel(Messenger& messenger) const {
    if (channel_ != nullptr) messenger.close(*channel_);
  }

  // Counts a failed connection, and delays the next by `get_backoff(get_failure_count())`.
  void record_failure(Time now, const auto& get_backoff) {
    reconnect_time_ = now + get_backoff(++failure_count_);
  }
  // Returns whether there were any failures. A back-off that has begun continues.
  bool clear_failures() { return std::exchange(failure_count_, 0) != 0; }
  [[nodiscard]] uint32_t get_failure_count() const { return failure_count_; }
  [[nodiscard]] bool has_failed() const { return failure_count_ != 0; }
  [[nodiscard]] bool is_backing_off(Time now) const { return now < reconnect_time_; }

  // Ends the silence: the peer has replied, or no reply was expected until `now`.
  void record_progress(Time now) { progress_time_ = now; }
  [[nodiscard]] Time get_silence(Time now) const { return now - progress_time_; }
  // Returns true once per `interval` of silence. The caller then sends a ping.
  bool claim_probe(Time now, Time interval) { return claim_interval(probe_time_, now, interval); }
  // Returns true once per `timeout` of silence. The caller then closes the channel, because TCP's
  // retransmission back-off would outlast the end of a partition.
  bool claim_timeout(Time now, Time timeout) {
    return claim_interval(timeout_start_time_, now, timeout);
  }
  // Gives the next connection a whole timeout, although the silence continues.
  void restart_timeout(Time now) { timeout_start_time_ = now; }

 protected:
  ~ShardLink() = default;

 private:
  bool claim_interval(Time& start_time, Time now, Time interval) const {
    if (now - std::max(progress_time_, start_time) < interval) return false;
    start_time = now;
    return true;
  }

  Channel* channel_ = nullptr;
  ShardId shard_;
  Time progress_time_{};
  Time probe_time_{};
  Time timeout_start_time_{};
  Time reconnect_time_{};
  uint32_t failure_count_ = 0;  // Consecutive.
};

// Returns the link that `channel` is attached to, or null. `Link` derives from a ShardLink.
template <typename Link>
Link* find_link(const Channel& channel) {
  return static_cast<Link*>(static_cast<typename Link::ShardLink*>(channel.context));
}

}  // namespace symblock
