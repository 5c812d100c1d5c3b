// The identity, timeouts and limits of a server of a block protocol.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/request_metrics.hpp"
#include "base/result.hpp"
#include "client/client.hpp"
#include "io/reactor.hpp"
#include "map/map_store.hpp"
#include "shard/map_confirmation.hpp"

namespace symblock {

struct FrontEndOptions {
  uint64_t cluster_id = 0;
  std::vector<Endpoint> control_endpoints;  // Of any controllers.
  // Owns the server's sessions. Sessions that are still open under this name are closed before the
  // server serves, so no two running servers may share it.
  std::string owner_name;
  // In a controller, its node name: the sessions then close when that node is evicted.
  std::string owner_node_name;
  // If not 0, no session is opened until the map has admitted this incarnation of that node.
  uint64_t owner_incarnation = 0;
  // With a host's credential, owner_name is the host, and all clients have its grants.
  Credential credential;
  // The host that the clients at each IP address act as. Other TCP clients are refused, except at
  // loopback addresses if trusts_loopback is set. Those, and a Unix socket's clients, reach all
  // that `credential` does.
  std::map<std::string, std::string> client_hosts;
  bool trusts_loopback = true;
  // If set, it can still refuse a client that only trusts_loopback admits.
  std::function<Result<void>(const Endpoint& client)> check_loopback_client;

  Duration handshake_timeout = std::chrono::seconds(30);
  // After this time, a fetch of the map is repeated.
  Duration map_fetch_timeout = std::chrono::seconds(3);
  // While a request waits for memory, a connection is closed if its client has neither
  // finished sending a write nor read its replies for this long.
  Duration stall_timeout = std::chrono::seconds(30);
  // The waits of a new NBD connection's writes (frontend/connection_order.hpp): for a sibling's
  // client, for the fence of a closed session, and for a silent server, which then loses its
  // session.
  Duration sibling_client_timeout = std::chrono::seconds(2);
  Duration sibling_fence_timeout = std::chrono::seconds(4);
  Duration sibling_server_timeout = std::chrono::seconds(5);
  // The period of timeout checks, and of attempts to open a session.
  Duration check_interval = std::chrono::milliseconds(100);
  uint32_t max_connections = 1024;      // Per thread.
  uint32_t max_host_connections = 128;  // Per thread and host of client_hosts.
  // Memory for request data. A request that does not fit waits until memory is free.
  uint64_t max_connection_bytes = uint64_t{8} << 20;
  uint64_t max_thread_bytes = uint64_t{256} << 20;
  ClientOptions client;
  // If set, the server has no session, and so no connections, while its controller is isolated.
  const MapConfirmation* map_confirmation = nullptr;

  // One host's share of a thread's memory, if the server has several.
  [[nodiscard]] uint64_t get_max_host_bytes() const { return max_thread_bytes / 4; }
};

}  // namespace symblock
