// Small stored facts of a shard, in pages that are taken from the slot arena on demand.
#pragma once

#include <cstdint>
#include <vector>

#include "block/completion_table.hpp"
#include "block/record.hpp"
#include "cache/control_cell.hpp"
#include "cache/slot_arena.hpp"

namespace symblock {

enum class CellKind : uint64_t {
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

// Stored format. The kind is written last.
struct Cell {
  CellKind kind;
  union {
    SliceCell slice;
    RecordHeader record;
    ControlCell control;
  };
};
static_assert(sizeof(Cell) == 64);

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

 private:
  template <typename Value>
  Handle store_cell(CellKind kind, Value Cell::* member, const Value& value);
  Handle allocate();
  void add_page(Slot& slot);

  SlotArena& arena_;
  std::vector<Cell*> pages_;
  std::vector<Handle> free_cells_;
};

}  // namespace symblock
