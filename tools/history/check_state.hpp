// What the stages of the checker share: facts deduced about writes, and the violations so far.
#pragma once

#include <tsl/robin_map.h>

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/hash.hpp"
#include "history/checker.hpp"
#include "history/durability_index.hpp"

namespace symblock::history {

// A time, and the operation that proves it.
struct TimeBound {
  EventTime time = kNever;
  OperationIndex operation = kNoOperation;
};

// The bytes [begin, end) of a write, a trim, a loss, or a read that held one write or zeros.
struct Access {
  uint64_t begin = 0;
  uint64_t end = 0;
  EventTime start_time = 0;  // The access did not take effect earlier.
  OperationIndex operation = 0;
  OperationIndex source = kNoOperation;  // The write that a read saw, or none for zeros.
};

class CheckState {
 public:
  CheckState(const History& history, size_t max_violation_count);

  [[nodiscard]] const History& get_history() const { return history_; }
  [[nodiscard]] const DurabilityIndex& get_durability() const { return durability_; }
  [[nodiscard]] const RecordedOperation& get_operation(OperationIndex index) const {
    return history_.get_operations()[index];
  }

  // Returns the time by which a write or trim took effect on ALL its sectors, if it ever did. The
  // first read that sees any part of it lowers the deadline, which is how whole-request atomicity
  // becomes part of each sector's register check.
  [[nodiscard]] const TimeBound& get_deadline(OperationIndex write) const {
    return deadlines_[write];
  }
  [[nodiscard]] bool has_effect(OperationIndex write) const { return effect_flags_[write]; }
  // Returns the first read that saw `write` after a loss in its range, if that proves its effect on
  // the bytes [begin, end), because they had no loss until then. Otherwise the time is kNever.
  [[nodiscard]] TimeBound find_read_after_loss(OperationIndex write, uint64_t begin,
                                               uint64_t end) const;
  // Lowers the deadline of `write` to the response of `evidence`.
  void limit_deadline(OperationIndex write, OperationIndex evidence);
  // As limit_deadline, where `evidence` also proves that `write` took effect. A read that
  // follows a loss in the write's range counts only for find_read_after_loss.
  void confirm_effect(OperationIndex write, OperationIndex evidence);

  // Notes that `read` saw `later` on a sector that `earlier` had written, and reports a violation
  // of `kind` if the opposite order was noted before.
  void add_order(OperationIndex earlier, OperationIndex later, OperationIndex read,
                 ViolationKind kind);

  // Ignores kNoOperation and repeats in `operations`, and a violation that is already listed.
  void report(ViolationKind kind, std::string_view summary,
              const std::vector<OperationIndex>& operations);
  [[nodiscard]] bool is_full() const { return violations_.size() >= max_violation_count_; }
  std::vector<Violation> take_violations() { return std::move(violations_); }

 private:
  const History& history_;
  DurabilityIndex durability_;
  size_t max_violation_count_;
  std::vector<TimeBound> deadlines_;
  std::vector<bool> effect_flags_;
  tsl::robin_map<OperationIndex, TimeBound, IntegerHash> reads_after_loss_;  // By write.
  tsl::robin_map<uint64_t, OperationIndex, IntegerHash> reads_by_order_;
  std::vector<Violation> violations_;
};

}  // namespace symblock::history
