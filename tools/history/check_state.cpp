#include "history/check_state.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/result.hpp"

namespace symblock::history {

CheckState::CheckState(const History& history, size_t max_violation_count)
    : history_(history),
      durability_(history),
      max_violation_count_(max_violation_count),
      deadlines_(history.get_operations().size()),
      effect_flags_(history.get_operations().size()) {
  SYMBLOCK_CHECK(deadlines_.size() < kNoOperation);
}

void CheckState::limit_deadline(OperationIndex write, OperationIndex evidence) {
  const EventTime time = get_operation(evidence).response_time;
  if (time < deadlines_[write].time) deadlines_[write] = {time, evidence};
}

void CheckState::confirm_effect(OperationIndex write, OperationIndex evidence) {
  const OperationIndex loss = durability_.find_next_loss(get_operation(write));
  const EventTime time = get_operation(evidence).response_time;
  if (loss != kNoOperation && evidence != write && time >= get_operation(loss).invocation_time) {
    TimeBound& first_read = reads_after_loss_[write];
    if (time < first_read.time) first_read = {time, evidence};
    return;
  }
  effect_flags_[write] = true;
  limit_deadline(write, evidence);
}

TimeBound CheckState::find_read_after_loss(OperationIndex write, uint64_t begin,
                                           uint64_t end) const {
  const auto entry = reads_after_loss_.find(write);
  if (entry == reads_after_loss_.end()) return {};
  const OperationIndex loss = durability_.find_next_loss(get_operation(write), begin, end);
  if (loss != kNoOperation && get_operation(loss).invocation_time <= entry->second.time) return {};
  return entry->second;
}

void CheckState::add_order(OperationIndex earlier, OperationIndex later, OperationIndex read,
                           ViolationKind kind) {
  if (!reads_by_order_.emplace((uint64_t{earlier} << 32) | later, read).second) return;
  const auto opposite = reads_by_order_.find((uint64_t{later} << 32) | earlier);
  if (opposite == reads_by_order_.end()) return;
  report(kind, "each of two writes overwrote the other, on different sectors",
         {earlier, later, opposite->second, read});
}

void CheckState::report(ViolationKind kind, std::string_view summary,
                        const std::vector<OperationIndex>& operations) {
  if (is_full()) return;
  Violation violation{kind, {}, fmt::format("{}: {}", get_violation_name(kind), summary)};
  auto& indexes = violation.operation_indexes;
  for (const OperationIndex index : operations) {
    if (index != kNoOperation && std::ranges::count(indexes, index) == 0) indexes.push_back(index);
  }
  if (std::ranges::count(violations_, indexes, &Violation::operation_indexes) != 0) return;
  for (const size_t index : indexes) {
    violation.message += "\n  " + history_.describe_operation(index);
  }
  violations_.push_back(std::move(violation));
}

}  // namespace symblock::history
