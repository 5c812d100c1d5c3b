#include "cache/cell_table.hpp"

#include <algorithm>

namespace symblock {

CellTable::CellTable(SlotArena& arena) : arena_(arena) {
  for (Slot& slot : arena.get_slots()) {
    if (slot.state == SlotState::kCells) add_page(slot);
  }
}

std::vector<CellTable::Handle> CellTable::list_cells(CellKind kind) const {
  std::vector<Handle> handles;
  for (Handle handle = 1; handle <= pages_.size() * kCellsPerPage; ++handle) {
    if (get_cell(handle).kind == kind) handles.push_back(handle);
  }
  return handles;
}

template <typename Value>
CellTable::Handle CellTable::store_cell(CellKind kind, Value Cell::* member, const Value& value) {
  const Handle handle = allocate();
  Cell& cell = get_cell(handle);
  cell.*member = value;
  order_stores();
  cell.kind = kind;
  order_stores();
  return handle;
}

CellTable::Handle CellTable::store_slice(const SliceCell& slice) {
  return store_cell(CellKind::kSlice, &Cell::slice, slice);
}

CellTable::Handle CellTable::store_record(CellKind kind, const RecordHeader& header) {
  return store_cell(kind, &Cell::record, header);
}

CellTable::Handle CellTable::store_control(const ControlCell& control) {
  return store_cell(CellKind::kControl, &Cell::control, control);
}

CellTable::Handle CellTable::store_watermark(Handle handle, const RecordHeader& header) {
  if (handle == 0) {
    return store_record(CellKind::kWatermark,
                        {.session_id = header.session_id, .watermark = header.watermark});
  }
  get_cell(handle).record.watermark = header.watermark;
  order_stores();
  return handle;
}

CellTable::Handle CellTable::store_completion(const RecordHeader& header) {
  return store_record(CellKind::kCompletion, header);
}

void CellTable::release(Handle handle) {
  order_stores();
  get_cell(handle).kind = CellKind::kFree;
  order_stores();
  free_cells_.push_back(handle);
}

CellTable::Handle CellTable::allocate() {
  if (free_cells_.empty()) {
    Slot& slot = arena_.allocate();
    std::ranges::fill(arena_.get_data(slot), std::byte{0});
    order_stores();
    slot.state = SlotState::kCells;
    add_page(slot);
  }
  const Handle handle = free_cells_.back();
  free_cells_.pop_back();
  return handle;
}

void CellTable::add_page(Slot& slot) {
  pages_.push_back(reinterpret_cast<Cell*>(arena_.get_data(slot).data()));
  const auto last_handle = static_cast<Handle>(pages_.size() * kCellsPerPage);
  for (Handle handle = last_handle; handle > last_handle - kCellsPerPage; --handle) {
    if (get_cell(handle).kind == CellKind::kFree) free_cells_.push_back(handle);
  }
}

}  // namespace symblock
