#include "simulation/cluster/cache_damage.hpp"

#include <spdlog/spdlog.h>

#include "cache/cache_file.hpp"
#include "cache/slot_arena.hpp"
#include "simulation/cluster/fault_injector.hpp"

namespace symblock::simulation {
namespace {

struct CachedBlock {
  Slot* slot;
  MutableByteSpan data;
};

std::vector<CachedBlock> list_cached_blocks(SimulatedNode& node) {
  std::vector<CachedBlock> blocks;
  for (uint32_t shard_index = 0; shard_index < node.get_shard_count(); ++shard_index) {
    const MutableByteSpan region =
        get_shard_region(node.get_cache(), node.get_shard_count(), shard_index);
    const std::span<Slot> slots = locate_slots(region);
    const MutableByteSpan data = region.last(slots.size() * kBlockSize);
    for (size_t index = 0; index < slots.size(); ++index) {
      Slot& slot = slots[index];
      if (slot.state != SlotState::kFree && slot.state != SlotState::kCells &&
          !is_control_block(slot.address.block_index)) {
        blocks.push_back({&slot, data.subspan(index * kBlockSize, kBlockSize)});
      }
    }
  }
  return blocks;
}

// A record that a mirror has not received yet is still in its host.
bool has_second_copy(const ClusterMap& map, const Slot& slot) {
  return slot.state == SlotState::kClean ||
         map.get_slice(get_routing_key(slot.address.volume_id, slot.address.block_index)).mirror;
}

}  // namespace

size_t corrupt_cached_block(SimulatedNode& node, const BlockAddress& address) {
  size_t version_count = 0;
  for (const auto& [slot, data] : list_cached_blocks(node)) {
    if (slot->address != address) continue;
    data[kSectorSize] ^= std::byte{1};
    ++version_count;
  }
  return version_count;
}

FaultInjector::Undo FaultInjector::corrupt_cache() {
  SimulatedNode& node = draw_node(NodeRole::kController);
  SimulatedNode& paused_node = draw_node(NodeRole::kController);
  const bool is_paused = paused_node.is_running() && random_.draw_chance(0.5);
  if (is_paused) paused_node.get_process().set_paused(true);
  workload_.submit_burst();
  cluster_.run_for(random_.draw_duration(10us, 5ms));
  const double probability = random_.draw_value({0.02, 0.3, 1.0});
  for (const auto& [slot, data] : list_cached_blocks(node)) {
    if (!random_.draw_chance(probability) || !has_second_copy(*cluster_.get_map(), *slot)) continue;
    spdlog::info("corrupt block {} of volume {}, version {:#x}, in the cache of {}",
                 slot->address.block_index, slot->address.volume_id, slot->version,
                 node.get_name());
    if (random_.draw_chance(0.1)) {
      slot->checksum ^= 1U << random_.draw_below(32);
    } else {
      data[random_.draw_below(kBlockSize)] ^= std::byte{1} << random_.draw_below(8);
    }
  }
  if (is_paused) paused_node.kill();
  // Moves and takeovers use the damaged blocks, also while their intact copies are unreachable.
  for (int count = random_.draw_between(0, 3); count > 0; --count) {
    if (random_.draw_chance(0.5)) {
      draw_node().kill();
    } else {
      change_slice(workload_.draw_keys());
    }
    workload_.submit_burst();
    cluster_.run_for(random_.draw_duration(1ms, 4 * kFailureTimeout));
  }
  cluster_.start_all();
  cluster_.wait_for_redundancy();
  // Otherwise a later fault could destroy the only intact copy of a block.
  stop_and_power_cycle();
  return nullptr;
}

}  // namespace symblock::simulation
