// What one thread of a front end needs for a host: an open session, and a current map on demand.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "admin/admin_client.hpp"
#include "admin/open_volume_reporter.hpp"
#include "client/client.hpp"
#include "frontend/front_end_options.hpp"
#include "frontend/front_end_session.hpp"

namespace symblock {

class ClusterAccess {
 public:
  // Shared by all threads of a server. One of them closes the sessions of earlier runs.
  struct Startup {
    std::atomic<bool> is_claimed{false};
    std::atomic<bool> is_complete{false};
  };

  // The grants of `host_name` apply, unless it is empty. `handle_session_close` runs after the
  // session has been destroyed.
  ClusterAccess(Reactor& reactor, MapStore& store, const FrontEndOptions& options,
                std::string host_name, Startup& startup, RequestMetrics& metrics,
                std::function<void()> handle_session_close);

  // Opens a session if there is none, and repeats failed requests. Call it at the start, and then
  // once per FrontEndOptions::check_interval.
  void handle_tick();
  // For another protocol that shares the session. `handler` runs like handle_session_close.
  void add_session_close_handler(std::function<void()> handler) {
    session_close_handlers_.push_back(std::move(handler));
  }
  [[nodiscard]] MapStore& get_store() const { return store_; }
  [[nodiscard]] const FrontEndOptions& get_options() const { return options_; }
  // Returns null while there is no session.
  [[nodiscard]] FrontEndSession* get_session() const { return session_.get(); }
  [[nodiscard]] const std::string& get_host_name() const { return host_name_; }
  OpenVolumeReporter& get_open_volume_reporter() { return open_volume_reporter_; }
  // Thread-safe.
  [[nodiscard]] bool has_session() const { return has_session_; }

  // Returns the number of a map fetch that starts after this call.
  uint64_t request_fetch();
  // A fetch that fails is repeated, so this needs etcd.
  [[nodiscard]] bool is_fetch_finished(uint64_t number) const {
    return finished_fetch_count_ >= number;
  }
  // Whether the controllers have refused the server's key since `time`.
  [[nodiscard]] bool is_denied_since(Timestamp time) const { return denial_time_ > time; }
  // Returns why a handshake cannot continue at present.
  [[nodiscard]] std::string describe_wait() const;

 private:
  void maintain_session();
  void start_fetch();
  void close_stale_sessions();
  void open_session(NodeId owner_node);
  void submit(AdminRequest request, std::function<void(const AdminReply&)> handle_success);
  [[nodiscard]] Identity get_identity() const;

  Reactor& reactor_;
  MapStore& store_;
  const FrontEndOptions& options_;
  const std::string host_name_;
  Startup& startup_;
  RequestMetrics& metrics_;
  const bool is_startup_owner_;
  std::vector<std::function<void()>> session_close_handlers_;
  AdminClient admin_client_;
  OpenVolumeReporter open_volume_reporter_{reactor_, admin_client_, host_name_};
  bool is_request_pending_ = false;
  SessionId closed_session_id_ = 0;  // Its writes may still take effect.
  std::unique_ptr<FrontEndSession> session_;
  std::atomic<bool> has_session_{false};
  uint64_t requested_fetch_count_ = 0;
  uint64_t finished_fetch_count_ = 0;
  bool is_fetching_ = false;
  Timestamp denial_time_{};
  std::string fetch_failure_;  // Empty if the last fetch succeeded.
  std::string last_failure_;
  Timestamp retry_time_{};  // No session request is sent earlier.
  std::unique_ptr<Registration> map_subscription_;
};

}  // namespace symblock
