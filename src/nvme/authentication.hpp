// The controller's side of DH-HMAC-CHAP for one queue, with SHA-256 and the group ffdhe2048.
#pragma once

#include <memory>
#include <string>

#include "nvme/protocol.hpp"
#include "security/credential.hpp"

struct evp_pkey_st;

namespace symblock::nvme {

struct ChapSecrets {
  Secret host{};
  Secret controller{};
};

ChapSecrets derive_chap_secrets(const Credential& host_credential);
// Returns the text form that nvme-cli takes.
std::string format_chap_secret(const Secret& secret);

class Authenticator {
 public:
  Authenticator(const ChapSecrets& secrets, std::string host_nqn, std::string subsystem_nqn);

  // Executes Authentication Send or Authentication Receive. `data` is the capsule's.
  Response execute_command(const Command& command, ByteSpan data);
  // Stays true while the host authenticates again, unless that fails.
  [[nodiscard]] bool is_authenticated() const { return is_authenticated_; }
  // A failure is final. The host can still receive its reason.
  [[nodiscard]] bool has_failed() const { return state_ == State::kFailed; }

 private:
  enum class State : uint8_t { kAwaitingNegotiation, kAwaitingReply, kFailed };

  // Each returns the explanation code of a failure, or 0.
  uint8_t handle_message(ByteSpan message);
  uint8_t handle_negotiation(ByteSpan body);
  uint8_t handle_reply(ByteSpan body);

  const ChapSecrets secrets_;
  const std::string host_nqn_;
  const std::string subsystem_nqn_;
  State state_ = State::kAwaitingNegotiation;
  bool is_authenticated_ = false;
  ByteVector output_;  // For the next Authentication Receive.
  uint16_t transaction_id_ = 0;
  uint32_t sequence_number_ = 0;
  Secret challenge_{};
  std::shared_ptr<evp_pkey_st> private_key_;
};

}  // namespace symblock::nvme
