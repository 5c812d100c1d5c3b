// Reads index pages into the extent cache.
#pragma once

#include <set>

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

  [[nodiscard]] bool has_failed_pages() const { return !failed_ids_.empty(); }
  Task<> retry_failed_pages();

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
  std::set<ExtentId> failed_ids_;
};

}  // namespace symblock::pool
