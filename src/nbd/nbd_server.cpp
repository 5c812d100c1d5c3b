#include "nbd/nbd_server.hpp"

#include <spdlog/spdlog.h>

#include <list>
#include <utility>

#include "frontend/cluster_access.hpp"
#include "map/map_check.hpp"
#include "nbd/nbd_connection.hpp"

namespace symblock {

struct NbdServer::SharedState {
  SharedState(MapStore& map_store, FrontEndOptions server_options)
      : store(map_store), options(std::move(server_options)) {
    if (options.credential.role == CredentialRole::kHost) own_host_name = options.owner_name;
    startups.try_emplace(own_host_name);
    for (const auto& [address, host_name] : options.client_hosts) startups.try_emplace(host_name);
  }

  MapStore& store;
  const FrontEndOptions options;
  std::string own_host_name;  // Empty if the server's credential reaches every volume.
  std::map<std::string, ClusterAccess::Startup> startups;  // By host.
};

namespace {

// Per thread and tick, so that a client cannot flood the log.
constexpr size_t kMaxLoggedReasonCount = 64;

// The clients that act as one host. They have their own session, so a fence affects only them.
struct ClientGroup {
  ClientGroup(Reactor& reactor, NbdServer::SharedState& state, const std::string& host_name,
              RequestPool& pool, nbd::WaitingList& waiting_connections, RequestMetrics& metrics,
              std::function<void(std::string)> record_refusal)
      : budget(state.options.get_max_host_bytes()),
        cluster(reactor, state.store, state.options, host_name, state.startups.at(host_name),
                metrics,
                [this] {
                  connections.remove_if(std::mem_fn(&nbd::NbdConnection::is_bound_to_session));
                }),
        context{reactor,
                state.store,
                state.options,

                cluster,
                pool,
                host_name == state.own_host_name ? nullptr : &budget,
                waiting_connections,
                metrics,
                std::move(record_refusal)} {
    cluster.handle_tick();
  }

  void remove_finished() { connections.remove_if(std::mem_fn(&nbd::NbdConnection::is_finished)); }

  FrontEndMemoryBudget budget;
  std::list<nbd::NbdConnection> connections;
  ClusterAccess cluster;  // Destroyed before the connections, whose requests it refers to.
  const nbd::ThreadContext context;
};

class ThreadWorker final : public NbdServer::Worker {
 public:
  ThreadWorker(Reactor& reactor, NbdServer::SharedState& state)
      : reactor_(reactor),
        state_(state),
        pool_([] { return std::make_unique<nbd::Request>(); }, state.options.max_connection_bytes,
              state.options.max_thread_bytes),
        own_group_(get_group(state.own_host_name)),
        batch_hook_(reactor.add_batch_hook([this] { resume_connections(); })),
        timer_(reactor.add_timer(state.options.check_interval, [this] { handle_tick(); })) {}

  void accept(std::unique_ptr<Connection> connection) override {
    const Result<ClientGroup*> admission = admit_client(connection->get_remote_endpoint());
    if (!admission && admission.error().code == ECONNRESET) return;
    if (!admission) return record_refusal(admission.error().message);
    ClientGroup* group = *admission;
    const uint32_t limit =
        group == &own_group_ ? state_.options.max_connections : state_.options.max_host_connections;
    if (group->connections.size() >= limit) group->remove_finished();
    if (group->connections.size() >= limit) {
      return record_refusal(fmt::format("a thread serves at most {} per host", limit));
    }
    group->connections.emplace_back(group->context, std::move(connection));
  }

  Result<void> listen(const Endpoint& endpoint) override {
    auto listener = reactor_.listen(endpoint, [this](std::unique_ptr<Connection> connection) {
      accept(std::move(connection));
    });
    if (!listener) return tl::unexpected(listener.error());
    listeners_.push_back(std::move(*listener));
    return {};
  }

  [[nodiscard]] bool is_ready() const override { return own_group_.cluster.has_session(); }
  [[nodiscard]] const RequestMetrics& get_metrics() const override { return metrics_; }
  ClusterAccess& get_own_access() override { return own_group_.cluster; }
  RequestMetrics& get_shared_metrics() override { return metrics_; }

 private:
  void resume_connections() {
    // A connection can remove itself from the list, but no other.
    for (auto next = waiting_connections_.begin(); next != waiting_connections_.end();) {
      (next++)->resume();
    }
  }

  ClientGroup& get_group(const std::string& host_name) {
    return groups_
        .try_emplace(host_name, reactor_, state_, host_name, pool_, waiting_connections_, metrics_,
                     [this](std::string reason) { record_refusal(std::move(reason)); })
        .first->second;
  }

  Result<ClientGroup*> admit_client(const Endpoint& client) {
    if (client.host.empty()) return make_error(ECONNRESET, "the client reset the connection");
    if (client.port == 0) return &own_group_;
    const FrontEndOptions& options = state_.options;
    const std::string address = unmap_ipv4_address(client.host);
    if (const auto entry = options.client_hosts.find(address);
        entry != options.client_hosts.end()) {
      return &get_group(entry->second);
    }
    const bool is_loopback = address.starts_with("127.") || address == "::1";
    if (!is_loopback || !options.trusts_loopback) {
      return make_error(EACCES, "no [[nbd_client]] has the address {}", address);
    }
    if (!options.check_loopback_client) return &own_group_;
    return options.check_loopback_client({address, client.port}).map([&] { return &own_group_; });
  }

  void record_refusal(std::string reason) {
    if (refusal_counts_.size() >= kMaxLoggedReasonCount && !refusal_counts_.contains(reason)) {
      reason = "too many different reasons to log";
    }
    ++refusal_counts_[std::move(reason)];
  }

  void handle_tick() {
    for (auto& [host_name, group] : groups_) {
      group.cluster.handle_tick();
      for (nbd::NbdConnection& connection : group.connections) connection.check_timeouts();
      group.remove_finished();
    }
    for (const auto& [reason, count] : std::exchange(refusal_counts_, {})) {
      spdlog::warn("refused {} NBD connections: {}", count, reason);
    }
  }

  Reactor& reactor_;
  NbdServer::SharedState& state_;
  RequestMetrics metrics_;
  RequestPool pool_;
  nbd::WaitingList waiting_connections_;
  std::map<std::string, ClientGroup> groups_;  // By host. Each is created for its first client.
  ClientGroup& own_group_;
  std::map<std::string, uint64_t> refusal_counts_;  // By reason, since the last tick.
  std::unique_ptr<Registration> batch_hook_;
  std::unique_ptr<Registration> timer_;
  std::vector<std::unique_ptr<Registration>> listeners_;
};

}  // namespace

NbdServer::NbdServer(MapStore& store, FrontEndOptions options)
    : state_(std::make_unique<SharedState>(store, std::move(options))) {}

NbdServer::~NbdServer() = default;

std::unique_ptr<NbdServer::Worker> NbdServer::add_worker(Reactor& reactor) {
  return std::make_unique<ThreadWorker>(reactor, *state_);
}

}  // namespace symblock
