// Bounds the descriptors and the memory that unauthenticated peers and hosts can hold.
#include <algorithm>
#include <cerrno>

#include "base/test_hooks.hpp"
#include "wire/messenger_core.hpp"

namespace symblock {

// At the limit, the address with the most handshakes loses its oldest. So a flood delays only
// peers at its own address, and those only if it outpaces their two round trips.
void MessengerCore::add_pending_channel(ChannelState& channel) {
  channel.pending_address = channel.connection->get_remote_endpoint().host;
  pending_channels_[*channel.pending_address].insert(channel.id_);
  if (++pending_count_ <= options_.max_pending_handshakes) return;
  record_probe("messenger.too_many_handshakes");
  const auto largest = std::ranges::max_element(
      pending_channels_, {}, [](const auto& entry) { return entry.second.size(); });
  close_for_violation(
      *find_channel(*largest->second.begin()),
      fmt::format("more than {} handshakes are pending", options_.max_pending_handshakes));
}

void MessengerCore::remove_pending_channel(ChannelState& channel) {
  if (!channel.pending_address) return;
  const auto entry = pending_channels_.find(*std::exchange(channel.pending_address, std::nullopt));
  entry->second.erase(channel.id_);
  if (entry->second.empty()) pending_channels_.erase(entry);
  --pending_count_;
}

// The oldest connection is the one most likely to be left over from a crash of the host.
void MessengerCore::add_host_channel(ChannelState& channel) {
  HostUsage& usage = host_usages_[channel.peer_.host_id];
  channel.host_usage = &usage;
  usage.channel_ids.insert(channel.id_);
  if (usage.channel_ids.size() <= options_.max_host_connections) return;
  record_probe("messenger.too_many_host_connections");
  close_for_violation(*find_channel(*usage.channel_ids.begin()),
                      fmt::format("host {:?} has more than {} connections", channel.peer_.name,
                                  options_.max_host_connections));
}

void MessengerCore::remove_host_channel(ChannelState& channel) {
  HostUsage* usage = std::exchange(channel.host_usage, nullptr);
  if (usage == nullptr) return;
  usage->held_bytes -= channel.held_bytes;
  usage->channel_ids.erase(channel.id_);
  if (usage->channel_ids.empty()) host_usages_.erase(channel.peer_.host_id);
}

void MessengerCore::measure_host_channel(ChannelState& channel) {
  const size_t held_bytes = channel.assembler.get_buffer_size() + channel.deferred_frames.size() +
                            channel.get_unsent_size() + handler_->get_held_bytes(channel);
  channel.host_usage->held_bytes += held_bytes - std::exchange(channel.held_bytes, held_bytes);
}

// Only input makes a channel hold more, so the sum of the measurements is an upper bound.
void MessengerCore::limit_host_memory(ChannelState& channel) {
  const HostUsage& usage = *channel.host_usage;
  measure_host_channel(channel);
  if (usage.held_bytes <= options_.max_host_bytes) return;
  for (const ChannelId id : usage.channel_ids) measure_host_channel(*find_channel(id));
  if (usage.held_bytes <= options_.max_host_bytes) return;
  record_probe("messenger.host_memory_limit");
  close_for_violation(channel, fmt::format("the connections of host {:?} hold more than {} bytes",
                                           channel.peer_.name, options_.max_host_bytes));
}

}  // namespace symblock
