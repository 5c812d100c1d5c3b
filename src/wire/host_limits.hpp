// Bounds the descriptors and the memory that unauthenticated peers and hosts can hold.
#pragma once

#include <map>
#include <set>
#include <string>

#include "wire/channel_table.hpp"

namespace symblock {

// The established channels of one host.
struct HostUsage {
  std::set<ChannelId> channel_ids;  // The first is the oldest.
  size_t held_bytes = 0;
};

class HostLimits {
 public:
  HostLimits(ChannelTable& channels, const MessageHandler& handler, const MessengerOptions& options)
      : channels_(channels), handler_(handler), options_(options) {}

  // Adding a channel may close another. Removing one that was not added has no effect.
  void add_pending_channel(ChannelState& channel);
  void remove_pending_channel(ChannelState& channel);
  void add_host_channel(ChannelState& channel);
  void remove_host_channel(ChannelState& channel);
  // Closes `channel`, which is a host channel, if its host exceeds max_host_bytes.
  void limit_host_memory(ChannelState& channel);

 private:
  void measure_host_channel(ChannelState& channel);

  ChannelTable& channels_;
  const MessageHandler& handler_;
  const MessengerOptions& options_;
  std::map<std::string, std::set<ChannelId>> pending_channels_;  // By remote address.
  size_t pending_count_ = 0;
  std::map<HostId, HostUsage> host_usages_;
};

}  // namespace symblock
