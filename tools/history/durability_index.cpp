#include "history/durability_index.hpp"

#include <algorithm>

namespace symblock::history {

DurabilityIndex::DurabilityIndex(const History& history) : operations_(history.get_operations()) {
  for (OperationIndex index = 0; index < operations_.size(); ++index) {
    const RecordedOperation& operation = operations_[index];
    if (operation.is_loss()) losses_[operation.volume_id].push_back(index);
    if (operation.kind != OperationKind::kFlush || operation.is_durable == 0) continue;
    flush_times_.emplace(operation.volume_id, operation.invocation_time);
  }
  for (auto& [id, losses] : losses_) {
    std::ranges::sort(losses, {},
                      [&](OperationIndex index) { return operations_[index].invocation_time; });
  }
}

OperationIndex DurabilityIndex::find_next_loss(const RecordedOperation& write, uint64_t begin,
                                               uint64_t end) const {
  const auto entry = losses_.find(write.volume_id);
  if (entry == losses_.end()) return kNoOperation;
  const auto next = std::ranges::find_if(entry->second, [&](OperationIndex index) {
    const RecordedOperation& loss = operations_[index];
    return loss.response_time >= write.invocation_time && loss.has_overlap(begin, end);
  });
  return next == entry->second.end() ? kNoOperation : *next;
}

bool DurabilityIndex::has_flush(EventTime time, const RecordedOperation& loss) const {
  const auto next = flush_times_.upper_bound({loss.volume_id, time});
  return next != flush_times_.end() && *next < std::pair(loss.volume_id, loss.invocation_time);
}

bool DurabilityIndex::is_durable(const RecordedOperation& write,
                                 const RecordedOperation& loss) const {
  if (write.outcome != Outcome::kOk || write.response_time >= loss.invocation_time) return false;
  return write.is_durable != 0 || has_flush(write.response_time, loss);
}

}  // namespace symblock::history
