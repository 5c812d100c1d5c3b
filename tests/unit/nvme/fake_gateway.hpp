// A gateway on a fake cluster, which grants two volumes to the host "nqn.host" at 127.0.0.1.
#pragma once

#include "map/host_transitions.hpp"
#include "nvme/gateway.hpp"
#include "simulation/engine/process.hpp"
#include "unit/client/fake_cluster.hpp"

namespace symblock::nvme {

struct FakeGateway {
  // The namespace IDs, which are also the volume IDs.
  static constexpr uint32_t kFirstId = 1;
  static constexpr uint32_t kSecondId = 2;

  explicit FakeGateway(uint64_t volume_size, MapConfirmation* confirmation = nullptr)
      : map_confirmation(confirmation) {
    cluster.create_volume("first", volume_size);
    cluster.create_volume("second", volume_size);
    edit_map([](MapEditor& editor) {
      Node node = *editor.get_map().find_node(1);
      node.nvme_endpoint = {"127.0.0.1", 4420};
      node.nvme_first_controller_id = 1;
      editor.put_node(node);
      SYMBLOCK_CHECK(create_host(editor, "host", {"nqn.host", {"127.0.0.1"}}) &&
                     create_host(editor, "secure", {"nqn.secure"}) &&
                     grant_volumes(editor, "host", std::vector<std::string>{"first", "second"},
                                   GrantMode::kExclusive));
    });
  }

  void edit_map(const std::function<void(MapEditor&)>& edit) {
    cluster.edit_map([&](MapEditor& editor) {
      edit(editor);
      assign_namespace_ids(editor);
    });
    cluster.copy_map(store);
    world.run_for(std::chrono::milliseconds(10));
  }

  const Endpoint endpoint{"gateway", 4420};
  simulation::World world;
  fake::Cluster cluster{world, 1};
  simulation::Process process{world, endpoint.host};
  Reactor& reactor = process.add_reactor();
  MapStore store;
  MapConfirmation* const map_confirmation;
  Gateway gateway{reactor,
                  store,
                  {.front_end = {.cluster_id = fake::kClusterId,
                                 .control_endpoints = cluster.get_control_endpoints(),
                                 .owner_name = "gateway",
                                 .owner_node_name = "controller-1",
                                 .owner_incarnation = 1},
                   .map_confirmation = map_confirmation}};
  std::unique_ptr<Registration> listener =
      reactor.listen(endpoint, std::bind_front(&Gateway::accept_connection, &gateway)).value();
  simulation::Process host_process{world, "127.0.0.1"};
  Reactor& host_reactor = host_process.add_reactor();
};

}  // namespace symblock::nvme
