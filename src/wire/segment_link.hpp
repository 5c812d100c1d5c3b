// Carries the ordered frames between two shards in datagrams, where a loss costs about one round
// trip instead of TCP's 200 ms (journal/mirror-datagrams.md).
//
// Each direction is either in a datagram phase, in which its frames are cut into numbered segments,
// or in a connection phase, in which they use the connection as usual. Two rules keep their order:
// - A datagram phase starts with an empty segment on the connection, which the others wait for.
// - It ends by repeating on the connection all segments that the peer may lack.
#pragma once

#include <memory>

#include "io/message_assembler.hpp"
#include "wire/datagram_link.hpp"
#include "wire/segment_receiver.hpp"
#include "wire/segment_sender.hpp"

namespace symblock {

// What the links of one Messenger share.
struct SegmentContext {
  Reactor& reactor;
  DatagramMetrics& metrics;
  DatagramSocket* socket = nullptr;           // The one that the peers send to. Links require it.
  std::vector<ChannelId> output_channel_ids;  // Their links await produce_output.
};

// Sends with the keys and the path of the channel's requester_link, and receives with the keys of
// its responder_link. No method may be called once the channel is closed.
class SegmentLink {
 public:
  SegmentLink(SegmentContext& context, ChannelState& channel);

  // Returns the bytes for the next frame, or null if the caller must append it to the connection.
  std::byte* try_append_frame(MessageType type, size_t frame_size);
  // See SegmentSender.
  void mark_block_bytes(ByteSpan bytes) { sender_.mark_block_bytes(bytes); }
  [[nodiscard]] size_t get_unsent_size() const { return sender_.get_unsent_size(); }
  // The result of the requester's probes, or nothing while it has none.
  void set_size_class(std::optional<uint8_t> size_class) { size_class_ = size_class; }
  // Returns true once after each timeout, which casts doubt on that result.
  bool claim_path_search() { return std::exchange(needs_path_search_, false); }
  void produce_output();

  // Both call `deliver(MessageAssembler&, ByteSpan)` with the peer's next bytes, and it may close
  // the channel. `packet` is authentic.
  void handle_packet(const SegmentPacket& packet, const auto& deliver) {
    const SegmentHeader& header = packet.header;
    const bool is_newest = handle_header(header);
    const bool is_new_segment =
        header.kind == PacketKind::kSegment && add_segment(header.number, packet.fragment, deliver);
    if (is_newest || is_new_segment) return;
    record_probe("segment.duplicate");
    ++context_.metrics.duplicate_count;
  }
  // Returns false if the frame is malformed or out of order.
  bool handle_frame(ByteSpan body, const auto& deliver) {
    const auto header = consume_value<SegmentFrameHeader>(body);
    if (!header || header->number > receiver_.get_next_number()) return false;
    add_segment(header->number, body, deliver);
    return true;
  }

 private:
  bool add_segment(uint64_t number, ByteSpan payload, const auto& deliver) {
    const bool had_gap = receiver_.has_gap();
    if (!receiver_.add_segment(number, payload,
                               [&](ByteSpan bytes) { deliver(assembler_, bytes); })) {
      return false;
    }
    request_ack(had_gap || receiver_.has_gap());
    return true;
  }

  // Returns false, without any effect, unless the packet is the peer's newest.
  bool handle_header(const SegmentHeader& header);
  void request_ack(bool is_urgent);
  void request_output();
  void start_datagram_phase();
  void end_datagram_phase(Duration connection_time);
  void check_timeouts(Timestamp now);
  void send_segments(Timestamp now);
  void send_packet(PacketKind kind, const SegmentSender::Segment& segment);
  void send_on_connection(uint64_t number, ByteSpan payload);
  [[nodiscard]] Timestamp get_probe_time() const;
  // Whether the unsent frames wait for the peer's next packet, as in Nagle's algorithm.
  [[nodiscard]] bool is_holding(Timestamp now) const;

  SegmentContext& context_;
  ChannelState& channel_;
  bool is_output_requested_ = false;
  bool is_datagram_phase_ = false;
  bool needs_path_search_ = false;
  std::optional<uint8_t> size_class_;
  size_t max_segment_size_ = 0;

  SegmentSender sender_;
  Timestamp progress_time_{};                  // Or when the sender ceased to be idle.
  Timestamp last_send_time_{};                 // Of a packet that the peer must acknowledge.
  Timestamp backlog_time_ = Timestamp::max();  // Since then, bytes have waited for the window.
  Timestamp phase_start_time_{};               // Of the current or the next datagram phase.
  Duration backoff_{};
  size_t batch_size_ = 0;       // The bytes since the last kMirrorBarrier.
  size_t mean_batch_size_ = 0;  // A moving average.
  bool has_unsent_barrier_ = false;
  bool has_urgent_frame_ = false;        // Among the unsent ones.
  uint64_t barrier_segment_number_ = 0;  // Ends the last sent barrier's batch.
  Timestamp hold_end_time_{};

  SegmentReceiver receiver_;
  MessageAssembler assembler_;
  uint64_t newest_stamp_ = 0;  // Of the peer's packets.
  uint64_t echoed_stamp_ = 0;
  Timestamp ack_time_ = Timestamp::max();
  size_t unacknowledged_count_ = 0;

  std::unique_ptr<Alarm> alarm_;
};

}  // namespace symblock
