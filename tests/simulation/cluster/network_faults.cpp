// Faults of the network and of the map database.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "simulation/cluster/fault_injector.hpp"

namespace symblock::simulation {

FaultInjector::Undo FaultInjector::isolate_machine() {
  const std::string host = draw_node().get_host();
  spdlog::info("isolate {}", host);
  network_.set_isolated(host, true);
  return [this, host] { network_.set_isolated(host, false); };
}

FaultInjector::Undo FaultInjector::block_links(const std::vector<std::string>& sources,
                                               const std::vector<std::string>& destinations) {
  const bool is_two_way = random_.draw_chance(0.6);
  spdlog::info("block {} {} {}", fmt::join(sources, " "), is_two_way ? "<->" : "->",
               fmt::join(destinations, " "));
  const auto apply = [=, this](void (Network::*change)(const std::string&, const std::string&)) {
    for (const std::string& source : sources) {
      for (const std::string& destination : destinations) {
        (network_.*change)(source, destination);
        if (is_two_way) (network_.*change)(destination, source);
      }
    }
  };
  apply(&Network::block);
  return [apply] { apply(&Network::unblock); };
}

FaultInjector::Undo FaultInjector::block_link() {
  std::string source = draw_host();
  std::string destination =
      random_.draw_chance(0.1) ? MemoryDatabase::kHost : draw_node().get_host();
  if (random_.draw_chance(0.5)) std::swap(source, destination);
  return block_links({source}, {destination});
}

FaultInjector::Undo FaultInjector::split_network() {
  std::set<std::string> hosts{MemoryDatabase::kHost};
  for (const SimulatedNode& node : cluster_.get_nodes()) hosts.insert(node.get_host());
  for (const SimulatedHost& host : cluster_.get_hosts()) hosts.insert(host.get_name());
  // Machines on neither side reach both.
  const double unaffected_probability = random_.draw_value({0.0, 0.3});
  std::array<std::vector<std::string>, 2> sides;
  for (const std::string& host : hosts) {
    if (!random_.draw_chance(unaffected_probability)) random_.draw_element(sides).push_back(host);
  }
  return block_links(sides[0], sides[1]);
}

FaultInjector::Undo FaultInjector::reset_connections() {
  return reset_host_connections(draw_host());
}

FaultInjector::Undo FaultInjector::reset_host_connections(const std::string& host) {
  const double probability = random_.draw_value({0.1, 0.5, 1.0});
  for (const StreamInfo& stream : network_.list_streams()) {
    if (stream.source->get_host() != host || !random_.draw_chance(probability)) continue;
    spdlog::info("reset stream {} from {} to {}", stream.id, stream.source->get_name(),
                 stream.destination->get_name());
    network_.reset_connection(stream.id);
  }
  return nullptr;
}

FaultInjector::Undo FaultInjector::hold_stream() {
  const std::string host = draw_host();
  const double probability = random_.draw_value({0.1, 0.3});
  std::vector<StreamId> held_ids;
  for (const StreamInfo& stream : network_.list_streams()) {
    if (stream.source->get_host() != host || !random_.draw_chance(probability)) continue;
    spdlog::info("hold stream {} from {} to {}", stream.id, stream.source->get_name(),
                 stream.destination->get_name());
    network_.set_held(stream.id, true);
    held_ids.push_back(stream.id);
  }
  return [this, held_ids] {
    for (const StreamId id : held_ids) network_.set_held(id, false);
  };
}

FaultInjector::Undo FaultInjector::flip_link_bits() {
  const std::string host = draw_host();
  const double probability = random_.draw_value({0.1, 0.5, 1.0});
  for (const StreamInfo& stream : network_.list_streams()) {
    if (stream.source->get_host() != host || !random_.draw_chance(probability)) continue;
    spdlog::info("flip a bit of stream {} from {} to {}", stream.id, stream.source->get_name(),
                 stream.destination->get_name());
    network_.flip_bit(stream.id, random_.draw_bits());
  }
  workload_.submit_burst();
  return nullptr;
}

FaultInjector::Undo FaultInjector::slow_down_link() {
  const std::string host = draw_host();
  const Duration delay = random_.draw_duration(100us, kFailureTimeout / 2);
  const auto bytes_per_second = random_.draw_value<uint64_t>({0, 1 << 20, 20 << 20});
  spdlog::info("link of {}: delay {} ns, {} bytes/s", host, delay.count(), bytes_per_second);
  network_.set_link_speed(host, delay, bytes_per_second);
  return [this, host] { network_.set_link_speed(host, Duration(0), 0); };
}

FaultInjector::Undo FaultInjector::limit_datagram_size() {
  DatagramOptions& options = network_.get_datagrams().get_options();
  options.max_size = random_.draw_value<size_t>({0, 512, 1472});
  spdlog::info("drop datagrams of more than {} bytes", options.max_size);
  return [this, &options] { options = cluster_.get_environment().options.datagrams; };
}

FaultInjector::Undo FaultInjector::stop_database() {
  network_.set_isolated(MemoryDatabase::kHost, true);
  return [this] { network_.set_isolated(MemoryDatabase::kHost, false); };
}

}  // namespace symblock::simulation
