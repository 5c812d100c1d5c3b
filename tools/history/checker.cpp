#include "history/checker.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <map>
#include <optional>
#include <span>

#include "history/check_state.hpp"
#include "history/clone_reads.hpp"
#include "history/register_checker.hpp"
#include "history/snapshot_reads.hpp"

namespace symblock::history {
namespace {

bool has_overlap(const RecordedOperation& operation, const Access& access) {
  return operation.has_overlap(access.begin, access.end);
}

// Checks each operation by itself, and turns the history into accesses for the register check.
class Checker {
 public:
  Checker(const History& history, const CheckOptions& options)
      : options_(options),
        state_(history, options.max_violation_count),
        seen_flags_(history.get_operations().size()) {}

  std::vector<Violation> find_violations() {
    const auto count = static_cast<OperationIndex>(state_.get_history().get_operations().size());
    for (OperationIndex index = 0; index < count; ++index) index_operation(index);
    for (OperationIndex index = 0; index < count; ++index) resolve_read(index);
    for (OperationIndex index = 0; index < count; ++index) add_write(index);
    for (OperationIndex index = 0; index < count; ++index) add_read(index);
    for (const auto& contents : merge_snapshot_reads(state_, snapshot_parts_)) {
      check_snapshot_contents(contents);
    }
    for (auto& [id, volume] : volumes_) check_registers(state_, std::move(volume.accesses));
    for (OperationIndex index = 0; index < count; ++index) check_response(index);
    return state_.take_violations();
  }

 private:
  struct VolumeAccesses {
    std::vector<Access> accesses;
    std::vector<OperationIndex> trims;
  };

  void add_access(OperationIndex index) {
    const RecordedOperation& operation = state_.get_operation(index);
    volumes_[operation.volume_id].accesses.push_back(
        {operation.offset, operation.offset + operation.length, operation.invocation_time, index});
  }

  void index_operation(OperationIndex index) {
    const RecordedOperation& operation = state_.get_operation(index);
    if (operation.kind == OperationKind::kWrite) {
      const auto [entry, is_new] = writes_by_id_.emplace(operation.write_id, index);
      if (!is_new) {
        state_.report(ViolationKind::kInvalidHistory, "two writes have one ID",
                      {entry->second, index});
      }
    }
    if (operation.is_loss() && operation.length != 0) add_access(index);
    if (operation.kind == OperationKind::kCloseSession && operation.outcome == Outcome::kOk) {
      OperationIndex& close = closes_.emplace(operation.session_id, index).first->second;
      if (operation.response_time < state_.get_operation(close).response_time) close = index;
    }
  }

  // Returns the write that `part` of a read saw, or reports why there can be none.
  std::optional<OperationIndex> find_source(const Access& part, WriteId write_id) {
    const auto report = [&](ViolationKind kind, std::string_view reason, OperationIndex write) {
      state_.report(kind,
                    fmt::format("#{} saw {} at offset {}{}", part.operation,
                                describe_contents(write_id), part.begin, reason),
                    {write, part.operation});
      return std::nullopt;
    };
    if (write_id == kZeroSector) return kNoOperation;
    if (write_id > kMaxWriteId) return report(ViolationKind::kCorruptData, "", kNoOperation);
    const auto entry = writes_by_id_.find(write_id);
    if (entry == writes_by_id_.end()) {
      return report(ViolationKind::kInventedData, ", which nobody sent", kNoOperation);
    }
    const RecordedOperation& read = state_.get_operation(part.operation);
    const RecordedOperation& write = state_.get_operation(entry->second);
    if (write.volume_id != read.volume_id || part.begin < write.offset ||
        part.end > write.offset + write.length) {
      return report(ViolationKind::kInventedData, ", outside its range", entry->second);
    }
    if (write.outcome == Outcome::kRejected) {
      return report(ViolationKind::kInventedData, ", which was rejected", entry->second);
    }
    if (write.invocation_time > read.response_time) {
      return report(ViolationKind::kInventedData, " before its invocation", entry->second);
    }
    return entry->second;
  }

  // Sets parts_ to the valid runs of a read.
  void split_read(OperationIndex index) {
    const RecordedOperation& read = state_.get_operation(index);
    parts_.clear();
    Access part{read.offset, read.offset, read.invocation_time, index};
    for (const SectorRun& run : state_.get_history().get_runs(index)) {
      part.begin = part.end;
      part.end += run.sector_count * kSectorSize;
      if (const auto source = find_source(part, run.write_id)) {
        part.source = *source;
        parts_.push_back(part);
      }
    }
  }

  void resolve_read(OperationIndex index) {
    split_read(index);
    for (const Access& part : parts_) {
      if (part.source == kNoOperation) continue;
      seen_flags_[part.source] = true;
      state_.confirm_effect(part.source, index);
    }
  }

  void add_write(OperationIndex index) {
    const RecordedOperation& write = state_.get_operation(index);
    const bool is_trim = write.kind == OperationKind::kTrim;
    if (!write.is_modification()) return;
    if (write.outcome == Outcome::kRejected || write.length == 0) return;
    if (write.outcome == Outcome::kOk) state_.confirm_effect(index, index);
    if (write.error_code == ENOSPC) state_.limit_deadline(index, index);
    if (const auto close = closes_.find(write.session_id); close != closes_.end()) {
      if (write.invocation_time <= state_.get_operation(close->second).response_time) {
        state_.limit_deadline(index, close->second);
      } else if (write.outcome == Outcome::kOk || seen_flags_[index]) {
        state_.report(ViolationKind::kWriteAfterClose, "a closed session's write was accepted",
                      {close->second, index, state_.get_deadline(index).operation});
      } else {
        return;
      }
    }
    const OperationIndex loss = state_.get_durability().find_next_loss(write);
    if (loss == kNoOperation) {
      // A write that was neither acknowledged nor seen constrains nothing.
      if (!is_trim && !state_.has_effect(index)) return;
    } else if (write.outcome == Outcome::kOk) {
      state_.limit_deadline(index, index);
    } else if (write.response_time < state_.get_operation(loss).invocation_time) {
      state_.limit_deadline(index, loss);
    }
    add_access(index);
    if (is_trim) volumes_[write.volume_id].trims.push_back(index);
  }

  void add_read(OperationIndex index) {
    split_read(index);
    if (parts_.empty()) return;
    VolumeAccesses& volume = volumes_[state_.get_operation(index).volume_id];
    volume.accesses.insert(volume.accesses.end(), parts_.begin(), parts_.end());
    if (state_.get_operation(index).is_snapshot_read()) {
      snapshot_parts_.insert(snapshot_parts_.end(), parts_.begin(), parts_.end());
    }
    for (size_t first = 0; first + 1 < parts_.size();) {
      const uint64_t block_begin = (parts_[first].end - 1) / kBlockSize * kBlockSize;
      const uint64_t block_end = block_begin + kBlockSize;
      size_t last = first;
      while (last + 1 < parts_.size() && parts_[last + 1].begin < block_end) ++last;
      if (last > first) {
        std::vector<Access> block_parts;
        for (Access part : std::span(parts_).subspan(first, last - first + 1)) {
          part.begin = std::max(part.begin, block_begin);
          part.end = std::min(part.end, block_end);
          block_parts.push_back(part);
        }
        check_mixed_block(block_parts, volume);
      }
      first = last > first && parts_[last].end > block_end ? last : last + 1;
    }
  }

  // A block is read at one instant, which follows the invocation of every write that it shows.
  void check_mixed_block(std::span<Access> parts, VolumeAccesses& volume) {
    EventTime snapshot_time = parts.front().start_time;
    for (const Access& part : parts) {
      if (part.source == kNoOperation) continue;
      const RecordedOperation& write = state_.get_operation(part.source);
      snapshot_time = std::max(snapshot_time, write.invocation_time);
      for (const Access& other : parts) {
        if (other.source != part.source && has_overlap(write, other)) {
          check_overwrite(part, other, volume.trims, ViolationKind::kTornBlock);
        }
      }
    }
    if (snapshot_time == parts.front().start_time) return;
    for (Access& part : parts) {
      part.start_time = snapshot_time;
      volume.accesses.push_back(part);
    }
  }

  // `parts` are ascending, and of one volume of a snapshot. Only a loss may tear a write.
  void check_snapshot_contents(std::span<const Access> parts) {
    for (const Access& part : parts) {
      if (part.source == kNoOperation) continue;
      const RecordedOperation& write = state_.get_operation(part.source);
      const OperationIndex loss = state_.get_durability().find_next_loss(write);
      if (loss != kNoOperation && state_.get_operation(loss).invocation_time <=
                                      state_.get_operation(part.operation).response_time) {
        continue;
      }
      for (auto other = std::ranges::upper_bound(parts, write.offset, {}, &Access::end);
           other != parts.end() && has_overlap(write, *other); ++other) {
        if (other->source == part.source) continue;
        check_overwrite(part, *other, volumes_[write.volume_id].trims,
                        ViolationKind::kPartialWrite);
      }
    }
  }

  // The write that `part` saw also covered `other`, so what `other` saw must have replaced it.
  void check_overwrite(const Access& part, const Access& other,
                       std::span<const OperationIndex> trims, ViolationKind kind) {
    const EventTime write_time = state_.get_operation(part.source).invocation_time;
    const EventTime response_time = state_.get_operation(part.operation).response_time;
    const auto may_follow = [&](OperationIndex index) {
      const RecordedOperation& operation = state_.get_operation(index);
      return state_.get_deadline(index).time >= write_time &&
             operation.invocation_time <= response_time && has_overlap(operation, other) &&
             !has_overlap(operation, part);
    };
    if (other.source == kNoOperation ? !std::ranges::any_of(trims, may_follow)
                                     : state_.get_deadline(other.source).time < write_time) {
      state_.report(kind,
                    fmt::format("#{} saw a write at offset {} and older data at offset {}",
                                part.operation, part.begin, other.begin),
                    {other.source, part.source, part.operation});
    } else if (other.source != kNoOperation) {
      state_.add_order(part.source, other.source, part.operation, kind);
    }
  }

  void check_response(OperationIndex index) {
    const RecordedOperation& operation = state_.get_operation(index);
    if (operation.error_code != 0 &&
        !(options_.is_error_allowed && options_.is_error_allowed(operation))) {
      state_.report(ViolationKind::kUnexpectedError, "an operation failed", {index});
    }
    if (operation.response_time == kNever && options_.is_missing_response_allowed &&
        !options_.is_missing_response_allowed(operation)) {
      state_.report(ViolationKind::kNoResponse, "an operation did not complete", {index});
    }
  }

  const CheckOptions& options_;
  CheckState state_;
  std::vector<bool> seen_flags_;  // By operation: whether a read saw the write.
  tsl::robin_map<WriteId, OperationIndex, IntegerHash> writes_by_id_;
  std::map<SessionId, OperationIndex> closes_;  // The first that returned.
  std::map<VolumeId, VolumeAccesses> volumes_;
  std::vector<Access> parts_;
  std::vector<Access> snapshot_parts_;  // Of all reads of snapshots.
};

}  // namespace

std::vector<Violation> check_history(const History& history, const CheckOptions& options) {
  if (history.has_clones()) {
    const History expanded_history = move_snapshot_reads(expand_clone_reads(history));
    return Checker(expanded_history, options).find_violations();
  }
  if (std::ranges::any_of(history.get_operations(), &RecordedOperation::is_snapshot_read)) {
    const History moved_history = move_snapshot_reads(history);
    return Checker(moved_history, options).find_violations();
  }
  return Checker(history, options).find_violations();
}

std::string_view get_violation_name(ViolationKind kind) {
  static constexpr std::array kNames{
      "invalid_history", "corrupt_data", "invented_data",   "stale_read",        "repeated_write",
      "partial_write",   "torn_block",   "write_order",     "write_after_close", "unexpected_error",
      "no_response",     "lost_write",   "changed_snapshot"};
  return kNames.at(static_cast<size_t>(kind));
}

}  // namespace symblock::history
