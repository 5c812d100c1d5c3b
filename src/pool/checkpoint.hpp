// A checkpoint appends the whole index to the log, a step at a time, between other groups.
#pragma once

#include "pool/log_writer.hpp"

namespace symblock::pool {

// Returns an upper bound of the slots that `size` bytes of operations take in a checkpoint.
uint64_t estimate_checkpoint_slot_count(uint64_t size);

// Retries failed commits. No tombstone may be collected until it returns.
Task<> write_checkpoint(Scheduler& scheduler, PoolIndex& index, LogWriter& log);

}  // namespace symblock::pool
