// What both ends of a channel's datagram traffic share: slots, fragments and their buffers.
//
// A request occupies a slot until its reply arrives. Each end keeps the frame that it sent in a
// slot, so a loss is repaired over TCP, and the handler gets each request and reply exactly once.
#pragma once

#include <bit>
#include <memory>
#include <vector>

#include "base/intrusive_list.hpp"
#include "wire/datagram_packet.hpp"
#include "wire/messenger.hpp"

namespace symblock {

class ChannelState;
struct WriteChallenge;
struct WriteConfirmation;

// A set of slot indexes or of fragment indexes.
struct IndexSet {
  uint8_t bits = 0;

  [[nodiscard]] bool empty() const { return bits == 0; }
  [[nodiscard]] size_t size() const { return std::popcount(bits); }
  [[nodiscard]] bool contains(uint8_t index) const { return (bits >> index & 1) != 0; }
  void insert(uint8_t index) { bits |= 1U << index; }
  // Returns whether the set contained `index`.
  bool erase(uint8_t index) {
    return (std::exchange(bits, bits & ~(1U << index)) >> index & 1) != 0;
  }
  // `visit` may change the set, which does not affect the iteration.
  void for_each_index(const auto& visit) const {
    for (unsigned rest = bits; rest != 0; rest &= rest - 1) {
      visit(static_cast<uint8_t>(std::countr_zero(rest)));
    }
  }
};

struct FrameBuffer {
  uint64_t sequence = 0;
  uint16_t size = 0;
  uint16_t checksummed_size = 0;  // The rest of a sent frame has checksums of its own.
  uint8_t size_class = 0;         // Of the received fragments.
  IndexSet received_fragments;
  std::array<std::byte, kMaxDatagramFrameSize> bytes{};

  [[nodiscard]] ByteSpan get_frame() const { return {bytes.data(), size}; }
};

// The links of a thread share their free buffers, so that the next one is in the CPU's cache.
std::unique_ptr<FrameBuffer> acquire_frame_buffer(uint64_t sequence, size_t size);
// Sets `buffer` to null, which it may be already.
void release_frame_buffer(std::unique_ptr<FrameBuffer>& buffer);

struct DatagramLink {
  struct Slot {
    uint64_t sequence = 0;              // Of the slot's newest request.
    std::unique_ptr<FrameBuffer> sent;  // Null once the frame cannot be needed again.
  };

  virtual ~DatagramLink() = default;

  // Limits the packets' checksums to the bytes before `position`, if that is in an unsent frame.
  void limit_checksum(const std::byte* position);

  ChannelState* channel = nullptr;  // Null, and without keys, until the peer's DatagramSetup.
  ListHook output_hook;
  ChannelId peer_channel_id = 0;
  DatagramKeys keys;
  DatagramAddress peer_address;
  uint8_t size_class = 0;
  IndexSet busy_slots;    // Their requests are unanswered.
  IndexSet unsent_slots;  // Their frames leave at the end of the batch.
  // The batch sends a request or a reply over TCP, so unsent frames share that send.
  bool has_stream_output = false;
  std::array<Slot, kDatagramSlotCount> slots;
  std::array<std::unique_ptr<FrameBuffer>, kDatagramSlotCount> partial_frames;  // By slot.
};

class DatagramFrameHandler {
 public:
  virtual ~DatagramFrameHandler() = default;
  // Closes the channel unless `frame` is well formed and of `type`. Closing destroys its links.
  virtual void handle_slot_frame(ChannelState& channel, MessageType type, ByteSpan frame,
                                 bool is_datagram) = 0;
};

// The base class of DatagramRequester and DatagramResponder.
class DatagramEndpoint {
 public:
  DatagramEndpoint(const DatagramEndpoint&) = delete;
  DatagramEndpoint& operator=(const DatagramEndpoint&) = delete;

 protected:
  DatagramEndpoint(bool is_requester, DatagramFrameHandler& handler, DatagramMetrics& metrics)
      : is_requester_(is_requester), handler_(handler), metrics_(metrics) {}
  ~DatagramEndpoint() = default;

  // Returns how many frames of the largest size can wait in `socket`.
  static size_t get_frame_capacity(const DatagramSocket& socket);
  void initialize_link(DatagramLink& link, ChannelState& channel, const DatagramSetup& setup) const;
  [[nodiscard]] DatagramMetrics& get_metrics() const { return metrics_; }

  // Makes a new frame the slot's `sent` frame, and returns its body.
  std::byte* append_slot_frame(DatagramLink& link, uint8_t slot_index, size_t body_size) const;
  void release_sent_frame(DatagramLink& link, uint8_t slot_index) {
    release_frame_buffer(link.slots[slot_index].sent);
  }
  void request_output(DatagramLink& link, DatagramSocket& socket);
  // Returns the next link that had a request_output, or null.
  DatagramLink* take_output_link();
  // Returns the slots that it has sent as datagrams.
  IndexSet send_unsent_frames(DatagramLink& link, DatagramSocket& socket);
  // Sends and releases the slot's `sent` frame.
  void send_on_stream(DatagramLink& link, uint8_t slot_index, RetransmissionCause cause);
  // Returns the `frame_size` bytes after the SlotHeader.
  std::byte* append_stream_frame(DatagramLink& link, uint8_t slot_index, size_t frame_size,
                                 RetransmissionCause cause) const;
  void send_probe_packet(const DatagramLink& link, DatagramSocket& socket, uint64_t sequence,
                         uint8_t size_class) const;
  // `kind` is kQuery or kLossReport.
  void send_query_packet(const DatagramLink& link, DatagramSocket& socket, PacketKind kind,
                         uint8_t slot_index, uint64_t sequence) const;
  // Sends a requester's kConfirmation, or a responder's kChallenge.
  void send_challenge_packet(const DatagramLink& link, DatagramSocket& socket, ByteSpan body) const;
  void set_credit(uint8_t credit) { credit_ = credit; }

  // Counts the packet as rejected unless `link` is not null and has the packet's key.
  [[nodiscard]] bool authenticate_packet(const DatagramLink* link, const Packet& packet) const;
  // Returns the frame if `packet` completes it, and otherwise no bytes. Valid until the next call.
  ByteSpan add_fragment(DatagramLink& link, const Packet& packet);
  // May destroy `link`.
  void deliver_frame(DatagramLink& link, ByteSpan frame, bool is_datagram);
  // Likewise, for the frame of a kChallenge or a kConfirmation.
  void deliver_challenge_frame(DatagramLink& link, ByteSpan frame);

 private:
  [[nodiscard]] const ShortKey& get_send_key(const DatagramLink& link) const {
    return is_requester_ ? link.keys.requester_key : link.keys.responder_key;
  }
  [[nodiscard]] PacketHeader make_header(const DatagramLink& link, uint8_t slot_index) const;
  void send_fragments(const DatagramLink& link, DatagramSocket& socket, uint8_t slot_index) const;
  // Its fragment is header.frame_size zeros.
  void send_zero_packet(const DatagramLink& link, DatagramSocket& socket,
                        const PacketHeader& header) const;

  bool is_requester_;
  uint8_t credit_ = 0;
  DatagramFrameHandler& handler_;
  DatagramMetrics& metrics_;
  IntrusiveList<DatagramLink, &DatagramLink::output_hook> output_links_;
  std::unique_ptr<FrameBuffer> completed_frame_;
};

}  // namespace symblock
