// Appends snapshots of extents to the log.
#pragma once

#include "pool/log_writer.hpp"

namespace symblock::pool {

// Returns an upper bound of the slots that one call of append_snapshots takes for pageable extents.
constexpr uint64_t estimate_page_slot_count(uint64_t page_count) {
  return page_count == 0 ? 0 : estimate_slot_count(kPageCopyCount * page_count + 1, 0);
}

// Returns the `page_count` for estimate_page_slot_count, which is 1 per extent without history
// pages.
uint64_t count_written_pages(std::span<CachedExtent* const> extents);

// Appends the changed pages, a delta or an inline operation for each of the resident `extents`.
// They are clean once the group commits, unless they have changed. Requires can_copy_index.
void append_snapshots(ExtentCache& cache, LogWriter& log, std::span<CachedExtent* const> extents);

PageRecord make_page_record(const ExtentKey& key, const DirectoryEntry& entry);

}  // namespace symblock::pool
