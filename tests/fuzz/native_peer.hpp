// A node or a host that sends the fuzzer's messages to the component.
#pragma once

#include "fuzz/native_maps.hpp"
#include "simulation/engine/process.hpp"

namespace symblock::fuzz {

class Peer {
 public:
  virtual ~Peer() = default;
  virtual void take_step(const Step& step, ByteSpan bytes) = 0;
  // Whether the component has closed a connection of this peer.
  [[nodiscard]] virtual bool is_rejected() const = 0;
  // Whether the component has sent it anything after the handshake, or a raw peer anything at all.
  [[nodiscard]] virtual bool has_input() const = 0;
};

// `target` is the component's shard, with node 0 if it does not listen.
std::unique_ptr<Peer> start_peer(simulation::World& world, MapStore& store, PeerId id,
                                 ShardId target);

}  // namespace symblock::fuzz
