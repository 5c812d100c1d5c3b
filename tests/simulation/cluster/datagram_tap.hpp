// Makes the frames in a channel's slots and segments appear as frames of its stream. An observer
// sees them, and holding the stream holds the channel's datagrams too. Requires one shard per
// machine, and datagrams that are neither fragmented nor damaged.
#pragma once

#include <map>
#include <string>
#include <tuple>

#include "simulation/cluster/tracing.hpp"
#include "wire/segment_receiver.hpp"

namespace symblock::simulation {

class DatagramTap {
 public:
  DatagramTap(World& world, FrameTap& frame_tap, FrameTap::Observer observer);

 private:
  // A datagram's sender, its destination host, and the channel's ID there.
  using ChannelKey = std::tuple<const SimulatedReactor*, std::string, uint64_t>;

  struct SegmentStream {
    SegmentReceiver receiver;
    ByteVector partial_frame;
  };

  void add_segment(const StreamInfo& stream, uint64_t number, ByteSpan payload);
  void handle_stream_frame(const Frame& frame);
  bool filter_datagram(const Datagram& datagram);
  void report_frame(const StreamInfo& stream, ByteSpan bytes) const;
  void inject_after_release(StreamId id, const Datagram& datagram);

  World& world_;
  FrameTap::Observer observer_;
  std::map<ChannelKey, StreamInfo> streams_;
  std::map<StreamId, SegmentStream> segment_streams_;
};

}  // namespace symblock::simulation
