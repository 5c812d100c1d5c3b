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

Task<bool> PageLoader::load_newest_entries(ExtentId id) {
  const DirectoryEntry* entry = index_.find_entry(id);
  if (entry == nullptr || !entry->has_summary || entry->is_resident()) return load_extent(id);
  return load_own_page(id);
}

Task<bool> PageLoader::load_own_page(ExtentId id) {
  ExtentDirectory& directory = *index_.get_replica(id.base_index).directory;
  ExtentPins pins(index_.get_cache());
  CachedExtent& extent = pins.pin_extent(directory, id.key);
  if (!extent.has_newest_entries && !extent.has_deferred_work() &&
      !directory.summaries.at(id.key).pages.empty() && is_rule_enabled("pool.skip_history_pages")) {
    record_probe("pool.read_page");
    // A page with a history has no delta.
    const StoredPage page{directory.entries.at(id.key).page};
    std::optional<PageContents> contents = co_await read_copy(id, page, 0, PagePriority::kRequest);
    if (contents && !extent.is_resident && !extent.has_deferred_work()) {
      extent.contents = std::move(contents->newest_entries);
      extent.has_newest_entries = true;
    }
  }
  if (extent.has_newest_entries && !directory.is_discarded) co_return true;
  co_return co_await load_extent(id);
}

std::vector<PageLoader::StoredPage> PageLoader::list_pages(const CachedExtent& extent) {
  const DirectoryEntry& entry = extent.directory->entries.at(extent.key);
  if (!entry.page.is_valid()) return {};
  std::vector<StoredPage> pages{{entry.page}};
  if (const VersionSummary* summary = extent.directory->find_summary(extent.key, entry)) {
    for (const HistoryPage& page : summary->pages) pages.push_back({page.location, page.range});
  }
  return pages;
}

Task<std::optional<PageLoader::PageContents>> PageLoader::read_any_copy(const CachedExtent& extent,
                                                                        StoredPage page,
                                                                        PagePriority priority) {
  const ExtentId id{extent.directory->base_index, extent.key};
  for (size_t index = 0; index < kPageCopyCount && !extent.is_resident; ++index) {
    record_probe("pool.read_page");
    std::optional<PageContents> contents = co_await read_copy(id, page, index, priority);
    if (contents) co_return contents;
  }
  co_return std::nullopt;
}

Task<> PageLoader::read_and_install_pages(CachedExtent& extent, PagePriority priority) {
  const std::vector<StoredPage> pages = list_pages(extent);
  if (pages.empty()) co_return index_.get_cache().install_restored_contents(extent);
  std::vector<Task<std::optional<PageContents>>> reads;
  reads.reserve(pages.size());
  for (const StoredPage& page : pages) reads.push_back(read_any_copy(extent, page, priority));
  Extent newest_entries;
  std::vector<HistoryEntry> history;
  std::vector<StoredPage> damaged_pages;
  bool is_complete = true;
  for (size_t index = 0; index < pages.size(); ++index) {
    Task<std::optional<PageContents>>& read = reads[index];
    std::optional<PageContents> contents = co_await read;
    is_complete = is_complete && contents;
    if (!contents) continue;
    if (index == 0) newest_entries = std::move(contents->newest_entries);
    std::ranges::copy(contents->history, std::back_inserter(history));
    if (contents->copy_index != 0) damaged_pages.push_back(pages[index]);
  }
  if (!is_complete || extent.is_resident || !is_valid_history(history, newest_entries)) {
    co_return;
  }
  const DirectoryEntry& entry = extent.directory->entries.at(extent.key);
  if (entry.has_delta) {
    apply_page_delta(extent.directory->find_delta(extent.key, entry), newest_entries);
    if (newest_entries.get_digest() != entry.digest) co_return;
  }
  extent.has_delta_base = history.empty();
  index_.get_cache().install_contents(extent, std::move(newest_entries), history);
  for (const StoredPage& page : damaged_pages) schedule_repair(extent, page);
}

Task<> PageLoader::read_page(CachedExtent& extent, PagePriority priority) {
  if (index_.get_cache().is_awaiting_map(extent)) co_return;
  const ExtentId id{extent.directory->base_index, extent.key};
  extent.is_loading = true;
  // The page of a volume that was deleted before the restart may have been reused.
  if (extent.directory->entries.at(extent.key).is_counted || !index_.is_obsolete(extent)) {
    co_await read_and_install_pages(extent, priority);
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

Task<std::optional<PageLoader::PageContents>> PageLoader::read_copy(ExtentId id, StoredPage page,
                                                                    size_t copy_index,
                                                                    PagePriority priority) {
  if (active_read_count_ == kMaxActivePageReadCount) {
    Future<bool> turn;
    waiting_reads_[static_cast<size_t>(priority)].push_back(&turn);
    co_await turn;
  }
  ++active_read_count_;
  const StoredBlock block = get_page_block(page.location, copy_index);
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
  std::optional<PageContents> contents = decode_page(id, page, reader.get_block(0));
  if (contents) contents->copy_index = copy_index;
  co_return contents;
}

std::optional<PageLoader::PageContents> PageLoader::decode_page(const ExtentId& id,
                                                                const StoredPage& page,
                                                                BlockData data) const {
  const auto header = load_value<PageHeader>(data.bytes);
  ByteSpan rest = data.get_bytes().subspan(sizeof header);
  const IndexRange range = page.history_range.value_or(IndexRange());
  if (data.checksum != page.location.checksum || !data.is_intact() ||
      header.base_index != id.base_index ||
      header.address != id.key.get_address(range.first_index) ||
      header.payload_size > rest.size()) {
    return std::nullopt;
  }
  std::optional<Extent> newest_entries = Extent();
  size_t history_size = header.payload_size;
  if (!page.history_range) {
    newest_entries =
        Extent::decode_entries(rest.first(header.payload_size), index_.get_slot_count());
    rest = rest.subspan(header.payload_size);
    history_size = consume_value<uint16_t>(rest).value_or(0) * kEncodedHistoryEntrySize;
  }
  if (!newest_entries || history_size > rest.size()) return std::nullopt;
  auto history = decode_history(rest.first(history_size), index_.get_slot_count());
  if (!history) return std::nullopt;
  return PageContents{std::move(*newest_entries), std::move(*history)};
}

void PageLoader::schedule_repair(CachedExtent& extent, const StoredPage& page) {
  if (page.history_range && extent.history != nullptr) {
    extent.history->invalidate_page(*page.history_range);
    ++extent.change_count;
  }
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
    ExtentPins pins(index_.get_cache());
    CachedExtent& extent = pins.pin_extent(*index_.get_replica(id.base_index).directory, id.key);
    for (const StoredPage& page : list_pages(extent)) {
      const std::optional<PageContents> contents =
          co_await read_copy(id, page, index, PagePriority::kBackground);
      if (contents) continue;
      const bool is_loaded = co_await load_pinned_extent(extent, PagePriority::kBackground);
      const std::vector<StoredPage> pages = list_pages(extent);
      if (is_loaded &&
          std::ranges::find(pages, page.location, &StoredPage::location) != pages.end()) {
        schedule_repair(extent, page);
      }
    }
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
