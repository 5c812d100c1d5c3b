#include "simulation/engine/network.hpp"

#include <array>
#include <cerrno>
#include <list>
#include <optional>
#include <utility>

#include "base/checksum.hpp"

namespace symblock::simulation {
namespace {

// The idle time and the probes of the product's TCP keepalive (io/sockets.cpp).
constexpr Duration kKeepaliveTimeout = std::chrono::seconds(30);

struct Segment {
  Timestamp arrival_time;
  ByteVector bytes;
  size_t delivered_size = 0;
  std::optional<int> close_error;  // Set for the end of the stream, which has no bytes.
};

}  // namespace

struct Network::Listener {
  std::shared_ptr<SimulatedReactor> reactor;
  Reactor::AcceptCallback callback;
  bool is_open = true;
};

// One end of a connection, with the stream that it receives.
struct Network::Socket {
  StreamId input_id = 0;
  Socket* peer = nullptr;
  Machine* machine = nullptr;
  Endpoint endpoint;
  std::shared_ptr<SimulatedReactor> reactor;  // Null at a server until the connection reaches it.
  StreamHandler* handler = nullptr;
  ByteVector output;
  size_t sent_output_size = 0;
  std::list<Segment> input;
  size_t input_size = 0;
  bool has_input_end = false;
  bool is_closed = false;
  bool is_held = false;
  bool is_input_paused = false;
  bool is_reset = false;             // The rest of the input is delivered even while it is paused.
  bool is_delivery_pending = false;  // In the world's queue, the reactor's, or blocked_sockets_.
  bool is_send_requested = false;
  std::vector<size_t> flipped_bit_distances;  // For the next segment of the input.

  [[nodiscard]] StreamInfo describe_input() const {
    return {input_id, peer->reactor.get(), reactor.get(), &machine->host};
  }
};

struct Network::SocketPair {
  std::array<Socket, 2> ends;  // The client, then the server.
};

class Network::ListenerRegistration final : public Registration {
 public:
  explicit ListenerRegistration(std::shared_ptr<Listener> listener)
      : listener_(std::move(listener)) {}
  ~ListenerRegistration() override { listener_->is_open = false; }

 private:
  std::shared_ptr<Listener> listener_;
};

class Network::SimulatedConnection final : public Connection {
 public:
  SimulatedConnection(Network& network, SocketPointer socket)
      : network_(network), socket_(std::move(socket)) {}
  ~SimulatedConnection() override {
    if (socket_ != nullptr) network_.close_socket(socket_);
  }

  std::byte* append_output(size_t size) override {
    ByteVector& output = socket_->output;
    output.resize(output.size() + size);
    has_new_output_ = true;
    network_.request_send(socket_);
    return output.data() + output.size() - size;
  }
  [[nodiscard]] size_t get_unsent_size() const override {
    return socket_->output.size() - socket_->sent_output_size;
  }
  size_t measure_undelivered_input() override {
    if (socket_->is_held) return 0;
    size_t size = 0;
    for (const Segment& segment : socket_->input) {
      if (segment.arrival_time > network_.world_.get_time()) break;
      size += segment.bytes.size() - segment.delivered_size;
    }
    return size;
  }
  // A simulated socket has no half-close, and poll_peer_check reports its close.
  bool poll_input_end() override { return false; }
  void start_peer_check() override { has_new_output_ = false; }
  PeerState poll_peer_check() override {
    const Socket& peer = *socket_->peer;
    if (!has_new_output_ || !is_reachable(*socket_->machine, *peer.machine) ||
        !is_reachable(*peer.machine, *socket_->machine)) {
      return PeerState::kUnconfirmed;
    }
    return peer.is_closed ? PeerState::kClosed : PeerState::kOpen;
  }
  void set_input_paused(bool is_paused) override {
    socket_->is_input_paused = is_paused;
    network_.schedule_delivery(socket_);
  }
  void set_handler(StreamHandler& handler) override { socket_->handler = &handler; }
  void transfer_to(Reactor& target, AcceptCallback callback) override {
    socket_->reactor = dynamic_cast<SimulatedReactor&>(target).shared_from_this();
    socket_->handler = nullptr;
    target.post([&network = network_, socket = std::move(socket_), callback = std::move(callback)] {
      callback(std::make_unique<SimulatedConnection>(network, socket));
    });
  }
  [[nodiscard]] Endpoint get_remote_endpoint() const override { return socket_->peer->endpoint; }

 private:
  Network& network_;
  SocketPointer socket_;
  bool has_new_output_ = false;  // Since start_peer_check.
};

Network::Machine& Network::get_machine(const std::string& host) {
  return machines_.try_emplace(host, Machine{host}).first->second;
}

bool Network::is_reachable(const Machine& source, const Machine& destination) {
  if (!destination.is_powered) return false;
  return &source == &destination || (!source.is_isolated && !destination.is_isolated &&
                                     !source.block_counts.contains(destination.host));
}

bool Network::is_reachable(const std::string& source_host, const std::string& destination_host) {
  return is_reachable(get_machine(source_host), get_machine(destination_host));
}

void Network::block(const std::string& source_host, const std::string& destination_host) {
  ++get_machine(source_host).block_counts[destination_host];
}

void Network::unblock(const std::string& source_host, const std::string& destination_host) {
  auto& block_counts = get_machine(source_host).block_counts;
  if (--block_counts[destination_host] <= 0) block_counts.erase(destination_host);
  retry_blocked_sockets();
}

void Network::set_isolated(const std::string& host, bool is_isolated) {
  get_machine(host).is_isolated = is_isolated;
  retry_blocked_sockets();
}

void Network::set_powered(const std::string& host, bool is_powered) {
  if (std::exchange(get_machine(host).is_powered, is_powered) != is_powered) {
    retry_blocked_sockets();
  }
}

void Network::set_link_speed(const std::string& host, Duration extra_delay,
                             uint64_t bytes_per_second) {
  Machine& machine = get_machine(host);
  machine.extra_delay = extra_delay;
  machine.bytes_per_second = bytes_per_second;
}

void Network::set_ingress_speed(const std::string& host, uint64_t bytes_per_second) {
  get_machine(host).ingress_bytes_per_second = bytes_per_second;
}

Duration Network::get_ingress_delay(const std::string& host) {
  return std::max(get_machine(host).ingress_idle_time - world_.get_time(), Duration::zero());
}

void Network::heal() {
  for (auto& [host, machine] : machines_) machine = Machine{host, machine.is_powered};
  for (const auto& [id, pair] : connections_) {
    for (Socket& socket : pair->ends) socket.is_held = false;
  }
  cancel_bit_flips();
  retry_blocked_sockets();
}

std::vector<StreamInfo> Network::list_streams() const {
  std::vector<StreamInfo> streams;
  for (const auto& [id, pair] : connections_) {
    if (pair->ends[1].reactor == nullptr) continue;
    for (const Socket& socket : pair->ends) streams.push_back(socket.describe_input());
  }
  return streams;
}

Network::SocketPointer Network::find_receiver(StreamId id) const {
  const auto entry = connections_.find(id / 2);
  if (entry == connections_.end()) return nullptr;
  return {entry->second, &entry->second->ends[id % 2]};
}

void Network::set_held(StreamId id, bool is_held) {
  if (const SocketPointer receiver = find_receiver(id)) receiver->is_held = is_held;
  if (!is_held) retry_blocked_sockets();
}

bool Network::is_held(StreamId id) const {
  const SocketPointer receiver = find_receiver(id);
  return receiver != nullptr && receiver->is_held;
}

void Network::flip_bits(StreamId id, std::vector<size_t> bit_distances) {
  if (const SocketPointer receiver = find_receiver(id))
    receiver->flipped_bit_distances = std::move(bit_distances);
}

void Network::cancel_bit_flips() {
  for (const auto& [id, pair] : connections_) {
    for (Socket& socket : pair->ends) socket.flipped_bit_distances.clear();
  }
}

void Network::reset_connection(StreamId id) {
  for (const StreamId direction : {id, id ^ 1}) {
    if (const SocketPointer receiver = find_receiver(direction)) {
      enqueue_end(receiver, ECONNRESET, true);
    }
  }
}

void Network::retry_blocked_sockets() {
  for (const SocketPointer& receiver : std::exchange(blocked_sockets_, {})) {
    const Duration delay = world_.get_random().draw_duration(options_.max_retransmission_delay / 64,
                                                             options_.max_retransmission_delay);
    world_.schedule(delay, [this, receiver] {
      if (receiver->reactor == nullptr) return establish_connection(receiver);
      receiver->is_delivery_pending = false;
      schedule_delivery(receiver);
    });
  }
}

Duration Network::draw_delay(const Machine& source, const Machine& destination) {
  Random& random = world_.get_random();
  const Duration delay =
      random.draw_chance(options_.long_delay_probability)
          ? random.draw_duration(options_.max_long_delay / 256, options_.max_long_delay)
          : random.draw_duration(options_.min_delay, options_.max_delay);
  return delay + source.extra_delay + destination.extra_delay;
}

Duration Network::draw_delay(const Socket& receiver) {
  return draw_delay(*receiver.peer->machine, *receiver.machine);
}

Timestamp Network::apply_speed_limits(Timestamp arrival_time, const Machine& source,
                                      Machine& destination, size_t size) {
  for (const uint64_t bytes_per_second : {source.bytes_per_second, destination.bytes_per_second}) {
    if (bytes_per_second != 0) arrival_time += Duration(size * std::nano::den / bytes_per_second);
  }
  if (destination.ingress_bytes_per_second == 0 || &destination == &source) return arrival_time;
  destination.ingress_idle_time =
      std::max(destination.ingress_idle_time, world_.get_time()) +
      Duration(size * std::nano::den / destination.ingress_bytes_per_second);
  return std::max(arrival_time, destination.ingress_idle_time);
}

Duration Network::draw_datagram_delay(const std::string& source_host,
                                      const std::string& destination_host, size_t size) {
  const Machine& source = get_machine(source_host);
  Machine& destination = get_machine(destination_host);
  const Timestamp now = world_.get_time();
  return apply_speed_limits(now + draw_delay(source, destination), source, destination, size) - now;
}

Result<std::unique_ptr<Registration>> Network::listen(SimulatedReactor& reactor,
                                                      const Endpoint& endpoint,
                                                      Reactor::AcceptCallback callback) {
  std::shared_ptr<Listener>& listener = listeners_[endpoint];
  if (listener != nullptr && listener->is_open) {
    return make_error(EADDRINUSE, "cannot listen on {}:{}: address in use", endpoint.host,
                      endpoint.port);
  }
  listener = std::make_shared<Listener>(Listener{reactor.shared_from_this(), std::move(callback)});
  return std::make_unique<ListenerRegistration>(listener);
}

std::unique_ptr<Connection> Network::connect(SimulatedReactor& reactor, const Endpoint& endpoint,
                                             StreamHandler& handler) {
  const uint64_t id = next_connection_id_++;
  const auto pair = std::make_shared<SocketPair>();
  auto& [client, server] = pair->ends;
  const Endpoint client_endpoint{reactor.get_host(), static_cast<uint16_t>(32768 + id % 32768)};
  client = {2 * id,
            &server,
            &get_machine(reactor.get_host()),
            client_endpoint,
            reactor.shared_from_this(),
            &handler};
  server = {2 * id + 1, &client, &get_machine(endpoint.host), endpoint};
  client.is_closed = reactor.is_stopped();
  if (!client.is_closed) {
    connections_[id] = pair;
    world_.schedule(draw_delay(server), [this, socket = SocketPointer(pair, &server)] {
      establish_connection(socket);
    });
  }
  return std::make_unique<SimulatedConnection>(*this, SocketPointer(pair, &client));
}

void Network::establish_connection(const SocketPointer& server) {
  const SocketPointer client(server, server->peer);
  if (client->is_closed) return close_socket(server);
  if (!is_reachable(*client->machine, *server->machine) ||
      !is_reachable(*server->machine, *client->machine)) {
    return blocked_sockets_.push_back(server);
  }
  const auto entry = listeners_.find(server->endpoint);
  if (entry == listeners_.end() || !entry->second->is_open) {
    enqueue_end(client, ECONNREFUSED, false);
    return close_socket(server);
  }
  server->reactor = entry->second->reactor;
  server->machine = &get_machine(server->reactor->get_host());
  server->reactor->post([this, server, listener = entry->second] {
    auto connection = std::make_unique<SimulatedConnection>(*this, server);
    if (listener->is_open) listener->callback(std::move(connection));
  });
  if (!client->output.empty()) request_send(client);
}

void Network::request_send(const SocketPointer& sender) {
  if (sender->is_closed || std::exchange(sender->is_send_requested, true)) return;
  sender->reactor->add_output_task([this, sender] { send_output(sender); });
}

void Network::send_output(const SocketPointer& sender) {
  sender->is_send_requested = false;
  const SocketPointer receiver(sender, sender->peer);
  if (sender->is_closed || receiver->reactor == nullptr || receiver->has_input_end) return;
  sender->handler->finish_output();
  const size_t free_size =
      options_.socket_buffer_size - std::min(options_.socket_buffer_size, receiver->input_size);
  const ByteSpan unsent = ByteSpan(sender->output).subspan(sender->sent_output_size);
  const ByteSpan bytes = unsent.first(std::min(unsent.size(), free_size));
  if (bytes.empty()) return;
  world_.add_to_hash(receiver->input_id << 32 | compute_checksum(bytes));
  if (send_observer_) send_observer_(receiver->describe_input(), bytes);

  Segment segment{world_.get_time() + draw_delay(*receiver)};
  if (!receiver->input.empty()) {
    segment.arrival_time = std::max(segment.arrival_time, receiver->input.back().arrival_time);
  }
  segment.arrival_time =
      apply_speed_limits(segment.arrival_time, *sender->machine, *receiver->machine, bytes.size());
  receiver->input_size += bytes.size();
  if (bytes.size() == sender->output.size()) {
    segment.bytes = std::exchange(sender->output, {});
  } else {
    segment.bytes.assign(bytes.begin(), bytes.end());
    sender->sent_output_size += bytes.size();
  }
  for (const size_t distance : std::exchange(receiver->flipped_bit_distances, {})) {
    const size_t bit_distance = distance % (8 * segment.bytes.size());
    segment.bytes[segment.bytes.size() - 1 - bit_distance / 8] ^=
        std::byte{0x80} >> bit_distance % 8;
  }
  receiver->input.push_back(std::move(segment));
  schedule_delivery(receiver);

  if (sender->sent_output_size < sender->output.size()) return;
  sender->output.clear();
  sender->sent_output_size = 0;
  sender->reactor->post([sender] {
    if (!sender->is_closed && sender->output.empty()) sender->handler->handle_drain();
  });
}

void Network::enqueue_end(const SocketPointer& receiver, int error, bool loses_suffix) {
  if (receiver->is_closed) return;
  if (error != 0 && receiver->peer->machine->is_powered) receiver->is_reset = true;
  if (receiver->has_input_end) return schedule_delivery(receiver);
  if (loses_suffix) {
    const bool loses_all = receiver->is_held && options_.does_reset_drop_held_input;
    size_t kept_size =
        loses_all ? 0 : world_.get_random().draw_between(size_t{0}, receiver->input_size);
    receiver->input_size = kept_size;
    for (Segment& segment : receiver->input) {
      const size_t size = std::min(kept_size, segment.bytes.size() - segment.delivered_size);
      segment.bytes.resize(segment.delivered_size + size);
      kept_size -= size;
    }
  }
  // A machine without power sends no end of stream.
  if (!receiver->peer->machine->is_powered) {
    return world_.schedule(kKeepaliveTimeout, [this, receiver] {
      if (receiver->is_closed || receiver->has_input_end) return;
      append_end(receiver, ETIMEDOUT);
    });
  }
  append_end(receiver, error);
}

void Network::append_end(const SocketPointer& receiver, int error) {
  receiver->has_input_end = true;
  receiver->input.push_back({world_.get_time() + draw_delay(*receiver), {}, 0, error});
  schedule_delivery(receiver);
}

void Network::schedule_delivery(const SocketPointer& receiver) {
  if (receiver->is_delivery_pending || receiver->input.empty()) return;
  if (receiver->is_input_paused && !receiver->is_closed && !receiver->is_reset) return;
  receiver->is_delivery_pending = true;
  const Duration delay = receiver->input.front().arrival_time - world_.get_time();
  if (delay > Duration::zero()) {
    return world_.schedule(delay, [this, receiver] {
      receiver->is_delivery_pending = false;
      schedule_delivery(receiver);
    });
  }
  if (receiver->is_held || !is_reachable(*receiver->peer->machine, *receiver->machine)) {
    return blocked_sockets_.push_back(receiver);
  }
  if (!receiver->is_closed) {
    return receiver->reactor->post([this, receiver] { deliver_input(receiver); });
  }
  receiver->is_delivery_pending = false;
  receiver->input.clear();
  receiver->input_size = 0;
  enqueue_end(SocketPointer(receiver, receiver->peer), ECONNRESET, false);
}

void Network::deliver_input(const SocketPointer& receiver) {
  receiver->is_delivery_pending = false;
  if (receiver->is_closed) return;
  SYMBLOCK_CHECK(receiver->handler != nullptr);
  Segment segment = std::move(receiver->input.front());
  receiver->input.pop_front();
  if (segment.close_error) {
    close_socket(receiver);
    return receiver->handler->handle_close(*segment.close_error);
  }
  ByteSpan bytes = ByteSpan(segment.bytes).subspan(segment.delivered_size);
  ByteVector prefix;
  if (bytes.size() > 1 && world_.get_random().draw_chance(options_.cut_probability)) {
    bytes = bytes.first(world_.get_random().draw_logarithmic(size_t{1}, bytes.size() - 1));
    prefix.assign(bytes.begin(), bytes.end());
    bytes = prefix;
    segment.delivered_size += bytes.size();
    receiver->input.push_front(std::move(segment));
  }
  receiver->input_size -= bytes.size();
  if (!bytes.empty()) receiver->handler->handle_input(bytes);
  if (!receiver->peer->output.empty()) request_send(SocketPointer(receiver, receiver->peer));
  schedule_delivery(receiver);
}

void Network::close_socket(const SocketPointer& socket) {
  if (std::exchange(socket->is_closed, true)) return;
  socket->input.clear();
  socket->input_size = 0;
  socket->is_delivery_pending = false;
  const SocketPointer peer(socket, socket->peer);
  if (peer->is_closed) {
    connections_.erase(socket->input_id / 2);
  } else if (peer->reactor != nullptr) {
    const bool is_reset = !socket->machine->is_powered ||
                          world_.get_random().draw_chance(options_.reset_on_close_probability);
    enqueue_end(peer, is_reset ? ECONNRESET : 0, is_reset);
    // The peer may be waiting for buffer space. What it sends next provokes a reset.
    if (!peer->output.empty()) request_send(peer);
  }
}

void Network::close_sockets(const SimulatedReactor& reactor) {
  datagrams_.close_sockets(reactor);
  for (const auto& [endpoint, listener] : listeners_) {
    if (listener->reactor.get() == &reactor) listener->is_open = false;
  }
  std::vector<SocketPointer> sockets;
  for (const auto& [id, pair] : connections_) {
    for (Socket& socket : pair->ends) {
      if (socket.reactor.get() == &reactor) sockets.emplace_back(pair, &socket);
    }
  }
  for (const SocketPointer& socket : sockets) close_socket(socket);
}

}  // namespace symblock::simulation
