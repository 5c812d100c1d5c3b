#include "etcd/etcd_member.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>
#include <thread>

#include "base/files.hpp"
#include "control/map_database.hpp"
#include "etcd/etcd_gateway.hpp"

namespace symblock {
namespace {

constexpr Duration kMinRequestTimeout = std::chrono::seconds(1);
constexpr Duration kMaxRequestTimeout = std::chrono::seconds(8);
constexpr Duration kRetryInterval = std::chrono::milliseconds(100);
// How long a member with data waits for running members to elect a leader without it.
constexpr Duration kQuorumTimeout = std::chrono::seconds(5);

// Returns the entry of a member list that has `peer_url`, or null.
const Json* find_member(const Json& member_list, const std::string& peer_url) {
  for (const Json& entry : get_field(member_list, "/members")) {
    if (get_field(entry, "/peerURLs/0") == peer_url) return &entry;
  }
  return nullptr;
}

std::string get_tls_path(const EtcdConfig& member, std::string_view file_name) {
  return member.data_directory / "tls" / file_name;
}

Result<void> write_tls_files(const ClusterConfig& config, const EtcdConfig& member) {
  const TlsIdentity identity = issue_tls_identity(config.credential, member.address);
  const auto write_file = [&member](std::string_view file_name, const std::string& text) {
    return replace_file(get_tls_path(member, file_name), text);
  };
  return create_private_directory(get_tls_path(member, ""))
      .and_then([&] { return write_file("ca.crt", identity.authority_certificate); })
      .and_then([&] { return write_file("member.crt", identity.certificate); })
      .and_then([&] { return write_file("member.key", identity.private_key); });
}

class MemberStarter {
 public:
  MemberStarter(const ClusterConfig& config, const EtcdConfig& member)
      : config_(config), member_(member), gateway_(config.credential) {}

  Result<std::vector<std::string>> prepare_command(bool is_bootstrap) {
    if (config_.etcd_members.size() == 1 || (is_bootstrap && !has_data())) {
      return make_command("new", config_.etcd_members);
    }
    const auto deadline = std::chrono::steady_clock::now() + kQuorumTimeout;
    bool has_logged = false;
    for (;; std::this_thread::sleep_for(kRetryInterval)) {
      const auto joined_members = rejoin_cluster();
      if (joined_members) return make_command("existing", *joined_members);
      const Error& error = joined_members.error();
      if (error.code != ECONNREFUSED && error.code != EAGAIN) return tl::unexpected(error);
      const bool is_past_deadline = std::chrono::steady_clock::now() > deadline;
      if (has_data() && (error.code == ECONNREFUSED || is_past_deadline)) {
        spdlog::info("starting from the stored data: {}", error.message);
        return make_command("existing", config_.etcd_members);
      }
      // The other members may be slow rather than down.
      if (is_past_deadline) request_timeout_ = std::min(2 * request_timeout_, kMaxRequestTimeout);
      if (is_past_deadline && !std::exchange(has_logged, true)) {
        spdlog::warn(
            "{} has no data and waits for the other members: {}. If a majority has lost its data, "
            "erase every member's data_dir, start them with --bootstrap and reseed the map",
            member_.name, error.message);
      }
    }
  }

 private:
  // The cluster ID in the name keeps a member from joining another cluster on a reused port.
  [[nodiscard]] std::string get_member_name(const EtcdConfig& member) const {
    return fmt::format("{}@{:016x}", member.name, config_.cluster_id);
  }

  [[nodiscard]] bool has_data() const {
    std::error_code error;
    return std::filesystem::exists(member_.data_directory / "member" / "wal", error);
  }

  Result<Json> post_request(const EtcdConfig& peer, std::string_view method,
                            const Json& request = Json::object()) {
    return gateway_.post_request(get_client_url(peer), method, request, request_timeout_);
  }

  // Returns the member list of `peer` if it is part of a quorum.
  Result<Json> list_members(const EtcdConfig& peer) {
    auto list = post_request(peer, "kv/range", make_linearizable_read())
                    .and_then([&](const Json& /*linearizable_read*/) {
                      return post_request(peer, "cluster/member/list");
                    });
    if (!list) return list;
    const Json* entry = find_member(*list, get_peer_url(peer));
    if (entry == nullptr || get_field(*entry, "/name") != get_member_name(peer)) {
      return make_error(ECONNREFUSED, "{} is not member {}", get_client_url(peer), peer.name);
    }
    return list;
  }

  // Returns the members after the change. Fails with ECONNREFUSED if too few members run for a
  // quorum, and with EAGAIN if another attempt may succeed.
  Result<std::vector<EtcdConfig>> rejoin_cluster() {
    size_t running_count = 0;
    std::string failure;
    for (const EtcdConfig& peer : config_.etcd_members) {
      if (peer.name == member_.name) continue;
      const auto list = list_members(peer);
      if (list) return replace_member(peer, *list);
      if (list.error().code != ECONNREFUSED) ++running_count;
      failure = list.error().message;
    }
    return make_error(running_count > config_.etcd_members.size() / 2 ? EAGAIN : ECONNREFUSED,
                      "the other members have no quorum ({})", failure);
  }

  // Each step can be repeated, and the data is erased only once the removal has committed.
  Result<std::vector<EtcdConfig>> replace_member(const EtcdConfig& peer, const Json& list) {
    const std::string peer_url = get_peer_url(member_);
    if (const Json* entry = find_member(list, peer_url)) {
      const auto removed =
          post_request(peer, "cluster/member/remove", {{"ID", get_field(*entry, "/ID")}});
      if (!removed) return make_error(EAGAIN, "{}", removed.error().message);
    }
    std::error_code error;
    std::filesystem::remove_all(member_.data_directory / "member", error);
    if (error) {
      return make_error(EIO, "cannot erase {}: {}", member_.data_directory.string(),
                        error.message());
    }
    const auto added =
        post_request(peer, "cluster/member/add", {{"peerURLs", Json::array({peer_url})}});
    if (!added) return make_error(EAGAIN, "{}", added.error().message);
    spdlog::info("{} joins as a new member with ID {}", member_.name,
                 get_string_field(*added, "/member/ID"));

    std::vector<EtcdConfig> members;
    for (const EtcdConfig& other : config_.etcd_members) {
      if (find_member(*added, get_peer_url(other)) == nullptr) continue;
      members.push_back(other);
      // etcd exits if the peer that it asks for the member list has not applied the change. A
      // linearizable read waits for that, and a peer that fails it is down.
      if (other.name != member_.name) (void)list_members(other);
    }
    return members;
  }

  [[nodiscard]] std::vector<std::string> make_command(
      std::string_view cluster_state, const std::vector<EtcdConfig>& members) const {
    std::vector<std::string> peers;
    peers.reserve(members.size());
    for (const EtcdConfig& member : members) {
      peers.push_back(fmt::format("{}={}", get_member_name(member), get_peer_url(member)));
    }
    return {
        "etcd",
        "--name=" + get_member_name(member_),
        "--data-dir=" + member_.data_directory.string(),
        "--listen-client-urls=" + get_client_url(member_),
        "--advertise-client-urls=" + get_client_url(member_),
        "--listen-peer-urls=" + get_peer_url(member_),
        "--initial-advertise-peer-urls=" + get_peer_url(member_),
        fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
        fmt::format("--initial-cluster-state={}", cluster_state),
        fmt::format("--initial-cluster-token=symblock-{:016x}", config_.cluster_id),
        // This flag alone requires client certificates. --client-cert-auth would add a log line per
        // request.
        "--trusted-ca-file=" + get_tls_path(member_, "ca.crt"),
        "--cert-file=" + get_tls_path(member_, "member.crt"),
        "--key-file=" + get_tls_path(member_, "member.key"),
        "--peer-client-cert-auth=true",
        "--peer-trusted-ca-file=" + get_tls_path(member_, "ca.crt"),
        "--peer-cert-file=" + get_tls_path(member_, "member.crt"),
        "--peer-key-file=" + get_tls_path(member_, "member.key"),
        // A machine with several addresses may connect from another one than it listens on.
        "--experimental-peer-skip-client-san-verification=true",
        fmt::format("--heartbeat-interval={}", get_election_timeout(config_).count() / 10),
        fmt::format("--election-timeout={}", get_election_timeout(config_).count()),
        // A member that returns from a partition does not depose the leader.
        "--pre-vote=true",
        // The check refuses member changes for 5 s after any member has connected.
        "--strict-reconfig-check=false",
        fmt::format("--max-request-bytes={}", kMaxMapValueSize + (size_t{2} << 20)),
        // Compaction bounds the size. The quota's alarm would refuse every map change, and the
        // snapshot that frees the space, until an operator clears it.
        "--quota-backend-bytes=-1",
        // The default keeps 100,000 deltas in memory.
        "--snapshot-count=1000",
        "--logger=zap",
        "--log-level=warn",
    };
  }

  const ClusterConfig& config_;
  const EtcdConfig& member_;
  EtcdGateway gateway_;
  Duration request_timeout_ = kMinRequestTimeout;
};

}  // namespace

Result<std::vector<std::string>> prepare_etcd_member(const ClusterConfig& config,
                                                     const EtcdConfig& member, bool is_bootstrap) {
  return write_tls_files(config, member).and_then([&] {
    return MemberStarter(config, member).prepare_command(is_bootstrap);
  });
}

}  // namespace symblock
