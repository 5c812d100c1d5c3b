// Owns the channels of one Messenger, from their creation until their close has been reported.
#pragma once

#include <cerrno>
#include <functional>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "wire/adopted_map.hpp"
#include "wire/channel_state.hpp"

namespace symblock {

class ChannelTable {
 public:
  using ChannelCallback = std::function<void(ChannelState&)>;

  // The channels pass their input to `core`. `close_callback` runs inside close_channel.
  ChannelTable(Reactor& reactor, const AdoptedMap& adopted, MessengerCore& core,
               ChannelCallback close_callback)
      : reactor_(reactor),
        adopted_(adopted),
        core_(core),
        close_callback_(std::move(close_callback)) {}

  // Half of the table is reserved for outgoing channels.
  [[nodiscard]] bool can_accept_channel() const;
  ChannelState& add_channel(bool is_outgoing);
  [[nodiscard]] ChannelState* find_channel(ChannelId id) const;
  void prefetch_channel(ChannelId id, PrefetchStage stage) const;
  // Includes closed channels. `visit` may add and close channels.
  void for_each_channel(const ChannelCallback& visit) const;

  // Only the first error of a channel is reported.
  void close_channel(ChannelState& channel, int error, std::string reason);
  void close_for_violation(ChannelState& channel, std::string reason, int error = EPROTO);
  // Closes `channel` with ETIMEDOUT unless the result is destroyed within `timeout`.
  [[nodiscard]] std::unique_ptr<Registration> add_timeout(ChannelState& channel, Duration timeout,
                                                          const char* operation);
  void log_warning(const ChannelState& channel, std::string_view action, std::string_view reason);

  [[nodiscard]] bool has_closed_channels() const { return !closed_channels_.empty(); }
  // Calls `report_close` before it destroys each channel.
  void remove_closed_channels(const ChannelCallback& report_close);

 private:
  std::vector<ChannelState*> closed_channels_;
  Reactor& reactor_;
  const AdoptedMap& adopted_;
  MessengerCore& core_;
  ChannelCallback close_callback_;
  // Indexed by the low bits of a ChannelId.
  std::vector<std::unique_ptr<ChannelState>> channels_;
  std::vector<size_t> free_indexes_;
  uint64_t channel_count_ = 0;
  Timestamp next_warning_time_{};
};

}  // namespace symblock
