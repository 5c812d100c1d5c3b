#include "vhost/vhost_worker.hpp"

#include <spdlog/spdlog.h>

namespace symblock::vhost {
namespace {

// Per tick, so that a front end cannot flood the log.
constexpr size_t kMaxLoggedProblemCount = 64;

}  // namespace

VhostWorker::VhostWorker(Reactor& reactor, DescriptorWatcher watcher, ClusterAccess& cluster,
                         RequestMetrics& metrics)
    : pool_([] { return std::make_unique<GuestRequest>(); },
            cluster.get_options().max_connection_bytes, cluster.get_options().max_thread_bytes),
      context_{.reactor = reactor,
               .watch_descriptor = std::move(watcher),
               .store = cluster.get_store(),
               .options = cluster.get_options(),
               .cluster = cluster,
               .pool = pool_,
               .metrics = metrics,
               .schedule_connection =
                   [this](VhostConnection& connection) { schedule_connection(connection); },
               .defer_connection =
                   [this](VhostConnection& connection) {
                     if (!connection.is_linked()) due_connections_.push_back(connection);
                   },
               .log_problem =
                   [this](std::string text) {
                     if (problems_.size() < kMaxLoggedProblemCount) {
                       problems_.insert(std::move(text));
                     }
                   }},
      batch_hook_(reactor.add_batch_hook([this] { resume_connections(); })),
      timer_(reactor.add_timer(context_.options.check_interval, [this] { handle_tick(); })) {
  cluster.add_session_close_handler(
      [this] { connections_.remove_if(std::mem_fn(&VhostConnection::is_bound_to_session)); });
}

void VhostWorker::accept(FileDescriptor socket, SocketTarget target) {
  const uint32_t max_count = context_.options.max_connections;
  if (connections_.size() >= max_count) {
    connections_.remove_if(std::mem_fn(&VhostConnection::is_finished));
  }
  if (connections_.size() >= max_count) {
    return context_.log_problem(
        fmt::format("refused a vhost-user connection: a thread serves at most {}", max_count));
  }
  connections_.emplace_back(context_, std::move(socket), std::move(target));
}

// The hook may already have run in this batch, so a posted task makes sure of another one.
void VhostWorker::schedule_connection(VhostConnection& connection) {
  if (!connection.is_linked()) due_connections_.push_back(connection);
  if (std::exchange(is_wakeup_posted_, true)) return;
  context_.reactor.post([this, owner = std::weak_ptr(lifetime_)] {
    if (!owner.expired()) is_wakeup_posted_ = false;
  });
}

void VhostWorker::resume_connections() {
  ConnectionList connections;
  connections.swap(due_connections_);
  while (!connections.empty()) {
    VhostConnection& connection = connections.front();
    connections.pop_front();
    connection.resume();
  }
}

void VhostWorker::handle_tick() {
  connections_.remove_if(std::mem_fn(&VhostConnection::is_finished));
  for (VhostConnection& connection : connections_) connection.handle_tick();
  for (const std::string& text : std::exchange(problems_, {})) spdlog::warn("{}", text);
}

}  // namespace symblock::vhost
