// Reads the metadata of the log's commit groups.
#pragma once

#include <deque>

#include "pool/disk_access.hpp"

namespace symblock::pool {

struct StoredGroup {
  LogPosition end;
  std::vector<uint32_t> metadata_slots;
  ByteVector operations;
};

class GroupReader {
 public:
  GroupReader(File& file, uint64_t slot_count) : file_(file), slot_count_(slot_count) {}

  // Returns the successor of `previous`, if all its metadata slots are valid.
  Task<std::optional<StoredGroup>> read_group(LogPosition previous);
  // The errno value of the last read, or 0.
  [[nodiscard]] int get_error() const { return error_; }

 private:
  // Returns null after a read error.
  Task<const std::byte*> read_slot(uint32_t slot);

  File& file_;
  uint64_t slot_count_;
  AlignedBuffer buffer_{kStripeSize};
  uint32_t first_buffered_slot_ = 0;
  uint32_t end_buffered_slot_ = 0;
  uint32_t previous_slot_ = 0;
  uint32_t read_slot_count_ = 0;
  int error_ = 0;
};

// Each metadata slot names the next, so one reader has one read in flight. This runs a reader for
// each of several ranges between the superblock's replay hints.
class GroupPrefetcher {
 public:
  GroupPrefetcher(File& file, uint64_t slot_count, const Superblock& superblock);

  // Returns the successor of `previous` if a reader has found it. Call it for each group in order.
  Task<std::optional<StoredGroup>> take_group(LogPosition previous);
  // Must precede the destructor, unless the file is closed.
  Task<> wait_for_reads();

 private:
  struct Range {
    LogPosition start;
    Task<std::deque<StoredGroup>> groups;
  };

  Task<std::deque<StoredGroup>> read_range(LogPosition start, uint64_t last_sequence);

  File& file_;
  uint64_t slot_count_;
  std::deque<LogPosition> hints_;  // Those whose ranges are not started, in order.
  std::deque<Range> ranges_;
  std::deque<StoredGroup> groups_;  // The rest of the current range.
};

}  // namespace symblock::pool
