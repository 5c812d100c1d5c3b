#include "nvme/gateway.hpp"

#include <spdlog/spdlog.h>

#include <cerrno>
#include <utility>

#include "map/volume_access.hpp"
#include "nvme/host_view.hpp"

namespace symblock::nvme {

Gateway::HostEntry::HostEntry(Gateway& gateway, const std::string& host_name)
    : memory{gateway.pool_, FrontEndMemoryBudget(gateway.options_.front_end.get_max_host_bytes())},
      cluster(gateway.reactor_, gateway.store_, gateway.options_.front_end, host_name,
              gateway.startup_, gateway.metrics_, [this] {
                for (IoExecutor& executor : executors) executor.close_association();
                executors.clear();
              }) {
  cluster.handle_tick();
}

Gateway::Gateway(Reactor& reactor, MapStore& store, GatewayOptions options)
    : reactor_(reactor),
      store_(store),
      options_(std::move(options)),
      pool_([] { return std::make_unique<IoRequest>(); }, options_.front_end.max_connection_bytes,
            options_.front_end.max_thread_bytes),
      map_subscription_(store.subscribe(reactor, [this] { handle_map(); })),
      batch_hook_(reactor.add_batch_hook([this] { resume_executors(); })),
      timer_(reactor.add_timer(options_.front_end.check_interval, [this] { handle_tick(); })) {}

void Gateway::accept_connection(std::unique_ptr<Connection> connection) {
  handle_map();
  if (target_) target_->accept_connection(std::move(connection));
}

// Returns null unless this process is up.
const Node* Gateway::find_own_node() const {
  const Node* node = map_->find_node(options_.front_end.owner_node_name);
  return node != nullptr && node->is_up && node->incarnation == options_.front_end.owner_incarnation
             ? node
             : nullptr;
}

void Gateway::handle_map() {
  const MapPointer previous = std::exchange(map_, store_.get_map());
  if (map_ == nullptr) return;
  const bool keeps_hosts = previous != nullptr && previous->hosts == map_->hosts;
  if (keeps_hosts && previous->volumes == map_->volumes && previous->nodes == map_->nodes) return;
  if (!keeps_hosts) {
    host_ids_.clear();
    for (const auto& [id, host] : *map_->hosts) {
      if (!host.nvme.nqn.empty()) host_ids_.emplace(host.nvme.nqn, id);
    }
  }
  if (target_) return target_->refresh_views();

  const Node* node = find_own_node();
  if (node == nullptr) return;
  if (node->nvme_first_controller_id == 0) {
    if (options_.thread_index != 0 || std::exchange(has_reported_missing_lease_, true)) return;
    return spdlog::error("cannot serve NVMe: the limit of {} other controllers do",
                         kNvmeLeaseCount);
  }
  const uint16_t id_count = kNvmeLeaseSize / options_.thread_count;
  target_.emplace(
      reactor_,
      TargetOptions{.cluster_id = options_.front_end.cluster_id,
                    .first_controller_id = static_cast<uint16_t>(node->nvme_first_controller_id +
                                                                 options_.thread_index * id_count),
                    .controller_id_count = id_count,
                    .find_host = std::bind_front(&Gateway::find_host, this),
                    .open_io = std::bind_front(&Gateway::open_io, this),
                    .request_confirmation = std::bind_front(&Gateway::request_confirmation, this)});
}

std::function<bool()> Gateway::request_confirmation() {
  MapConfirmation* confirmation = options_.map_confirmation;
  if (confirmation == nullptr) return nullptr;
  return [this, confirmation, number = confirmation->request_confirmation()] {
    return confirmation->is_confirmed(number) && map_ == store_.get_map();
  };
}

Result<HostView> Gateway::find_host(const std::string& host_nqn, const std::string& address) {
  // The map of an evicted controller may be old, and must not refuse a host for good.
  const Node* node = find_own_node();
  if (node == nullptr) return make_error(EAGAIN, "this controller is not up");
  if (is_isolated_) return make_error(EAGAIN, "this controller is cut off from the cluster");
  const auto id = host_ids_.find(host_nqn);
  if (id == host_ids_.end()) return make_error(EACCES, "no host has that NQN");
  return make_host_view(*map_, *node, options_.front_end.credential, *map_->find_host(id->second),
                        address);
}

IoHandler* Gateway::open_io(const HostView& view, IoHandler::Callbacks callbacks) {
  HostEntry& host = hosts_.try_emplace(view.host_name, *this, view.host_name).first->second;
  const FrontEndSession* session = host.cluster.get_session();
  // A view from before the session may be of a key that has been revoked since.
  if (session == nullptr || map_->find_session(session->context.session.id) == nullptr ||
      std::ranges::count(host.executors, false, &IoExecutor::has_ended) >=
          kMaxHostAssociationCount) {
    return nullptr;
  }
  return &host.executors.emplace_back(host.cluster, host.memory, waiting_executors_, metrics_, view,
                                      std::move(callbacks));
}

void Gateway::resume_executors() {
  for (auto next = waiting_executors_.begin(); next != waiting_executors_.end();) {
    (next++)->resume_commands();
  }
}

void Gateway::handle_tick() {
  const bool is_isolated =
      options_.map_confirmation != nullptr && options_.map_confirmation->is_isolated();
  if (std::exchange(is_isolated_, is_isolated) != is_isolated && target_) target_->refresh_views();
  // A blocked host's attempts to open a session would never end.
  std::erase_if(hosts_, [this](const auto& entry) {
    return !entry.second.cluster.has_session() && VolumeView(*map_, entry.first).is_blocked();
  });
  for (auto& [name, host] : hosts_) {
    host.cluster.handle_tick();
    for (IoExecutor& executor : host.executors) executor.handle_tick();
    host.executors.remove_if(std::mem_fn(&IoExecutor::is_finished));
    std::erase_if(host.memory.accounts, [](const auto& entry) {
      return entry.second.account.request_bytes == 0 && !entry.second.turn.has_waiter();
    });
  }
}

}  // namespace symblock::nvme
