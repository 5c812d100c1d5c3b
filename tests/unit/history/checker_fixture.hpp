// Builds small histories of one volume.
#pragma once

#include <gtest/gtest.h>

#include <initializer_list>
#include <string_view>
#include <vector>

#include "history/checker.hpp"

namespace symblock::history {

struct Interval {
  EventTime invocation_time = 0;
  EventTime response_time = kNever;
};

inline constexpr SessionId kSessionId = 5;

// Ranges are in sectors, 8 to a block.
inline RecordedOperation make_operation(OperationKind kind, Interval interval,
                                        uint64_t first_sector = 0, uint64_t sector_count = 0,
                                        WriteId write_id = 0) {
  return {.kind = kind,
          .outcome = interval.response_time == kNever ? Outcome::kUnknown : Outcome::kOk,
          .length = static_cast<uint32_t>(sector_count * kSectorSize),
          .volume_id = 1,
          .offset = first_sector * kSectorSize,
          .session_id = kSessionId,
          .write_id = write_id,
          .invocation_time = interval.invocation_time,
          .response_time = interval.response_time};
}

inline std::vector<std::string_view> list_violations(const History& history,
                                                     const CheckOptions& options = {}) {
  std::vector<std::string_view> names;
  for (const Violation& violation : check_history(history, options)) {
    names.push_back(get_violation_name(violation.kind));
  }
  return names;
}

class CheckerTest : public testing::Test {
 protected:
  size_t add_write(WriteId id, Interval interval, uint64_t first = 0, uint64_t count = 8) {
    return history.add_operation(make_operation(OperationKind::kWrite, interval, first, count, id));
  }
  void add_trim(Interval interval, uint64_t first = 0, uint64_t count = 8) {
    history.add_operation(make_operation(OperationKind::kTrim, interval, first, count));
  }
  void add_close(Interval interval) {
    history.add_operation(make_operation(OperationKind::kCloseSession, interval));
  }
  void add_mixed_read(std::initializer_list<SectorRun> runs, Interval interval,
                      uint64_t first = 0) {
    uint64_t count = 0;
    for (const SectorRun& run : runs) count += run.sector_count;
    history.add_operation(make_operation(OperationKind::kRead, interval, first, count), runs);
  }
  void add_read(WriteId id, Interval interval, uint64_t first = 0) {
    add_mixed_read({{id, 8}}, interval, first);
  }

  History history;
};

}  // namespace symblock::history
