#include "pool/log_recovery.hpp"

#include <cerrno>
#include <cstring>

#include "base/checksum.hpp"
#include "base/test_hooks.hpp"
#include "pool/group_reader.hpp"
#include "pool/log_writer.hpp"

namespace symblock::pool {
namespace {

constexpr size_t kVerifiedBlockCount = 512;
constexpr int kReadAttemptCount = 3;

tl::unexpected<Error> make_io_error(int error) {
  return make_error(error, "cannot open the pool log: {}", std::strerror(error));
}

tl::unexpected<Error> make_corruption_error(std::string_view detail) {
  return make_error(EBADMSG,
                    "the pool log is corrupt: {}; move this node's data directory away to rebuild "
                    "it from the other replicas",
                    detail);
}

tl::unexpected<Error> make_malformed_group_error(uint64_t sequence) {
  return make_corruption_error(fmt::format("group {} is malformed", sequence));
}

tl::unexpected<Error> make_version_error(uint32_t version) {
  return make_error(
      EPROTONOSUPPORT,
      "the pool file has format version {}; this release reads only versions {} to {}", version,
      kOldestPoolFormatVersion, kPoolFormatVersion);
}

bool has_only_zeros(ByteSpan bytes) {
  return std::ranges::all_of(bytes, [](std::byte value) { return value == std::byte{0}; });
}

bool is_valid_segment_size(uint64_t slot_count, uint64_t file_size) {
  constexpr uint64_t kMinSegmentCount = 16;
  return slot_count != 0 && slot_count % kSlotsPerStripe == 0 &&
         slot_count <= kMaxSlotsPerSegment &&
         slot_count * kSlotSize * kMinSegmentCount <= file_size;
}

Result<Superblock> choose_superblock(ByteSpan bytes, const Superblock& initial) {
  if (has_only_zeros(bytes)) return initial;
  std::optional<Superblock> newest;
  std::optional<uint32_t> other_version;
  for (; !bytes.empty(); bytes = bytes.subspan(kBlockSize)) {
    const auto stored = load_value<Superblock>(bytes.data());
    if (stored.magic != kPoolMagic) continue;
    const bool is_intact =
        stored.checksum == compute_checksum(bytes.first(kBlockSize).subspan(sizeof(uint32_t)));
    if (stored.format_version < kOldestPoolFormatVersion ||
        stored.format_version > kPoolFormatVersion) {
      if (is_intact) return make_version_error(stored.format_version);
      other_version = stored.format_version;
    } else if (is_intact && (!newest || stored.generation > newest->generation)) {
      newest = stored;
    }
  }
  // Another version may have another checksum, and must not be reported as corrupt.
  if (!newest && other_version) return make_version_error(*other_version);
  if (!newest) return make_corruption_error("neither superblock is valid");
  if (newest->cluster_id != initial.cluster_id) {
    return make_error(EINVAL, "the pool file belongs to cluster {:016x}, expected {:016x}",
                      newest->cluster_id, initial.cluster_id);
  }
  if (newest->shard_index != initial.shard_index) {
    return make_error(EINVAL, "the pool file belongs to shard {}, expected {}", newest->shard_index,
                      initial.shard_index);
  }
  if (newest->file_size != initial.file_size) {
    return make_corruption_error(fmt::format("its file was formatted with {} bytes, but has {}",
                                             newest->file_size, initial.file_size));
  }
  if (!is_valid_segment_size(newest->slots_per_segment, newest->file_size)) {
    return make_corruption_error(fmt::format("slots_per_segment is {}", newest->slots_per_segment));
  }
  return *newest;
}

// An unreadable superblock counts as a damaged one, if the other has kPoolMagic.
Task<int> read_superblocks(File& file, MutableByteSpan buffer) {
  int last_error = 0;
  bool has_superblock = false;
  for (uint64_t offset = 0; offset < kLogOffset; offset += kBlockSize) {
    const MutableByteSpan bytes = buffer.subspan(offset, kBlockSize);
    int error = EIO;
    for (int count = 0; count < kReadAttemptCount && error != 0; ++count) {
      error = co_await read_bytes(file, offset, bytes);
    }
    if (error != 0) {
      last_error = error;
      std::ranges::fill(bytes, std::byte{0});
    }
    has_superblock |= load_value<Superblock>(bytes.data()).magic == kPoolMagic;
  }
  co_return has_superblock ? 0 : last_error;
}

// Writes `bytes`, which were read at `offset`. A short write may have left a hole in place of a
// group's zeros. A full file system cannot allocate it, and it reads the same after a crash.
Task<int> rewrite_bytes(File& file, uint64_t offset, ByteSpan bytes) {
  int error = co_await write_bytes(file, offset, bytes);
  if (error != ENOSPC || !is_rule_enabled("pool.keep_holes_at_replay")) co_return error;
  for (size_t position = 0; position < bytes.size(); position += kBlockSize) {
    const ByteSpan block = bytes.subspan(position, kBlockSize);
    error = co_await write_bytes(file, offset + position, block);
    if (error != 0 && (error != ENOSPC || !has_only_zeros(block))) co_return error;
  }
  co_return 0;
}

class LogReplay {
 public:
  LogReplay(File& file, SegmentTable& segments, PoolIndex& index, OpenedLog& log,
            GroupPrefetcher& prefetcher)
      : file_(file), segments_(segments), index_(index), log_(log), prefetcher_(prefetcher) {}

  // A group is written only after its predecessor is durable, so only the last one can be torn.
  Task<Result<void>> replay_groups() {
    std::optional<StoredGroup> group = co_await read_group(log_.end);
    while (group) {
      std::optional<StoredGroup> successor = co_await read_group(group->end);
      if (!successor && group->end.sequence > log_.superblock.durable_sequence) {
        const bool is_complete = co_await confirm_group(*group);
        if (!is_complete) break;
      }
      if (!apply_group(*group)) {
        co_return make_malformed_group_error(group->end.sequence);
      }
      group = std::move(successor);
    }
    if (error_ != 0) co_return make_io_error(error_);
    if (log_.end.next_slot >= segments_.get_slot_count() ||
        (log_.end.sequence < log_.superblock.durable_sequence &&
         is_rule_enabled("pool.detect_truncation"))) {
      co_return make_corruption_error(fmt::format(
          "it ends with group {} at offset {}, but group {} was durable", log_.end.sequence,
          get_slot_offset(log_.end.next_slot), log_.superblock.durable_sequence));
    }
    co_return apply_postponed_operations();
  }

 private:
  Task<std::optional<StoredGroup>> read_group(LogPosition previous) {
    std::optional<StoredGroup> group = co_await prefetcher_.take_group(previous);
    if (group) co_return group;
    group = co_await reader_.read_group(previous);
    error_ = reader_.get_error();
    co_return group;
  }

  std::vector<StoredBlock> list_blocks(const StoredGroup& group) {
    std::vector<StoredBlock> blocks;
    for_each_operation(group.operations, [&](const LogOperation& operation, ByteSpan payload) {
      while (stores_pages(operation.type) && !payload.empty()) {
        auto listing = consume_page_listing(operation.type, payload, segments_.get_slot_count());
        if (!listing) return false;
        if (!is_rule_enabled("pool.verify_history_pages")) listing->summary.reset();
        listing->for_each_new_page([&](const PageLocation& page) {
          for (size_t index = 0; index < kPageCopyCount; ++index) {
            blocks.push_back(get_page_block(page, index));
          }
        });
      }
      if (!is_put(operation.type)) return true;
      for (uint32_t offset = 0; offset < operation.block_count; ++offset) {
        if (uint64_t{operation.slot} + offset >= segments_.get_slot_count()) return false;
        blocks.push_back({{operation.address.volume_id, operation.address.block_index + offset},
                          operation.version,
                          operation.slot + offset,
                          operation.base_index});
      }
      return true;
    });
    return blocks;
  }

  // Verifies the blocks of the last group and writes it again, because a sync that failed before
  // the restart may have left it readable without making it durable.
  Task<bool> confirm_group(const StoredGroup& group) {
    if (error_ != 0) co_return false;
    const std::vector<StoredBlock> blocks = list_blocks(group);
    std::vector<uint32_t> slots = group.metadata_slots;
    BlockReader reader;
    for (std::span rest(blocks); !rest.empty();) {
      const auto part = rest.first(std::min(rest.size(), kVerifiedBlockCount));
      rest = rest.subspan(part.size());
      int error = EIO;
      for (int count = 0; count < kReadAttemptCount && error != 0; ++count) {
        error = co_await reader.read_blocks(file_, part);
      }
      for (size_t index = 0; index < part.size(); ++index) {
        // The group may have been acknowledged. If no other replica has it, a catch-up undoes it.
        if (reader.has_read_failed(index)) {
          log_.unreadable_blocks.push_back(part[index]);
        } else if (reader.get_block(index).is_torn()) {
          record_probe("pool.torn_group");
          co_return false;
        } else {
          slots.push_back(part[index].slot);
        }
      }
    }
    std::ranges::sort(slots);
    for (size_t first = 0, end = 1; first < slots.size() && error_ == 0; first = end++) {
      while (end < slots.size() && slots[end] == slots[end - 1] + 1 &&
             slots[end] % kSlotsPerStripe != 0) {
        ++end;
      }
      const SlotRange range(slots[first], slots[end - 1] + 1);
      const MutableByteSpan bytes = buffer_.get_bytes().first(range.size);
      error_ = co_await read_bytes(file_, range.offset, bytes);
      if (error_ == 0) error_ = co_await rewrite_bytes(file_, range.offset, bytes);
    }
    if (error_ == 0) error_ = co_await sync_file(file_);
    co_return error_ == 0;
  }

  bool apply_group(const StoredGroup& group) {
    log_.end = group.end;
    log_.replayed_slot_count += group.metadata_slots.size() + 1;
    for (const uint32_t slot : group.metadata_slots) segments_.pin_slot(slot, group.end.sequence);
    return for_each_operation(
        group.operations, std::bind_front(&LogReplay::replay_operation, this, group.end.sequence));
  }

  // A listed page is either older than the replay or stored by one of its groups, so the lists may
  // go first, which builds each directory in key order. The other operations then follow one
  // replica at a time, whose directory fits into the CPU's cache.
  bool replay_operation(uint64_t sequence, const LogOperation& operation, ByteSpan payload) {
    if (is_put(operation.type)) log_.replayed_slot_count += operation.block_count;
    const uint64_t checkpoint_end = log_.superblock.checkpoint_end_sequence;
    if (checkpoint_end == 0) return index_.apply_operation(sequence, operation, payload);
    if (lists_pages(operation.type)) {
      return sequence > checkpoint_end || index_.apply_operation(sequence, operation, payload);
    }
    ByteVector& operations = postponed_operations_[operation.base_index];
    append_value(operations, sequence);
    append_value(operations, operation);
    append_bytes(operations, payload);
    return true;
  }

  Result<void> apply_postponed_operations() {
    for (const auto& [base_index, operations] : postponed_operations_) {
      ByteSpan rest = operations;
      while (const auto sequence = consume_value<uint64_t>(rest)) {
        if (!consume_operation(rest,
                               std::bind_front(&PoolIndex::apply_operation, &index_, *sequence))) {
          return make_malformed_group_error(*sequence);
        }
      }
    }
    return {};
  }

  File& file_;
  SegmentTable& segments_;
  PoolIndex& index_;
  OpenedLog& log_;
  GroupPrefetcher& prefetcher_;
  GroupReader reader_{file_, segments_.get_slot_count()};
  AlignedBuffer buffer_{kStripeSize};
  // By base index. Each operation follows its group's sequence number.
  std::map<uint32_t, ByteVector> postponed_operations_;
  int error_ = 0;
};

}  // namespace

Task<Result<OpenedLog>> open_log(File& file, Superblock initial, SegmentTable& segments,
                                 PoolIndex& index) {
  const AlignedBuffer buffer(kLogOffset);
  int error = co_await read_bytes(file, 0, buffer.get_bytes());
  if (error != 0 && is_rule_enabled("pool.read_single_slots")) {
    error = co_await read_superblocks(file, buffer.get_bytes());
  }
  if (error != 0) co_return make_io_error(error);
  const Result<Superblock> superblock = choose_superblock(buffer.get_bytes(), initial);
  if (!superblock) co_return tl::unexpected(superblock.error());
  segments.set_geometry(superblock->file_size, superblock->slots_per_segment);

  OpenedLog log{.superblock = *superblock, .end = superblock->checkpoint};
  GroupPrefetcher prefetcher(file, segments.get_slot_count(), *superblock);
  LogReplay replay(file, segments, index, log, prefetcher);
  const Result<void> result = co_await replay.replay_groups();
  co_await prefetcher.wait_for_reads();
  if (!result) co_return tl::unexpected(result.error());

  // The conversion to a later format waits for the map's cluster_version.
  log.superblock.format_version =
      std::max(log.superblock.format_version, kUnhashedPoolFormatVersion);
  log.superblock.durable_sequence = log.end.sequence;
  for (LogPosition& hint : log.superblock.replay_hints) {
    if (hint.sequence > log.end.sequence) hint = {};
  }
  for (uint32_t count = 0; count < kSuperblockCount; ++count, ++log.superblock.generation) {
    error = co_await write_superblock(file, log.superblock);
    if (error == 0) error = co_await sync_file(file);
    if (error != 0) co_return make_io_error(error);
  }
  segments.pin_slot(log.end.next_slot, log.end.sequence + 1);
  segments.release_log(log.superblock.checkpoint.sequence);
  index.end_replay();
  co_return log;
}

}  // namespace symblock::pool
