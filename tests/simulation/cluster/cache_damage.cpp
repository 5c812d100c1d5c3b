#include "simulation/cluster/cache_damage.hpp"

#include <spdlog/spdlog.h>

#include "cache/cache_file.hpp"
#include "cache/cell_table.hpp"
#include "simulation/cluster/fault_injector.hpp"

namespace symblock::simulation {
namespace {

struct CachedBlock {
  StoredSlot* slot;
  MutableByteSpan data;
};

std::vector<CachedBlock> list_slots(SimulatedNode& node) {
  std::vector<CachedBlock> blocks;
  for (uint32_t shard_index = 0; shard_index < node.get_shard_count(); ++shard_index) {
    const MutableByteSpan region =
        get_shard_region(node.get_cache(), node.get_shard_count(), shard_index);
    const std::span<StoredSlot> slots = locate_slots(region);
    const MutableByteSpan data = region.last(slots.size() * kBlockSize);
    for (size_t index = 0; index < slots.size(); ++index) {
      blocks.push_back({&slots[index], data.subspan(index * kBlockSize, kBlockSize)});
    }
  }
  return blocks;
}

// A clean block is stored as free, and keeps its address.
std::vector<CachedBlock> list_cached_blocks(SimulatedNode& node) {
  std::vector<CachedBlock> blocks = list_slots(node);
  std::erase_if(blocks, [](const CachedBlock& block) {
    const BlockAddress& address = block.slot->identity.address;
    return block.slot->tag.get_kind() == SlotState::kCells || address.volume_id == 0 ||
           is_control_block(address.block_index);
  });
  return blocks;
}

// A record that a mirror has not received yet is still in its host.
bool has_second_copy(const ClusterMap& map, const StoredSlot& slot) {
  return slot.tag.get_kind() == SlotState::kFree ||
         map.get_slice(
                get_routing_key(slot.identity.address.volume_id, slot.identity.address.block_index))
             .mirror;
}

}  // namespace

size_t corrupt_cached_block(SimulatedNode& node, const BlockAddress& address) {
  size_t version_count = 0;
  for (const auto& [slot, data] : list_cached_blocks(node)) {
    if (slot->identity.address != address) continue;
    data[kSectorSize] ^= std::byte{1};
    ++version_count;
  }
  return version_count;
}

void corrupt_cache_metadata(SimulatedNode& node, size_t bit_index) {
  const auto flip_bit = [bit_index](void* entry) {
    static_cast<std::byte*>(entry)[bit_index / 8] ^= std::byte{1} << bit_index % 8;
  };
  const bool is_in_checksum = bit_index / 32 == offsetof(StoredSlot, checksum) / 4;
  for (const auto& [slot, data] : list_slots(node)) {
    if (!slot->is_intact()) continue;
    if (slot->tag.get_kind() == SlotState::kCells) {
      for (Cell& cell : std::span(reinterpret_cast<Cell*>(data.data()), CellTable::kCellsPerPage)) {
        if (cell.is_intact()) flip_bit(&cell);
      }
    } else if (is_control_block(slot->identity.address.block_index) &&
               compute_checksum(data) == slot->checksum) {
      flip_bit(data.data());
    }
    if (!is_in_checksum) flip_bit(slot);
  }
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
                 slot->identity.address.block_index, slot->identity.address.volume_id,
                 slot->identity.version, node.get_name());
    if (random_.draw_chance(0.1)) {
      slot->checksum ^= 1U << random_.draw_below(32);
    } else {
      data[random_.draw_below(kBlockSize)] ^= std::byte{1} << random_.draw_below(8);
    }
  }
  if (random_.draw_chance(0.5)) corrupt_cache_metadata(node, random_.draw_below(kEntryBitCount));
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
