#include "etcd/member_monitor.hpp"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "etcd/membership_client.hpp"

namespace symblock {
namespace {

constexpr Duration kMinProbeInterval = std::chrono::milliseconds(500);
// Limits each member to 50 probes per second from the whole cluster.
constexpr Duration kProbeIntervalPerNode = std::chrono::milliseconds(20);
constexpr int kElectionTimeoutsPerRequest = 7;

}  // namespace

MemberMonitor::MemberMonitor(ClusterConfig config, MoveHandler handle_move)
    : config_(std::move(config)),
      handle_move_(std::move(handle_move)),
      request_timeout_(kElectionTimeoutsPerRequest * get_election_timeout(config_)) {
  for (const EtcdConfig& member : config_.etcd_members) {
    members_.push_back({{member.name, get_client_url(member)}});
  }
  for (size_t index = 0; index < members_.size(); ++index) {
    threads_.emplace_back(
        [this, index](const std::stop_token& stop_token) { run_probes(index, stop_token); });
  }
}

MemberMonitor::~MemberMonitor() {
  for (std::jthread& thread : threads_) thread.request_stop();
}

std::vector<EtcdMemberStatus> MemberMonitor::list_members() const {
  const std::scoped_lock lock(mutex_);
  std::vector<EtcdMemberStatus> statuses;
  for (const Member& member : members_) {
    if (member.was_probed) statuses.push_back(member.status);
  }
  return statuses;
}

// Only this thread changes the member, so it reads the member without the mutex.
void MemberMonitor::run_probes(size_t member_index, const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "etcd-monitor");
  const Duration interval = std::max(
      kMinProbeInterval,
      kProbeIntervalPerNode * (std::ssize(config_.controllers) + std::ssize(config_.pools)));
  EtcdGateway gateway(config_.credential, stop_token);
  Member& member = members_[member_index];
  while (!stop_token.stop_requested()) {
    const EtcdMemberState state = probe_member(gateway, member.status.url);
    if (state == EtcdMemberState::kDown) follow_move(gateway, member_index);
    std::unique_lock lock(mutex_);
    member.status.state = state;
    member.was_probed = true;
    stop_condition_.wait_for(lock, stop_token, interval, [] { return false; });
  }
}

// The read is repeated, because a change of leader or a closed connection fails one.
EtcdMemberState MemberMonitor::probe_member(EtcdGateway& gateway, const std::string& url) const {
  if (gateway.probe_quorum(url, request_timeout_)) return EtcdMemberState::kUp;
  if (!gateway.post_request(url, "maintenance/status", Json::object(), request_timeout_)) {
    return EtcdMemberState::kDown;
  }
  return gateway.probe_quorum(url, request_timeout_) ? EtcdMemberState::kUp
                                                     : EtcdMemberState::kNoQuorum;
}

void MemberMonitor::follow_move(EtcdGateway& gateway, size_t member_index) {
  const std::vector<EtcdMemberStatus> statuses = list_members();
  const auto peer = std::ranges::find(statuses, EtcdMemberState::kUp, &EtcdMemberStatus::state);
  if (peer == statuses.end()) return;
  const auto response =
      gateway.post_request(peer->url, "cluster/member/list", Json::object(), request_timeout_);
  if (!response) return;
  const std::vector<ListedMember> entries = parse_member_list(config_, *response);

  const std::scoped_lock lock(mutex_);
  EtcdMemberStatus& status = members_[member_index].status;
  if (std::ranges::count(entries, status.url, &ListedMember::client_url) != 0) return;
  for (const ListedMember& entry : entries) {
    const auto has_url = [&](const Member& other) { return other.status.url == entry.client_url; };
    if (entry.name.empty() || entry.client_url.empty() || std::ranges::any_of(members_, has_url)) {
      continue;
    }
    spdlog::info("etcd member {} at {} replaces {} at {}", entry.name, entry.client_url,
                 status.name, status.url);
    status = {entry.name, entry.client_url};
    handle_move_(member_index, status.url);
    return;
  }
}

}  // namespace symblock
