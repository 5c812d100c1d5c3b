// The files of an etcd member that is not running, and the evidence that they were replaced.
#pragma once

#include <filesystem>
#include <string>

#include "base/result.hpp"
#include "config/cluster_config.hpp"

namespace symblock {

struct MemberDataState {
  bool has_data = false;
  // Something other than etcd has written the files, so they may be an old copy.
  bool is_modified = false;
  // Of the member's previous start, if that was recorded and differs from the current one.
  std::string previous_peer_url;
};

MemberDataState inspect_member_data(const EtcdConfig& member);
// Durably records what inspect_member_data compares with after this start.
Result<void> record_member_start(const EtcdConfig& member);

// Makes `directory` a data directory with a copy of the member's data.
Result<void> copy_member_data(const EtcdConfig& member, const std::filesystem::path& directory);
// Atomically takes the data from the member. Returns the new directory that has it.
Result<std::filesystem::path> detach_member_data(const EtcdConfig& member);
// Makes detached data the member's previous data, which it keeps one generation of.
Result<void> replace_previous_data(const EtcdConfig& member,
                                   const std::filesystem::path& directory);

}  // namespace symblock
