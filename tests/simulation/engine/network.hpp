// Simulated TCP. Streams are ordered, and otherwise as unreliable as TCP permits.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "io/reactor.hpp"
#include "simulation/engine/datagram_network.hpp"
#include "simulation/engine/process.hpp"

namespace symblock::simulation {

struct NetworkOptions {
  // For scripts. Otherwise a held stream that is reset loses a random suffix, like any other.
  bool does_reset_drop_held_input = true;
  Duration min_delay = std::chrono::microseconds(10);
  Duration max_delay = std::chrono::microseconds(200);
  // Of each send. Later data of the same stream waits behind it.
  double long_delay_probability = 0;
  Duration max_long_delay = std::chrono::seconds(1);
  // The probability that a delivery ends at a random byte.
  double cut_probability = 0.1;
  // The probability that closing a socket resets it, which loses a suffix of what it had sent.
  double reset_on_close_probability = 0;
  // Data that a partition blocked arrives up to this long after the partition ends.
  Duration max_retransmission_delay = std::chrono::milliseconds(1);
  // The bytes of one stream that may be sent but not yet delivered.
  size_t socket_buffer_size = size_t{256} << 10;
};

// One direction of a connection. IDs are never reused, and `id ^ 1` is the opposite direction.
using StreamId = uint64_t;

struct StreamInfo {
  StreamId id = 0;
  const SimulatedReactor* source = nullptr;
  const SimulatedReactor* destination = nullptr;  // Null until the connection is established.
  const std::string* destination_host = nullptr;
};

class Network {
 public:
  using SendObserver = std::function<void(const StreamInfo& stream, ByteSpan bytes)>;

  explicit Network(World& world) : world_(world) {}

  NetworkOptions& get_options() { return options_; }
  DatagramNetwork& get_datagrams() { return datagrams_; }

  // Blocks one direction until the matching unblock. Calls nest. Only datagrams are lost.
  void block(const std::string& source_host, const std::string& destination_host);
  void unblock(const std::string& source_host, const std::string& destination_host);
  // Blocks all traffic between `host` and other machines, or ends that.
  void set_isolated(const std::string& host, bool is_isolated);
  // Limits each stream to or from `host`. A `bytes_per_second` of 0 is unlimited.
  void set_link_speed(const std::string& host, Duration extra_delay, uint64_t bytes_per_second);
  // Makes all streams from other machines to `host` share one FIFO queue of this speed.
  void set_ingress_speed(const std::string& host, uint64_t bytes_per_second);
  Duration get_ingress_delay(const std::string& host);
  // Ends all blocks, isolations, holds, speed limits and pending bit flips.
  void heal();
  bool is_reachable(const std::string& source_host, const std::string& destination_host);

  // Returns both directions of every established connection that has an open end.
  [[nodiscard]] std::vector<StreamInfo> list_streams() const;
  // A held stream delivers nothing, also after its sender has closed it or died.
  void set_held(StreamId id, bool is_held);
  [[nodiscard]] bool is_held(StreamId id) const;
  // Damages the stream's next send, or the current one if the send observer calls it.
  // `bit_distance` counts back from its last bit, modulo its size.
  void flip_bit(StreamId id, size_t bit_distance) { flip_bits(id, {bit_distance}); }
  void flip_bits(StreamId id, std::vector<size_t> bit_distances);
  void cancel_bit_flips();
  // Each direction loses a random suffix. Both ends then get ECONNRESET.
  void reset_connection(StreamId id);
  // `observer` sees the bytes of every stream when they are sent, and may hold the stream.
  void set_send_observer(SendObserver observer) { send_observer_ = std::move(observer); }

  // For SimulatedReactor and Process.
  std::unique_ptr<Connection> connect(SimulatedReactor& reactor, const Endpoint& endpoint,
                                      StreamHandler& handler);
  Result<std::unique_ptr<Registration>> listen(SimulatedReactor& reactor, const Endpoint& endpoint,
                                               Reactor::AcceptCallback callback);
  void close_sockets(const SimulatedReactor& reactor);
  void set_powered(const std::string& host, bool is_powered);
  // For DatagramNetwork.
  Duration draw_datagram_delay(const std::string& source_host, const std::string& destination_host,
                               size_t size);

 private:
  struct Machine {
    std::string host;
    bool is_powered = true;
    bool is_isolated = false;
    Duration extra_delay{0};
    uint64_t bytes_per_second = 0;
    uint64_t ingress_bytes_per_second = 0;
    Timestamp ingress_idle_time{};
    std::map<std::string, int> block_counts;  // By destination host.
  };
  struct Listener;
  struct Socket;
  struct SocketPair;
  class ListenerRegistration;
  class SimulatedConnection;
  using SocketPointer = std::shared_ptr<Socket>;

  Machine& get_machine(const std::string& host);
  [[nodiscard]] static bool is_reachable(const Machine& source, const Machine& destination);
  [[nodiscard]] SocketPointer find_receiver(StreamId id) const;
  Duration draw_delay(const Machine& source, const Machine& destination);
  Duration draw_delay(const Socket& receiver);
  // Returns `arrival_time` of `size` bytes, delayed by the machines' speed limits.
  Timestamp apply_speed_limits(Timestamp arrival_time, const Machine& source, Machine& destination,
                               size_t size);
  void retry_blocked_sockets();

  void establish_connection(const SocketPointer& server);
  void request_send(const SocketPointer& sender);
  void send_output(const SocketPointer& sender);
  void enqueue_end(const SocketPointer& receiver, int error, bool loses_suffix);
  void append_end(const SocketPointer& receiver, int error);
  void schedule_delivery(const SocketPointer& receiver);
  void deliver_input(const SocketPointer& receiver);
  void close_socket(const SocketPointer& socket);

  World& world_;
  NetworkOptions options_;
  DatagramNetwork datagrams_{world_, *this};
  SendObserver send_observer_;
  std::map<std::string, Machine> machines_;
  std::map<Endpoint, std::shared_ptr<Listener>> listeners_;
  std::map<uint64_t, std::shared_ptr<SocketPair>> connections_;  // By StreamId / 2.
  std::vector<SocketPointer> blocked_sockets_;
  uint64_t next_connection_id_ = 1;
};

}  // namespace symblock::simulation
