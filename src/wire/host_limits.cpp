#include "wire/host_limits.hpp"

#include <algorithm>
#include <cerrno>

#include "base/test_hooks.hpp"

namespace symblock {
namespace {

// 4 MB per second, after a burst of 1 MB.
constexpr Duration kControlTimePerByte = std::chrono::nanoseconds(250);
constexpr Duration kControlBurstTime = std::chrono::milliseconds(250);

}  // namespace

// At the limit, the address with the most handshakes loses its oldest. So a flood delays only
// peers at its own address, and those only if it outpaces their two round trips.
void HostLimits::add_pending_channel(ChannelState& channel) {
  channel.limits.pending_address = channel.connection->get_remote_endpoint().host;
  pending_channels_[*channel.limits.pending_address].insert(channel.get_id());
  if (++pending_count_ <= options_.max_pending_handshakes) return;
  record_probe("messenger.too_many_handshakes");
  const auto largest = std::ranges::max_element(
      pending_channels_, {}, [](const auto& entry) { return entry.second.size(); });
  channels_.close_for_violation(
      *channels_.find_channel(*largest->second.begin()),
      fmt::format("more than {} handshakes are pending", options_.max_pending_handshakes));
}

void HostLimits::remove_pending_channel(ChannelState& channel) {
  if (!channel.limits.pending_address) return;
  const auto entry =
      pending_channels_.find(*std::exchange(channel.limits.pending_address, std::nullopt));
  entry->second.erase(channel.get_id());
  if (entry->second.empty()) pending_channels_.erase(entry);
  --pending_count_;
}

// The oldest connection is the one most likely to be left over from a crash of the host.
void HostLimits::add_host_channel(ChannelState& channel) {
  HostUsage& usage = host_usages_[channel.get_peer().host_id];
  channel.limits.host_usage = &usage;
  usage.channel_ids.insert(channel.get_id());
  if (usage.resume_timer != nullptr) channel.connection->set_input_paused(true);
  if (usage.channel_ids.size() <= options_.max_host_connections) return;
  record_probe("messenger.too_many_host_connections");
  channels_.close_for_violation(
      *channels_.find_channel(*usage.channel_ids.begin()),
      fmt::format("host {:?} has more than {} connections", channel.get_peer().name,
                  options_.max_host_connections));
}

void HostLimits::remove_host_channel(ChannelState& channel) {
  HostUsage* usage = std::exchange(channel.limits.host_usage, nullptr);
  if (usage == nullptr) return;
  usage->held_bytes -= channel.limits.held_bytes;
  usage->channel_ids.erase(channel.get_id());
  if (usage->channel_ids.empty()) host_usages_.erase(channel.get_peer().host_id);
}

void HostLimits::measure_host_channel(ChannelState& channel) {
  const size_t held_bytes = channel.assembler.get_buffer_size() +
                            channel.catch_up.deferred_frames.size() + channel.get_unsent_size();
  channel.limits.host_usage->held_bytes +=
      held_bytes - std::exchange(channel.limits.held_bytes, held_bytes);
}

// Only input makes a channel hold more, so the sum of the measurements is an upper bound.
void HostLimits::limit_host_memory(ChannelState& channel) {
  const HostUsage& usage = *channel.limits.host_usage;
  measure_host_channel(channel);
  if (usage.held_bytes <= options_.max_host_bytes) return;
  for (const ChannelId id : usage.channel_ids) measure_host_channel(*channels_.find_channel(id));
  if (usage.held_bytes <= options_.max_host_bytes) return;
  record_probe("messenger.host_memory_limit");
  channels_.close_for_violation(channel,
                                fmt::format("the connections of host {:?} hold more than {} bytes",
                                            channel.get_peer().name, options_.max_host_bytes));
}

void HostLimits::limit_handshake_memory(ChannelState& channel) {
  if (channel.catch_up.served_version == 0 ||
      channel.handshake.hello.role != CredentialRole::kHost) {
    return;
  }
  size_t held_bytes = 0;
  for (const auto& [address, ids] : pending_channels_) {
    for (const ChannelId id : ids) {
      const ChannelState& other = *channels_.find_channel(id);
      if (other.is_closed() || other.get_peer().name != channel.get_peer().name) continue;
      held_bytes += other.connection->get_unsent_size();
    }
  }
  if (held_bytes <= options_.max_host_bytes) return;
  channels_.close_for_violation(channel,
                                fmt::format("the handshakes of host {:?} hold more than {} bytes",
                                            channel.get_peer().name, options_.max_host_bytes));
}

void HostLimits::set_input_paused(const HostUsage& usage, bool is_paused) {
  for (const ChannelId id : usage.channel_ids) {
    const ChannelState& channel = *channels_.find_channel(id);
    if (channel.is_closed()) continue;
    channel.connection->set_input_paused(is_paused || channel.catch_up.is_input_paused);
  }
}

void HostLimits::limit_control_input(ChannelState& channel, size_t input_size) {
  HostUsage& usage = *channel.limits.host_usage;
  const Timestamp now = reactor_.get_time();
  usage.sustained_time =
      std::max(usage.sustained_time, now) + static_cast<int64_t>(input_size) * kControlTimePerByte;
  if (usage.sustained_time - now <= kControlBurstTime) return;
  set_input_paused(usage, true);
  if (usage.resume_timer != nullptr) return;
  usage.resume_timer = reactor_.add_timer(kControlBurstTime / 16, [this, &usage] {
    if (usage.sustained_time - reactor_.get_time() > kControlBurstTime) return;
    set_input_paused(usage, false);
    usage.resume_timer.reset();
  });
}

}  // namespace symblock
