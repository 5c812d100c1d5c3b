// Simulated UDP, on the machines and links of a Network.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "simulation/engine/process.hpp"

namespace symblock::simulation {

class Network;

struct DatagramOptions {
  double loss_probability = 0;
  double duplication_probability = 0;
  // A duplicate arrives up to this long after the original.
  Duration max_duplicate_delay = std::chrono::seconds(1);
  double damage_probability = 0;             // A flipped bit, or truncation.
  size_t max_size = 8972;                    // Larger datagrams are lost, so 0 blocks UDP.
  size_t max_buffer_size = size_t{8} << 20;  // Per socket.
};

struct Datagram {
  std::string source_host;
  DatagramAddress source;
  DatagramAddress destination;
  ByteVector bytes;
  const SimulatedReactor* sender = nullptr;
};

class DatagramNetwork {
 public:
  // Returns false to take the datagram off the network.
  using Filter = std::function<bool(const Datagram&)>;

  DatagramNetwork(World& world, Network& network) : world_(world), network_(network) {}

  DatagramOptions& get_options() { return options_; }
  // `filter` sees each datagram when it is sent.
  void set_filter(Filter filter) { filter_ = std::move(filter); }
  // Makes `datagram` arrive now, whatever the state of the links.
  void inject_datagram(const Datagram& datagram);
  [[nodiscard]] const std::string& get_host(const DatagramAddress& address) const;

  // For SimulatedReactor and Network.
  DatagramAddress make_address(const Endpoint& endpoint);
  Result<std::unique_ptr<DatagramSocket>> open_socket(SimulatedReactor& reactor,
                                                      DatagramAddress address, size_t buffer_size,
                                                      DatagramHandler& handler);
  void close_sockets(const SimulatedReactor& reactor);

 private:
  struct Socket;
  class SocketHandle;

  void close_socket(Socket& socket);
  void send_output(Socket& socket);
  void send_datagram(Datagram datagram);
  void schedule_arrival(Datagram datagram, Duration extra_delay);

  World& world_;
  Network& network_;
  DatagramOptions options_;
  Filter filter_;
  std::vector<std::string> hosts_;  // An IP address is an index.
  std::map<std::string, uint32_t> host_indexes_;
  std::map<DatagramAddress, std::shared_ptr<Socket>> sockets_;
};

}  // namespace symblock::simulation
