// Sends admin requests to the controllers, and retries each until it has one outcome.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <vector>

#include "admin/admin_messages.hpp"
#include "base/log_limiter.hpp"
#include "io/reactor.hpp"
#include "map/map_store.hpp"
#include "wire/messenger.hpp"

namespace symblock {

// The longest wait for a reply. Longer than an etcd election.
inline constexpr Duration kAdminTimeout = std::chrono::seconds(10);

struct AdminClientOptions {
  // Control endpoints of controllers, tried in turn with those that the map lists as up.
  std::vector<Endpoint> endpoints;
  // Without a reply for this long, requests are sent again to the next controller. It doubles
  // at each attempt that reaches one, so that a slow link or database still makes progress.
  Duration attempt_timeout = std::chrono::seconds(1);
  // After this time the next controller is tried, while the handshake continues. It doubles at each
  // failure, up to attempt_timeout.
  Duration connect_timeout = std::chrono::milliseconds(200);
  // The delay before the next attempt once every controller has been tried.
  Duration retry_interval = std::chrono::milliseconds(50);
  // Must be well below ControlOptions::session_timeout.
  Duration session_renewal_interval = std::chrono::minutes(1);
  // If set, gets the cause at most every 10 s while requests wait and no controller is reachable.
  std::function<void(std::string_view)> report_failure;
  // Selects the first controller. By default that is random, which spreads the clients.
  std::optional<uint64_t> first_choice;
};

// Belongs to one reactor. It renews the sessions that it opened for as long as it exists, and
// repeats their close if that fails.
class AdminClient final : private MessageHandler {
 public:
  using Callback = std::function<void(Result<AdminReply>)>;
  static constexpr Duration kNoTimeout = Duration::max();

  // `store` may be empty, and may be shared with other messengers. `identity` is no node's.
  AdminClient(Reactor& reactor, MapStore& store, Identity identity, AdminClientOptions options);

  // `callback` runs once, from the event loop, and may submit requests but not destroy the client.
  // By then `store` has a map that includes the change. After ETIMEDOUT the outcome is unknown.
  // EACCES means a refused key or a fenced host.
  // Concurrent requests take effect in any order.
  void submit(AdminRequest request, Duration timeout, Callback callback);

  // From now on, stays connected to a controller that is up, which announces each map version.
  void stay_connected() { schedule_connection_check(); }
  [[nodiscard]] bool is_connected() const { return channel_id_ != 0 && is_channel_ready_; }
  [[nodiscard]] bool has_pending_requests() const { return !requests_.empty(); }

 private:
  struct PendingRequest {
    AdminEnvelope envelope;
    Timestamp start_time{};
    Duration timeout{};
    size_t encoded_size = 0;
    Timestamp send_time{};
    uint32_t send_count = 0;
    ChannelId channel_id = 0;  // Of the newest attempt.
    Callback callback;
  };

  struct SlowAttempt {
    Endpoint endpoint;
    Timestamp connect_time{};
  };

  bool handle_message(Channel& channel, const Message& message) override;
  void handle_close(Channel& channel, int error) override;
  void handle_map(const ClusterMap* previous) override;

  void enqueue_request(AdminRequest request, Duration timeout, Callback callback);
  void connect_next_controller();
  [[nodiscard]] Duration get_handshake_timeout() const;
  void record_failure(const Endpoint& endpoint, std::string_view reason, int error);
  void handle_failed_attempt();
  // Continues with the slow attempt on `channel` instead of the newest one.
  void resume_slow_attempt(Channel& channel);
  void close_slow_attempts();
  void send_requests();
  void check_timeouts();
  void complete_request(std::list<PendingRequest>::iterator request, Result<AdminReply> result);
  void handle_reply(AdminReply reply);
  void deny_requests();
  void renew_sessions();
  void schedule_close(const AdminRequest& failed_close);
  void schedule_connection_check();
  void leave_evicted_controller();
  void leave_unconfirmed_controller();
  void check_connection();
  [[nodiscard]] std::vector<Endpoint> list_endpoints() const;

  Reactor& reactor_;
  AdminClientOptions options_;
  Messenger messenger_;
  std::list<PendingRequest> requests_;
  std::vector<SessionId> opened_sessions_;
  std::vector<SessionId> unclosed_sessions_;  // Opened by this client, and their close has failed.
  ChannelId channel_id_ = 0;
  bool is_channel_ready_ = false;
  Timestamp connect_time_{};
  Endpoint endpoint_;  // Of the newest attempt.
  // The earlier attempts whose handshakes are unfinished. The Messenger's timeout ends them.
  std::map<ChannelId, SlowAttempt> slow_attempts_;
  Duration extra_timeout_{};   // On a resumed attempt's channel, the duration of its handshake.
  size_t failure_count_ = 0;   // Consecutive attempts without a reply.
  size_t slow_map_count_ = 0;  // Those of them that timed out while the map was arriving.
  std::string last_failure_;
  bool is_failure_specific_ = false;  // last_failure_ says more than that a controller is down.
  LogLimiter report_limiter_;
  size_t denial_count_ = 0;  // Refused keys since the last reply.
  std::string denial_;       // The last failure of this round that was a refused key.
  std::unique_ptr<Registration> timeout_timer_;
  std::unique_ptr<Registration> renewal_timer_;
  std::unique_ptr<Registration> close_timer_;
  Timestamp next_ping_time_{};
  Timestamp next_search_time_{};
  size_t untried_count_ = 0;  // The controllers that the current search may still try.
  std::unique_ptr<Registration> connection_timer_;
};

}  // namespace symblock
