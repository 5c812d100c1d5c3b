// The end of a channel that sends requests as datagrams. It probes the path, chooses between
// datagrams and TCP for each request, and retransmits lost ones over TCP.
#pragma once

#include "wire/datagram_link.hpp"

namespace symblock {

class DatagramRequester final : private DatagramEndpoint {
 public:
  // `socket_handler` gets the callbacks of the requester's sockets.
  DatagramRequester(Reactor& reactor, DatagramHandler& socket_handler,
                    DatagramFrameHandler& frame_handler, DatagramMetrics& metrics)
      : DatagramEndpoint(/*is_requester=*/true, frame_handler, metrics),
        reactor_(reactor),
        socket_handler_(socket_handler) {}

  // Offers datagrams on `channel`, whose peer listens at `endpoint`.
  void add_link(ChannelState& channel, const Endpoint& endpoint);
  void remove_link(ChannelState& channel);
  static void prefetch_link(const ChannelState& channel);

  // Requires a link. Returns the request's body, or null if the caller must append it to the
  // connection. `is_small` tells whether the request and its reply fit into kMaxDatagramBodySize.
  std::byte* try_append_request(ChannelState& channel, size_t body_size, bool is_small,
                                size_t outstanding_count);
  // Requires a link. Returns the largest size class whose probe was answered, and probes if that is
  // due. `is_in_doubt` discards the earlier answers.
  std::optional<uint8_t> probe_path(ChannelState& channel, bool is_in_doubt);
  // Returns false if the caller must send `confirmation` on the connection.
  bool try_send_confirmation(ChannelState& channel, const WriteConfirmation& confirmation);
  void produce_output();

  // `channel` is null if the packet names none.
  void handle_packet(ChannelState* channel, const Packet& packet);
  // Both return false for an unexpected or malformed frame.
  bool handle_accept(ChannelState& channel, ByteSpan body);
  bool handle_stream_reply(ChannelState& channel, ByteSpan body);

 private:
  struct Link final : DatagramLink {
    ListHook timer_hook;
    DatagramSocket* socket = nullptr;  // Null if it could not be opened.
    uint64_t last_sequence = 0;
    Timestamp next_probe_time = Timestamp::max();
    Duration peak_latency{};  // A maximum that decays with each reply.
    float mean_depth = 0;     // A moving average of the outstanding requests that a new one finds.
    IndexSet timed_slots;     // Sent as datagrams, and neither answered nor retransmitted.
    uint8_t credit = 0;       // 0 until a probe is answered.
    uint8_t late_count = 0;   // Rises with each late reply, and falls with each other one.
    // The last datagram reply waited in this loop, so latency and depth say little about the shard.
    // Datagrams then cost this loop less than TCP (journal/overload.md).
    bool has_own_backlog = false;
    bool needs_probe = false;
    bool is_reported_as_blocked = false;
    uint8_t probe_round_count = 0;  // Since the search for a working size class began.
    uint8_t timeout_count = 0;      // Likewise.
    std::array<Timestamp, kDatagramSlotCount> send_times{};
    std::array<uint8_t, kDatagramSlotCount> query_counts{};
    uint64_t search_sequence = 0;  // Older probes say nothing about the path.
    Timestamp last_timeout_time{};
  };

  static Link* find_link(const ChannelState* channel);
  // Returns the request's age at which the next query or the retransmission is due.
  static Duration get_timeout(const Link& link, uint8_t query_count);
  DatagramSocket* get_or_open_socket(bool is_ipv6);
  void start_path_search(Link& link);
  void request_probes(Link& link);
  void request_due_probes(Link& link);
  void send_probes(Link& link);
  void handle_probe_reply(Link& link, const PacketHeader& header);
  void handle_loss_report(Link& link, uint8_t slot_index);
  static void report_path(Link& link, bool is_blocked);
  static bool is_awaited(const Link& link, uint8_t slot_index, uint64_t sequence);
  void finish_request(Link& link, uint8_t slot_index);
  void stop_timing(Link& link, uint8_t slot_index);
  void set_input_expected(bool is_expected);
  void advance_alarm(Timestamp deadline);
  void handle_alarm();
  void check_request(Link& link, uint8_t slot_index);
  void retransmit_request(Link& link, uint8_t slot_index, RetransmissionCause cause);

  Reactor& reactor_;
  DatagramHandler& socket_handler_;
  IntrusiveList<Link, &Link::timer_hook> timed_links_;
  size_t timed_count_ = 0;
  size_t max_timed_count_ = 0;  // The replies that a socket's buffer holds.
  Timestamp alarm_time_ = Timestamp::max();
  std::unique_ptr<Alarm> alarm_ = reactor_.create_alarm([this] { handle_alarm(); });
  std::array<std::unique_ptr<DatagramSocket>, 2> sockets_;  // IPv4 and IPv6.
};

}  // namespace symblock
