#include "cache/cell_table.hpp"

#include <algorithm>
#include <bit>
#include <functional>
#include <utility>

namespace symblock {

CellTable::CellTable(SlotArena& arena) : arena_(arena) {
  for (Slot& slot : arena.get_slots()) {
    if (slot.state == SlotState::kCells) add_page(slot);
  }
}

std::vector<CellTable::Handle> CellTable::list_cells(CellKind kind) const {
  std::vector<Handle> handles;
  for (Handle handle = 1; handle <= pages_.size() * kCellsPerPage; ++handle) {
    if (pages_[(handle - 1) / kCellsPerPage].slot == nullptr) continue;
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
  mark_free((handle - 1) / kCellsPerPage, (handle - 1) % kCellsPerPage);
}

void CellTable::mark_free(uint32_t page_index, uint32_t cell_index) {
  uint64_t& free_mask = pages_[page_index].free_mask;
  if (free_mask == 0) {
    available_indexes_.push_back(page_index);
    std::ranges::push_heap(available_indexes_, std::greater());
  }
  free_mask |= uint64_t{1} << cell_index;
  may_have_empty_page_ |= free_mask == UINT64_MAX;
}

void CellTable::release_empty_pages() {
  if (!std::exchange(may_have_empty_page_, false) || !is_rule_enabled("cache.release_cell_pages")) {
    return;
  }
  std::erase_if(available_indexes_, [this](uint32_t index) {
    if (pages_[index].free_mask != UINT64_MAX) return false;
    arena_.release(*std::exchange(pages_[index], {}).slot);
    released_indexes_.push_back(index);
    return true;
  });
  std::ranges::make_heap(available_indexes_, std::greater());
}

void CellTable::scrub_batch() {
  release_empty_pages();
  Cell* cells = pages_.empty() ? nullptr : pages_[scrub_count_++ % pages_.size()].cells;
  if (cells == nullptr) return;
  for (Cell& cell : std::span(cells, kCellsPerPage)) repair_entry(cell, arena_.get_damage_counts());
}

CellTable::Handle CellTable::allocate() {
  if (available_indexes_.empty()) {
    Slot& slot = arena_.allocate();
    Cell free_cell{.tag = {}, .record = {}};
    free_cell.tag.clear();
    std::fill_n(reinterpret_cast<Cell*>(arena_.get_data(slot).data()), kCellsPerPage, free_cell);
    arena_.store_slot(slot, SlotState::kCells);
    add_page(slot);
  }
  const uint32_t page_index = available_indexes_.front();
  uint64_t& free_mask = pages_[page_index].free_mask;
  const Handle handle = page_index * kCellsPerPage + std::countr_zero(free_mask) + 1;
  free_mask &= free_mask - 1;
  if (free_mask == 0) {
    std::ranges::pop_heap(available_indexes_, std::greater());
    available_indexes_.pop_back();
  }
  return handle;
}

void CellTable::add_page(Slot& slot) {
  if (released_indexes_.empty()) {
    released_indexes_.push_back(static_cast<uint32_t>(pages_.size()));
    pages_.emplace_back();
  }
  const uint32_t page_index = released_indexes_.back();
  released_indexes_.pop_back();
  pages_[page_index] = {&slot, reinterpret_cast<Cell*>(arena_.get_data(slot).data())};
  for (uint32_t index = 0; index < kCellsPerPage; ++index) {
    Cell& cell = pages_[page_index].cells[index];
    const bool is_intact = repair_entry(cell, arena_.get_damage_counts());
    if (cell.tag.get_kind() == CellKind::kFree) {
      mark_free(page_index, index);
    } else if (is_intact) {
      cell.renew_tag();  // A kill inside EntryTag::update_field leaves two check values.
    }
  }
}

}  // namespace symblock
