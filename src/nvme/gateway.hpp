// One thread's share of a controller's NVMe service: a target, and a session for each of its hosts.
#pragma once

#include <list>
#include <map>
#include <optional>
#include <unordered_map>

#include "nvme/io_executor.hpp"
#include "nvme/target.hpp"

namespace symblock::nvme {

struct GatewayOptions {
  // owner_node_name and owner_incarnation name the controller. Nobody else may use owner_name.
  FrontEndOptions front_end;
  // The threads divide the controller's lease of IDs.
  uint16_t thread_index = 0;
  uint16_t thread_count = 1;
  // If null, the map counts as confirmed. It is not the one of `front_end`, because a host keeps
  // its session while the controller is isolated, and so returns without etcd.
  MapConfirmation* map_confirmation = nullptr;
};

class Gateway {
 public:
  // `store` may be empty, and outlives the gateway.
  Gateway(Reactor& reactor, MapStore& store, GatewayOptions options);

  // Closes the connection until the map has admitted the controller.
  void accept_connection(std::unique_ptr<Connection> connection);
  // Thread-safe.
  [[nodiscard]] const RequestMetrics& get_metrics() const { return metrics_; }

 private:
  // It outlasts the host's connections, so that the host reconnects without etcd.
  struct HostEntry {
    HostEntry(Gateway& gateway, const std::string& host_name);

    HostMemory memory;
    std::list<IoExecutor> executors;
    ClusterAccess cluster;  // Destroyed before the executors, whose requests it refers to.
  };

  [[nodiscard]] const Node* find_own_node() const;
  void handle_map();
  void handle_tick();
  void resume_executors();
  std::function<bool()> request_confirmation();
  Result<HostView> find_host(const std::string& host_nqn, const std::string& address);
  IoHandler* open_io(const HostView& view, IoHandler::Callbacks callbacks);

  Reactor& reactor_;
  MapStore& store_;
  const GatewayOptions options_;
  // The admission of a controller's process closes the sessions of its predecessor.
  ClusterAccess::Startup startup_{.is_claimed = true, .is_complete = true};
  RequestMetrics metrics_;
  RequestPool pool_;
  IoExecutor::WaitingList waiting_executors_;
  MapPointer map_;                                    // That of all views.
  std::unordered_map<std::string, HostId> host_ids_;  // Of map_, by NQN.
  std::map<std::string, HostEntry> hosts_;            // By name.
  std::optional<Target> target_;
  bool is_isolated_ = false;
  bool has_reported_missing_lease_ = false;
  std::unique_ptr<Registration> map_subscription_;
  std::unique_ptr<Registration> batch_hook_;
  std::unique_ptr<Registration> timer_;
};

}  // namespace symblock::nvme
