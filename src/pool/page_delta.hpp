// The entries of an extent that differ from its stored page. A delta takes a few bytes in memory
// and in the log, where a new page would take two slots.
#pragma once

#include "pool/history.hpp"

namespace symblock::pool {

// Encoded like a history, with one entry per block. An entry of version 0 removes the block.
using PageDelta = ByteVector;

inline constexpr size_t kMaxDeltaEntryCount = 16;

// Returns the entries of contents.get_changed_blocks().
PageDelta encode_page_delta(const Extent& contents);
[[nodiscard]] bool is_valid_page_delta(ByteSpan delta, uint64_t slot_count);
// `delta` is valid. Its blocks count as changed afterward.
void apply_page_delta(ByteSpan delta, Extent& contents);

}  // namespace symblock::pool
