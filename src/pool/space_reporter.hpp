// Reports a pool shard's free space to the homes, the metrics and the log.
#pragma once

#include <set>

#include "base/log_limiter.hpp"
#include "wire/messenger.hpp"
#include "wire/pool_messages.hpp"

namespace symblock::pool {

struct ShardContext;

class SpaceReporter {
 public:
  explicit SpaceReporter(ShardContext& context) : context_(context) {}

  // Sets the fields of `reply` that describe the free space.
  void describe_space(PoolReply& reply) const;
  // The channel is told of large changes until it closes, since an idle home gets no replies.
  void add_channel(ChannelId id) { channel_ids_.insert(id); }
  void remove_channel(ChannelId id) { channel_ids_.erase(id); }

  // Runs after each batch of events.
  void announce_changes();
  void handle_tick();

 private:
  enum class SpaceLevel : uint8_t { kSufficient, kLow, kFull };

  ShardContext& context_;
  std::set<ChannelId> channel_ids_;
  PoolReply announced_reply_;
  SpaceLevel logged_level_ = SpaceLevel::kSufficient;
  LogLimiter log_limiter_;
};

}  // namespace symblock::pool
