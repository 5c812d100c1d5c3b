// The end of a channel that receives requests as datagrams. It has no timer: it keeps each reply
// until a later request shows that the reply has arrived, or until it has repeated it over TCP.
#pragma once

#include "wire/datagram_link.hpp"

namespace symblock {

class DatagramResponder final : private DatagramEndpoint {
 public:
  DatagramResponder(DatagramFrameHandler& handler, DatagramMetrics& metrics)
      : DatagramEndpoint(/*is_requester=*/false, handler, metrics) {}

  // Without a socket, the responder accepts offers, and their probes fail.
  Result<void> open_socket(Reactor& reactor, const Endpoint& endpoint, DatagramHandler& handler);
  [[nodiscard]] DatagramSocket* find_socket() const { return socket_.get(); }
  void remove_link(ChannelState& channel);
  static void prefetch_link(const ChannelState& channel);

  // Requires a link. Returns the reply's body, or null if the request was not in a slot.
  std::byte* try_append_reply(ChannelState& channel, uint64_t tag, size_t body_size);
  // Returns false if the caller must send `challenge` on the connection. With `has_backlog`, the
  // request need not have arrived as a datagram.
  bool try_send_challenge(ChannelState& channel, const WriteChallenge& challenge, bool has_backlog);
  void produce_output();

  // `channel` is null if the packet names none.
  void handle_packet(ChannelState* channel, const Packet& packet, const DatagramAddress& source);
  // All return false for an unexpected or malformed frame.
  bool handle_offer(ChannelState& channel, ByteSpan body);
  bool handle_report(ChannelState& channel, ByteSpan body);
  bool handle_stream_request(ChannelState& channel, ByteSpan body);

 private:
  struct Link final : DatagramLink {
    IndexSet stream_slots;    // Their requests came over TCP, and their replies will.
    IndexSet answered_slots;  // They may still have a `sent` frame.
    std::array<uint64_t, kDatagramSlotCount> tags{};
    uint64_t probe_sequence = 0;   // Of the newest round.
    IndexSet probed_size_classes;  // In that round.
    bool is_blocked = false;
  };

  static Link* find_link(const ChannelState* channel);
  void update_credit();
  void set_blocked(Link& link, bool is_blocked);
  void handle_probe(Link& link, const PacketHeader& header, const DatagramAddress& source);
  void handle_query(const Link& link, const PacketHeader& header, const DatagramAddress& source);
  void release_acknowledged_replies(Link& link, const PacketHeader& header);
  void release_reply(Link& link, uint8_t slot_index);
  void start_request(Link& link, uint8_t slot_index, uint64_t sequence, ByteSpan frame,
                     bool is_datagram);

  std::unique_ptr<DatagramSocket> socket_;
  size_t link_count_ = 0;
};

}  // namespace symblock
