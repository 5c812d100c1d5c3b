#include "pool/page_loader.hpp"

#include <spdlog/spdlog.h>

#include "base/test_hooks.hpp"

namespace symblock::pool {
namespace {

constexpr size_t kMaxActivePageReadCount = 48;
constexpr uint64_t kLostPageRetryCount = 2;
// Decoding the page, and submitting the next read.
constexpr Duration kPageReadCost = 2 * kExtentCost;

}  // namespace

void PageLoader::pin_extents(std::span<const ExtentId> ids, ExtentPins& pins) {
  for (const ExtentId& id : ids) {
    if (index_.find_entry(id) == nullptr) continue;
    pins.pin_extent(*index_.get_replica(id.base_index).directory, id.key);
  }
}

Task<bool> PageLoader::load_extents(std::vector<ExtentId> ids, PagePriority priority) {
  ExtentPins pins(index_.get_cache());
  // An extent that is absent at first may be written and evicted while the others are read.
  while (true) {
    pin_extents(ids, pins);
    if (std::ranges::all_of(pins.get_extents(), &CachedExtent::is_resident)) co_return true;
    const bool is_loaded = co_await load_pinned_extents(pins, priority);
    if (!is_loaded) co_return false;
  }
}

Task<bool> PageLoader::load_block_extents(std::span<const StoredBlock> blocks) {
  std::vector<ExtentId> ids;
  for (const StoredBlock& block : blocks) {
    const ExtentId id = get_extent_id(block);
    if (ids.empty() || ids.back() != id) ids.push_back(id);
  }
  return load_extents(std::move(ids));
}

Task<bool> PageLoader::load_pinned_extents(const ExtentPins& pins, PagePriority priority) {
  std::vector<Task<bool>> loads;
  for (CachedExtent* extent : pins.get_extents()) {
    if (!extent->is_resident) loads.push_back(load_pinned_extent(*extent, priority));
  }
  bool are_all_loaded = true;
  for (Task<bool>& load : loads) {
    const bool is_loaded = co_await load;
    are_all_loaded = are_all_loaded && is_loaded;
  }
  co_return are_all_loaded;
}

Task<bool> PageLoader::load_pinned_extent(CachedExtent& extent, PagePriority priority) {
  if (!extent.is_resident && !extent.is_loading) co_await read_page(extent, priority);
  while (extent.is_loading) co_await scheduler_.wait_for_change();
  co_return extent.is_resident;
}

Task<> PageLoader::read_page(CachedExtent& extent, PagePriority priority) {
  const ExtentId id{extent.directory->base_index, extent.key};
  const DirectoryEntry& entry = extent.directory->entries.at(extent.key);
  const PageLocation page = entry.page;
  // The page of a volume that was deleted before the restart may have been reused.
  const bool is_needed = entry.is_counted || !index_.is_obsolete(extent);
  extent.is_loading = true;
  for (size_t index = 0; is_needed && index < kPageCopyCount && !extent.is_resident; ++index) {
    record_probe("pool.read_page");
    std::optional<Extent> contents = co_await read_copy(id, page, index, priority);
    if (!contents || extent.is_resident) continue;
    index_.get_cache().install_contents(extent, std::move(*contents));
    if (index != 0) schedule_repair(extent);
  }
  if (!extent.is_resident && index_.is_obsolete(extent)) index_.get_cache().clear_extent(extent);
  if (extent.is_resident) {
    forget_failed_page(id);
  } else if (retry_counts_.try_emplace(id).second) {
    ++metrics_.pool_disk_error_count;
  }
  extent.is_loading = false;
  if (extent.pin_count > 1) scheduler_.notify_change();
}

Task<std::optional<Extent>> PageLoader::read_copy(ExtentId id, PageLocation page, size_t copy_index,
                                                  PagePriority priority) {
  if (active_read_count_ == kMaxActivePageReadCount) {
    Future<bool> turn;
    waiting_reads_[static_cast<size_t>(priority)].push_back(&turn);
    co_await turn;
  }
  ++active_read_count_;
  const StoredBlock block = get_page_block(page, copy_index);
  BlockReader reader;
  const int error = co_await reader.read_blocks(file_, std::span(&block, 1));
  co_await scheduler_.acquire_cpu_time(kPageReadCost);
  --active_read_count_;
  for (auto& queue : waiting_reads_) {
    if (queue.empty()) continue;
    Future<bool>* next = queue.front();
    queue.pop_front();
    next->set_value(true);
    break;
  }
  if (error != 0) ++metrics_.pool_disk_error_count;
  const BlockData data = reader.get_block(0);
  const auto header = load_value<PageHeader>(data.bytes);
  const ByteSpan payload = data.get_bytes().subspan(sizeof header);
  if (data.checksum != page.checksum || !data.is_intact() || header.base_index != id.base_index ||
      header.address != id.key.get_address(0) || header.payload_size > payload.size()) {
    co_return std::nullopt;
  }
  co_return Extent::decode_entries(payload.first(header.payload_size), index_.get_slot_count());
}

void PageLoader::schedule_repair(CachedExtent& extent) {
  if (std::exchange(extent.has_damaged_copy, true)) return;
  record_probe("pool.repair_page");
  ++extent.change_count;
  spdlog::warn("repairing the index page of block {} of volume {} from its other copy",
               extent.key.first_block, extent.key.volume_id);
}

Task<> PageLoader::verify_page(ExtentId id) {
  for (size_t index = 0; index < kPageCopyCount; ++index) {
    const DirectoryEntry* entry = index_.find_entry(id);
    if (entry == nullptr || !entry->page.is_valid()) break;
    const PageLocation page = entry->page;
    ExtentPins pins(index_.get_cache());
    CachedExtent& extent = pins.pin_extent(*index_.get_replica(id.base_index).directory, id.key);
    const std::optional<Extent> contents =
        co_await read_copy(id, page, index, PagePriority::kBackground);
    if (contents) continue;
    const bool is_loaded = co_await load_pinned_extent(extent, PagePriority::kBackground);
    if (is_loaded && extent.directory->entries.at(id.key).page == page) schedule_repair(extent);
  }
}

Task<> PageLoader::retry_failed_pages() {
  for (auto entry = retry_counts_.begin(); entry != retry_counts_.end();) {
    const ExtentId id = entry->first;
    const bool is_loaded = co_await load_extent(id);
    if (is_loaded) {
      forget_failed_page(id);
    } else {
      ++retry_counts_[id];
    }
    entry = retry_counts_.upper_bound(id);
  }
}

std::vector<ExtentId> PageLoader::list_lost_pages() const {
  std::vector<ExtentId> ids;
  for (const auto& [id, retry_count] : retry_counts_) {
    if (retry_count >= kLostPageRetryCount) ids.push_back(id);
  }
  return ids;
}

}  // namespace symblock::pool
