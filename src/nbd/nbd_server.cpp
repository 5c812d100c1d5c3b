#include "nbd/nbd_server.hpp"

#include <spdlog/spdlog.h>

#include <list>
#include <utility>

#include "nbd/cluster_access.hpp"
#include "nbd/nbd_connection.hpp"

namespace symblock {

struct NbdServer::SharedState {
  MapStore& store;
  const NbdOptions options;
  nbd::ClusterAccess::Startup startup;
  nbd::WriteOrder::Registry write_orders;
};

namespace {

class ThreadWorker final : public NbdServer::Worker {
 public:
  ThreadWorker(Reactor& reactor, NbdServer::SharedState& state)
      : pool_(state.options.max_connection_bytes, state.options.max_thread_bytes),
        cluster_(
            reactor, state.store, state.options, state.startup,
            [this] { connections_.remove_if(std::mem_fn(&nbd::NbdConnection::is_transmitting)); }),
        context_{reactor,  state.store, state.options,        state.write_orders,
                 cluster_, pool_,       waiting_connections_, metrics_},
        batch_hook_(reactor.add_batch_hook([this] { resume_connections(); })),
        timer_(reactor.add_timer(state.options.check_interval, [this] { handle_tick(); })) {
    cluster_.maintain_session();
  }

  void accept(std::unique_ptr<Connection> connection) override {
    if (connections_.size() >= context_.options.max_connections) {
      connections_.remove_if(std::mem_fn(&nbd::NbdConnection::is_finished));
    }
    if (connections_.size() < context_.options.max_connections) {
      connections_.emplace_back(context_, std::move(connection));
    } else {
      ++refused_count_;
    }
  }

  Result<void> listen(const Endpoint& endpoint) override {
    auto listener = context_.reactor.listen(
        endpoint,
        [this](std::unique_ptr<Connection> connection) { accept(std::move(connection)); });
    if (!listener) return tl::unexpected(listener.error());
    listeners_.push_back(std::move(*listener));
    return {};
  }

  [[nodiscard]] bool is_ready() const override { return cluster_.has_session(); }
  [[nodiscard]] const RequestMetrics& get_metrics() const override { return metrics_; }

 private:
  void resume_connections() {
    // A connection can remove itself from the list, but no other.
    for (auto next = waiting_connections_.begin(); next != waiting_connections_.end();) {
      (next++)->resume();
    }
  }

  void handle_tick() {
    cluster_.maintain_session();
    for (nbd::NbdConnection& connection : connections_) connection.check_timeouts();
    connections_.remove_if(std::mem_fn(&nbd::NbdConnection::is_finished));
    if (refused_count_ != 0) {
      spdlog::warn("refused {} NBD connections: a thread serves at most {}",
                   std::exchange(refused_count_, 0), context_.options.max_connections);
    }
  }

  RequestMetrics metrics_;
  nbd::RequestPool pool_;
  nbd::WaitingList waiting_connections_;
  std::list<nbd::NbdConnection> connections_;
  nbd::ClusterAccess cluster_;  // Destroyed before the connections, whose requests it refers to.
  const nbd::ThreadContext context_;
  uint64_t refused_count_ = 0;
  std::unique_ptr<Registration> batch_hook_;
  std::unique_ptr<Registration> timer_;
  std::vector<std::unique_ptr<Registration>> listeners_;
};

}  // namespace

NbdServer::NbdServer(MapStore& store, NbdOptions options)
    : state_(std::make_unique<SharedState>(store, std::move(options))) {}

NbdServer::~NbdServer() = default;

std::unique_ptr<NbdServer::Worker> NbdServer::add_worker(Reactor& reactor) {
  return std::make_unique<ThreadWorker>(reactor, *state_);
}

}  // namespace symblock
