#include "history/register_checker.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>
#include <span>
#include <utility>

// Written values are unique, so linearizability is decided by zones (Gibbons and Korach, "Testing
// shared memories", 1997). A write and its reads form a zone, which must hold the register from the
// write's deadline until the start of its last read. A history is linearizable unless two zones
// each have to precede the other.
//
// Zeros are not unique. A read of zeros needs some trim, or the initial state, that was not
// provably overwritten, and is attributed to a trim only if that is the sole candidate.
//
// Accepted losses divide a sector's history into periods, which are checked in turn. A loss counts
// as concurrent writes of all the values that may survive it, so that exactly one of them remains.
namespace symblock::history {
namespace {

constexpr EventTime kInitialTime = INT64_MIN;

struct Zone {
  OperationIndex write = kNoOperation;  // Or a trim. None for the initial state.
  TimeBound deadline;
  TimeBound last_start;
  bool is_seen = false;
  bool is_survivor = false;  // The value is from an earlier period.
};

// The zeros that a period starts with: in a new volume, and after a loss that they cannot survive.
constexpr Zone kInitialZeros{kNoOperation, {kInitialTime + 1}, {kInitialTime}};
constexpr Zone kOverwrittenZeros{kNoOperation, {kInitialTime}, {kInitialTime}};

// Checks one segment at a time: a range of sectors that all have the same accesses.
class SegmentChecker {
 public:
  explicit SegmentChecker(CheckState& state) : state_(state) {}

  void check_segment(uint64_t begin, uint64_t end, std::span<const Access> accesses) {
    begin_ = begin;
    end_ = end;
    losses_.clear();
    for (const Access& access : accesses) {
      if (state_.get_operation(access.operation).is_loss()) losses_.push_back(access);
    }
    std::ranges::sort(losses_, {}, &Access::start_time);
    previous_loss_ = nullptr;
    zones_.clear();
    initial_zeros_ = kInitialZeros;
    for (const Access& loss : losses_) {
      next_loss_ = &state_.get_operation(loss.operation);
      check_period(accesses);
      start_period(loss.operation, accesses);
    }
    next_loss_ = nullptr;
    check_period(accesses);
  }

 private:
  void check_period(std::span<const Access> accesses) {
    build_zones(accesses);
    check_writes();
    check_zeros();
    record_write_order();
  }

  // CheckState::get_deadline and has_effect for the current segment.
  TimeBound get_deadline(OperationIndex write) const {
    return std::ranges::min(
        {state_.get_deadline(write), state_.find_read_after_loss(write, begin_, end_)}, {},
        &TimeBound::time);
  }
  bool has_effect(OperationIndex write) const {
    return state_.has_effect(write) ||
           state_.find_read_after_loss(write, begin_, end_).time != kNever;
  }

  // A read that is concurrent with a loss is in neither period, and such a write is in both.
  bool is_in_period(OperationIndex index) const {
    const RecordedOperation& operation = state_.get_operation(index);
    if (operation.kind == OperationKind::kRead) {
      return (previous_loss_ == nullptr ||
              operation.invocation_time > previous_loss_->response_time) &&
             (next_loss_ == nullptr || operation.response_time < next_loss_->invocation_time);
    }
    return (previous_loss_ == nullptr ||
            get_deadline(index).time > previous_loss_->response_time) &&
           (next_loss_ == nullptr || operation.invocation_time <= next_loss_->response_time);
  }

  bool is_durable(const Zone& zone) const {
    const DurabilityIndex& durability = state_.get_durability();
    if (zone.is_survivor) {
      // The value that survives a loss in the pool may be only in the caches.
      return previous_loss_->kind == OperationKind::kCacheLoss ||
             durability.has_flush(previous_loss_->response_time, *next_loss_);
    }
    return zone.write != kNoOperation &&
           durability.is_durable(state_.get_operation(zone.write), *next_loss_);
  }

  // Returns the period's writes and trims, and kNoOperation for its initial zeros, except those
  // that precede a durable one in every linearization.
  std::set<OperationIndex> list_cache_loss_survivors() {
    std::vector<Zone> zones{initial_zeros_};
    for (const auto* part : {&zones_, &trims_, &unseen_writes_}) {
      zones.insert(zones.end(), part->begin(), part->end());
    }
    std::ranges::sort(zones, {}, [](const Zone& zone) { return zone.deadline.time; });
    // The two latest starts among the durable zones and their predecessors. A zone does not
    // precede itself, so the zone of the first is compared with the second.
    std::array latest{&kOverwrittenZeros, &kOverwrittenZeros};
    const auto add_zone = [&](const Zone& zone) {
      if (&zone == latest[0] || zone.last_start.time <= latest[1]->last_start.time) return;
      latest[1] = &zone;
      if (zone.last_start.time > latest[0]->last_start.time) std::swap(latest[0], latest[1]);
    };
    const auto is_replaced = [&](const Zone& zone) {
      return zone.deadline.time < (&zone == latest[0] ? latest[1] : latest[0])->last_start.time;
    };
    for (const Zone& zone : zones) {
      if (is_durable(zone)) add_zone(zone);
    }
    last_durable_write_ = latest[0]->write;
    for (const Zone& zone : zones) {
      if (is_replaced(zone) && has_taken_effect(zone)) add_zone(zone);
    }
    std::set<OperationIndex> survivors;
    for (const Zone& zone : zones) {
      if (!is_replaced(zone) && zone.deadline.time != kInitialTime) survivors.insert(zone.write);
    }
    return survivors;
  }

  bool has_taken_effect(const Zone& zone) const {
    return zone.is_seen || zone.is_survivor ||
           (zone.write != kNoOperation && has_effect(zone.write));
  }

  std::set<OperationIndex> list_pool_loss_survivors(std::span<const Access> accesses) const {
    std::set<OperationIndex> survivors{kNoOperation};
    for (const Access& access : accesses) {
      if (state_.get_operation(access.operation).is_modification())
        survivors.insert(access.operation);
    }
    return survivors;
  }

  // Ends the current period at `loss`, and leaves only the zones of the values that may survive.
  void start_period(OperationIndex loss, std::span<const Access> accesses) {
    const std::set<OperationIndex> survivors = next_loss_->kind == OperationKind::kCacheLoss
                                                   ? list_cache_loss_survivors()
                                                   : list_pool_loss_survivors(accesses);
    previous_loss_ = std::exchange(next_loss_, nullptr);
    zones_.clear();
    initial_zeros_ = kOverwrittenZeros;
    const Zone survivor{.deadline = {previous_loss_->response_time, loss},
                        .last_start = {previous_loss_->invocation_time, loss},
                        .is_survivor = true};
    for (const OperationIndex write : survivors) {
      if (write == kNoOperation || state_.get_operation(write).kind == OperationKind::kTrim) {
        initial_zeros_ = survivor;
      } else if (!is_in_period(write)) {
        zones_.emplace_back(survivor).write = write;
      }
    }
  }

  Zone make_zone(OperationIndex write) const {
    return {write, get_deadline(write), {state_.get_operation(write).invocation_time, write}};
  }

  static void extend_zone(Zone& zone, const Access& read) {
    zone.is_seen = true;
    if (read.start_time > zone.last_start.time) zone.last_start = {read.start_time, read.operation};
  }

  void add_read(const Access& read) {
    const auto zone = std::ranges::lower_bound(zones_, read.source, {}, &Zone::write);
    if (zone == zones_.end() || zone->write != read.source) return report_lost_write(read);
    extend_zone(*zone, read);
    // Matters for a write that a loss interrupted, which has no deadline for all its sectors.
    const EventTime response_time = state_.get_operation(read.operation).response_time;
    if (response_time < zone->deadline.time) zone->deadline = {response_time, read.operation};
  }

  // Adds the period's zones to those of the survivors.
  void build_zones(std::span<const Access> accesses) {
    trims_.clear();
    zero_reads_.clear();
    for (const Access& access : accesses) {
      if (!is_in_period(access.operation)) continue;
      const OperationKind kind = state_.get_operation(access.operation).kind;
      if (kind == OperationKind::kWrite) zones_.push_back(make_zone(access.operation));
      if (kind == OperationKind::kTrim) trims_.push_back(make_zone(access.operation));
      if (kind == OperationKind::kRead && access.source == kNoOperation) {
        zero_reads_.push_back(access);
      }
    }
    std::ranges::sort(zones_, {}, &Zone::write);
    for (const Access& access : accesses) {
      if (access.source != kNoOperation && is_in_period(access.operation)) add_read(access);
    }
    const auto unseen =
        std::ranges::partition(zones_, [&](const Zone& zone) { return has_taken_effect(zone); });
    unseen_writes_.assign(unseen.begin(), unseen.end());
    zones_.erase(unseen.begin(), unseen.end());
    std::ranges::sort(zones_, {}, [](const Zone& zone) { return zone.deadline.time; });
    latest_zones_.clear();
    for (const Zone& zone : zones_) {
      const bool is_latest =
          latest_zones_.empty() || zone.last_start.time > latest_zones_.back()->last_start.time;
      latest_zones_.push_back(is_latest ? &zone : latest_zones_.back());
    }
  }

  // Of the first `limit` zones, returns the one that lasts longest among those whose write had
  // taken effect before `time`, or null.
  const Zone* find_latest_zone(EventTime time, size_t limit = SIZE_MAX) const {
    const auto end = std::ranges::partition_point(
        zones_, [&](const Zone& zone) { return zone.deadline.time < time; });
    const size_t count = std::min(limit, static_cast<size_t>(end - zones_.begin()));
    return count == 0 ? nullptr : latest_zones_[count - 1];
  }

  // Reports a write that was in effect both before and after `successor`.
  void check_successor(const Zone& successor, size_t limit = SIZE_MAX) {
    const Zone* stale = find_latest_zone(successor.last_start.time, limit);
    if (stale != nullptr && stale->last_start.time > successor.deadline.time) {
      report_conflict(*stale, successor);
    }
  }

  void check_writes() {
    for (size_t index = 0; index < zones_.size(); ++index) check_successor(zones_[index], index);
  }

  void check_zeros() {
    // Sorted by invocation, with the two latest deadlines of each prefix.
    std::ranges::sort(trims_, {}, [](const Zone& trim) { return trim.last_start.time; });
    candidates_.assign(1, {&initial_zeros_, nullptr});
    for (Zone& trim : trims_) {
      if (has_effect(trim.write)) check_successor(trim);
      auto [first, second] = candidates_.back();
      if (second == nullptr || trim.deadline.time > second->deadline.time) second = &trim;
      if (second->deadline.time > first->deadline.time) std::swap(first, second);
      candidates_.push_back({first, second});
    }
    for (const Access& read : zero_reads_) check_zero_read(read);
  }

  void check_zero_read(const Access& read) {
    const EventTime response_time = state_.get_operation(read.operation).response_time;
    const TimeBound start{read.start_time, read.operation};
    const auto invoked_end = std::ranges::partition_point(trims_, [&](const Zone& trim) {
      return state_.get_operation(trim.write).invocation_time <= response_time;
    });
    const auto [first, second] = candidates_[static_cast<size_t>(invoked_end - trims_.begin())];
    const Zone* overwrite = find_latest_zone(read.start_time);
    const EventTime threshold = overwrite == nullptr ? kInitialTime : overwrite->last_start.time;
    if (overwrite != nullptr && first->deadline.time < threshold) {
      if (overwrite->is_survivor && first->deadline.time == kInitialTime)
        return report_lost_write(read);
      return report_conflict({first->write, first->deadline, start}, *overwrite);
    }
    check_successor({kNoOperation, {response_time, read.operation}, start});
    if (second == nullptr) {
      extend_zone(*first, read);
    } else if (first->write != kNoOperation && second->deadline.time < threshold) {
      state_.confirm_effect(first->write, read.operation);
      extend_zone(*first, read);
    }
  }

  // Real time orders other pairs, and a write within one segment has only one order.
  void record_write_order() {
    spanning_zones_.clear();
    for (const auto* zones : {&zones_, &trims_}) {
      for (const Zone& zone : *zones) {
        if (!zone.is_survivor && has_effect(zone.write) &&
            state_.get_operation(zone.write).length > end_ - begin_) {
          spanning_zones_.emplace_back(state_.get_operation(zone.write).invocation_time, &zone);
        }
      }
    }
    std::ranges::sort(spanning_zones_, {}, [](const auto& entry) { return entry.first; });
    for (auto first = spanning_zones_.begin(); first != spanning_zones_.end(); ++first) {
      for (auto second = first + 1;
           second != spanning_zones_.end() && second->first <= first->second->deadline.time;
           ++second) {
        record_pair_order(*first->second, *second->second);
        record_pair_order(*second->second, *first->second);
      }
    }
  }

  void record_pair_order(const Zone& earlier, const Zone& later) {
    if (earlier.deadline.time < later.last_start.time &&
        later.deadline.time >= earlier.last_start.time) {
      state_.add_order(earlier.write, later.write, later.last_start.operation,
                       ViolationKind::kWriteOrder);
    }
  }

  ViolationKind classify_conflict(const Zone& stale, const Zone& successor) const {
    for (const Zone* zone : {&stale, &successor}) {
      if (zone->deadline.operation != kNoOperation &&
          state_.get_operation(zone->deadline.operation).kind == OperationKind::kCloseSession) {
        return ViolationKind::kWriteAfterClose;
      }
    }
    const EventTime read_time = state_.get_operation(stale.last_start.operation).invocation_time;
    if (successor.deadline.time >= read_time) return ViolationKind::kTornBlock;
    if (successor.last_start.operation != successor.write &&
        state_.get_operation(successor.last_start.operation).response_time < read_time) {
      return ViolationKind::kRepeatedWrite;
    }
    const RecordedOperation& evidence = state_.get_operation(successor.deadline.operation);
    const bool is_seen_elsewhere =
        evidence.kind == OperationKind::kRead &&
        (end_ <= evidence.offset || evidence.offset + evidence.length <= begin_ ||
         state_.get_history().get_runs(successor.deadline.operation).size() > 1);
    return is_seen_elsewhere ? ViolationKind::kPartialWrite : ViolationKind::kStaleRead;
  }

  void report_conflict(const Zone& stale, const Zone& successor) {
    if (state_.is_full()) return;
    const auto describe_zone = [&](const Zone& zone) {
      return describe_contents(
          zone.write == kNoOperation ? kZeroSector : state_.get_operation(zone.write).write_id);
    };
    state_.report(
        classify_conflict(stale, successor),
        fmt::format("#{} saw {} at offset {} after {} had replaced that",
                    stale.last_start.operation, describe_zone(stale), begin_,
                    describe_zone(successor)),
        {stale.write, stale.deadline.operation, successor.write, successor.deadline.operation,
         successor.last_start.operation, stale.last_start.operation});
  }

  void report_lost_write(const Access& read) {
    const WriteId write_id =
        read.source == kNoOperation ? kZeroSector : state_.get_operation(read.source).write_id;
    const auto loss = static_cast<OperationIndex>(previous_loss_ - &state_.get_operation(0));
    state_.report(ViolationKind::kLostWrite,
                  fmt::format("#{} saw {} at offset {}, which was replaced on disk before loss #{}",
                              read.operation, describe_contents(write_id), begin_, loss),
                  {read.source, last_durable_write_, loss, read.operation});
  }

  CheckState& state_;
  uint64_t begin_ = 0;
  uint64_t end_ = 0;
  std::vector<Access> losses_;
  // The bounds of the current period, or null.
  const RecordedOperation* previous_loss_ = nullptr;
  const RecordedOperation* next_loss_ = nullptr;
  OperationIndex last_durable_write_ = kNoOperation;  // Of the previous period, for reports.
  Zone initial_zeros_;
  std::vector<Zone> unseen_writes_;        // They may not have taken effect.
  std::vector<Zone> zones_;                // Of writes, by deadline.
  std::vector<const Zone*> latest_zones_;  // The highest last_start of each prefix of zones_.
  std::vector<Zone> trims_;
  std::vector<std::array<Zone*, 2>> candidates_;
  std::vector<Access> zero_reads_;
  std::vector<std::pair<EventTime, const Zone*>> spanning_zones_;
};

// `accesses` is sorted by `begin`.
void check_segments(CheckState& state, std::span<const Access> accesses) {
  SegmentChecker checker(state);
  std::vector<Access> active;
  auto next = accesses.begin();
  uint64_t begin = 0;
  while ((next != accesses.end() || !active.empty()) && !state.is_full()) {
    if (active.empty()) begin = next->begin;
    for (; next != accesses.end() && next->begin == begin; ++next) active.push_back(*next);
    uint64_t end = std::ranges::min(active, {}, &Access::end).end;
    if (next != accesses.end()) end = std::min(end, next->begin);
    checker.check_segment(begin, end, active);
    std::erase_if(active, [&](const Access& access) { return access.end == end; });
    begin = end;
  }
}

}  // namespace

void check_registers(CheckState& state, std::vector<Access> accesses) {
  std::ranges::sort(accesses, {}, &Access::begin);
  check_segments(state, accesses);
  // The first pass attributes reads of zeros to trims, which lowers those trims' deadlines.
  const bool has_trim = std::ranges::any_of(accesses, [&](const Access& access) {
    return state.get_operation(access.operation).kind == OperationKind::kTrim;
  });
  if (has_trim) check_segments(state, accesses);
}

}  // namespace symblock::history
