#include "frontend/cluster_access.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/test_hooks.hpp"

namespace symblock {
namespace {

constexpr Duration kSessionLimitRetryDelay = std::chrono::seconds(10);

}  // namespace

ClusterAccess::ClusterAccess(Reactor& reactor, MapStore& store, const FrontEndOptions& options,
                             std::string host_name, Startup& startup, RequestMetrics& metrics,
                             std::function<void()> handle_session_close)
    : reactor_(reactor),
      store_(store),
      options_(options),
      host_name_(std::move(host_name)),
      startup_(startup),
      metrics_(metrics),
      is_startup_owner_(!startup.is_claimed.exchange(true)),
      session_close_handlers_{std::move(handle_session_close)},
      admin_client_(reactor, store, get_identity(),
                    {.endpoints = options.control_endpoints,
                     .report_failure = [](std::string_view cause) { spdlog::warn("{}", cause); }}),
      map_subscription_(store.subscribe(reactor, [this] { maintain_session(); })) {}

Identity ClusterAccess::get_identity() const {
  return {.cluster_id = options_.cluster_id,
          .name = options_.owner_name,
          .credential = options_.credential};
}

void ClusterAccess::handle_tick() {
  maintain_session();
  start_fetch();
  if (session_ != nullptr) session_->handle_tick();
}

void ClusterAccess::maintain_session() {
  const MapPointer map = store_.get_map();
  const bool is_isolated =
      options_.map_confirmation != nullptr && options_.map_confirmation->is_isolated();
  if (session_ != nullptr) {
    const Client& client = session_->client;
    if (map->find_session(client.get_session_id()) != nullptr && !client.is_session_closed() &&
        !is_isolated) {
      return;
    }
    record_probe("nbd.session_closed");
    closed_session_id_ = client.get_session_id();
    spdlog::warn("session {:#x} of {:?} was closed; dropping its connections", closed_session_id_,
                 options_.owner_name);
    has_session_ = false;
    session_.reset();
    for (const auto& handle_close : session_close_handlers_) handle_close();
  }
  if (is_isolated || is_request_pending_ || reactor_.get_time() < retry_time_) return;

  const Node* owner = nullptr;
  if (!options_.owner_node_name.empty()) {
    owner = map != nullptr ? map->find_node(options_.owner_node_name) : nullptr;
    if (owner == nullptr || !owner->is_up) return;
    if (options_.owner_incarnation != 0 && owner->incarnation != options_.owner_incarnation) return;
  }
  if (closed_session_id_ != 0 || (is_startup_owner_ && !startup_.is_complete)) {
    close_stale_sessions();
  } else if (startup_.is_complete) {
    open_session(owner != nullptr ? owner->id : 0);
  }
}

// It need not wait for the fence: nobody confirms a closed session's writes, so none of them can
// replace one of the next session.
void ClusterAccess::close_stale_sessions() {
  AdminRequest request{.operation = AdminOperation::kCloseSessions, .returns_at_commit = true};
  if (closed_session_id_ != 0) {
    request.ids.push_back(closed_session_id_);
  } else if (is_rule_enabled("nbd.close_previous_sessions")) {
    request.name = options_.owner_name;
  }
  submit(std::move(request), [this](const AdminReply& /*reply*/) {
    closed_session_id_ = 0;
    startup_.is_complete = true;
  });
}

void ClusterAccess::open_session(NodeId owner_node) {
  submit({.operation = AdminOperation::kOpenSessions,
          .name = options_.owner_name,
          .count = 1,
          .owner_node = owner_node},
         [this](const AdminReply& reply) {
           const MapPointer map = store_.get_map();
           const Session* session = map->find_session(reply.first_id);
           if (session == nullptr) return;
           session_ = std::make_unique<FrontEndSession>(
               SessionContext{reactor_, store_, admin_client_, options_, *session, host_name_},
               get_identity(), metrics_);
           admin_client_.stay_connected();
           has_session_ = true;
         });
}

void ClusterAccess::submit(AdminRequest request,
                           std::function<void(const AdminReply&)> handle_success) {
  is_request_pending_ = true;
  request.host_name = host_name_;
  // Without a timeout, because a repeated close by name could close another thread's new session.
  admin_client_.submit(
      std::move(request), AdminClient::kNoTimeout,
      [this, handle_success = std::move(handle_success)](const Result<AdminReply>& reply) {
        is_request_pending_ = false;
        if (reply) {
          handle_success(*reply);
          return maintain_session();
        }
        // The refusal may have made a map version, which must not cause the next attempt.
        retry_time_ =
            reactor_.get_time() +
            (reply.error().code == ENOSPC ? kSessionLimitRetryDelay : options_.check_interval);
        if (std::exchange(last_failure_, reply.error().message) != reply.error().message) {
          spdlog::warn("cannot open a session for {:?}: {}", options_.owner_name, last_failure_);
        }
      });
}

uint64_t ClusterAccess::request_fetch() {
  const uint64_t number = finished_fetch_count_ + (is_fetching_ ? 2 : 1);
  requested_fetch_count_ = std::max(requested_fetch_count_, number);
  start_fetch();
  return number;
}

void ClusterAccess::start_fetch() {
  if (finished_fetch_count_ == requested_fetch_count_ || std::exchange(is_fetching_, true)) return;
  admin_client_.submit({.operation = AdminOperation::kFetchMap}, options_.map_fetch_timeout,
                       [this](const Result<AdminReply>& reply) {
                         is_fetching_ = false;
                         fetch_failure_ = reply ? "" : reply.error().message;
                         if (!reply && reply.error().code == EACCES)
                           denial_time_ = reactor_.get_time();
                         if (!reply) return;
                         ++finished_fetch_count_;
                         start_fetch();
                       });
}

std::string ClusterAccess::describe_wait() const {
  if (!fetch_failure_.empty()) return "cannot fetch the map, which needs etcd: " + fetch_failure_;
  if (session_ == nullptr) return "the server has no session";
  return "the cluster has not recorded the connection, or not made its snapshot durable";
}

}  // namespace symblock
