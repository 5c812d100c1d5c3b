// What one node knows about the state of each etcd member.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "admin/etcd_member_status.hpp"
#include "etcd/etcd_gateway.hpp"

namespace symblock {

// Probes each member from a thread of its own. A member that has moved to another address is found
// in etcd's member list, so nodes need no restart for that. Thread-safe.
class MemberMonitor {
 public:
  using MoveHandler = std::function<void(size_t member_index, const std::string& url)>;

  // `handle_move` runs on a probe's thread.
  MemberMonitor(ClusterConfig config, MoveHandler handle_move);
  ~MemberMonitor();

  // Omits members whose first probe is still in progress.
  [[nodiscard]] std::vector<EtcdMemberStatus> list_members() const;

 private:
  struct Member {
    EtcdMemberStatus status;
    bool was_probed = false;
  };

  void run_probes(size_t member_index, const std::stop_token& stop_token);
  [[nodiscard]] EtcdMemberState probe_member(EtcdGateway& gateway, const std::string& url) const;
  void follow_move(EtcdGateway& gateway, size_t member_index);

  const ClusterConfig config_;
  const MoveHandler handle_move_;
  const Duration request_timeout_;
  mutable std::mutex mutex_;
  std::condition_variable_any stop_condition_;
  std::vector<Member> members_;
  std::vector<std::jthread> threads_;
};

}  // namespace symblock
