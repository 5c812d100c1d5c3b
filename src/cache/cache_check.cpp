#include "cache/cache_check.hpp"

#include <cerrno>

#include "cache/cell_table.hpp"

namespace symblock {
namespace {

tl::unexpected<Error> make_corruption_error(std::string_view detail) {
  return make_error(EBADMSG,
                    "the cache is corrupt: {}; delete it to rebuild it from the other controllers",
                    detail);
}

Result<void> check_cells(ByteSpan page) {
  for (const Cell& cell :
       std::span(reinterpret_cast<const Cell*>(page.data()), CellTable::kCellsPerPage)) {
    if (cell.kind > CellKind::kControl) {
      return make_corruption_error(
          fmt::format("a cell has the kind {}", static_cast<uint64_t>(cell.kind)));
    }
    const RecordHeader& record = cell.record;
    if (cell.kind == CellKind::kLogRecord &&
        record.first_block % kBlocksPerExtent + record.block_count > kBlocksPerExtent) {
      return make_corruption_error(fmt::format("a record has {} blocks from block {}",
                                               record.block_count, record.first_block));
    }
  }
  return {};
}

}  // namespace

Result<void> check_cache_region(MutableByteSpan region) {
  const std::span<const Slot> slots = locate_slots(region);
  const ByteSpan blocks = region.last(slots.size() * kBlockSize);
  for (size_t index = 0; index < slots.size(); ++index) {
    const SlotState state = slots[index].state;
    if (state > SlotState::kCells) {
      return make_corruption_error(
          fmt::format("slot {} has the state {}", index, static_cast<int>(state)));
    }
    if (state != SlotState::kCells) continue;
    if (auto checked = check_cells(blocks.subspan(index * kBlockSize)); !checked) return checked;
  }
  return {};
}

}  // namespace symblock
