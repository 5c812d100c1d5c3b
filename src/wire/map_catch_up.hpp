// Defers a channel's frames until their map version has been adopted, and fetches that version.
#pragma once

#include <set>

#include "wire/channel_table.hpp"

namespace symblock {

class CatchUpHandler {
 public:
  virtual ~CatchUpHandler() = default;
  // May close any channel.
  virtual void adopt_newest_map() = 0;
  // The frame is next in order, and its map version has been adopted.
  virtual void deliver_frame(ChannelState& channel, const FrameHeader& header, ByteSpan body) = 0;
  [[nodiscard]] virtual bool is_independent_of_map(const Message& message) const = 0;
  // Passes the frame to the MessageHandler, whatever its map version.
  virtual void deliver_message(ChannelState& channel, const FrameHeader& header, ByteSpan body) = 0;
};

class MapCatchUp {
 public:
  MapCatchUp(Reactor& reactor, MapStore& store, const AdoptedMap& adopted, ChannelTable& channels,
             CatchUpHandler& handler, const MessengerOptions& options)
      : reactor_(reactor),
        store_(store),
        adopted_(adopted),
        channels_(channels),
        handler_(handler),
        options_(options) {}

  // Whether the frame is next in order, and has the map version of the last delivered one.
  static bool is_frame_current(const ChannelState& channel, const FrameHeader& header) {
    return MapReference{header.map_version, header.map_tag} == channel.catch_up.verified_map &&
           channel.catch_up.deferred_frames.empty();
  }
  // Closes the channel and returns false if the frame's map version is of another history.
  bool verify_map_history(ChannelState& channel, const FrameHeader& header);

  void deliver_or_defer(ChannelState& channel, const FrameHeader& header, ByteSpan body);
  // Visits the channels that have received a frame of a newer map version than the adopted one,
  // until resume_channels has delivered their frames.
  void for_each_waiting_channel(const ChannelTable::ChannelCallback& visit) const;
  // Delivers the deferred frames whose map version has been adopted.
  void resume_channels();
  void remove_channel(const ChannelState& channel) { waiting_ids_.erase(channel.get_id()); }
  // Restarts the timeout of a requested update, which may need longer than that on a slow link.
  void record_progress(ChannelState& channel) {
    channel.catch_up.timer =
        channels_.add_timeout(channel, options_.catch_up_timeout, "the map update");
  }
  // Both return false for an unexpected or malformed frame.
  bool handle_map_request(ChannelState& channel, ByteSpan body);
  bool handle_map_update(ChannelState& channel, ByteSpan body);

 private:
  void defer_frame(ChannelState& channel, const FrameHeader& header, ByteSpan body);
  void resume_channel(ChannelState& channel);
  void start_catch_up(ChannelState& channel);
  void request_map(ChannelState& channel);

  Reactor& reactor_;
  MapStore& store_;
  const AdoptedMap& adopted_;
  ChannelTable& channels_;
  CatchUpHandler& handler_;
  const MessengerOptions& options_;
  std::set<ChannelId> waiting_ids_;
};

}  // namespace symblock
