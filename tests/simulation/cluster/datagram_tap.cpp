#include "simulation/cluster/datagram_tap.hpp"

#include "wire/datagram_packet.hpp"

namespace symblock::simulation {
namespace {

constexpr Duration kReleasePollInterval = std::chrono::microseconds(500);

}  // namespace

DatagramTap::DatagramTap(World& world, FrameTap& frame_tap, FrameTap::Observer observer)
    : world_(world), observer_(std::move(observer)) {
  frame_tap.add_observer([this](const Frame& frame) { handle_stream_frame(frame); });
  world.get_network().get_datagrams().set_filter(
      [this](const Datagram& datagram) { return filter_datagram(datagram); });
}

void DatagramTap::handle_stream_frame(const Frame& frame) {
  const MessageType type = frame.header.type;
  const StreamInfo& stream = frame.stream;
  if (type == MessageType::kDatagramOffer || type == MessageType::kDatagramAccept) {
    const std::string& host = stream.source->get_host();
    const uint64_t channel_id = load_value<DatagramSetup>(frame.body.data()).channel_id;
    streams_[{stream.destination, host, channel_id}] = {stream.id ^ 1, stream.destination,
                                                        stream.source, &host};
  } else if (type == MessageType::kSlotRequest || type == MessageType::kSlotReply) {
    report_frame(stream, frame.body.subspan(sizeof(SlotHeader)));
  } else if (type == MessageType::kSegment) {
    add_segment(stream, load_value<SegmentFrameHeader>(frame.body.data()).number,
                frame.body.subspan(sizeof(SegmentFrameHeader)));
  }
}

void DatagramTap::add_segment(const StreamInfo& stream, uint64_t number, ByteSpan payload) {
  SegmentStream& segments = segment_streams_[stream.id];
  segments.receiver.add_segment(number, payload, [&](ByteSpan bytes) {
    assemble_frames(stream, segments.partial_frame, bytes, [this](const Frame& frame) {
      observer_(frame);
      handle_stream_frame(frame);
    });
  });
}

bool DatagramTap::filter_datagram(const Datagram& datagram) {
  Network& network = world_.get_network();
  const StreamInfo stream =
      streams_.at({datagram.sender, network.get_datagrams().get_host(datagram.destination),
                   load_value<PacketHeader>(datagram.bytes.data()).channel_id});
  if (const auto packet = parse_segment_packet(datagram.bytes);
      packet && packet->header.kind == PacketKind::kSegment) {
    add_segment(stream, packet->header.number, packet->fragment);
  }
  for (ByteSpan bytes = datagram.bytes; const auto packet = consume_packet(bytes);) {
    const PacketKind kind = packet->header.kind;
    if (kind == PacketKind::kRequest || kind == PacketKind::kReply ||
        kind == PacketKind::kChallenge || kind == PacketKind::kConfirmation) {
      report_frame(stream, packet->fragment);
    }
  }
  if (!network.is_held(stream.id)) return true;
  inject_after_release(stream.id, datagram);
  return false;
}

void DatagramTap::report_frame(const StreamInfo& stream, ByteSpan bytes) const {
  observer_({stream, load_value<FrameHeader>(bytes.data()), bytes.subspan(sizeof(FrameHeader))});
}

void DatagramTap::inject_after_release(StreamId id, const Datagram& datagram) {
  Network& network = world_.get_network();
  if (!network.is_held(id)) return network.get_datagrams().inject_datagram(datagram);
  world_.schedule(kReleasePollInterval,
                  [this, id, datagram] { inject_after_release(id, datagram); });
}

}  // namespace symblock::simulation
