// What clients sent and got back.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "base/types.hpp"
#include "history/sector_payload.hpp"

namespace symblock::history {

// On one clock for the whole history; a counter will do. Events with equal times are concurrent.
using EventTime = int64_t;
inline constexpr EventTime kNever = INT64_MAX;

using OperationIndex = uint32_t;
inline constexpr OperationIndex kNoOperation = UINT32_MAX;

enum class OperationKind : uint8_t {
  kRead = 1,
  kWrite = 2,
  kTrim = 3,          // Atomic like a write. Record a trim that is split as several operations.
  kCloseSession = 4,  // Of `session_id`, by anyone. Has no range.
  kFlush = 5,  // Covers the volume's writes and trims that completed before it. Has no range.
  // The acceptance of a loss. Each sector of the range takes a value that it has held since its
  // last durable write. Losses of one sector are not concurrent. A write that overlaps the
  // range stays atomic outside it.
  kCacheLoss = 6,
  kPoolLoss = 7,  // The same with any earlier value, or zeros.
  // Of a group of volumes, at one instant. Has no volume and no range.
  kCreateSnapshot = 8,
  // Of the volume, from the snapshot `write_id` of the volume whose ID is in `offset`. It precedes
  // every other operation of the clone, also in the order of History::add_operation.
  kCreateClone = 9,
};

enum class Outcome : uint8_t {
  kUnknown = 0,  // No response, or an error after which a write may still take effect.
  kOk = 1,
  kRejected = 2,  // An error after which a write must never be seen.
};

// Also the stored format.
struct RecordedOperation {
  OperationKind kind = OperationKind::kRead;
  Outcome outcome = Outcome::kUnknown;
  uint8_t error_code = 0;  // The errno value of the response, or 0.
  // 1 if the response promised that the write, the trim, or all that the flush covers, is on disk.
  uint8_t is_durable = 0;
  uint32_t length = 0;  // Offset and length are multiples of kSectorSize.
  VolumeId volume_id = 0;
  uint64_t offset = 0;
  SessionId session_id = 0;
  // Names a write or a new snapshot. In a read it names the snapshot, or is 0 for the volume.
  WriteId write_id = 0;
  EventTime invocation_time = 0;
  EventTime response_time = kNever;

  [[nodiscard]] bool is_modification() const {
    return kind == OperationKind::kWrite || kind == OperationKind::kTrim;
  }
  [[nodiscard]] bool is_snapshot_read() const {
    return kind == OperationKind::kRead && write_id != 0;
  }
  [[nodiscard]] VolumeId get_parent_id() const { return offset; }  // Of kCreateClone.
  [[nodiscard]] bool is_loss() const {
    return kind == OperationKind::kCacheLoss || kind == OperationKind::kPoolLoss;
  }
  [[nodiscard]] bool has_overlap(uint64_t begin, uint64_t end) const {
    return offset < end && begin < offset + length;
  }
};

// Consecutive sectors of a read that held the same write. Also the stored format.
struct SectorRun {
  WriteId write_id = kZeroSector;
  uint64_t sector_count = 0;
};

// Every volume but a clone starts as zeros. Operations may be added in any order.
class History {
 public:
  // Returns the operation's index. `runs` covers a successful read, and is otherwise empty.
  size_t add_operation(const RecordedOperation& operation, std::span<const SectorRun> runs = {});
  // Sets the response of an operation that was added at its invocation. `read_data` is the result
  // of a successful read, and is otherwise empty.
  void complete_operation(size_t index, EventTime response_time, Outcome outcome, int error_code,
                          ByteSpan read_data = {});
  void mark_durable(size_t index) { operations_.at(index).is_durable = 1; }
  void set_invocation_time(size_t index, EventTime time) {
    operations_.at(index).invocation_time = time;
  }

  [[nodiscard]] const std::vector<RecordedOperation>& get_operations() const { return operations_; }
  [[nodiscard]] std::span<const SectorRun> get_runs(size_t index) const;
  [[nodiscard]] bool has_clones() const { return !ancestor_ids_.empty(); }
  // Returns the volumes whose writes a clone may inherit.
  [[nodiscard]] std::span<const VolumeId> get_ancestor_ids(VolumeId volume_id) const;
  // Returns one line with the operation's range, times, outcome and, for a read, its first runs.
  [[nodiscard]] std::string describe_operation(size_t index) const;

 private:
  struct RunRange {
    size_t first = 0;
    size_t count = 0;
  };

  std::vector<RecordedOperation> operations_;
  std::vector<RunRange> run_ranges_;
  std::vector<SectorRun> runs_;
  std::map<VolumeId, std::vector<VolumeId>> ancestor_ids_;
};

// Appends to `runs` what `data`, read from byte `offset` of the volume, holds.
void append_sector_runs(ByteSpan data, VolumeId volume_id, uint64_t offset,
                        std::vector<SectorRun>& runs, std::span<const VolumeId> ancestor_ids = {});

// Returns "write N", "zeros", "misplaced data" or "corrupt data".
std::string describe_contents(WriteId write_id);

}  // namespace symblock::history
