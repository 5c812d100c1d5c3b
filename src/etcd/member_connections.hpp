// The connections of a process to the etcd members, and the timeout that suits their speed.
#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "etcd/etcd_gateway.hpp"

namespace symblock {

// A timeout closes the request's connection. One thread per member then opens another with a probe,
// a linearizable read that has a long timeout. It also probes at the start and periodically, so
// that a failover needs no TLS handshake. Thread-safe.
class MemberConnections {
 public:
  explicit MemberConnections(const ClusterConfig& config);
  ~MemberConnections();

  [[nodiscard]] size_t get_member_count() const { return members_.size(); }
  // Returns `min_timeout`, or more if all recent replies were slow. Silence never lengthens it.
  [[nodiscard]] Duration get_timeout(Duration min_timeout) const;
  // As EtcdGateway::post_request.
  Result<Json> post_request(size_t member_index, std::string_view method, const Json& request,
                            Duration timeout);
  void set_member_url(size_t member_index, std::string url);
  // Aborts the requests in progress within a second, and all later ones.
  void abort_requests() { stop_source_.request_stop(); }

 private:
  using GatewayPointer = std::unique_ptr<EtcdGateway>;

  struct Member {
    std::string url;
    std::deque<GatewayPointer> idle_gateways;  // The most recently used is last.
    bool needs_probe = true;
  };

  void probe_member(Member& member);
  // Opens a new connection if `gateway` is null, and keeps the connection after a success.
  Result<Json> exchange_request(Member& member, GatewayPointer gateway, std::string_view method,
                                const Json& request, Duration timeout);

  const Credential credential_;
  std::stop_source stop_source_;
  mutable std::mutex mutex_;
  std::condition_variable_any probe_condition_;
  std::deque<Member> members_;
  // Of the newest replies. One outage delays at most one probe per member, and there is one more.
  std::deque<Duration> latencies_;
  std::vector<std::jthread> probe_threads_;
};

}  // namespace symblock
