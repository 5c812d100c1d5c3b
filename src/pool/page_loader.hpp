// Reads index pages into the extent cache.
#pragma once

#include <map>

#include "pool/pool_index.hpp"
#include "shard/control_port.hpp"

namespace symblock::pool {

// Who waits for a page. Reads are started in this order.
enum class PagePriority : uint8_t { kRequest, kCommit, kBackground, kCount };

// Each load returns false if a page has no readable and intact copy, or if an extent awaits the
// map.
class PageLoader {
 public:
  PageLoader(File& file, Scheduler& scheduler, PoolIndex& index, ShardMetrics& metrics)
      : file_(file), scheduler_(scheduler), index_(index), metrics_(metrics) {}

  // On success, the extents are resident until the caller next suspends.
  Task<bool> load_extents(std::vector<ExtentId> ids,
                          PagePriority priority = PagePriority::kBackground);
  Task<bool> load_extent(ExtentId id) { return load_extents({id}, PagePriority::kRequest); }
  // Enough for Replica::find_extent. Reads no history page, unless operations are deferred.
  Task<bool> load_newest_entries(ExtentId id);
  Task<bool> load_block_extents(std::span<const StoredBlock> blocks);
  // Skips the absent ones.
  void pin_extents(std::span<const ExtentId> ids, ExtentPins& pins);
  Task<bool> load_pinned_extents(const ExtentPins& pins,
                                 PagePriority priority = PagePriority::kBackground);
  // Reads every copy of the extent's pages, and schedules a rewrite if one is damaged.
  Task<> verify_page(ExtentId id);

  [[nodiscard]] bool has_failed_pages() const { return !retry_counts_.empty(); }
  // Call it periodically while the disk can be read. A page that keeps failing counts as lost.
  Task<> retry_failed_pages();
  [[nodiscard]] std::vector<ExtentId> list_lost_pages() const;
  void forget_failed_page(const ExtentId& id) { retry_counts_.erase(id); }

 private:
  // The extent's own page, or with `history_range` one of its history.
  struct StoredPage {
    PageLocation location;
    std::optional<IndexRange> history_range{};
  };
  struct PageContents {
    Extent newest_entries;
    std::vector<HistoryEntry> history;
    size_t copy_index = 0;
  };

  // The extent's own page is first. Returns none if it has no page.
  static std::vector<StoredPage> list_pages(const CachedExtent& extent);
  [[nodiscard]] std::optional<PageContents> decode_page(const ExtentId& id, const StoredPage& page,
                                                        BlockData data) const;
  Task<std::optional<PageContents>> read_copy(ExtentId id, StoredPage page, size_t copy_index,
                                              PagePriority priority);
  Task<std::optional<PageContents>> read_any_copy(const CachedExtent& extent, StoredPage page,
                                                  PagePriority priority);
  Task<> read_and_install_pages(CachedExtent& extent, PagePriority priority);
  Task<bool> load_own_page(ExtentId id);
  Task<> read_page(CachedExtent& extent, PagePriority priority);
  Task<bool> load_pinned_extent(CachedExtent& extent, PagePriority priority);
  void schedule_repair(CachedExtent& extent, const StoredPage& page);

  File& file_;
  Scheduler& scheduler_;
  PoolIndex& index_;
  ShardMetrics& metrics_;
  size_t active_read_count_ = 0;
  std::array<std::deque<Future<bool>*>, static_cast<size_t>(PagePriority::kCount)> waiting_reads_;
  std::map<ExtentId, uint64_t> retry_counts_;  // Of the pages whose last read has failed.
};

}  // namespace symblock::pool
