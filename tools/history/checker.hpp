// Checks a history against the cluster's promises. A reported violation is never a false alarm.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "history/history.hpp"

namespace symblock::history {

enum class ViolationKind : uint8_t {
  kInvalidHistory,   // Two writes have one ID.
  kCorruptData,      // A sector is damaged or belongs to another address.
  kInventedData,     // A read saw a write that was rejected, invoked later, or never sent there.
  kStaleRead,        // A read missed a write that had completed.
  kRepeatedWrite,    // A write was seen after its successor was: applied twice, or rolled back.
  kPartialWrite,     // A read missed part of a write after an earlier read saw another part.
  kTornBlock,        // One read's 4 KiB block is no state that the block ever had.
  kWriteOrder,       // Two writes took effect in different orders on different sectors.
  kWriteAfterClose,  // A write took effect after the close of its session had returned.
  kUnexpectedError,
  kNoResponse,
  kLostWrite,        // After a loss, a read saw a value that a durable write had replaced.
  kChangedSnapshot,  // Two reads of one sector of a snapshot differ.
};

struct Violation {
  ViolationKind kind{};
  std::vector<size_t> operation_indexes;
  std::string message;  // A summary, and then one line per operation.
};

struct CheckOptions {
  // Asked about each operation with an error code. If empty, no error is allowed.
  std::function<bool(const RecordedOperation&)> is_error_allowed;
  // Whether an operation may have no response, as when its host crashed. If empty, all may.
  std::function<bool(const RecordedOperation&)> is_missing_response_allowed;
  size_t max_violation_count = 20;
};

// A single read is a snapshot of each 4 KiB block, but not of its whole range. All reads of a
// snapshot must show one instant during its creation, and each write wholly or not at all. A clone
// starts with the contents of its snapshot.
std::vector<Violation> check_history(const History& history, const CheckOptions& options = {});

// Returns a name such as "stale_read".
std::string_view get_violation_name(ViolationKind kind);

}  // namespace symblock::history
