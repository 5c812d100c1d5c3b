// The product's NBD and NVMe/TCP servers, each in a simulated process.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "admin/admin_client.hpp"
#include "nbd/nbd_server.hpp"
#include "nvme/gateway.hpp"
#include "simulation/cluster/environment.hpp"

namespace symblock::simulation {

// An agent whose thread i listens on port i + 1.
struct NbdAgent {
  static constexpr uint16_t kThreadCount = 2;

  NbdAgent(Environment& environment, const std::string& name)
      : process(environment.world, name),
        server(store, {.cluster_id = kClusterId,
                       .control_endpoints = environment.controller_endpoints,
                       .owner_name = name,
                       .credential = kNodeCredential,
                       .max_connection_bytes = 16 * kBlockSize,
                       .client = environment.options.client}) {
    for (uint16_t port = 1; port <= kThreadCount; ++port) {
      workers.push_back(server.add_worker(process.add_reactor()));
      SYMBLOCK_CHECK(workers.back()->listen({name, port}));
    }
  }
  ~NbdAgent() { process.kill(); }

  Process process;
  MapStore store;
  NbdServer server;
  std::vector<std::unique_ptr<NbdServer::Worker>> workers;
};

// It has a process of its own, so that its pause leaves the shards of `owner` running.
struct SimulatedGateway {
  // The gateways share a lease like the threads of one controller.
  static constexpr uint16_t kMaxCount = 2;

  static Endpoint get_endpoint(size_t index) { return {fmt::format("gateway-{}", index), 4420}; }

  SimulatedGateway(Environment& environment, const Node& owner, uint16_t index)
      : endpoint(get_endpoint(index)),
        process(environment.world, endpoint.host),
        reactor(process.add_reactor()),
        map_client(reactor, store,
                   {.cluster_id = kClusterId, .name = endpoint.host, .credential = kNodeCredential},
                   {.endpoints = environment.controller_endpoints}),
        gateway(reactor, store,
                {.front_end = {.cluster_id = kClusterId,
                               .control_endpoints = environment.controller_endpoints,
                               .owner_name = endpoint.host,
                               .owner_node_name = owner.name,
                               .owner_incarnation = owner.incarnation,
                               .credential = kNodeCredential,
                               .client = environment.options.client},
                 .thread_index = index,
                 .thread_count = kMaxCount}),
        listener(
            reactor.listen(endpoint, std::bind_front(&nvme::Gateway::accept_connection, &gateway))
                .value()) {
    map_client.submit({.operation = AdminOperation::kFetchMap}, AdminClient::kNoTimeout,
                      [this](const auto&) { map_client.stay_connected(); });
  }
  ~SimulatedGateway() { process.kill(); }

  const Endpoint endpoint;
  Process process;
  SimulatedReactor& reactor;
  MapStore store;
  AdminClient map_client;
  nvme::Gateway gateway;
  std::unique_ptr<Registration> listener;
};

}  // namespace symblock::simulation
