// The NBD server of the host agent and of controllers. It exports volumes under their names.
#pragma once

#include <memory>

#include "base/request_metrics.hpp"
#include "base/result.hpp"
#include "frontend/front_end_options.hpp"
#include "io/reactor.hpp"
#include "map/map_store.hpp"

namespace symblock {

class ClusterAccess;

class NbdServer {
 public:
  // One reactor's share of the server, with its own session. Destroy it on the reactor's thread,
  // before the server.
  class Worker {
   public:
    virtual ~Worker() = default;
    // Serves a client. Negotiation waits until the worker has a session.
    virtual void accept(std::unique_ptr<Connection> connection) = 0;
    // Accepts clients from `endpoint`, which is a TCP address or a Unix socket.
    virtual Result<void> listen(const Endpoint& endpoint) = 0;
    // Whether the worker has an open session. Thread-safe.
    [[nodiscard]] virtual bool is_ready() const = 0;
    // Thread-safe.
    [[nodiscard]] virtual const RequestMetrics& get_metrics() const = 0;
    // Another protocol of the same thread and credential shares these two.
    virtual ClusterAccess& get_own_access() = 0;
    virtual RequestMetrics& get_shared_metrics() = 0;
  };

  // `store` may be empty, and outlives the server.
  NbdServer(MapStore& store, FrontEndOptions options);
  ~NbdServer();

  // Call it on the thread of `reactor`, once for each reactor that is to serve. Thread-safe.
  [[nodiscard]] std::unique_ptr<Worker> add_worker(Reactor& reactor);

  struct SharedState;

 private:
  std::unique_ptr<SharedState> state_;
};

}  // namespace symblock
