// The input is a list of steps on a channel between a host and a node that use datagrams.
// If the first step is a kSignedSegment, the host is a second node.
#include "fuzz/fuzz_target.hpp"
#include "unit/support/datagram_peers.hpp"
#include "wire/channel_state.hpp"

namespace symblock::fuzz {
namespace {

using simulation::Datagram;
using simulation::DatagramPeers;

constexpr size_t kMaxStepCount = 64;

enum class StepKind : uint8_t {
  kRawDatagram,
  kSignedPacket,   // The bytes are a PacketHeader and the start of its fragment.
  kStreamFrame,    // `argument` is the type.
  kRequest,        // `argument` is the tag, and the body has `size` bytes after it.
  kReply,          // Likewise.
  kWait,           // `argument` is in milliseconds.
  kSignedSegment,  // The bytes are a SegmentHeader and its payload.
};

// Followed by `size` bytes except in kRequest, kReply and kWait.
struct Step {
  StepKind kind{};
  uint8_t is_from_host = 0;
  uint16_t argument = 0;
  uint16_t size = 0;
};

class StepRunner {
 public:
  explicit StepRunner(PeerKind host_kind = PeerKind::kHost) : peers_(1, host_kind) {
    peers_.datagrams.set_filter([this](const Datagram& datagram) {
      last_datagrams_[datagram.source_host == "host" ? 1 : 0] = datagram;
      return true;
    });
    peers_.start();
    const auto& channel = static_cast<const ChannelState&>(*peers_.host.channel);
    keys_ = channel.requester_link->keys;
    if (peers_.has_segments) node_keys_ = channel.responder_link->keys;
  }

  void run_step(const Step& step, ByteSpan& input) {
    Channel* channel = step.is_from_host != 0 ? peers_.host.channel : peers_.node.channel;
    switch (step.kind) {
      case StepKind::kRawDatagram:
        return inject_bytes(step, consume_bytes(input, step.size));
      case StepKind::kSignedPacket:
        return inject_signed_packet(step, consume_bytes(input, step.size));
      case StepKind::kSignedSegment:
        return inject_signed_segment(step, consume_bytes(input, step.size));
      case StepKind::kStreamFrame:
        if (const ByteSpan body = consume_bytes(input, step.size); channel != nullptr) {
          store_bytes(channel->append_frame(MessageType{step.argument}, body.size()), body);
        }
        return;
      case StepKind::kRequest:
        if (peers_.host.channel == nullptr) return;
        return peers_.send_request(step.argument, sizeof(uint64_t) + step.size);
      case StepKind::kReply:
        if (peers_.node.channel == nullptr) return;
        return peers_.send_reply(step.argument, sizeof(uint64_t) + step.size);
      default:
        return peers_.world.run_for(std::chrono::milliseconds(step.argument));
    }
  }

  // Returns whether any message was delivered.
  bool finish_steps() {
    peers_.world.run_for(std::chrono::seconds(10));
    return !peers_.node.bodies.empty() || !peers_.host.bodies.empty();
  }
  [[nodiscard]] ChannelId get_node_channel_id() const { return peers_.node.channel->get_id(); }

 private:
  void inject_bytes(const Step& step, ByteSpan bytes) {
    Datagram datagram = last_datagrams_[step.is_from_host != 0 ? 1 : 0];
    datagram.bytes.assign(bytes.begin(), bytes.end());
    peers_.datagrams.inject_datagram(datagram);
  }

  void inject_signed_packet(const Step& step, ByteSpan prefix) {
    ByteVector padded_bytes(prefix.begin(), prefix.end());
    padded_bytes.resize(sizeof(PacketHeader) + kMaxDatagramFrameSize);
    ByteSpan input = padded_bytes;
    const std::optional<Packet> packet = consume_packet(input);
    if (!packet) return;
    ByteVector bytes(sizeof(PacketHeader) + packet->fragment.size());
    store_packet(bytes.data(), packet->header, packet->fragment,
                 step.is_from_host != 0 ? keys_.requester_key : keys_.responder_key);
    inject_bytes(step, bytes);
  }

  void inject_signed_segment(const Step& step, ByteSpan input) {
    ByteVector bytes(input.size());
    auto header = consume_value<SegmentHeader>(input);
    if (!header) return;
    header->size = static_cast<uint16_t>(input.size());
    store_packet(bytes.data(), *header, input,
                 (step.is_from_host != 0 ? keys_ : node_keys_).requester_key);
    inject_bytes(step, bytes);
  }

  std::array<Datagram, 2> last_datagrams_;  // From the node, and from the host.
  DatagramPeers peers_;
  DatagramKeys keys_;
  DatagramKeys node_keys_;  // With the node as the requester.
};

template <PackedValue... Values>
ByteVector pack_host_step(StepKind kind, MessageType type, const Values&... values) {
  return pack_values(Step{kind, 1, static_cast<uint16_t>(type), (sizeof values + ...)}, values...);
}

// Segments in reverse order, with a frame each, and then a frame in the other direction.
ByteVector make_segment_seed() {
  ByteVector frame = pack_values(ChecksummedHeader{{0, MessageType::kMirrorBarrier}});
  store_frame_checksums(frame, ChecksumScope());
  const ChannelId channel_id = StepRunner(PeerKind::kNode).get_node_channel_id();
  ByteVector steps;
  for (uint64_t number = 4; number != 0; --number) {
    const SegmentHeader header{.channel_id = channel_id,
                               .number = number,
                               .kind = PacketKind::kSegment,
                               .stamp = UINT32_MAX - number};
    append_bytes(steps, pack_host_step(StepKind::kSignedSegment, {}, header,
                                       load_value<ChecksummedHeader>(frame.data())));
  }
  append_bytes(steps, pack_values(Step{StepKind::kReply, 0, 1, 2 * kBlockSize}));
  return steps;
}

}  // namespace

bool run_input(ByteSpan input) {
  const bool has_segments =
      !input.empty() && static_cast<StepKind>(input.front()) == StepKind::kSignedSegment;
  StepRunner runner(has_segments ? PeerKind::kNode : PeerKind::kHost);
  for (size_t count = 0; count < kMaxStepCount; ++count) {
    const auto step = consume_value<Step>(input);
    if (!step) break;
    runner.run_step(*step, input);
  }
  return runner.finish_steps();
}

std::vector<ByteVector> generate_seeds() {
  constexpr uint16_t kBodySize = 2000;
  PacketHeader header{.channel_id = StepRunner().get_node_channel_id(),
                      .sequence = 2,
                      .kind = PacketKind::kRequest,
                      .frame_size = sizeof(FrameHeader) + kBodySize};
  ByteVector fragments;
  for (uint32_t count = 0; count < header.get_fragment_count(); ++count) {
    header.fragment_index = static_cast<uint8_t>(count);
    append_bytes(fragments, pack_host_step(StepKind::kSignedPacket, {}, header,
                                           FrameHeader{kBodySize, MessageType::kIoRequest}));
  }
  append_bytes(fragments, pack_host_step(StepKind::kRawDatagram, {}, header));
  return {fragments, make_segment_seed(),
          pack_host_step(StepKind::kStreamFrame, MessageType::kSlotRequest,
                         SlotHeader{2, 0, RetransmissionCause::kLoss},
                         FrameHeader{sizeof(uint64_t), MessageType::kIoRequest}, uint64_t{1}),
          pack_values(Step{StepKind::kRequest, 1, 1, kBlockSize}, Step{StepKind::kWait, 0, 1},
                      Step{StepKind::kReply, 0, 1, kBlockSize})};
}

}  // namespace symblock::fuzz
