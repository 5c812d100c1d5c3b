// How one thread's hosts reach the volumes.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/result.hpp"
#include "bench/request_source.hpp"
#include "client/block_request.hpp"
#include "map/map_store.hpp"
#include "wire/messenger.hpp"

namespace symblock::bench {

// Used by one thread, which need not be the one that created it.
class Transport {
 public:
  virtual ~Transport() = default;
  // Sends a read, a write or a flush from the plan's host, and returns that host's session, or 0 if
  // the server owns it. On failure the request has no effect and does not complete.
  virtual Result<SessionId> submit(BlockRequest& request, const RequestPlan& plan) = 0;
  // Sends what was submitted, waits up to `timeout` for responses and runs their handlers.
  virtual void poll(Duration timeout) = 0;
  // Returns the number of operations that the hosts have sent again.
  [[nodiscard]] virtual uint64_t count_retries() const { return 0; }
};

// Each session is a host with its own connection to every shard.
Result<std::unique_ptr<Transport>> create_library_transport(MapStore& store,
                                                            const Identity& identity,
                                                            std::span<const SessionId> session_ids);

// Has one connection per volume. Connections are spread over `server_uris`, starting at
// `first_server_index`, and one that breaks fails its requests and moves to the next server.
Result<std::unique_ptr<Transport>> create_nbd_transport(std::vector<std::string> server_uris,
                                                        std::span<const std::string> volume_names,
                                                        size_t first_server_index);

// Has one vhost-user-blk connection per volume, to its socket in `directory`. One that breaks keeps
// its requests and connects again.
Result<std::unique_ptr<Transport>> create_vhost_transport(
    const std::string& directory, std::span<const std::string> volume_names);

// Acts as `host`, with one path to each controller that serves NVMe, and uses them in turn. A path
// that breaks fails its requests and connects again.
Result<std::unique_ptr<Transport>> create_nvme_transport(const ClusterMap& map, const Host& host);

}  // namespace symblock::bench
