// Small stored facts of a shard, in pages that are taken from the slot arena while they are used.
#pragma once

#include <cstdint>
#include <vector>

#include "block/completion_table.hpp"
#include "block/record.hpp"
#include "cache/control_cell.hpp"
#include "cache/slot_arena.hpp"

namespace symblock {

enum class CellKind : uint8_t {
  kFree = 0,
  kSlice = 1,
  kLogRecord = 2,  // Written after the record's slots, and freed after its commit.
  kCompletion = 3,
  kWatermark = 4,
  kControl = 5,
  kPoolSequence = 6,
};

struct SliceCell {
  RoutingKey first_key;
  RoutingKey last_key;
  WriteVersion shared_version;
};

// Stored format. The tag is written last. Only recovery and the scrub read a cell's contents.
struct Cell {
  EntryTag<CellKind> tag;
  union {
    SliceCell slice;
    RecordHeader record;
    ControlCell control;
  };

  // Calls `visit` with the bytes that the check value covers in a cell of `kind`.
  auto visit_contents(CellKind kind, const auto& visit) const {
    const auto* contents = reinterpret_cast<const std::byte*>(&record);
    return kind == CellKind::kSlice ? visit(load_value<SliceCell>(contents))
                                    : visit(load_value<RecordHeader>(contents));
  }
  // Makes the tag of a cell that is not free match only the current contents.
  void renew_tag() {
    const CellKind kind = tag.get_kind();
    visit_contents(kind, [&](const auto& value) { tag.store(kind, value); });
  }
  [[nodiscard]] bool is_intact() const {
    return visit_contents(tag.get_kind(),
                          [this](const auto& value) { return tag.is_valid_for(value); });
  }
};
static_assert(sizeof(Cell) == 64 && sizeof(ControlCell) == sizeof(RecordHeader));

class CellTable final : public CompletionTable::Storage {
 public:
  using Handle = CompletionTable::Handle;
  static constexpr uint32_t kCellsPerPage = kBlockSize / sizeof(Cell);

  explicit CellTable(SlotArena& arena);

  [[nodiscard]] Cell& get_cell(Handle handle) const {
    return pages_[(handle - 1) / kCellsPerPage].cells[(handle - 1) % kCellsPerPage];
  }
  [[nodiscard]] std::vector<Handle> list_cells(CellKind kind) const;
  [[nodiscard]] size_t get_page_count() const { return pages_.size() - released_indexes_.size(); }

  // Each may need one slot of the arena.
  Handle store_slice(const SliceCell& slice);
  Handle store_record(CellKind kind, const RecordHeader& header);
  Handle store_control(const ControlCell& control);
  Handle store_watermark(Handle handle, const RecordHeader& header) override;
  Handle store_completion(const RecordHeader& header) override;

  void release(Handle handle) override;
  // Repairs the cells of the next page, and returns the empty pages to the arena. Call it
  // periodically.
  void scrub_batch();

 private:
  struct Page {
    Slot* slot = nullptr;  // Null once the page is released.
    Cell* cells = nullptr;
    uint64_t free_mask = 0;  // A bit per cell.
  };
  static_assert(kCellsPerPage == 64);

  template <typename Value>
  Handle store_cell(CellKind kind, Value Cell::* member, const Value& value);
  Handle allocate();
  void add_page(Slot& slot);
  void mark_free(uint32_t page_index, uint32_t cell_index);
  void release_empty_pages();

  SlotArena& arena_;
  std::vector<Page> pages_;
  // A heap of the pages with a free cell. The lowest is used first, so that the others drain.
  std::vector<uint32_t> available_indexes_;
  std::vector<uint32_t> released_indexes_;
  bool may_have_empty_page_ = false;
  size_t scrub_count_ = 0;
};

}  // namespace symblock
