// Reads index pages into the extent cache.
#pragma once

#include <map>

#include "pool/pool_index.hpp"
#include "shard/control_port.hpp"

namespace symblock::pool {

// Who waits for a page. Reads are started in this order.
enum class PagePriority : uint8_t { kRequest, kCommit, kBackground, kCount };

// Each load returns false if a page has no readable and intact copy.
class PageLoader {
 public:
  PageLoader(File& file, Scheduler& scheduler, PoolIndex& index, ShardMetrics& metrics)
      : file_(file), scheduler_(scheduler), index_(index), metrics_(metrics) {}

  // On success, the extents are resident until the caller next suspends.
  Task<bool> load_extents(std::vector<ExtentId> ids,
                          PagePriority priority = PagePriority::kBackground);
  Task<bool> load_extent(ExtentId id) { return load_extents({id}, PagePriority::kRequest); }
  Task<bool> load_block_extents(std::span<const StoredBlock> blocks);
  // Skips the absent ones.
  void pin_extents(std::span<const ExtentId> ids, ExtentPins& pins);
  Task<bool> load_pinned_extents(const ExtentPins& pins,
                                 PagePriority priority = PagePriority::kBackground);
  // Reads every copy of the extent's page, and schedules a rewrite if one is damaged.
  Task<> verify_page(ExtentId id);

  [[nodiscard]] bool has_failed_pages() const { return !retry_counts_.empty(); }
  // Call it periodically while the disk can be read. A page that keeps failing counts as lost.
  Task<> retry_failed_pages();
  [[nodiscard]] std::vector<ExtentId> list_lost_pages() const;
  void forget_failed_page(const ExtentId& id) { retry_counts_.erase(id); }

 private:
  Task<std::optional<Extent>> read_copy(ExtentId id, PageLocation page, size_t copy_index,
                                        PagePriority priority);
  Task<> read_page(CachedExtent& extent, PagePriority priority);
  Task<bool> load_pinned_extent(CachedExtent& extent, PagePriority priority);
  void schedule_repair(CachedExtent& extent);

  File& file_;
  Scheduler& scheduler_;
  PoolIndex& index_;
  ShardMetrics& metrics_;
  size_t active_read_count_ = 0;
  std::array<std::deque<Future<bool>*>, static_cast<size_t>(PagePriority::kCount)> waiting_reads_;
  std::map<ExtentId, uint64_t> retry_counts_;  // Of the pages whose last read has failed.
};

}  // namespace symblock::pool
