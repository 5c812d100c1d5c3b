// Runs the steps of native_input.hpp.
#include "fuzz/fuzz_target.hpp"
#include "fuzz/native_component.hpp"
#include "fuzz/native_peer.hpp"
#include "simulation/engine/network.hpp"

namespace symblock::fuzz {
namespace {

using namespace std::chrono_literals;

constexpr int kMaxStepCount = 48;

}  // namespace

bool run_input(ByteSpan input) {
  const ComponentKind kind =
      wrap_enumerator(consume_value<ComponentKind>(input).value_or(ComponentKind{}));
  simulation::World world;
  world.get_network().get_options().max_delay = 20us;
  MapStore store;
  auto next_update = get_map_updates().begin();
  SYMBLOCK_CHECK(store.apply_update(*next_update++));
  const ShardId target{static_cast<NodeId>(get_component_id(kind)), get_shard_index(kind)};
  std::map<PeerId, std::unique_ptr<Peer>> peers;
  for (uint8_t id = 0; id < static_cast<uint8_t>(PeerId::kCount); ++id) {
    if (id != target.node) peers[PeerId{id}] = start_peer(world, store, PeerId{id}, target);
  }
  const std::unique_ptr<Component> component = start_component(world, kind);
  world.run_for(2ms);

  for (int count = 0; count < kMaxStepCount; ++count) {
    std::optional<Step> step = consume_value<Step>(input);
    if (!step) break;
    step->action = wrap_enumerator(step->action);
    ByteVector bytes;
    append_bytes(bytes, consume_bytes(input, step->size));
    bytes.resize(bytes.size() + size_t{step->padding_sector_count} * kSectorSize);
    if (step->action == Action::kWait) {
      world.run_for(25ms);
    } else if (step->action == Action::kAdvanceMap) {
      // This fails if a control loop has committed versions of its own.
      if (next_update != get_map_updates().end()) std::ignore = store.apply_update(*next_update++);
    } else if (const auto peer = peers.find(wrap_enumerator(step->peer)); peer != peers.end()) {
      peer->second->take_step(*step, bytes);
    }
    if (step->is_batched % 2 == 0) world.run_for(1ms);
  }
  world.run_for(2ms);
  return std::ranges::any_of(std::views::values(peers), &Peer::has_input) &&
         std::ranges::none_of(std::views::values(peers), &Peer::is_rejected);
}

}  // namespace symblock::fuzz
