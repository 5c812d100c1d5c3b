#include "wire/channel_table.hpp"

#include <spdlog/spdlog.h>

#include "io/endpoint_text.hpp"

namespace symblock {
namespace {

// A ChannelId is a counter above an index of this many bits.
constexpr unsigned kChannelIndexBits = 20;
constexpr size_t kMaxChannelCount = size_t{1} << kChannelIndexBits;
constexpr Duration kWarningInterval = std::chrono::seconds(1);

}  // namespace

bool ChannelTable::can_accept_channel() const {
  return !free_indexes_.empty() || channels_.size() < kMaxChannelCount / 2;
}

ChannelState& ChannelTable::add_channel(bool is_outgoing) {
  if (free_indexes_.empty()) {
    SYMBLOCK_CHECK(channels_.size() < kMaxChannelCount);
    free_indexes_.push_back(channels_.size());
    channels_.emplace_back();
  }
  const size_t index = free_indexes_.back();
  free_indexes_.pop_back();
  const ChannelId id = (++channel_count_ << kChannelIndexBits) | index;
  channels_[index] = std::make_unique<ChannelState>(core_, id, adopted_.get_reference(),
                                                    adopted_.get_identity().kind, is_outgoing);
  return *channels_[index];
}

ChannelState* ChannelTable::find_channel(ChannelId id) const {
  const size_t index = id % kMaxChannelCount;
  ChannelState* channel = index < channels_.size() ? channels_[index].get() : nullptr;
  return channel != nullptr && channel->get_id() == id ? channel : nullptr;
}

void ChannelTable::prefetch_channel(ChannelId id, PrefetchStage stage) const {
  const size_t index = id % kMaxChannelCount;
  if (index < channels_.size() && channels_[index]) channels_[index]->prefetch_state(stage);
}

void ChannelTable::for_each_channel(const ChannelCallback& visit) const {
  // Adding a channel invalidates iterators.
  const size_t channel_count = channels_.size();
  for (size_t index = 0; index < channel_count; ++index) {
    if (channels_[index]) visit(*channels_[index]);
  }
}

void ChannelTable::close_channel(ChannelState& channel, int error, std::string reason) {
  if (channel.is_closed()) return;
  channel.set_close_reason(error, std::move(reason));
  channel.mark_closed();
  closed_channels_.push_back(&channel);
  close_callback_(channel);
}

void ChannelTable::close_for_violation(ChannelState& channel, std::string reason, int error) {
  log_warning(channel, "closing", reason);
  close_channel(channel, error, std::move(reason));
}

std::unique_ptr<Registration> ChannelTable::add_timeout(ChannelState& channel, Duration timeout,
                                                        const char* operation) {
  return reactor_.add_timer(timeout, [this, &channel, timeout, operation] {
    close_channel(channel, ETIMEDOUT,
                  fmt::format("{} did not complete within {} ms", operation,
                              timeout / std::chrono::milliseconds(1)));
  });
}

void ChannelTable::log_warning(const ChannelState& channel, std::string_view action,
                               std::string_view reason) {
  // A host's Messenger may run in an application, which has not asked for log output.
  if (adopted_.get_identity().kind == PeerKind::kNode && !channel.is_closed() &&
      reactor_.get_time() >= next_warning_time_) {
    next_warning_time_ = reactor_.get_time() + kWarningInterval;
    const Endpoint endpoint = channel.connection->get_remote_endpoint();
    spdlog::warn("{} the connection with {}: {}", action, format_endpoint_text(endpoint), reason);
  }
}

void ChannelTable::remove_closed_channels(const ChannelCallback& report_close) {
  for (ChannelState* channel : std::exchange(closed_channels_, {})) {
    report_close(*channel);
    const size_t index = channel->get_id() % kMaxChannelCount;
    channels_[index].reset();
    free_indexes_.push_back(index);
  }
}

}  // namespace symblock
