#include "etcd/membership_client.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>
#include <sstream>
#include <utility>

namespace symblock {
namespace {

constexpr Duration kMinRequestTimeout = std::chrono::seconds(1);
constexpr Duration kMaxRequestTimeout = std::chrono::seconds(8);
// A joining etcd can wait 10 s for a member that does not answer.
constexpr Duration kJoinLockTimeout = std::chrono::seconds(15);

// At its peer URL, a waiting member's reader answers, and a running member has no such method.
bool is_running_member(const Result<Json>& status) {
  return !status && status.error().code == ENOENT;
}

}  // namespace

std::vector<ListedMember> parse_member_list(const ClusterConfig& config, const Json& response) {
  const std::string suffix = get_member_name_suffix(config);
  std::vector<ListedMember> members;
  for (const Json& entry : get_field(response, "/members")) {
    std::string name = get_string_field(entry, "/name");
    name.resize(name.ends_with(suffix) ? name.size() - suffix.size() : 0);
    members.push_back({get_string_field(entry, "/ID"), std::move(name),
                       get_string_field(entry, "/peerURLs/0"),
                       get_string_field(entry, "/clientURLs/0")});
  }
  return members;
}

MembershipClient::MembershipClient(const ClusterConfig& config, const EtcdConfig& member)
    : config_(config),
      member_(member),
      gateway_(config.credential),
      request_timeout_(kMinRequestTimeout) {}

void MembershipClient::lengthen_timeout() {
  request_timeout_ = std::min(2 * request_timeout_, kMaxRequestTimeout);
}

Result<Json> MembershipClient::post_request(const std::string& url, std::string_view method,
                                            const Json& request) {
  return gateway_.post_request(url, method, request, request_timeout_);
}

Result<Json> MembershipClient::post_to_quorum(const Quorum& quorum, std::string_view method,
                                              const Json& request) {
  auto response = post_request(get_client_url(quorum.peer), method, request);
  if (!response) response.error().code = EAGAIN;
  return response;
}

// Returns the member list of `peer` if it is part of a quorum of this cluster.
Result<std::vector<ListedMember>> MembershipClient::list_members(const EtcdConfig& peer) {
  const std::string url = get_client_url(peer);
  auto response = gateway_.probe_quorum(url, request_timeout_);
  if (response) response = post_request(url, "cluster/member/list");
  if (!response) return tl::unexpected(response.error());
  std::vector<ListedMember> members = parse_member_list(config_, *response);
  const auto entry = std::ranges::find(members, get_peer_url(peer), &ListedMember::peer_url);
  if (entry == members.end() || entry->name.empty()) {
    return make_error(ECONNREFUSED, "{} is not member {}", url, peer.name);
  }
  return members;
}

Result<Quorum> MembershipClient::find_quorum() {
  size_t running_count = 0;
  std::string failure;
  for (const EtcdConfig& peer : config_.etcd_members) {
    if (peer.name == member_.name) continue;
    auto members = list_members(peer);
    if (members) return Quorum{peer, std::move(*members)};
    if (members.error().code != ECONNREFUSED) ++running_count;
    failure = members.error().message;
  }
  const bool may_have_quorum = running_count >= get_quorum_size(config_.etcd_members.size());
  return make_error(may_have_quorum ? EAGAIN : ECONNREFUSED,
                    "the other members have no quorum ({})", failure);
}

Result<std::string> MembershipClient::find_predecessor(const Quorum& quorum) {
  const std::vector<ListedMember>& members = quorum.members;
  // No member runs at this one's URL, so the quorum exists without that entry.
  const auto own_entry = std::ranges::find(members, get_peer_url(member_), &ListedMember::peer_url);
  if (own_entry != members.end()) return own_entry->id;

  // The member has a new address and perhaps a new name, or its last start ended after the removal.
  const bool has_vacancy = members.size() < config_.etcd_members.size();
  std::string predecessor_id;
  std::vector<std::string> serving_urls;
  for (const ListedMember& entry : members) {
    const auto is_listed_peer = [&](const EtcdConfig& peer) {
      return peer.name != member_.name &&
             (peer.name == entry.name || get_peer_url(peer) == entry.peer_url);
    };
    if (!entry.client_url.empty() && gateway_.probe_quorum(entry.client_url, request_timeout_)) {
      serving_urls.push_back(entry.peer_url);
    } else if (!has_vacancy && std::ranges::none_of(config_.etcd_members, is_listed_peer)) {
      predecessor_id = entry.id;
    }
  }
  if (!has_vacancy && predecessor_id.empty()) {
    return make_error(EAGAIN,
                      "etcd already has {} members, and none at {}. Stop the member that {} "
                      "replaces; members run at {}",
                      members.size(), get_peer_url(member_), member_.name,
                      fmt::join(serving_urls, ", "));
  }
  const size_t member_count = members.size() + (has_vacancy ? 1 : 0);
  if (serving_urls.size() < get_quorum_size(member_count)) {
    return make_error(EAGAIN, "the members at {} would be no quorum of {} members",
                      fmt::join(serving_urls, ", "), member_count);
  }
  return predecessor_id;
}

Result<void> MembershipClient::acquire_join_lock(const Quorum& quorum) {
  // With three members, the quorum that one of them joins includes both others.
  if (config_.etcd_members.size() <= 3) return {};
  const std::string key = encode_base64(fmt::format("/symblock/{:016x}/join", config_.cluster_id));
  const auto lock = post_to_quorum(quorum, "kv/range", {{"key", key}});
  if (!lock) return tl::unexpected(lock.error());
  const std::string holder_url = get_bytes_field(*lock, "/kvs/0/value");
  const std::string revision =
      holder_url.empty() ? "0" : get_string_field(*lock, "/kvs/0/mod_revision");
  const auto now = std::chrono::steady_clock::now();
  if (std::exchange(join_lock_revision_, revision) != revision)
    join_lock_deadline_ = now + kJoinLockTimeout;
  if (!holder_url.empty() && holder_url != get_client_url(member_) && now < join_lock_deadline_ &&
      !gateway_.probe_quorum(holder_url, request_timeout_)) {
    return make_error(EAGAIN, "the member at {} joins first", holder_url);
  }
  Json request;
  request["compare"].push_back(
      {{"key", key}, {"result", "EQUAL"}, {"target", "MOD"}, {"mod_revision", revision}});
  request["success"].push_back(
      {{"request_put", {{"key", key}, {"value", encode_base64(get_client_url(member_))}}}});
  const auto response = post_to_quorum(quorum, "kv/txn", request);
  if (!response) return tl::unexpected(response.error());
  if (get_field(*response, "/succeeded") != true)
    return make_error(EAGAIN, "another member joins first");
  return {};
}

Result<void> MembershipClient::remove_member(const Quorum& quorum, const std::string& id) {
  return post_to_quorum(quorum, "cluster/member/remove", {{"ID", id}}).map([](const Json&) {});
}

Result<std::map<std::string, std::string>> MembershipClient::add_member(const Quorum& quorum) {
  const auto response = post_to_quorum(quorum, "cluster/member/add",
                                       {{"peerURLs", Json::array({get_peer_url(member_)})}});
  if (!response) return tl::unexpected(response.error());
  spdlog::info("{} joins as a new member with ID {}", member_.name,
               get_string_field(*response, "/member/ID"));

  // The cluster file may not have another member's new address yet.
  std::map<std::string, std::string> configured_names = get_names_by_peer_url(config_);
  std::map<std::string, std::string> names;
  for (const ListedMember& entry : parse_member_list(config_, *response)) {
    names[entry.peer_url] = configured_names.try_emplace(entry.peer_url, entry.id).first->second;
    // etcd exits if the peer that it asks for the member list has not applied the change. A
    // linearizable read waits for that, and a peer that fails it is down.
    if (entry.client_url.empty()) continue;
    (void)gateway_.probe_quorum(entry.client_url, request_timeout_);
  }
  return names;
}

Result<void> MembershipClient::check_start_order(bool needs_all_members) {
  size_t running_count = 0;
  std::pair<uint64_t, std::string> newest;  // The commit index and the name of a waiting member.
  for (const EtcdConfig& peer : config_.etcd_members) {
    const auto status = post_request(get_peer_url(peer), "maintenance/status");
    if (status) {
      uint64_t commit_index = 0;
      std::istringstream(get_string_field(*status, "/raftIndex")) >> commit_index;
      newest = std::max(newest, {commit_index, peer.name});
    } else if (is_running_member(status)) {
      ++running_count;
    } else if (needs_all_members) {
      return make_error(EAGAIN, "{} is down or empty, and may have had newer data", peer.name);
    }
  }
  if (running_count >= get_quorum_size(config_.etcd_members.size())) {
    return make_error(EAGAIN, "{} other members run, and have no leader yet", running_count);
  }
  if (newest.second != member_.name) return make_error(EAGAIN, "{} starts first", newest.second);
  return {};
}

std::vector<EtcdConfig> MembershipClient::list_running_peers() {
  std::vector<EtcdConfig> peers = config_.etcd_members;
  std::erase_if(peers, [this](const EtcdConfig& peer) {
    return !is_running_member(post_request(get_peer_url(peer), "maintenance/status"));
  });
  return peers;
}

bool MembershipClient::is_member_id_replaced() {
  const auto status = post_request(get_peer_url(member_), "maintenance/status");
  if (!status) return false;
  const auto is_successor = [&](const Json& entry) {
    return get_string_field(entry, "/peerURLs/0") == get_peer_url(member_) &&
           get_field(entry, "/id").dump() != get_string_field(*status, "/header/member_id");
  };
  // A member that has had no quorum since its start serves only its peer URL.
  const auto lists_successor = [&](const EtcdConfig& peer) {
    const auto text = gateway_.fetch_text(get_peer_url(peer), "members", request_timeout_);
    const Json entries = Json::parse(text.value_or(""), nullptr, /*allow_exceptions=*/false);
    return entries.is_array() && std::ranges::any_of(entries, is_successor);
  };
  const std::vector<EtcdConfig> peers = list_running_peers();
  return peers.size() + 1 == get_quorum_size(config_.etcd_members.size()) &&
         std::ranges::all_of(peers, lists_successor);
}

}  // namespace symblock
