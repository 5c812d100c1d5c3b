#include "history/history.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/result.hpp"

namespace symblock::history {
namespace {

constexpr size_t kMaxDescribedRuns = 12;

std::string describe_request(const RecordedOperation& operation) {
  if (operation.kind == OperationKind::kCloseSession) return "close";
  if (operation.kind == OperationKind::kFlush) {
    return fmt::format("flush of volume {}", operation.volume_id);
  }
  if (operation.kind == OperationKind::kCreateSnapshot) {
    return fmt::format("creation of snapshot {}", operation.write_id);
  }
  if (operation.kind == OperationKind::kCreateClone) {
    return fmt::format("creation of volume {} from snapshot {} of volume {}", operation.volume_id,
                       operation.write_id, operation.get_parent_id());
  }
  std::string name = operation.kind == OperationKind::kRead ? "read" : "trim";
  if (operation.kind == OperationKind::kWrite) name = describe_contents(operation.write_id);
  if (operation.is_snapshot_read()) name = fmt::format("read of snapshot {}", operation.write_id);
  if (operation.kind == OperationKind::kCacheLoss) name = "accepted cache loss";
  if (operation.kind == OperationKind::kPoolLoss) name = "accepted pool loss";
  return fmt::format("{} of volume {} offset {} length {}", name, operation.volume_id,
                     operation.offset, operation.length);
}

std::string describe_response(const RecordedOperation& operation) {
  if (operation.response_time == kNever) return "no response";
  if (operation.outcome == Outcome::kOk) {
    return fmt::format("{} at {}", operation.is_durable != 0 ? "durable" : "ok",
                       operation.response_time);
  }
  return fmt::format("{} with errno {} at {}",
                     operation.outcome == Outcome::kRejected ? "rejected" : "outcome unknown",
                     operation.error_code, operation.response_time);
}

}  // namespace

size_t History::add_operation(const RecordedOperation& operation, std::span<const SectorRun> runs) {
  if (operation.kind == OperationKind::kCreateClone) {
    std::vector<VolumeId> ids{operation.get_parent_id()};
    std::ranges::copy(get_ancestor_ids(ids.front()), std::back_inserter(ids));
    ancestor_ids_[operation.volume_id] = std::move(ids);
  }
  operations_.push_back(operation);
  run_ranges_.push_back({runs_.size(), runs.size()});
  runs_.insert(runs_.end(), runs.begin(), runs.end());
  return operations_.size() - 1;
}

void History::complete_operation(size_t index, EventTime response_time, Outcome outcome,
                                 int error_code, ByteSpan read_data) {
  RecordedOperation& operation = operations_.at(index);
  operation.response_time = response_time;
  operation.outcome = outcome;
  operation.error_code = static_cast<uint8_t>(error_code);
  if (operation.kind != OperationKind::kRead || outcome != Outcome::kOk) return;
  SYMBLOCK_CHECK(read_data.size() == operation.length);
  const size_t first_run = runs_.size();
  append_sector_runs(read_data, operation.volume_id, operation.offset, runs_,
                     get_ancestor_ids(operation.volume_id));
  run_ranges_[index] = {first_run, runs_.size() - first_run};
}

std::span<const SectorRun> History::get_runs(size_t index) const {
  return std::span(runs_).subspan(run_ranges_[index].first, run_ranges_[index].count);
}

std::span<const VolumeId> History::get_ancestor_ids(VolumeId volume_id) const {
  const auto entry = ancestor_ids_.find(volume_id);
  return entry == ancestor_ids_.end() ? std::span<const VolumeId>() : entry->second;
}

std::string History::describe_operation(size_t index) const {
  const RecordedOperation& operation = operations_[index];
  std::string text =
      fmt::format("#{}: {}, session {:#x}, invoked at {}, {}", index, describe_request(operation),
                  operation.session_id, operation.invocation_time, describe_response(operation));
  const auto runs = get_runs(index);
  for (const SectorRun& run : runs.first(std::min(runs.size(), kMaxDescribedRuns))) {
    text += fmt::format("; {} x {}", run.sector_count, describe_contents(run.write_id));
  }
  return runs.size() > kMaxDescribedRuns ? text + "; ..." : text;
}

void append_sector_runs(ByteSpan data, VolumeId volume_id, uint64_t offset,
                        std::vector<SectorRun>& runs, std::span<const VolumeId> ancestor_ids) {
  for (size_t position = 0; position < data.size(); position += kSectorSize) {
    WriteId write_id = identify_sector(&data[position], volume_id, offset + position);
    for (size_t index = 0; index < ancestor_ids.size() && write_id == kMisplacedSector; ++index) {
      write_id = identify_sector(&data[position], ancestor_ids[index], offset + position);
    }
    if (position == 0 || runs.back().write_id != write_id) runs.push_back({write_id, 0});
    ++runs.back().sector_count;
  }
}

std::string describe_contents(WriteId write_id) {
  if (write_id == kZeroSector) return "zeros";
  if (write_id == kMisplacedSector) return "misplaced data";
  if (write_id == kCorruptSector) return "corrupt data";
  return fmt::format("write {}", write_id);
}

}  // namespace symblock::history
