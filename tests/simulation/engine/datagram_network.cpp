#include "simulation/engine/datagram_network.hpp"

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/checksum.hpp"
#include "simulation/engine/network.hpp"

namespace symblock::simulation {
namespace {

constexpr uint16_t kFirstEphemeralPort = 32768;

}  // namespace

struct DatagramNetwork::Socket {
  std::shared_ptr<SimulatedReactor> reactor;
  DatagramHandler* handler = nullptr;  // Null once the socket is closed.
  DatagramAddress address;
  size_t buffer_size = 0;
  size_t input_size = 0;
  std::vector<Datagram> output;
  bool is_output_requested = false;
  bool is_send_scheduled = false;
};

class DatagramNetwork::SocketHandle final : public DatagramSocket {
 public:
  SocketHandle(DatagramNetwork& network, std::shared_ptr<Socket> socket)
      : network_(network), socket_(std::move(socket)) {}
  ~SocketHandle() override { network_.close_socket(*socket_); }

  std::byte* append_datagram(const DatagramAddress& destination, size_t size) override {
    socket_->output.push_back({socket_->reactor->get_host(), socket_->address, destination,
                               ByteVector(size), socket_->reactor.get()});
    schedule_send();
    return socket_->output.back().bytes.data();
  }
  void request_output() override {
    socket_->is_output_requested = true;
    schedule_send();
  }
  [[nodiscard]] size_t get_buffer_size() const override { return socket_->buffer_size; }
  [[nodiscard]] bool has_backlog() const override { return socket_->input_size != 0; }

 private:
  void schedule_send() {
    if (std::exchange(socket_->is_send_scheduled, true)) return;
    socket_->reactor->add_output_task(
        [&network = network_, socket = socket_] { network.send_output(*socket); });
  }

  DatagramNetwork& network_;
  std::shared_ptr<Socket> socket_;
};

DatagramAddress DatagramNetwork::make_address(const Endpoint& endpoint) {
  const auto [entry, is_new] = host_indexes_.emplace(endpoint.host, hosts_.size());
  if (is_new) hosts_.push_back(endpoint.host);
  DatagramAddress address{.port = endpoint.port};
  store_value(address.ip.data(), entry->second);
  return address;
}

const std::string& DatagramNetwork::get_host(const DatagramAddress& address) const {
  return hosts_.at(load_value<uint32_t>(address.ip.data()));
}

Result<std::unique_ptr<DatagramSocket>> DatagramNetwork::open_socket(SimulatedReactor& reactor,
                                                                     DatagramAddress address,
                                                                     size_t buffer_size,
                                                                     DatagramHandler& handler) {
  if (address.port == 0) {
    // The lowest free port, so that a new process gets the late datagrams of its predecessor.
    address = make_address({reactor.get_host(), kFirstEphemeralPort});
    while (sockets_.contains(address)) ++address.port;
  } else if (sockets_.contains(address)) {
    return make_error(EADDRINUSE, "UDP port {} is in use", address.port);
  }
  const auto socket =
      std::make_shared<Socket>(Socket{reactor.shared_from_this(), nullptr, address,
                                      std::min(buffer_size, options_.max_buffer_size)});
  if (!reactor.is_stopped()) {
    socket->handler = &handler;
    sockets_[address] = socket;
  }
  return std::make_unique<SocketHandle>(*this, socket);
}

void DatagramNetwork::close_socket(Socket& socket) {
  const DatagramAddress address = socket.address;
  if (std::exchange(socket.handler, nullptr) != nullptr) sockets_.erase(address);
}

void DatagramNetwork::close_sockets(const SimulatedReactor& reactor) {
  for (auto entry = sockets_.begin(); entry != sockets_.end();) {
    Socket& socket = *(entry++)->second;
    if (socket.reactor.get() == &reactor) close_socket(socket);
  }
}

void DatagramNetwork::send_output(Socket& socket) {
  if (socket.handler == nullptr) return;
  if (std::exchange(socket.is_output_requested, false)) socket.handler->produce_output();
  socket.is_send_scheduled = false;
  for (Datagram& datagram : std::exchange(socket.output, {})) send_datagram(std::move(datagram));
}

void DatagramNetwork::send_datagram(Datagram datagram) {
  world_.add_to_hash(compute_checksum(datagram.bytes));
  if (datagram.bytes.size() > options_.max_size || (filter_ && !filter_(datagram))) return;
  Random& random = world_.get_random();
  if (random.draw_chance(options_.duplication_probability)) {
    schedule_arrival(
        datagram, random.draw_duration(std::chrono::microseconds(1), options_.max_duplicate_delay));
  }
  if (random.draw_chance(options_.loss_probability)) return;
  if (random.draw_chance(options_.damage_probability)) {
    const size_t index = random.draw_logarithmic(size_t{1}, datagram.bytes.size()) - 1;
    if (random.draw_chance(0.25)) {
      datagram.bytes.resize(index);
    } else {
      datagram.bytes[index] ^= std::byte{1} << random.draw_between(0, 7);
    }
  }
  schedule_arrival(std::move(datagram), Duration::zero());
}

// Each datagram has its own delay, which reorders them.
void DatagramNetwork::schedule_arrival(Datagram datagram, Duration extra_delay) {
  const auto entry = sockets_.find(datagram.destination);
  std::string host =
      entry != sockets_.end() ? entry->second->reactor->get_host() : get_host(datagram.destination);
  const Duration delay =
      network_.draw_datagram_delay(datagram.source_host, host, datagram.bytes.size());
  world_.schedule(delay + extra_delay,
                  [this, host = std::move(host), datagram = std::move(datagram)] {
                    if (network_.is_reachable(datagram.source_host, host))
                      inject_datagram(datagram);
                  });
}

void DatagramNetwork::inject_datagram(const Datagram& datagram) {
  const auto entry = sockets_.find(datagram.destination);
  if (entry == sockets_.end()) return;
  const std::shared_ptr<Socket>& socket = entry->second;
  if (socket->input_size >= socket->buffer_size) return;
  socket->input_size += datagram.bytes.size();
  socket->reactor->post([socket, source = datagram.source, bytes = datagram.bytes] {
    socket->input_size -= bytes.size();
    if (socket->handler != nullptr) socket->handler->handle_datagram(source, bytes);
  });
}

}  // namespace symblock::simulation
