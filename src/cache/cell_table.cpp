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
    if (get_cell(handle).tag.get_kind() == kind) handles.push_back(handle);
  }
  return handles;
}

template <typename Value>
CellTable::Handle CellTable::store_cell(CellKind kind, Value Cell::* member, const Value& value) {
  const Handle handle = allocate();
  Cell& cell = get_cell(handle);
  cell.*member = value;
  cell.tag.store(kind, value);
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
  const RecordHeader value{.session_id = header.session_id, .watermark = header.watermark};
  if (handle == 0) return store_record(CellKind::kWatermark, value);
  Cell& cell = get_cell(handle);
  cell.tag.update_field(CellKind::kWatermark, value, cell.record.watermark, value.watermark);
  return handle;
}

CellTable::Handle CellTable::store_completion(const RecordHeader& header) {
  return store_record(CellKind::kCompletion, header);
}

void CellTable::release(Handle handle) {
  get_cell(handle).tag.clear();
  free_cells_.push_back(handle);
}

void CellTable::scrub_batch() {
  if (pages_.empty()) return;
  for (Cell& cell : std::span(pages_[scrub_count_++ % pages_.size()], kCellsPerPage)) {
    repair_entry(cell, arena_.get_damage_counts());
  }
}

CellTable::Handle CellTable::allocate() {
  if (free_cells_.empty()) {
    Slot& slot = arena_.allocate();
    std::ranges::fill(arena_.get_data(slot), std::byte{0});
    arena_.store_slot(slot, SlotState::kCells);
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
    Cell& cell = get_cell(handle);
    const bool is_intact = repair_entry(cell, arena_.get_damage_counts());
    if (cell.tag.get_kind() == CellKind::kFree) {
      free_cells_.push_back(handle);
    } else if (is_intact) {
      cell.renew_tag();  // A kill inside EntryTag::update_field leaves two check values.
    }
  }
}

}  // namespace symblock
