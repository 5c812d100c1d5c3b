#include "admin/admin_client.hpp"

#include <algorithm>
#include <cerrno>
#include <set>

#include "admin/admin_operations.hpp"
#include "admin/expected_objects.hpp"
#include "base/resource_shortage.hpp"
#include "base/retry_stride.hpp"
#include "io/endpoint_text.hpp"
#include "wire/encoded_message.hpp"

namespace symblock {
namespace {

constexpr size_t kMaxTimeoutExponent = 8;
constexpr uint32_t kMaxResendExponent = 2;
constexpr Duration kConnectionCheckInterval = std::chrono::milliseconds(100);
constexpr Duration kSearchInterval = std::chrono::seconds(30);
constexpr size_t kMaxSearchCount = 8;
// With more endpoints, get_handshake_timeout is reduced after kMinFastScanFailureCount failures.
constexpr size_t kMaxShortListSize = 8;
constexpr size_t kMinFastScanFailureCount = 3;

// Keeps a delayed request from changing other volumes that have taken over its names.
void add_volume_ids(const ClusterMap& map, AdminRequest& request) {
  if (!request.ids.empty()) return;
  for (const std::string& name : request.names) {
    const Volume* volume = map.find_volume(name);
    request.ids.push_back(volume != nullptr ? volume->id : 0);
  }
}

// A fence or a revocation is urgent, and so fetches no map. It applies to the objects of `map`,
// also in a later envelope.
void expect_restricted_objects(const ClusterMap& map, AdminRequest& request) {
  if (request.operation != AdminOperation::kFenceHost &&
      request.operation != AdminOperation::kRevokeVolumes) {
    return;
  }
  expect_current_object(map, ObjectKind::kHost, request.host_name, request);
  for (const std::string& name : request.names) {
    expect_current_object(map, ObjectKind::kVolume, name, request);
  }
}

// Whether `request` may be sent again with a new token and base_version after `reply`.
bool can_replace_envelope(const AdminRequest& request, uint32_t send_count,
                          const AdminReply& reply) {
  if (reply.error.code == ERESTART) return true;
  const AdminOperation operation = request.operation;
  // Sessions that the old token has opened are unused, and expire. A close by ID is idempotent.
  if (operation == AdminOperation::kOpenSessions ||
      (operation == AdminOperation::kCloseSessions && request.name.empty())) {
    return reply.error.code == ESTALE;
  }
  const Freshness freshness = get_operation_traits(operation).freshness;
  return reply.is_base_version_expired && send_count == 1 && freshness != Freshness::kFetchedMap &&
         freshness != Freshness::kSendersMap;
}

}  // namespace

AdminClient::AdminClient(Reactor& reactor, MapStore& store, Identity identity,
                         AdminClientOptions options)
    : reactor_(reactor),
      options_(std::move(options)),
      messenger_(reactor, store, std::move(identity), *this) {}

void AdminClient::submit(AdminRequest request, Duration timeout, Callback callback) {
  request.max_cluster_version = kMaxClusterVersion;
  const Freshness freshness = get_operation_traits(request.operation).freshness;
  if (freshness != Freshness::kNamedVolumeId && freshness != Freshness::kFetchedMap) {
    return enqueue_request(std::move(request), timeout, std::move(callback));
  }
  if (freshness == Freshness::kNamedVolumeId) request.names = {request.name};
  const Timestamp start_time = reactor_.get_time();
  enqueue_request({.operation = AdminOperation::kFetchMap}, timeout,
                  [=, this](const Result<AdminReply>& reply) mutable {
                    if (!reply) return callback(reply);
                    add_volume_ids(*messenger_.get_map(), request);
                    enqueue_request(request, timeout, callback);
                    requests_.back().start_time = start_time;
                  });
}

void AdminClient::enqueue_request(AdminRequest request, Duration timeout, Callback callback) {
  requests_.push_back({.envelope = {.request = std::move(request)},
                       .start_time = reactor_.get_time(),
                       .timeout = timeout,
                       .callback = std::move(callback)});
  requests_.back().encoded_size = encode_value(requests_.back().envelope.request).size();
  if (timeout_timer_ == nullptr) {
    timeout_timer_ = reactor_.add_timer(options_.retry_interval, [this] { check_timeouts(); });
  }
  if (channel_id_ == 0) connect_next_controller();
  send_requests();
}

std::vector<Endpoint> AdminClient::list_endpoints() const {
  std::set<Endpoint> endpoints(options_.endpoints.begin(), options_.endpoints.end());
  if (const MapPointer& map = messenger_.get_map()) {
    for (const Node* node : map->list_up_nodes(NodeRole::kController)) {
      endpoints.insert(node->control_endpoint);
    }
  }
  return {endpoints.begin(), endpoints.end()};
}

void AdminClient::connect_next_controller() {
  const std::vector<Endpoint> endpoints = list_endpoints();
  if (endpoints.empty()) return;
  const size_t index =
      endpoint_.host.empty()
          ? (options_.first_choice ? *options_.first_choice : reactor_.generate_random())
          : std::ranges::upper_bound(endpoints, endpoint_) - endpoints.begin() +
                get_retry_stride(endpoints.size()) - 1;
  endpoint_ = endpoints[index % endpoints.size()];
  channel_id_ = messenger_.connect(endpoint_).get_id();
  connect_time_ = reactor_.get_time();
  extra_timeout_ = {};
  // An empty request is answered at once, which shows that the handshake and the map are done.
  is_channel_ready_ = false;
  send_encoded(*messenger_.find_channel(channel_id_), MessageType::kAdminRequest,
               AdminEnvelope{.request = {.operation = AdminOperation::kRenewSessions}});
}

// Requests wait for a ready channel, so that a send_count of 1 means a single delivery at most.
void AdminClient::send_requests() {
  Channel* channel = messenger_.find_channel(channel_id_);
  if (channel == nullptr || !is_channel_ready_) return;
  for (PendingRequest& request : requests_) {
    if (request.channel_id == channel_id_ || request.encoded_size > kMaxAdminRequestSize) continue;
    if (request.send_count++ == 0) {
      if (request.envelope.token == 0) {
        expect_restricted_objects(*messenger_.get_map(), request.envelope.request);
      }
      request.envelope.token = reactor_.generate_random() | 1;
      request.envelope.base_version = messenger_.get_map()->version;
    }
    request.channel_id = channel_id_;
    request.send_time = reactor_.get_time();
    send_encoded(*channel, MessageType::kAdminRequest, request.envelope);
  }
}

// A long list of mostly silent endpoints must be tried once within kAdminTimeout.
Duration AdminClient::get_handshake_timeout() const {
  if (failure_count_ >= kMinFastScanFailureCount) {
    const size_t endpoint_count = list_endpoints().size();
    if (endpoint_count > kMaxShortListSize && failure_count_ < endpoint_count) {
      return options_.connect_timeout / 3;
    }
  }
  return std::min(options_.attempt_timeout,
                  options_.connect_timeout * (1 << std::min(failure_count_, kMaxTimeoutExponent)));
}

void AdminClient::resume_slow_attempt(Channel& channel) {
  if (Channel* newest_channel = messenger_.find_channel(channel_id_)) {
    messenger_.close(*newest_channel);
  }
  channel_id_ = channel.get_id();
  const SlowAttempt& attempt = slow_attempts_.at(channel_id_);
  endpoint_ = attempt.endpoint;
  connect_time_ = reactor_.get_time();
  extra_timeout_ = connect_time_ - attempt.connect_time;
  slow_attempts_.erase(channel_id_);
  close_slow_attempts();
}

void AdminClient::close_slow_attempts() {
  for (const auto& [id, attempt] : std::exchange(slow_attempts_, {})) {
    messenger_.close(*messenger_.find_channel(id));
  }
}

void AdminClient::check_timeouts() {
  const Timestamp now = reactor_.get_time();
  for (auto next = requests_.begin(); next != requests_.end();) {
    const auto request = next++;
    if (request->encoded_size > kMaxAdminRequestSize) {
      complete_request(request, make_error(E2BIG, "the request has {} bytes, and the limit is {}",
                                           request->encoded_size, kMaxAdminRequestSize));
    } else if (now - request->start_time >= request->timeout) {
      const bool is_accepted = request->send_count != 0;
      const std::string detail =
          is_accepted && last_failure_.empty()
              ? " (a map change waits for etcd, and until a node has stored it in its data_dir)"
              : last_failure_;
      complete_request(request,
                       make_error(ETIMEDOUT, "no controller {} the request within {} ms{}",
                                  is_accepted ? "completed" : "accepted",
                                  request->timeout / std::chrono::milliseconds(1), detail));
    }
  }
  if (requests_.empty()) {
    timeout_timer_.reset();
    return;
  }
  for (const auto& [id, attempt] : slow_attempts_) {
    Channel& slow_channel = *messenger_.find_channel(id);
    if (slow_channel.is_established()) return resume_slow_attempt(slow_channel);
  }
  Channel* channel = messenger_.find_channel(channel_id_);
  if (channel == nullptr) {
    connect_next_controller();
    return;
  }
  if (!channel->is_established()) {
    if (now - connect_time_ < get_handshake_timeout()) return;
    slow_attempts_.emplace(std::exchange(channel_id_, 0), SlowAttempt{endpoint_, connect_time_});
    record_failure(endpoint_, "no reply", ETIMEDOUT);
    return handle_failed_attempt();
  }
  const Duration map_timeout =
      options_.attempt_timeout * (1 << std::min(slow_map_count_, kMaxTimeoutExponent));
  const auto is_overdue = [&](const PendingRequest& request) {
    return request.channel_id == channel_id_ &&
           now - request.send_time - extra_timeout_ >=
               options_.attempt_timeout *
                   (1 << std::min(request.send_count - 1, kMaxResendExponent));
  };
  if (is_channel_ready_ ? std::ranges::any_of(requests_, is_overdue)
                        : now - connect_time_ - extra_timeout_ >= map_timeout) {
    if (!is_channel_ready_) ++slow_map_count_;
    messenger_.close(*channel);
  }
}

bool AdminClient::handle_message(Channel& channel, const Message& message) {
  if (message.type != MessageType::kAdminReply) return false;
  Result<AdminReply> reply = decode_value<AdminReply>(message.body, "admin reply");
  if (!reply || messenger_.get_map() == nullptr) return false;
  if (channel.get_id() != channel_id_) resume_slow_attempt(channel);
  close_slow_attempts();
  is_channel_ready_ = true;
  failure_count_ = 0;
  slow_map_count_ = 0;
  last_failure_.clear();
  is_failure_specific_ = false;
  denial_.clear();
  denial_count_ = 0;
  if (reply->is_map_confirmed == true) next_search_time_ = {};
  const bool is_map_unconfirmed = reply->is_map_confirmed == false;
  if (reply->token != 0) handle_reply(std::move(*reply));
  if (is_map_unconfirmed) leave_unconfirmed_controller();
  send_requests();
  return true;
}

void AdminClient::handle_reply(AdminReply reply) {
  const auto request = std::ranges::find(
      requests_, reply.token, [](const PendingRequest& pending) { return pending.envelope.token; });
  if (request == requests_.end()) return;
  const AdminRequest& body = request->envelope.request;
  if (body.operation == AdminOperation::kReportOpenVolumes) leave_evicted_controller();
  if (can_replace_envelope(body, request->send_count, reply)) {
    request->send_count = 0;
    request->channel_id = 0;
    return;
  }
  if (reply.error.code != 0) {
    complete_request(request, tl::unexpected(std::move(reply.error)));
    return;
  }
  if (body.operation == AdminOperation::kOpenSessions && body.owner_node == 0) {
    for (uint32_t index = 0; index < body.count; ++index) {
      opened_sessions_.push_back(reply.first_id + index);
    }
    if (renewal_timer_ == nullptr) {
      renewal_timer_ =
          reactor_.add_timer(options_.session_renewal_interval, [this] { renew_sessions(); });
    }
  }
  complete_request(request, std::move(reply));
}

void AdminClient::complete_request(std::list<PendingRequest>::iterator request,
                                   Result<AdminReply> result) {
  const Callback callback = std::move(request->callback);
  if (!result && request->envelope.request.operation == AdminOperation::kCloseSessions) {
    schedule_close(request->envelope.request);
  }
  requests_.erase(request);
  callback(std::move(result));
}

void AdminClient::handle_close(Channel& channel, int error) {
  if (channel.get_id() != channel_id_) {
    if (const auto attempt = slow_attempts_.extract(channel.get_id())) {
      record_failure(attempt.mapped().endpoint, channel.get_close_reason(), error);
    }
    return;
  }
  channel_id_ = 0;
  if (is_channel_ready_ && connection_timer_ != nullptr) {
    next_ping_time_ = {};
    schedule_connection_check();
  }
  record_failure(endpoint_, channel.get_close_reason(), error);
  handle_failed_attempt();
}

void AdminClient::record_failure(const Endpoint& endpoint, std::string_view reason, int error) {
  const bool is_denial = error == EACCES || error == EKEYREVOKED;
  const bool is_specific = is_denial || error == EPROTO || is_resource_shortage(error);
  if (!is_channel_ready_ && (is_specific || !is_failure_specific_)) {
    is_failure_specific_ = is_specific;
    last_failure_ = fmt::format(" ({}: {})", format_endpoint_text(endpoint), reason);
  }
  // One damaged byte in a handshake looks like a wrong key.
  if (is_denial && ++denial_count_ > 1) denial_ = last_failure_;
}

void AdminClient::handle_failed_attempt() {
  if (requests_.empty()) return;
  // After a whole round of failures, the timer starts the next attempt.
  if (++failure_count_ % std::max<size_t>(list_endpoints().size(), 1) != 0) {
    connect_next_controller();
  } else if (!denial_.empty()) {
    deny_requests();
  } else if (options_.report_failure && !is_channel_ready_ &&
             report_limiter_.try_acquire(reactor_.get_time())) {
    options_.report_failure(fmt::format("no controller is reachable{}", last_failure_));
  }
}

// One controller may have the wrong key itself, so only a whole round of failures is a denial.
void AdminClient::deny_requests() {
  const auto error = make_error(EACCES, "access denied{}", std::exchange(denial_, {}));
  std::list<PendingRequest> requests = std::exchange(requests_, {});
  // A change that was sent may have taken effect, so it waits for its timeout.
  const auto has_no_effect = [](const PendingRequest& request) {
    return request.send_count == 0 ||
           get_required_role(request.envelope.request) == AdminRole::kViewer;
  };
  std::ranges::remove_copy_if(requests, std::back_inserter(requests_), has_no_effect);
  for (const PendingRequest& request : requests) {
    if (has_no_effect(request)) request.callback(error);
  }
}

void AdminClient::handle_map(const ClusterMap* /*previous*/) {
  if (connection_timer_ != nullptr) check_connection();
}

void AdminClient::schedule_connection_check() {
  connection_timer_ = reactor_.add_timer(
      std::max(next_ping_time_ - reactor_.get_time(), kConnectionCheckInterval), [this] {
        check_connection();
        schedule_connection_check();
      });
}

// An evicted controller announces no map, and is not asked for its reports of open volumes.
void AdminClient::leave_evicted_controller() {
  if (!is_connected()) return;
  const ClusterMap& map = *messenger_.get_map();
  Channel& channel = *messenger_.find_channel(channel_id_);
  if (!map.is_node_up(channel.get_peer().shard.node) &&
      !map.list_up_nodes(NodeRole::kController).empty()) {
    messenger_.close(channel);
    next_ping_time_ = {};
  }
}

// The controller may be cut off from the other nodes, or etcd may be down for all. So the client
// tries the next controllers, and then stays for kSearchInterval.
void AdminClient::leave_unconfirmed_controller() {
  if (reactor_.get_time() >= next_search_time_) {
    next_search_time_ = reactor_.get_time() + kSearchInterval;
    untried_count_ = std::min(list_endpoints().size() - 1, kMaxSearchCount);
  }
  if (untried_count_ == 0 || !is_connected()) return;
  --untried_count_;
  messenger_.close(*messenger_.find_channel(channel_id_));
}

// A silent controller is replaced when a request times out.
void AdminClient::check_connection() {
  leave_evicted_controller();
  if (!requests_.empty() || reactor_.get_time() < next_ping_time_) return;
  next_ping_time_ = reactor_.get_time() + options_.attempt_timeout;
  submit({.operation = AdminOperation::kRenewSessions}, kNoTimeout,
         [](const Result<AdminReply>&) {});
}

// The caller has given up these sessions, which would otherwise be renewed forever.
void AdminClient::schedule_close(const AdminRequest& failed_close) {
  std::ranges::copy_if(failed_close.ids, std::back_inserter(unclosed_sessions_),
                       [&](SessionId id) { return std::ranges::count(opened_sessions_, id) != 0; });
  if (unclosed_sessions_.empty() || close_timer_ != nullptr) return;
  close_timer_ = reactor_.add_timer(options_.attempt_timeout, [this] {
    submit(
        {.operation = AdminOperation::kCloseSessions, .ids = std::exchange(unclosed_sessions_, {})},
        kNoTimeout, [](const Result<AdminReply>&) {});
    close_timer_.reset();
  });
}

void AdminClient::renew_sessions() {
  std::erase_if(opened_sessions_,
                [&](SessionId id) { return messenger_.get_map()->find_session(id) == nullptr; });
  if (opened_sessions_.empty()) return;
  submit({.operation = AdminOperation::kRenewSessions, .ids = opened_sessions_},
         options_.session_renewal_interval, [](const Result<AdminReply>&) {});
}

}  // namespace symblock
