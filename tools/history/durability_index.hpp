// Looks up the flushes and the accepted losses of a history.
#pragma once

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "history/history.hpp"

namespace symblock::history {

class DurabilityIndex {
 public:
  explicit DurabilityIndex(const History& history);

  // Returns the first loss in the range of `write` that did not precede it, or kNoOperation.
  [[nodiscard]] OperationIndex find_next_loss(const RecordedOperation& write) const {
    return find_next_loss(write, write.offset, write.offset + write.length);
  }
  // The same for only the bytes [begin, end).
  [[nodiscard]] OperationIndex find_next_loss(const RecordedOperation& write, uint64_t begin,
                                              uint64_t end) const;
  // Whether a successful flush of the volume was invoked after `time` and before `loss`.
  [[nodiscard]] bool has_flush(EventTime time, const RecordedOperation& loss) const;
  // Whether the write or trim had to be on disk at `loss`.
  [[nodiscard]] bool is_durable(const RecordedOperation& write,
                                const RecordedOperation& loss) const;

 private:
  const std::vector<RecordedOperation>& operations_;
  std::map<VolumeId, std::vector<OperationIndex>> losses_;  // Sorted by invocation.
  std::set<std::pair<VolumeId, EventTime>> flush_times_;
};

}  // namespace symblock::history
