#include "pool/page_record.hpp"

namespace symblock::pool {
namespace {

// The first index, the last index, and whether the page is new.
using HistoryPagePrefix = std::array<uint8_t, 3>;

bool is_inside_log(const PageLocation& page, uint64_t slot_count) {
  return std::ranges::max(page.slots) < slot_count;
}

// Consumes all of `payload`.
std::optional<VersionSummary> consume_summary(ByteSpan& payload, uint64_t slot_count) {
  const auto record = consume_value<HistoryRecord>(payload);
  if (!record || record->block_count > kBlocksPerExtent * kMaxRetainedCutCount) {
    return std::nullopt;
  }
  VersionSummary summary{*record};
  for (uint32_t end_index = 0; !payload.empty(); ++summary.page_count) {
    const auto prefix = consume_value<HistoryPagePrefix>(payload);
    const auto location = consume_value<PageLocation>(payload);
    if (!prefix || !location || !is_inside_log(*location, slot_count)) return std::nullopt;
    const auto [first_index, last_index, is_new] = *prefix;
    if (first_index < end_index || last_index < first_index) return std::nullopt;
    end_index = last_index + 1U;
    summary.pages.push_back({{first_index, end_index}, *location, is_new != 0});
  }
  return summary;
}

}  // namespace

ByteVector encode_versioned_pages(const PageRecord& record, const VersionSummary& summary) {
  ByteVector payload;
  append_value(payload, record);
  append_value(payload, summary.record);
  for (const HistoryPage& page : summary.pages) {
    append_value(payload, HistoryPagePrefix{static_cast<uint8_t>(page.range.first_index),
                                            static_cast<uint8_t>(page.range.end_index - 1),
                                            static_cast<uint8_t>(page.is_new)});
    append_value(payload, page.location);
  }
  return payload;
}

std::optional<PageListing> consume_page_listing(OperationType type, ByteSpan& payload,
                                                uint64_t slot_count) {
  const auto record = consume_value<PageRecord>(payload);
  if (!record || !is_inside_log(record->page, slot_count) ||
      is_auxiliary_block(record->address.block_index)) {
    return std::nullopt;
  }
  if (type != OperationType::kStoreVersionedPages && type != OperationType::kListVersionedPages) {
    return PageListing{*record};
  }
  std::optional<VersionSummary> summary = consume_summary(payload, slot_count);
  if (!summary) return std::nullopt;
  return PageListing{*record, std::move(summary)};
}

}  // namespace symblock::pool
