// A node's view of one etcd member.
#pragma once

#include <cstdint>
#include <string>

namespace symblock {

// From worst to best. A member with kNoQuorum answers, but serves no linearizable read.
enum class EtcdMemberState : uint8_t { kDown, kNoQuorum, kUp };

struct EtcdMemberStatus {
  std::string name;
  std::string url;  // For clients.
  EtcdMemberState state = EtcdMemberState::kDown;
};

constexpr size_t get_quorum_size(size_t member_count) { return (member_count / 2) + 1; }

}  // namespace symblock
