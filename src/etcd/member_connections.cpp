#include "etcd/member_connections.hpp"

#include <pthread.h>

#include <algorithm>
#include <cerrno>

namespace symblock {
namespace {

constexpr Duration kProbeTimeout = std::chrono::seconds(30);
// libcurl does not reuse a connection that has been idle for 118 s.
constexpr Duration kProbeInterval = std::chrono::seconds(60);
constexpr size_t kMaxIdleGatewayCount = 2;
constexpr int kTimeoutPerLatency = 3;

}  // namespace

MemberConnections::MemberConnections(const ClusterConfig& config)
    : credential_(config.credential), latencies_(config.etcd_members.size() + 1) {
  for (const EtcdConfig& member : config.etcd_members) members_.push_back({get_client_url(member)});
  for (Member& member : members_) {
    probe_threads_.emplace_back([this, &member] { probe_member(member); });
  }
}

MemberConnections::~MemberConnections() { abort_requests(); }

Duration MemberConnections::get_timeout(Duration min_timeout) const {
  const std::scoped_lock lock(mutex_);
  return std::max(min_timeout, kTimeoutPerLatency * std::ranges::min(latencies_));
}

Result<Json> MemberConnections::post_request(size_t member_index, std::string_view method,
                                             const Json& request, Duration timeout) {
  Member& member = members_[member_index];
  GatewayPointer gateway;
  std::unique_lock lock(mutex_);
  if (!member.idle_gateways.empty()) {
    gateway = std::move(member.idle_gateways.back());
    member.idle_gateways.pop_back();
  }
  lock.unlock();
  auto response = exchange_request(member, std::move(gateway), method, request, timeout);
  if (!response && response.error().code == ETIMEDOUT) {
    lock.lock();
    member.needs_probe = true;
    probe_condition_.notify_all();
  }
  return response;
}

void MemberConnections::set_member_url(size_t member_index, std::string url) {
  const std::scoped_lock lock(mutex_);
  members_[member_index].url = std::move(url);
  members_[member_index].needs_probe = true;
  probe_condition_.notify_all();
}

// A probe never takes an idle connection, which a request may need meanwhile.
void MemberConnections::probe_member(Member& member) {
  pthread_setname_np(pthread_self(), "etcd-probe");
  const std::stop_token stop_token = stop_source_.get_token();
  while (true) {
    std::unique_lock lock(mutex_);
    probe_condition_.wait_for(lock, stop_token, kProbeInterval,
                              [&member] { return member.needs_probe; });
    if (stop_token.stop_requested()) return;
    member.needs_probe = false;
    lock.unlock();
    (void)exchange_request(member, nullptr, "kv/range", make_linearizable_read(), kProbeTimeout);
  }
}

Result<Json> MemberConnections::exchange_request(Member& member, GatewayPointer gateway,
                                                 std::string_view method, const Json& request,
                                                 Duration timeout) {
  if (!gateway) gateway = std::make_unique<EtcdGateway>(credential_, stop_source_.get_token());
  std::unique_lock url_lock(mutex_);
  const std::string url = member.url;
  url_lock.unlock();
  const auto start_time = std::chrono::steady_clock::now();
  auto response = gateway->post_request(url, method, request, timeout);
  if (!response) return response;
  const Duration latency = std::chrono::steady_clock::now() - start_time;
  GatewayPointer surplus_gateway;  // Closed after the mutex is released.
  const std::scoped_lock lock(mutex_);
  latencies_.pop_front();
  latencies_.push_back(latency);
  member.idle_gateways.push_back(std::move(gateway));
  if (member.idle_gateways.size() > kMaxIdleGatewayCount) {
    surplus_gateway = std::move(member.idle_gateways.front());
    member.idle_gateways.pop_front();
  }
  return response;
}

}  // namespace symblock
