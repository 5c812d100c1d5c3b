#include "etcd/member_command.hpp"

#include <fmt/format.h>

#include "base/files.hpp"
#include "base/identifier.hpp"
#include "control/map_database.hpp"
#include "etcd/etcd_gateway.hpp"

namespace symblock {
namespace {

// etcd 3.6 renamed --experimental-peer-skip-client-san-verification, and 3.7 lacks the old name.
constexpr int kRenamedFlagMinorVersion = 6;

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

}  // namespace

Result<MemberCommandBuilder> MemberCommandBuilder::create(const ClusterConfig& config,
                                                          const EtcdConfig& member) {
  return query_etcd_minor_version().and_then([&](int minor_version) {
    return write_tls_files(config, member).map([&] {
      return MemberCommandBuilder(config, member, minor_version);
    });
  });
}

CommandLine MemberCommandBuilder::make_member_command(
    std::string_view cluster_state,
    const std::map<std::string, std::string>& names_by_peer_url) const {
  std::vector<std::string> peers;
  peers.reserve(names_by_peer_url.size());
  for (const auto& [url, name] : names_by_peer_url) {
    peers.push_back(fmt::format("{}={}", name, url));
  }
  return make_command({
      "--data-dir=" + member_.data_directory.string(),
      "--listen-client-urls=" + get_client_url(member_),
      "--advertise-client-urls=" + get_client_url(member_),
      "--listen-peer-urls=" + get_peer_url(member_),
      fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
      fmt::format("--initial-cluster-state={}", cluster_state),
      fmt::format("--initial-cluster-token=symblock-{:016x}", config_.cluster_id),
      "--peer-client-cert-auth=true",
      "--peer-trusted-ca-file=" + get_tls_path(member_, "ca.crt"),
      "--peer-cert-file=" + get_tls_path(member_, "member.crt"),
      "--peer-key-file=" + get_tls_path(member_, "member.key"),
      // A machine with several addresses may connect from another one than it listens on.
      fmt::format("--{}peer-skip-client-san-verification=true",
                  minor_version_ < kRenamedFlagMinorVersion ? "experimental-" : ""),
      fmt::format("--heartbeat-interval={}", get_election_timeout(config_).count() / 10),
      fmt::format("--election-timeout={}", get_election_timeout(config_).count()),
      // A member that returns from a partition does not depose the leader.
      "--pre-vote=true",
      // The check refuses member changes for 5 s after any member has connected.
      "--strict-reconfig-check=false",
      fmt::format("--max-request-bytes={}", kMaxMapValueSize + (size_t{2} << 20)),
      // Writes of other keys than the map's add revisions without a snapshot that compacts them.
      "--auto-compaction-mode=revision",
      "--auto-compaction-retention=1000",
      // The default keeps 100,000 deltas in memory.
      "--snapshot-count=1000",
      "--log-level=warn",
      fmt::format("{}{:016x}", kStartIdOption, generate_identifier()),
  });
}

CommandLine MemberCommandBuilder::make_reader_command(
    const std::filesystem::path& directory) const {
  return make_command({
      "--data-dir=" + directory.string(),
      "--force-new-cluster=true",
      "--listen-client-urls=" + get_peer_url(member_),
      "--advertise-client-urls=" + get_peer_url(member_),
      "--listen-peer-urls=https://127.0.0.1:0",
      // The copy has the member's ID, and contacts the other members while it replays its log. They
      // refuse a self-signed certificate, so it cannot vote.
      "--peer-auto-tls=true",
      "--heartbeat-interval=10",
      "--election-timeout=100",
      "--log-level=error",
  });
}

CommandLine MemberCommandBuilder::make_command(const CommandLine& options) const {
  CommandLine command{
      "etcd",
      "--name=" + member_.name + get_member_name_suffix(config_),
      "--initial-advertise-peer-urls=" + get_peer_url(member_),
      // This flag alone requires client certificates. --client-cert-auth would add a log line per
      // request.
      "--trusted-ca-file=" + get_tls_path(member_, "ca.crt"),
      "--cert-file=" + get_tls_path(member_, "member.crt"),
      "--key-file=" + get_tls_path(member_, "member.key"),
      // Compaction bounds the size. The quota's alarm would refuse every map change, and the
      // snapshot that frees the space, until an operator clears it.
      "--quota-backend-bytes=-1",
      "--logger=zap",
  };
  command.insert(command.end(), options.begin(), options.end());
  return command;
}

}  // namespace symblock
