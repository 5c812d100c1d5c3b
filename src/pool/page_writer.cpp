#include "pool/page_writer.hpp"

#include "base/checksum.hpp"
#include "base/test_hooks.hpp"

namespace symblock::pool {
namespace {

struct EncodedPage {
  PageLocation* location = nullptr;  // Receives the checksum and the slots.
  std::array<std::byte, kBlockSize> bytes{};
};

// Stores the pages of some extents in one group.
class PageBatch {
 public:
  explicit PageBatch(std::span<CachedExtent* const> extents) {
    // The pages point into the listings.
    listings_.reserve(extents.size());
    pages_.reserve(extents.size());
  }

  void add_extent(CachedExtent& extent) {
    const ExtentDirectory& directory = *extent.directory;
    const DirectoryEntry& entry = directory.entries.at(extent.key);
    PageListing& listing =
        listings_
            .emplace_back(directory.base_index, PageListing{make_page_record(extent.key, entry)})
            .second;
    std::byte* output = extent.contents.encode_entries(
        add_page(extent, 0, extent.contents.get_encoded_size(), listing.record.page));
    const VersionSummary* summary = directory.find_summary(extent.key, entry);
    if (summary == nullptr) return;
    listing.summary = {summary->record};
    if (extent.get_page_count() > 1) return add_history_pages(extent, *summary, *listing.summary);
    output = store_value(output, static_cast<uint16_t>(extent.get_history().size()));
    encode_history(extent.get_history(), output);
    invalidate_history_pages(extent);
  }

  void append_pages(LogWriter& log) {
    for (EncodedPage& page : pages_) page.location->checksum = compute_checksum(page.bytes);
    for (size_t index = 0; index < kPageCopyCount; ++index) {
      for (EncodedPage& page : pages_) {
        const BlockData data{page.location->checksum, page.bytes.data()};
        // Adjacent slots share a disk block, so an unused copy separates those of a single page.
        if (index != 0 && pages_.size() == 1) log.append_page(data);
        page.location->slots[index] = log.append_page(data);
      }
    }
    for (const auto& [base_index, listing] : listings_) {
      record_probe("pool.write_page");
      if (listing.summary) {
        log.append_snapshot(OperationType::kStoreVersionedPages, base_index,
                            encode_versioned_pages(listing.record, *listing.summary));
      } else {
        log.append_snapshot(OperationType::kStorePages, base_index,
                            get_value_bytes(listing.record));
      }
    }
  }

  // For a write that drops all of them.
  static void invalidate_history_pages(CachedExtent& extent) {
    if (extent.history != nullptr) extent.history->invalidate_page({});
  }

 private:
  // Returns the memory of the payload.
  std::byte* add_page(const CachedExtent& extent, uint32_t first_index, size_t payload_size,
                      PageLocation& location) {
    const PageHeader header{extent.key.get_address(first_index), extent.directory->base_index,
                            static_cast<uint32_t>(payload_size)};
    return store_value(pages_.emplace_back(&location).bytes.data(), header);
  }

  void add_history_pages(CachedExtent& extent, const VersionSummary& stored, VersionSummary& next) {
    History& history = *extent.history;
    const std::vector<IndexRange> ranges = history.list_page_ranges();
    next.pages.reserve(ranges.size());
    for (const IndexRange range : ranges) {
      const auto page = std::ranges::find(stored.pages, range, &HistoryPage::range);
      if (page != stored.pages.end() && history.can_reuse_page(range)) {
        record_probe("pool.reuse_history_page");
        next.pages.push_back({range, page->location});
        continue;
      }
      record_probe("pool.write_history_page");
      const HistoryEntries entries = extent.get_history(range);
      SYMBLOCK_CHECK(entries.size() <= kMaxHistoryPageSize);
      next.pages.push_back({.range = range, .is_new = true});
      encode_history(entries,
                     add_page(extent, range.first_index, entries.size() * kEncodedHistoryEntrySize,
                              next.pages.back().location));
      history.invalidate_page(range);
    }
  }

  std::vector<std::pair<uint32_t, PageListing>> listings_;  // Each with its base index.
  std::vector<EncodedPage> pages_;
};

void append_inline_extent(LogWriter& log, CachedExtent& extent) {
  std::array<std::byte, kMaxOperationsSize> payload;
  const HistoryEntries history = extent.get_history();
  const std::byte* end = encode_history(history, extent.contents.encode_entries(payload.data()));
  const bool is_versioned = extent.directory->summaries.contains(extent.key);
  log.append_snapshot(
      is_versioned ? OperationType::kStoreVersionedExtent : OperationType::kStoreExtent,
      extent.directory->base_index, {payload.data(), end}, extent.key.get_address(0),
      static_cast<uint32_t>(history.size()));
  PageBatch::invalidate_history_pages(extent);
}

// Call it for each snapshot that replaces the stored page.
void drop_delta_base(CachedExtent& extent) {
  extent.has_delta_base = false;
  extent.page_change_count = extent.change_count;
  extent.contents.clear_changed_blocks();
}

void append_delta(LogWriter& log, const CachedExtent& extent) {
  record_probe("pool.write_page_delta");
  ByteVector payload;
  append_value(payload, make_page_record(extent.key, extent.directory->entries.at(extent.key)));
  append_bytes(payload, encode_page_delta(extent.contents));
  log.append_snapshot(OperationType::kStorePageDelta, extent.directory->base_index, payload);
}

struct WrittenExtent {
  CachedExtent* extent = nullptr;
  uint32_t change_count = 0;
  History* history = nullptr;  // A pinned extent keeps it.
  bool is_delta_base = false;  // The snapshot is a page without a history.
};

}  // namespace

PageRecord make_page_record(const ExtentKey& key, const DirectoryEntry& entry) {
  return {key.get_address(0), entry.digest, entry.page, entry.block_count, entry.has_tombstones};
}

uint64_t count_written_pages(std::span<CachedExtent* const> extents) {
  uint64_t count = 0;
  for (const CachedExtent* extent : extents) {
    // The list of its history pages may fill a metadata slot.
    count += extent->get_page_count() + (extent->get_page_count() > 1 ? 1 : 0);
  }
  return count;
}

void append_snapshots(ExtentCache& cache, LogWriter& log, std::span<CachedExtent* const> extents) {
  if (extents.empty()) return;
  PageBatch batch(extents);
  std::vector<WrittenExtent> written_extents;
  for (CachedExtent* extent : extents) {
    // It stays dirty until its last snapshot commits, so a checkpoint never lists an earlier page.
    written_extents.push_back({&cache.pin_extent(*extent->directory, extent->key),
                               ++extent->change_count, extent->history.get()});
    if (extent->directory->is_discarded) {
      cache.clear_extent(*extent);
    } else if (!cache.is_pageable(*extent)) {
      append_inline_extent(log, *extent);
      drop_delta_base(*extent);
    } else if (cache.can_store_delta(*extent)) {
      append_delta(log, *extent);
    } else {
      batch.add_extent(*extent);
      drop_delta_base(*extent);
      written_extents.back().is_delta_base = extent->get_history().empty();
    }
    if (extent->history != nullptr) extent->history->begin_write();
  }
  batch.append_pages(log);
  log.commit([&cache, written_extents = std::move(written_extents)](int error) {
    for (const auto& [extent, change_count, history, is_delta_base] : written_extents) {
      if (error == 0) extent->stored_change_count = change_count;
      // The page of a deleted volume's extent is dropped instead of stored.
      if (error == 0 && is_delta_base && extent->page_change_count == change_count) {
        extent->has_delta_base = extent->directory->entries.at(extent->key).page.is_valid();
      }
      if (history != nullptr) history->end_write(error == 0);
      cache.unpin_extent(*extent);
    }
  });
}

}  // namespace symblock::pool
