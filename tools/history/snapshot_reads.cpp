#include "history/snapshot_reads.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace symblock::history {

History move_snapshot_reads(const History& history) {
  const std::vector<RecordedOperation>& operations = history.get_operations();
  std::map<WriteId, EventTime> write_times;
  std::map<WriteId, RecordedOperation> creations;
  for (const RecordedOperation& operation : operations) {
    if (operation.kind == OperationKind::kWrite) {
      write_times[operation.write_id] = operation.invocation_time;
    } else if (operation.kind == OperationKind::kCreateSnapshot) {
      creations[operation.write_id] = operation;
    }
  }
  for (size_t index = 0; index < operations.size(); ++index) {
    if (!operations[index].is_snapshot_read()) continue;
    RecordedOperation& creation = creations[operations[index].write_id];
    for (const SectorRun& run : history.get_runs(index)) {
      // A write that was invoked after the response is reported as invented data.
      if (const auto write = write_times.find(run.write_id);
          write != write_times.end() && write->second <= creation.response_time) {
        creation.invocation_time = std::max(creation.invocation_time, write->second);
      }
    }
  }
  History moved_history;
  for (size_t index = 0; index < operations.size(); ++index) {
    RecordedOperation operation = operations[index];
    if (operation.is_snapshot_read() && operation.outcome == Outcome::kOk) {
      const RecordedOperation& creation = creations[operation.write_id];
      operation.invocation_time = creation.invocation_time;
      operation.response_time = std::min(operation.response_time, creation.response_time);
    }
    moved_history.add_operation(operation, history.get_runs(index));
  }
  return moved_history;
}

std::vector<std::vector<Access>> merge_snapshot_reads(CheckState& state,
                                                      const std::vector<Access>& parts) {
  std::map<std::pair<WriteId, VolumeId>, std::vector<Access>> groups;
  for (const Access& part : parts) {
    const RecordedOperation& read = state.get_operation(part.operation);
    groups[{read.write_id, read.volume_id}].push_back(part);
  }
  std::vector<std::vector<Access>> contents;
  for (auto& [key, group] : groups) {
    std::ranges::stable_sort(group, {}, &Access::begin);
    std::vector<Access>& merged = contents.emplace_back();
    for (const Access& part : group) {
      if (merged.empty() || part.begin > merged.back().end ||
          (part.begin == merged.back().end && part.source != merged.back().source)) {
        merged.push_back(part);
      } else if (part.source != merged.back().source) {
        state.report(
            ViolationKind::kChangedSnapshot,
            fmt::format("two reads of snapshot {} differ at offset {}", key.first, part.begin),
            {merged.back().operation, part.operation});
      } else if (part.end > merged.back().end) {
        merged.back().end = part.end;
        merged.back().operation = part.operation;
      }
    }
  }
  return contents;
}

}  // namespace symblock::history
