// A checkpoint appends the dirty pages and the rest of the index to the log, a step at a time,
// between other groups.
#pragma once

#include "pool/log_writer.hpp"

namespace symblock::pool {

inline constexpr size_t kPageRecordsPerOperation =
    (kMaxOperationsSize - sizeof(LogOperation)) / sizeof(PageRecord);

// Returns an upper bound of the slots that a checkpoint with `page_count` dirty pages takes.
uint64_t estimate_checkpoint_slot_count(const PoolIndex& index, uint64_t page_count);

// Retries failed commits and page reads. No tombstone may be collected until it returns.
Task<> write_checkpoint(Scheduler& scheduler, const SegmentTable& segments, PoolIndex& index,
                        PageLoader& loader, LogWriter& log);

}  // namespace symblock::pool
