// The first part of the handshake, in which each end proves that it has the connecting side's key.
// Until then a peer gets no map, supplies none, and changes no state outside its own channel.
#pragma once

#include "wire/channel_table.hpp"

namespace symblock {

class Authenticator {
 public:
  Authenticator(Reactor& reactor, ChannelTable& channels, const Credential& credential)
      : reactor_(reactor), channels_(channels), credential_(credential) {}

  // The connecting side.
  void add_credential(HelloRequest& hello);
  void record_sent_hello(ChannelState& channel, const FrameHeader& header, ByteSpan body) const;
  // Returns false for a malformed frame. Closes the channel if the peer's proof is wrong.
  bool handle_challenge(ChannelState& channel, ByteSpan body);

  // The accepting side. Returns false if the hello claims an invalid role.
  bool send_challenge(ChannelState& channel, ByteSpan hello_body);
  // Closes the channel and returns false if `proof` is wrong.
  bool verify_proof(ChannelState& channel, const Secret& proof);

 private:
  Secret generate_nonce();

  Reactor& reactor_;
  ChannelTable& channels_;
  const Credential& credential_;
};

}  // namespace symblock
