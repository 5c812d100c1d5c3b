// What the directory knows of an extent whose page is not loaded, and the operations that store it.
#pragma once

#include "pool/history.hpp"

namespace symblock::pool {

struct HistoryPage {
  IndexRange range;
  PageLocation location;
  bool is_new = false;  // In a kStoreVersionedPages: the page is part of that group.
};

// Only an extent that may differ between its volume and a snapshot has one.
struct VersionSummary {
  HistoryRecord record;
  std::vector<HistoryPage> pages;  // The stored ones, in the order of their ranges.
  uint32_t page_count = 0;         // History::get_expected_page_count, or theirs before a load.
  // CollectableTombstones::entry_count. It is unknown until the first load after a restart.
  std::optional<uint32_t> collectable_count;

  [[nodiscard]] bool has_history() const { return record.digest != 0; }
};

struct PageListing {
  PageRecord record;
  std::optional<VersionSummary> summary;

  // Calls `visit(const PageLocation&)` for the pages that are in the group of a storing operation.
  void for_each_new_page(const auto& visit) const {
    visit(record.page);
    for (size_t index = 0; summary && index < summary->pages.size(); ++index) {
      if (summary->pages[index].is_new) visit(summary->pages[index].location);
    }
  }
};

inline constexpr size_t kEncodedHistoryPageSize = 3 * sizeof(uint8_t) + sizeof(PageLocation);
static_assert(sizeof(LogOperation) + sizeof(PageRecord) + sizeof(HistoryRecord) +
                  kBlocksPerExtent * kEncodedHistoryPageSize <=
              kMaxOperationsSize);

// Returns the payload of a kStoreVersionedPages or a kListVersionedPages.
ByteVector encode_versioned_pages(const PageRecord& record, const VersionSummary& summary);
// Removes one extent from the payload of an operation that stores or lists pages. Returns nothing
// if it is malformed, or has a slot that is not below `slot_count`.
std::optional<PageListing> consume_page_listing(OperationType type, ByteSpan& payload,
                                                uint64_t slot_count);

}  // namespace symblock::pool
