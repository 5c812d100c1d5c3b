#include "pool/group_reader.hpp"

#include "base/test_hooks.hpp"

namespace symblock::pool {
namespace {

// Reads grow up to a stripe while metadata slots are this close to their predecessors.
constexpr uint32_t kMaxReadAheadDistance = 8;
constexpr size_t kMaxRangeCount = 12;

}  // namespace

Task<const std::byte*> GroupReader::read_slot(uint32_t slot) {
  if (slot < first_buffered_slot_ || slot >= end_buffered_slot_) {
    const bool is_near = slot - previous_slot_ <= kMaxReadAheadDistance;
    read_slot_count_ =
        is_near ? std::clamp(2 * read_slot_count_, kMaxReadAheadDistance, kSlotsPerStripe) : 1;
    first_buffered_slot_ = slot;
    end_buffered_slot_ =
        slot + std::min(read_slot_count_, kSlotsPerStripe - slot % kSlotsPerStripe);
    const SlotRange range(first_buffered_slot_, end_buffered_slot_);
    error_ = co_await read_bytes(file_, range.offset, buffer_.get_bytes().first(range.size));
    if (error_ != 0 && end_buffered_slot_ > slot + 1 && is_rule_enabled("pool.read_single_slots")) {
      // The unreadable sector may belong to a data slot that was only read ahead.
      end_buffered_slot_ = slot + 1;
      const size_t size = SlotRange(slot, end_buffered_slot_).size;
      error_ = co_await read_bytes(file_, range.offset, buffer_.get_bytes().first(size));
    }
    if (error_ != 0) co_return nullptr;
  }
  previous_slot_ = slot;
  const uint64_t buffer_offset = SlotRange(first_buffered_slot_, end_buffered_slot_).offset;
  co_return buffer_.get_bytes().data() + (get_slot_offset(slot) - buffer_offset);
}

Task<std::optional<StoredGroup>> GroupReader::read_group(LogPosition previous) {
  StoredGroup group;
  group.end = previous;
  while (group.end.next_slot < slot_count_ && group.metadata_slots.size() < slot_count_) {
    const std::byte* slot_bytes = co_await read_slot(group.end.next_slot);
    if (slot_bytes == nullptr) break;
    const BlockData block = get_slot_contents(slot_bytes, {});
    const auto header = load_value<MetadataHeader>(block.bytes);
    if (!block.is_intact() || header.sequence != previous.sequence + 1 ||
        header.previous_group_id != previous.group_id ||
        header.operations_size > kMaxOperationsSize ||
        (!group.metadata_slots.empty() && header.group_id != group.end.group_id)) {
      break;
    }
    group.metadata_slots.push_back(group.end.next_slot);
    const std::byte* operations = block.bytes + sizeof header;
    group.operations.insert(group.operations.end(), operations,
                            operations + header.operations_size);
    group.end = {header.sequence, header.group_id, header.next_slot};
    if (header.is_last != 0) co_return group;
  }
  co_return std::nullopt;
}

GroupPrefetcher::GroupPrefetcher(File& file, uint64_t slot_count, const Superblock& superblock)
    : file_(file), slot_count_(slot_count) {
  std::ranges::copy_if(
      superblock.replay_hints, std::back_inserter(hints_),
      [&](const LogPosition& hint) { return hint.sequence > superblock.checkpoint.sequence; });
  std::ranges::sort(hints_);
}

Task<std::optional<StoredGroup>> GroupPrefetcher::take_group(LogPosition previous) {
  for (; hints_.size() > 1 && ranges_.size() < kMaxRangeCount; hints_.pop_front()) {
    ranges_.push_back({hints_[0], read_range(hints_[0], hints_[1].sequence)});
  }
  while (groups_.empty() && !ranges_.empty() &&
         ranges_.front().start.sequence <= previous.sequence) {
    Range& range = ranges_.front();
    std::deque<StoredGroup> groups = co_await range.groups;
    if (range.start == previous) groups_ = std::move(groups);
    ranges_.pop_front();
  }
  if (groups_.empty()) co_return std::nullopt;
  record_probe("pool.prefetched_group");
  std::optional<StoredGroup> group = std::move(groups_.front());
  groups_.pop_front();
  co_return group;
}

Task<> GroupPrefetcher::wait_for_reads() {
  for (Range& range : ranges_) co_await range.groups;
}

Task<std::deque<StoredGroup>> GroupPrefetcher::read_range(LogPosition start,
                                                          uint64_t last_sequence) {
  GroupReader reader(file_, slot_count_);
  std::deque<StoredGroup> groups;
  while (start.sequence < last_sequence) {
    std::optional<StoredGroup> group = co_await reader.read_group(start);
    if (!group) break;
    start = groups.emplace_back(std::move(*group)).end;
  }
  co_return groups;
}

}  // namespace symblock::pool
