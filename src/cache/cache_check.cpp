#include "cache/cache_check.hpp"

#include <algorithm>
#include <cerrno>

#include "cache/cell_table.hpp"

namespace symblock {
namespace {

tl::unexpected<Error> make_corruption_error(std::string_view detail) {
  return make_error(EBADMSG,
                    "the cache is corrupt: {}; delete it to rebuild it from the other controllers",
                    detail);
}

MutableByteSpan locate_block(MutableByteSpan region, size_t slot_index) {
  return region.last((locate_slots(region).size() - slot_index) * kBlockSize).first(kBlockSize);
}

std::span<Cell> locate_cells(MutableByteSpan page) {
  return {reinterpret_cast<Cell*>(page.data()), CellTable::kCellsPerPage};
}

Result<void> check_cells(MutableByteSpan page) {
  DamageCounts counts;
  for (Cell cell : locate_cells(page)) {
    if (!repair_entry(cell, counts))
      return make_corruption_error("a cell does not match its check value");
    const CellKind kind = cell.tag.get_kind();
    if (kind > CellKind::kPoolSequence) {
      return make_corruption_error(fmt::format("a cell has the kind {}", static_cast<int>(kind)));
    }
    const RecordHeader& record = cell.record;
    if (kind == CellKind::kLogRecord &&
        record.first_block % kBlocksPerExtent + record.block_count > kBlocksPerExtent) {
      return make_corruption_error(fmt::format("a record has {} blocks from block {}",
                                               record.block_count, record.first_block));
    }
  }
  return {};
}

}  // namespace

void add_entry_tags(MutableByteSpan region) {
  const std::span<StoredSlot> slots = locate_slots(region);
  for (size_t index = 0; index < slots.size(); ++index) {
    StoredSlot& slot = slots[index];
    if (slot.untagged_state == SlotState::kFree || slot.untagged_state == SlotState::kClean) {
      slot.tag.clear();
    } else {
      slot.tag.store(slot.untagged_state, slot.identity);
    }
    if (slot.untagged_state != SlotState::kCells) continue;
    // A cell's first byte is its kind, with or without a tag.
    for (Cell& cell : locate_cells(locate_block(region, index))) {
      if (cell.tag.get_kind() != CellKind::kFree) cell.renew_tag();
    }
  }
}

void add_free_entry_tags(MutableByteSpan region) {
  const std::span<StoredSlot> slots = locate_slots(region);
  DamageCounts counts;
  for (size_t index = 0; index < slots.size(); ++index) {
    slots[index].tag.initialize();
    StoredSlot slot = slots[index];
    if (!repair_entry(slot, counts) || slot.tag.get_kind() != SlotState::kCells) continue;
    for (Cell& cell : locate_cells(locate_block(region, index))) cell.tag.initialize();
  }
}

Result<MapVersion> check_cache_region(MutableByteSpan region) {
  MapVersion newest_version = 0;
  const std::span<const StoredSlot> slots = locate_slots(region);
  DamageCounts counts;
  for (size_t index = 0; index < slots.size(); ++index) {
    StoredSlot slot = slots[index];
    if (!repair_entry(slot, counts)) {
      return make_corruption_error(fmt::format("slot {} does not match its check value", index));
    }
    const SlotState state = slot.tag.get_kind();
    if (state > SlotState::kPreserved) {
      return make_corruption_error(
          fmt::format("slot {} has the state {}", index, static_cast<int>(state)));
    }
    if (is_dirty_state(state) || state == SlotState::kPending) {
      newest_version = std::max(newest_version, get_map_version(slot.identity.version));
    }
    const MutableByteSpan block = locate_block(region, index);
    if (state == SlotState::kPending && is_control_block(slot.identity.address.block_index)) {
      ByteVector copy(block.begin(), block.end());
      if (!repair_control_block(copy, slot.checksum, counts)) {
        return make_corruption_error(
            fmt::format("the lock or intent in slot {} does not match its checksum", index));
      }
    }
    if (state != SlotState::kCells) continue;
    if (auto checked = check_cells(block); !checked) return tl::unexpected(checked.error());
  }
  return newest_version;
}

}  // namespace symblock
