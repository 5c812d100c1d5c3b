#include "pool/page_delta.hpp"

#include "base/result.hpp"
#include "pool/block_versions.hpp"

namespace symblock::pool {

PageDelta encode_page_delta(const Extent& contents) {
  const BlockBitmap& changed_blocks = contents.get_changed_blocks();
  PageDelta delta(changed_blocks.count_below(kBlocksPerExtent) * kEncodedHistoryEntrySize);
  std::byte* output = delta.data();
  for (uint32_t index = 0; index < kBlocksPerExtent; ++index) {
    if (!changed_blocks.test(index)) continue;
    const BlockEntry block = contents.get_entry(index);
    const HistoryEntry entry{block.version, block.slot, index};
    output = encode_history({&entry, 1}, output);
  }
  return delta;
}

bool is_valid_page_delta(ByteSpan delta, uint64_t slot_count) {
  const auto entries = decode_history(delta, slot_count);
  return entries && std::ranges::all_of(*entries, [](const HistoryEntry& entry) {
           return entry.version != 0 || entry.slot == kNoSlot;
         });
}

void apply_page_delta(ByteSpan delta, Extent& contents) {
  const auto entries = decode_history(delta, kNoSlot);
  SYMBLOCK_CHECK(entries.has_value());
  assign_newest_entries(*entries, contents);
}

}  // namespace symblock::pool
