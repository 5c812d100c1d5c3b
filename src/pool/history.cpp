#include "pool/history.hpp"

#include "base/test_hooks.hpp"

namespace symblock::pool {
namespace {

// `entries` are those of `range`.
void for_each_page_range(HistoryEntries entries, IndexRange range, const auto& visit) {
  if (entries.empty()) return;
  if (entries.size() <= kMaxHistoryPageSize || range.first_index + 1 == range.end_index) {
    return visit(range, entries.size());
  }
  const uint32_t middle_index = (range.first_index + range.end_index) / 2;
  for (const IndexRange half :
       {IndexRange{range.first_index, middle_index}, IndexRange{middle_index, range.end_index}}) {
    for_each_page_range(select_entries(entries, half), half, visit);
  }
}

void add_blocks(BlockBitmap& blocks, const BlockBitmap& other_blocks) {
  std::ranges::transform(blocks.words, other_blocks.words, blocks.words.begin(), std::bit_or());
}

bool has_block_in(const BlockBitmap& blocks, IndexRange range) {
  return blocks.count_below(range.end_index) != blocks.count_below(range.first_index);
}

}  // namespace

HistoryEntries select_entries(HistoryEntries entries, IndexRange range) {
  return {std::ranges::lower_bound(entries, range.first_index, {}, &HistoryEntry::index),
          std::ranges::lower_bound(entries, range.end_index, {}, &HistoryEntry::index)};
}

IndexRange find_next_range(HistoryEntries entries, uint32_t first_index, size_t max_size) {
  const HistoryEntries rest = select_entries(entries, {first_index, kBlocksPerExtent});
  return {first_index, rest.size() <= max_size ? kBlocksPerExtent : rest[max_size].index + 1};
}

std::byte* encode_history(HistoryEntries entries, std::byte* output) {
  for (const HistoryEntry& entry : entries) {
    output = store_value(output, static_cast<uint8_t>(entry.index));
    output = store_value(output, entry.get_block_entry());
  }
  return output;
}

std::optional<std::vector<HistoryEntry>> decode_history(ByteSpan input, uint64_t slot_count) {
  std::vector<HistoryEntry> entries;
  entries.reserve(input.size() / kEncodedHistoryEntrySize);
  while (const auto index = consume_value<uint8_t>(input)) {
    const auto entry = consume_value<BlockEntry>(input);
    if (!entry || (entry->has_data() && entry->slot >= slot_count)) return std::nullopt;
    entries.push_back({entry->version, entry->slot, *index});
  }
  return entries;
}

bool is_valid_history(HistoryEntries entries, const Extent& newest_entries) {
  const auto is_older = [&](const HistoryEntry& entry) {
    return entry.index < kBlocksPerExtent && entry.version != 0 &&
           entry.version < newest_entries.get_entry(entry.index).version;
  };
  const auto get_key = [](const HistoryEntry& entry) {
    return std::pair(entry.index, entry.version);
  };
  return std::ranges::all_of(entries, is_older) &&
         std::ranges::adjacent_find(entries, std::greater_equal(), get_key) == entries.end();
}

History::History(HistoryEntries entries) : entries_(entries.begin(), entries.end()) {
  update_sums(entries, 1);
  count_pages();
}

void History::update_sums(HistoryEntries entries, int sign) {
  for (const HistoryEntry& entry : entries) {
    digest_ += static_cast<uint64_t>(sign) * hash_entry(entry.index, entry.get_block_entry());
    block_count_ += entry.slot != kNoSlot ? static_cast<uint32_t>(sign) : 0;
  }
}

void History::count_pages() {
  page_count_ = expected_page_count_ = 0;
  if (entries_.size() <= kMaxUnpagedHistorySize) return;
  // A full page is about to become two. The first entry of each block is exempt, so the history of
  // a single snapshot counts as one page.
  constexpr size_t kSplitPageSize = kMaxHistoryPageSize / 2;
  size_t charged_size = 0;
  for_each_page_range(entries_, {}, [&](IndexRange /*page_range*/, size_t page_size) {
    ++page_count_;
    charged_size += std::max(page_size, kSplitPageSize);
  });
  charged_size -= std::min<size_t>(charged_size, kBlocksPerExtent);
  expected_page_count_ = is_rule_enabled("pool.expect_history_splits")
                             ? std::max<uint32_t>(page_count_, charged_size / kSplitPageSize)
                             : page_count_;
}

void History::replace_entries(IndexRange range, HistoryEntries entries) {
  const HistoryEntries previous = select_entries(entries_, range);
  if (std::ranges::equal(previous, entries)) return;
  for (uint32_t index = range.first_index; index < range.end_index; ++index) {
    const HistoryEntries previous_block = select_entries(previous, {index, index + 1});
    const HistoryEntries next_block = select_entries(entries, {index, index + 1});
    if (std::ranges::equal(previous_block, next_block)) continue;
    changed_blocks_.set(index);
    update_sums(previous_block, -1);
    update_sums(next_block, 1);
  }
  const auto first = entries_.begin() + (previous.begin() - get_entries().begin());
  const ptrdiff_t common_count = std::min(std::ssize(previous), std::ssize(entries));
  const auto rest = std::copy_n(entries.begin(), common_count, first);
  entries_.insert(entries_.erase(rest, first + std::ssize(previous)),
                  entries.begin() + common_count, entries.end());
  if (entries_.size() < entries_.capacity() / 4) entries_.shrink_to_fit();
  count_pages();
}

std::vector<IndexRange> History::list_page_ranges() const {
  std::vector<IndexRange> ranges;
  if (page_count_ == 0) return ranges;
  for_each_page_range(entries_, {},
                      [&](IndexRange range, size_t /*page_size*/) { ranges.push_back(range); });
  return ranges;
}

bool History::can_reuse_page(IndexRange range) const {
  return !has_block_in(changed_blocks_, range) &&
         !(has_block_in(written_blocks_, range) && is_rule_enabled("pool.rewrite_pending_pages"));
}

void History::invalidate_page(IndexRange range) {
  for (uint32_t index = range.first_index; index < range.end_index; ++index) {
    changed_blocks_.set(index);
  }
}

void History::begin_write() {
  add_blocks(written_blocks_, std::exchange(changed_blocks_, {}));
  ++write_count_;
}

void History::end_write(bool is_committed) {
  if (!is_committed) add_blocks(changed_blocks_, written_blocks_);
  if (--write_count_ == 0) written_blocks_ = {};
}

}  // namespace symblock::pool
