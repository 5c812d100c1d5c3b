// The product's code whose input is fuzzed, in a simulated process.
#pragma once

#include "fuzz/native_maps.hpp"
#include "simulation/engine/world.hpp"

namespace symblock::fuzz {

class Component {
 public:
  virtual ~Component() = default;
};

// Returns the node, or the host, that runs a component of `kind`.
PeerId get_component_id(ComponentKind kind);
// Returns the index of the shards that exchange messages with a component of `kind`.
uint32_t get_shard_index(ComponentKind kind);
std::unique_ptr<Component> start_component(simulation::World& world, ComponentKind kind);

}  // namespace symblock::fuzz
