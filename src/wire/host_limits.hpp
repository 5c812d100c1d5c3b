// Bounds the descriptors, the memory and the time that unauthenticated peers and hosts can take.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "wire/channel_table.hpp"

namespace symblock {

// The established channels of one host.
struct HostUsage {
  std::set<ChannelId> channel_ids;  // The first is the oldest.
  size_t held_bytes = 0;
  // The time by which its past input would have arrived at the sustained rate.
  Timestamp sustained_time{};
  std::unique_ptr<Registration> resume_timer;  // Set while its input is paused.
};

class HostLimits {
 public:
  HostLimits(Reactor& reactor, ChannelTable& channels, const MessengerOptions& options)
      : reactor_(reactor), channels_(channels), options_(options) {}

  // Adding a channel may close another. Removing one that was not added has no effect.
  void add_pending_channel(ChannelState& channel);
  void remove_pending_channel(ChannelState& channel);
  void add_host_channel(ChannelState& channel);
  void remove_host_channel(ChannelState& channel);
  // Closes `channel`, which is a host channel, if its host exceeds max_host_bytes.
  void limit_host_memory(ChannelState& channel);
  // The same for a channel whose handshake is pending, which holds the maps that it has requested.
  void limit_handshake_memory(ChannelState& channel);
  // For a control loop, whose heartbeats must not wait behind a host's input. Counts `input_size`
  // bytes of the host channel, and pauses all channels of a host that exceeds its rate.
  void limit_control_input(ChannelState& channel, size_t input_size);

 private:
  void set_input_paused(const HostUsage& usage, bool is_paused);
  void measure_host_channel(ChannelState& channel);

  Reactor& reactor_;
  ChannelTable& channels_;
  const MessengerOptions& options_;
  std::map<std::string, std::set<ChannelId>> pending_channels_;  // By remote address.
  size_t pending_count_ = 0;
  std::map<HostId, HostUsage> host_usages_;
};

}  // namespace symblock
