// The first part of the handshake, in which each end proves that it has the connecting side's key.
// Until then a peer gets no map, supplies none, and changes no state outside its own channel.
#include <cerrno>

#include "base/test_hooks.hpp"
#include "wire/messenger_core.hpp"

namespace symblock {

// The reactor's random numbers are unique but not secret. The key makes the nonce unpredictable.
Secret MessengerCore::generate_nonce() {
  const std::array<uint64_t, 3> inputs{reactor_.generate_random(), reactor_.generate_random(),
                                       static_cast<uint64_t>(reactor_.get_time().count())};
  return compute_mac(identity_.credential.key, "symblock nonce",
                     {std::as_bytes(std::span(inputs))});
}

void MessengerCore::send_hello(ChannelState& channel) {
  channel.hello.role = identity_.credential.role;
  channel.hello.key_version = identity_.credential.key_version;
  channel.hello.nonce = generate_nonce();
  const ByteSpan body = send_greeting(channel, MessageType::kHello, get_value_bytes(channel.hello));
  channel.secret = derive_connection_secret(
      identity_.credential.key, adopted_stamp_.make_header(MessageType::kHello, body.size()), body);
}

bool MessengerCore::send_challenge(ChannelState& channel, ByteSpan hello_body) {
  const CredentialRole role = channel.hello.role;
  if (role > CredentialRole::kHost ||
      (channel.peer_.kind == PeerKind::kNode && role != CredentialRole::kNode)) {
    return false;
  }
  Credential credential = identity_.credential;
  if (role == CredentialRole::kAdministrator) {
    credential = derive_administrator_credential(credential);
  } else if (role == CredentialRole::kHost) {
    credential = derive_host_credential(credential, channel.peer_.name, channel.hello.key_version);
  }
  channel.peer_.credential = {.role = role, .key_version = credential.key_version};
  const Secret secret = derive_connection_secret(credential.key, channel.hello_header, hello_body);
  const Secret nonce = generate_nonce();
  channel.secret = compute_proof(secret, MessageType::kProof, nonce);
  store_value(append_internal_frame(channel, MessageType::kChallenge, sizeof(Challenge)),
              Challenge{nonce, compute_proof(secret, MessageType::kChallenge, nonce)});
  channel.phase = ChannelPhase::kAuthenticating;
  return true;
}

bool MessengerCore::handle_challenge(ChannelState& channel, ByteSpan body) {
  const auto challenge = consume_value<Challenge>(body);
  if (!challenge) return false;
  if (!are_secrets_equal(challenge->proof, compute_proof(channel.secret, MessageType::kChallenge,
                                                         challenge->nonce))) {
    close_for_violation(channel, "authentication failed: the node does not accept this key",
                        EACCES);
    return true;
  }
  store_value(append_internal_frame(channel, MessageType::kProof, sizeof(Secret)),
              compute_proof(channel.secret, MessageType::kProof, challenge->nonce));
  channel.phase = ChannelPhase::kVerifying;
  return true;
}

bool MessengerCore::handle_proof(ChannelState& channel, ByteSpan body) {
  const auto proof = consume_value<Secret>(body);
  if (!proof) return false;
  if (are_secrets_equal(*proof, channel.secret)) {
    accept_hello(channel);
  } else {
    close_for_violation(channel, fmt::format("authentication as {:?} failed", channel.peer_.name),
                        EACCES);
  }
  return true;
}

// A key that is newer than the map is not known to be revoked.
bool MessengerCore::is_key_revoked(const Identity& peer) const {
  if (peer.credential.role != CredentialRole::kHost ||
      peer.credential.key_version > adopted_stamp_.version) {
    return false;
  }
  const Host* host = nullptr;
  if (map_) host = peer.host_id != 0 ? map_->find_host(peer.host_id) : map_->find_host(peer.name);
  return host == nullptr || host->key_version != peer.credential.key_version;
}

bool MessengerCore::refuse_revoked_key(ChannelState& channel) {
  if (!is_key_revoked(channel.peer_)) return false;
  record_probe("messenger.revoked_key");
  refuse_channel(channel, RefusalCode::kRevokedKey,
                 fmt::format("host {:?} was deleted or has a newer key than key_version {}",
                             channel.peer_.name, channel.peer_.credential.key_version));
  return true;
}

}  // namespace symblock
