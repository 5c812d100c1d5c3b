#include "wire/authenticator.hpp"

#include <cerrno>

#include "base/test_hooks.hpp"

namespace symblock {

// The reactor's random numbers are unique but not secret. The key makes the nonce unpredictable.
Secret Authenticator::generate_nonce() {
  const std::array<uint64_t, 3> inputs{reactor_.generate_random(), reactor_.generate_random(),
                                       static_cast<uint64_t>(reactor_.get_time().count())};
  return compute_mac(credential_.key, "symblock nonce", {std::as_bytes(std::span(inputs))});
}

void Authenticator::add_credential(HelloRequest& hello) {
  hello.role = credential_.role;
  hello.administrator_id = credential_.administrator_id;
  hello.key_version = credential_.key_version;
  hello.nonce = generate_nonce();
}

void Authenticator::record_sent_hello(ChannelState& channel, const FrameHeader& header,
                                      ByteSpan body) const {
  channel.handshake.secret = derive_connection_secret(credential_.key, header, body);
}

bool Authenticator::send_challenge(ChannelState& channel, ByteSpan hello_body) {
  const CredentialRole role = channel.handshake.hello.role;
  if (role > CredentialRole::kHost ||
      (channel.get_peer().kind == PeerKind::kNode && role != CredentialRole::kNode)) {
    return false;
  }
  Credential credential = credential_;
  if (role != CredentialRole::kNode) {
    if (channel.handshake.hello.administrator_id == 0) return false;
    credential =
        derive_administrator_credential(credential, channel.handshake.hello.administrator_id);
  }
  if (role == CredentialRole::kHost) {
    credential = derive_host_credential(credential, channel.get_peer().name,
                                        channel.handshake.hello.key_version);
  }
  channel.get_mutable_peer().credential = {.role = role,
                                           .key_version = credential.key_version,
                                           .administrator_id = credential.administrator_id};
  const Secret secret =
      derive_connection_secret(credential.key, channel.handshake.hello_header, hello_body);
  const Secret nonce = generate_nonce();
  channel.handshake.secret = secret;
  channel.handshake.challenge_nonce = nonce;
  store_value(channel.append_internal_frame(MessageType::kChallenge, sizeof(Challenge)),
              Challenge{nonce, compute_proof(secret, MessageType::kChallenge, nonce)});
  channel.phase = ChannelPhase::kAuthenticating;
  return true;
}

bool Authenticator::handle_challenge(ChannelState& channel, ByteSpan body) {
  const auto challenge = consume_value<Challenge>(body);
  if (!challenge) return false;
  if (!are_secrets_equal(
          challenge->proof,
          compute_proof(channel.handshake.secret, MessageType::kChallenge, challenge->nonce))) {
    channels_.close_for_violation(
        channel, "authentication failed: the node does not accept this key", EACCES);
    return true;
  }
  store_value(channel.append_internal_frame(MessageType::kProof, sizeof(Secret)),
              compute_proof(channel.handshake.secret, MessageType::kProof, challenge->nonce));
  channel.handshake.challenge_nonce = challenge->nonce;
  channel.phase = ChannelPhase::kVerifying;
  return true;
}

bool Authenticator::verify_proof(ChannelState& channel, const Secret& proof) {
  const Secret expected_proof = compute_proof(channel.handshake.secret, MessageType::kProof,
                                              channel.handshake.challenge_nonce);
  if (are_secrets_equal(proof, expected_proof)) return true;
  channels_.close_for_violation(
      channel, fmt::format("authentication as {:?} failed", channel.get_peer().name), EACCES);
  return false;
}

}  // namespace symblock
