#include "pool/checkpoint.hpp"

namespace symblock::pool {
namespace {

constexpr uint64_t kStepSlotCount = kSlotsPerStripe;
// A step ends with an extent, whose blocks and tombstones take at most this many more slots.
constexpr uint64_t kStepOverrunSlotCount = 8;

struct Cursor {
  uint32_t base_index = 0;
  ExtentKey key;
};

void append_extent(LogWriter& log, uint32_t base_index, const ExtentKey& key,
                   const Extent& extent) {
  if (const std::vector<BlockEntry> blocks = extent.list_blocks(); !blocks.empty()) {
    std::array<std::byte, sizeof(BlockBitmap) + sizeof(ExpandedExtent)> payload;
    const std::byte* end = store_bytes(store_value(payload.data(), extent.get_bitmap()),
                                       std::as_bytes(std::span(blocks)));
    log.append_operation({OperationType::kRestoreExtent, base_index, key.get_address(0)},
                         {payload.data(), end});
  }
  for (const BlockRun& run : extent.get_tombstones()) {
    log.append_operation({OperationType::kDelete, base_index, key.get_address(run.first_index),
                          run.version, 0, run.block_count});
  }
}

// Returns the cursor of the next step, or nothing after the last replica.
std::optional<Cursor> append_step(PoolIndex& index, LogWriter& log, const Cursor& cursor) {
  const uint64_t slot_limit = log.get_open_slot_count() + kStepSlotCount;
  const auto& replicas = index.get_replicas();
  for (auto entry = replicas.lower_bound(cursor.base_index); entry != replicas.end(); ++entry) {
    const auto& [base_index, replica] = *entry;
    if (replica.state.since_epoch == 0) continue;
    const ExtentKey first_key = base_index == cursor.base_index ? cursor.key : ExtentKey{};
    if (log.get_open_slot_count() >= slot_limit) return Cursor{base_index, first_key};
    log.append_state(OperationType::kRaiseState, base_index, replica.state);
    for (auto extent = replica.extents.lower_bound(first_key); extent != replica.extents.end();
         ++extent) {
      if (log.get_open_slot_count() >= slot_limit) return Cursor{base_index, extent->first};
      append_extent(log, base_index, extent->first, extent->second);
    }
  }
  return std::nullopt;
}

void append_last_step(PoolIndex& index, LogWriter& log) {
  const auto append_completion = [&](const RecordHeader& header) { log.append_completion(header); };
  index.get_completions().for_each_watermark(append_completion);
  index.get_completions().for_each_record(0, UINT64_MAX, append_completion);
  for (const auto& [base_index, replica] : index.get_replicas()) {
    for (const ShutdownMarker& marker : replica.markers) log.append_marker(base_index, marker);
  }
}

}  // namespace

// In the worst case every operation fills just over half of a slot.
uint64_t estimate_checkpoint_slot_count(uint64_t size) {
  return size * 21 / 10 / kMaxOperationsSize + 2 * kStepOverrunSlotCount;
}

Task<> write_checkpoint(Scheduler& scheduler, PoolIndex& index, LogWriter& log) {
  const LogPosition start = log.get_durable_position();
  std::optional<Cursor> cursor = Cursor{};
  while (true) {
    const uint64_t slot_count =
        cursor ? std::min(kStepSlotCount + kStepOverrunSlotCount,
                          estimate_checkpoint_slot_count(index.get_checkpoint_size()))
               : estimate_slot_count(0, index.get_completion_count() +
                                            kOperationsPerMarker * index.get_marker_count());
    if (log.has_pending_erasure() || log.get_free_slot_count() < slot_count ||
        log.get_error() != 0) {
      co_await scheduler.wait_for_change();
      continue;
    }
    std::optional<Cursor> next_cursor;
    if (cursor) {
      next_cursor = append_step(index, log, *cursor);
    } else {
      append_last_step(index, log);
    }
    const int error = co_await log.commit();
    if (error != 0) continue;
    if (!cursor) break;
    cursor = next_cursor;
  }
  co_await log.save_checkpoint(start);
}

}  // namespace symblock::pool
