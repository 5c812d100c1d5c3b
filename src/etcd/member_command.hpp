// The command lines and the certificate files of an etcd member.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "config/cluster_config.hpp"
#include "etcd/etcd_process.hpp"

namespace symblock {

// Its value is random for each process. etcd ignores it without --discovery-srv, and serves its
// command line to clients.
inline constexpr std::string_view kStartIdOption = "--discovery-srv-name=";

class MemberCommandBuilder {
 public:
  // Checks etcd's version, and writes the certificates. The arguments outlive the builder.
  static Result<MemberCommandBuilder> create(const ClusterConfig& config, const EtcdConfig& member);

  // `cluster_state` is "new" or "existing". `names_by_peer_url` has all members, with etcd's names.
  [[nodiscard]] CommandLine make_member_command(
      std::string_view cluster_state,
      const std::map<std::string, std::string>& names_by_peer_url) const;
  // Serves the data in `directory` as a cluster of its own, to clients at the member's peer URL.
  [[nodiscard]] CommandLine make_reader_command(const std::filesystem::path& directory) const;

 private:
  MemberCommandBuilder(const ClusterConfig& config, const EtcdConfig& member, int minor_version)
      : config_(config), member_(member), minor_version_(minor_version) {}

  [[nodiscard]] CommandLine make_command(const CommandLine& options) const;

  const ClusterConfig& config_;
  const EtcdConfig& member_;
  int minor_version_;
};

}  // namespace symblock
