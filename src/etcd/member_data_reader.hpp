// Reading the data of an etcd member that is not running.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "etcd/member_command.hpp"

namespace symblock {

// A private etcd on a copy of the data. It answers client requests at the member's peer URL, where
// other starting members look for it and no node does.
class MemberDataReader {
 public:
  // Returns once the reader answers.
  static Result<std::unique_ptr<MemberDataReader>> start(const ClusterConfig& config,
                                                         const EtcdConfig& member,
                                                         const MemberCommandBuilder& builder);
  ~MemberDataReader();

 private:
  explicit MemberDataReader(std::filesystem::path directory) : directory_(std::move(directory)) {}

  std::filesystem::path directory_;
  std::optional<EtcdProcess> process_;
};

}  // namespace symblock
