#include "cache/cache_check.hpp"

#include <algorithm>
#include <cerrno>
#include <climits>
#include <optional>

#include "cache/cell_table.hpp"

namespace symblock {
namespace {

// A search for two flipped bits takes up to a millisecond.
constexpr size_t kMaxSearchCount = 1024;

tl::unexpected<Error> make_corruption_error(std::string_view detail) {
  return make_error(EBADMSG,
                    "the cache is corrupt: {}. It may have the only copy of acknowledged writes; "
                    "move it away to start without them",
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

// Returns the only header with the identity hash of `slot` that differs from it in two bits.
std::optional<StoredSlot> correct_two_bits(StoredSlot slot) {
  const MutableByteSpan bytes = std::as_writable_bytes(std::span(&slot, 1));
  constexpr size_t kIdentityBitCount = CHAR_BIT * sizeof(slot.identity);
  constexpr size_t kBitCount = kIdentityBitCount + CHAR_BIT * sizeof(slot.tag);
  const auto flip_bit = [&](size_t bit) {
    const size_t gap =
        bit < kIdentityBitCount ? 0 : offsetof(StoredSlot, tag) - sizeof(slot.identity);
    bytes[bit / CHAR_BIT + gap] ^= std::byte{1} << bit % CHAR_BIT;
  };
  // No hash confirms a free header, and a used one with zeroed check values is two bits from that.
  const bool may_be_free = slot.tag.get_kind() == SlotState::kFree || !slot.tag.has_intact_kind();
  std::optional<StoredSlot> corrected;
  for (size_t first_bit = 0; first_bit < kBitCount; flip_bit(first_bit++)) {
    flip_bit(first_bit);
    for (size_t second_bit = 0; second_bit < first_bit; flip_bit(second_bit++)) {
      flip_bit(second_bit);
      const bool is_free = slot.tag.get_kind() == SlotState::kFree;
      const bool is_plausible =
          is_free ? may_be_free : slot.identity.compute_hash() == slot.identity_hash;
      if (!is_plausible || !slot.is_intact()) continue;
      if (corrected && corrected->tag.get_kind() != slot.tag.get_kind()) return std::nullopt;
      corrected = slot;
    }
  }
  return corrected;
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

DamageCounts salvage_cache_region(MutableByteSpan region,
                                  const std::function<void()>& record_loss) {
  DamageCounts counts;
  auto free_entry = [&, is_first = true](auto& entry) mutable {
    if (std::exchange(is_first, false)) record_loss();
    entry.tag.clear();
  };
  const std::span<StoredSlot> slots = locate_slots(region);
  size_t search_count = 0;
  for (size_t index = 0; index < slots.size(); ++index) {
    StoredSlot& slot = slots[index];
    if (!repair_entry(slot, counts)) {
      const auto corrected =
          ++search_count <= kMaxSearchCount ? correct_two_bits(slot) : std::nullopt;
      if (!corrected) {
        free_entry(slot);
        continue;
      }
      slot = *corrected;
      --counts.unrepairable_count;
      ++counts.repaired_count;
    }
    const MutableByteSpan block = locate_block(region, index);
    if (slot.tag.get_kind() == SlotState::kCells) {
      for (Cell& cell : locate_cells(block)) {
        if (!repair_entry(cell, counts)) free_entry(cell);
      }
    } else if (slot.tag.get_kind() == SlotState::kPending &&
               is_control_block(slot.identity.address.block_index) &&
               !repair_control_block(block, slot.checksum, counts)) {
      free_entry(slot);
    }
  }
  return counts;
}

bool has_cell_page_header(ByteSpan bytes) {
  for (size_t offset = 0; offset + sizeof(StoredSlot) <= bytes.size();
       offset += sizeof(StoredSlot)) {
    const auto& slot = reinterpret_cast<const StoredSlot&>(bytes[offset]);
    if (slot.tag.get_kind() == SlotState::kCells && slot.is_intact()) return true;
  }
  return false;
}

}  // namespace symblock
