#include "pool/page_writer.hpp"

#include "base/checksum.hpp"
#include "base/test_hooks.hpp"

namespace symblock::pool {
namespace {

struct EncodedPage {
  uint32_t base_index = 0;
  PageRecord record;
  std::array<std::byte, kBlockSize> bytes{};
};

void encode_page(const CachedExtent& extent, EncodedPage& page) {
  page.base_index = extent.directory->base_index;
  page.record = make_page_record(extent.key, extent.directory->entries.at(extent.key));
  const PageHeader header{page.record.address, page.base_index,
                          static_cast<uint32_t>(extent.contents.get_encoded_size())};
  extent.contents.encode_entries(store_value(page.bytes.data(), header));
  page.record.page.checksum = compute_checksum(page.bytes);
}

void append_pages(LogWriter& log, std::span<EncodedPage> pages) {
  for (size_t index = 0; index < kPageCopyCount; ++index) {
    for (EncodedPage& page : pages) {
      const BlockData data{page.record.page.checksum, page.bytes.data()};
      // Adjacent slots share a disk block, so an unused copy separates those of a single page.
      if (index != 0 && pages.size() == 1) log.append_page(data);
      page.record.page.slots[index] = log.append_page(data);
    }
  }
  for (const EncodedPage& page : pages) {
    record_probe("pool.write_page");
    log.append_snapshot(OperationType::kStorePages, page.base_index, get_value_bytes(page.record));
  }
}

}  // namespace

PageRecord make_page_record(const ExtentKey& key, const DirectoryEntry& entry) {
  return {key.get_address(0), entry.digest, entry.page, entry.block_count, entry.has_tombstones};
}

void append_snapshots(ExtentCache& cache, LogWriter& log, std::span<CachedExtent* const> extents) {
  if (extents.empty()) return;
  std::vector<EncodedPage> pages;
  pages.reserve(extents.size());
  std::vector<std::pair<CachedExtent*, uint32_t>> change_counts;
  for (CachedExtent* extent : extents) {
    // It stays dirty until its last snapshot commits, so a checkpoint never lists an earlier page.
    change_counts.emplace_back(&cache.pin_extent(*extent->directory, extent->key),
                               ++extent->change_count);
    if (extent->directory->is_discarded) {
      cache.clear_extent(*extent);
    } else if (cache.is_pageable(*extent)) {
      encode_page(*extent, pages.emplace_back());
    } else {
      std::array<std::byte, Extent::kMaxEncodedSize> payload;
      log.append_snapshot(OperationType::kStoreExtent, extent->directory->base_index,
                          {payload.data(), extent->contents.encode_entries(payload.data())},
                          extent->key.get_address(0));
    }
  }
  append_pages(log, pages);
  log.commit([&cache, change_counts = std::move(change_counts)](int error) {
    for (const auto& [extent, change_count] : change_counts) {
      if (error == 0) extent->stored_change_count = change_count;
      cache.unpin_extent(*extent);
    }
  });
}

}  // namespace symblock::pool
