// The requests with which a starting etcd member examines and joins the other members.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "etcd/etcd_gateway.hpp"

namespace symblock {

// An entry of etcd's own member list.
struct ListedMember {
  std::string id;
  std::string name;  // As in the cluster file. Empty before its first start, or in another cluster.
  std::string peer_url;
  std::string client_url;  // Empty before its first start.
};

std::vector<ListedMember> parse_member_list(const ClusterConfig& config, const Json& response);

struct Quorum {
  EtcdConfig peer;  // A member that answers linearizable reads.
  std::vector<ListedMember> members;
};

// Unless a method says otherwise, it fails with EAGAIN and can be repeated.
class MembershipClient {
 public:
  // The arguments outlive the client.
  MembershipClient(const ClusterConfig& config, const EtcdConfig& member);

  // For other members that may be slow rather than down.
  void lengthen_timeout();

  // Fails with ECONNREFUSED if too few members run for a quorum.
  Result<Quorum> find_quorum();
  // Returns the ID of the entry that this member replaces, or an empty string if there is a
  // vacancy. Fails if the quorum would depend on this member after the change.
  Result<std::string> find_predecessor(const Quorum& quorum);
  // Two etcd processes that join at once wait for each other forever, or exit. The lock is free
  // once its holder serves, or after a timeout. No safety depends on it.
  Result<void> acquire_join_lock(const Quorum& quorum);
  Result<void> remove_member(const Quorum& quorum, const std::string& id);
  // Returns etcd's names of all members, by peer URL.
  Result<std::map<std::string, std::string>> add_member(const Quorum& quorum);
  // For a member whose data may be old, and whose MemberDataReader runs. Succeeds if a quorum needs
  // such a member, every member is present, and no other such member has newer data. The first
  // quorum then includes the newest data of all. If a running member is known to have that data,
  // `needs_all_members` is false.
  Result<void> check_start_order(bool needs_all_members);
  // Returns the other members whose etcd processes run.
  std::vector<EtcdConfig> list_running_peers();
  // For a member whose MemberDataReader runs. Whether a quorum lacks only this member, and all its
  // other members list another ID for it than its data has. It has then joined since that data.
  bool is_member_id_replaced();

 private:
  Result<Json> post_request(const std::string& url, std::string_view method,
                            const Json& request = Json::object());
  Result<Json> post_to_quorum(const Quorum& quorum, std::string_view method, const Json& request);
  Result<std::vector<ListedMember>> list_members(const EtcdConfig& peer);

  const ClusterConfig& config_;
  const EtcdConfig& member_;
  EtcdGateway gateway_;
  Duration request_timeout_;
  std::string join_lock_revision_;
  std::chrono::steady_clock::time_point join_lock_deadline_;  // Of the holder at that revision.
};

}  // namespace symblock
