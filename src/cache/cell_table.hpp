// Small stored facts of a shard, in pages that are taken from the slot arena on demand.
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
    return pages_[(handle - 1) / kCellsPerPage][(handle - 1) % kCellsPerPage];
  }
  [[nodiscard]] std::vector<Handle> list_cells(CellKind kind) const;

  // Each may need one slot of the arena.
  Handle store_slice(const SliceCell& slice);
  Handle store_record(CellKind kind, const RecordHeader& header);
  Handle store_control(const ControlCell& control);
  Handle store_watermark(Handle handle, const RecordHeader& header) override;
  Handle store_completion(const RecordHeader& header) override;

  void release(Handle handle) override;
  // Repairs the cells of the next page. Call it periodically.
  void scrub_batch();

 private:
  template <typename Value>
  Handle store_cell(CellKind kind, Value Cell::* member, const Value& value);
  Handle allocate();
  void add_page(Slot& slot);

  SlotArena& arena_;
  std::vector<Cell*> pages_;
  std::vector<Handle> free_cells_;
  size_t scrub_count_ = 0;
};

}  // namespace symblock
