#include "pool/compare_page.hpp"

#include "pool/extent_group.hpp"

namespace symblock::pool {
namespace {

bool consume_listed_extent(ByteSpan& input, ComparePage& page) {
  const auto listing = consume_value<ExtentListing>(input);
  if (!listing || listing->key.first_block % kBlocksPerExtent != 0) return false;
  ListedGroup& group = page.groups[get_group_key(listing->key.get_address(0))];
  std::vector<BlockRun>& runs = group.runs_by_extent[listing->key];
  while (runs.size() < listing->run_count) {
    const auto run = consume_value<BlockRun>(input);
    if (!run || uint32_t{run->first_index} + run->block_count > kBlocksPerExtent) return false;
    runs.push_back(*run);
  }
  if (listing->history_size == 0) return true;
  const size_t size = listing->history_size * sizeof(HistoryEntry);
  if (size > input.size() || is_auxiliary_block(listing->key.first_block)) return false;
  group.history = load_values<HistoryEntry>(input.first(size)).value_or(group.history);
  input = input.subspan(size);
  ExpandedExtent entries;
  for (const BlockRun& run : runs) expand_run(run, entries);
  Extent newest_entries;
  newest_entries.assign_entries(entries);
  return is_valid_history(group.history, newest_entries);
}

}  // namespace

bool decode_compare_page(ByteSpan input, ComparePage& page) {
  const auto header = consume_value<CompareReply>(input);
  if (!header) return false;
  page = {.header = *header};
  while (page.markers.size() < header->marker_count) {
    const auto marker = consume_value<ShutdownMarker>(input);
    if (!marker) return false;
    page.markers.push_back(*marker);
  }
  for (uint64_t index = 0; index < header->extent_count; ++index) {
    if (!consume_listed_extent(input, page)) return false;
  }
  auto completions = load_values<RecordHeader>(input);
  if (!completions) return false;
  page.completions = std::move(*completions);
  for (const RecordHeader& record : page.completions) {
    const auto group = page.groups.find(get_group_key({record.volume_id, record.first_block}));
    if (group != page.groups.end()) group->second.completions.push_back(record);
  }
  return true;
}

}  // namespace symblock::pool
