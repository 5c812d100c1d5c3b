#include "pool/checkpoint.hpp"

#include "pool/page_writer.hpp"

namespace symblock::pool {
namespace {

// A step ends at either limit. Inline extents count as snapshots by their size.
constexpr size_t kStepPageCount = 32;
constexpr size_t kStepSize = 24 * kMaxOperationsSize;
constexpr size_t kMinInlineCost = 1024;
constexpr Duration kStepCost = int64_t{kStepPageCount} * kExtentCost;
constexpr uint64_t kMaxUncommittedSlotCount = 4096;
constexpr uint32_t kSegmentsPerOperation = 16000;

// In the worst case every operation fills just over half of a slot.
constexpr uint64_t estimate_metadata_slot_count(uint64_t size) {
  return size * 21 / 10 / kMaxOperationsSize + 16;
}

class CheckpointWriter {
 public:
  CheckpointWriter(Scheduler& scheduler, PoolIndex& index, PageLoader& loader, LogWriter& log)
      : scheduler_(scheduler), index_(index), loader_(loader), log_(log) {}

  // This comes first, so that a later step names only slots that it or the replay finds used.
  Task<> write_used_segments(const SegmentTable& segments) {
    for (uint32_t first = 0; first < segments.get_segment_count();) {
      co_await wait_for_space(kMaxOperationsSize, 0);
      log_.append_operation({.type = OperationType::kListUsedSegments, .slot = first},
                            segments.encode_used_segments(first, kSegmentsPerOperation));
      const int error = co_await log_.commit();
      if (error == 0) first += kSegmentsPerOperation;
    }
  }

  // Writes as much as the other writers, which bounds the log that a restart replays.
  Task<> write_replicas() {
    uint64_t quota = 0;
    for (std::optional<ExtentId> cursor = ExtentId(); cursor;) {
      const uint64_t failure_count = log_.get_failure_count();
      const uint64_t committed_count = log_.get_committed_slot_count();
      std::optional<ExtentId> next_cursor = cursor;
      uint64_t slot_count = 0;
      do {
        const uint64_t step_slot_count = co_await write_step(next_cursor);
        slot_count += step_slot_count;
      } while (next_cursor && slot_count < quota);
      co_await log_.commit();
      if (log_.get_failure_count() != failure_count) continue;
      cursor = next_cursor;
      quota = std::min(log_.get_committed_slot_count() - committed_count - slot_count,
                       kMaxUncommittedSlotCount);
    }
  }

  Task<> write_completions_and_markers() {
    for (int error = EIO; error != 0;) {
      while (!has_space(estimate_slot_count(
          0, index_.get_completion_count() + kOperationsPerMarker * index_.get_marker_count()))) {
        co_await scheduler_.wait_for_change();
      }
      const auto append_completion = std::bind_front(&LogWriter::append_completion, &log_);
      index_.get_completions().for_each_watermark(append_completion);
      index_.get_completions().for_each_record(0, UINT64_MAX, append_completion);
      for (const auto& [base_index, replica] : index_.get_replicas()) {
        for (const ShutdownMarker& marker : replica.markers) log_.append_marker(base_index, marker);
      }
      error = co_await log_.commit();
    }
  }

 private:
  [[nodiscard]] bool has_space(uint64_t slot_count) const {
    return log_.can_copy_index() && log_.get_free_slot_count() >= slot_count &&
           log_.get_error() == 0;
  }

  Task<> wait_for_space(uint64_t size, uint64_t page_count) {
    max_page_count_ = std::max<uint64_t>(page_count, 1);
    while (!has_space(estimate_metadata_slot_count(size) + estimate_page_slot_count(page_count))) {
      co_await scheduler_.wait_for_change();
    }
  }

  // Advances `cursor`, and returns the number of appended slots.
  Task<uint64_t> write_step(std::optional<ExtentId>& cursor) {
    co_await scheduler_.acquire_cpu_time(kStepCost);
    co_await wait_for_space(
        std::min<uint64_t>(kStepSize, index_.get_checkpoint_size()),
        std::max(
            std::exchange(blocking_page_count_, 0),
            std::min<uint64_t>(kStepPageCount, index_.get_cache().get_totals().pageable_count)));
    const uint64_t previous_count = log_.get_open_slot_count();
    cursor = append_step(*cursor);
    append_snapshots(index_.get_cache(), log_, snapshots_);
    log_.end_transaction();
    const uint64_t slot_count = log_.get_open_slot_count() - previous_count;
    while (true) {
      const bool is_loaded = co_await loader_.load_extents(deferred_ids_);
      if (is_loaded) co_return slot_count;
      co_await scheduler_.wait_for_tick();
    }
  }

  [[nodiscard]] bool is_step_full() const {
    return step_size_ >= kStepSize || page_count_ >= max_page_count_;
  }

  // Fills snapshots_. Returns the cursor of the next step, or nothing after the last replica.
  std::optional<ExtentId> append_step(const ExtentId& cursor) {
    step_size_ = page_count_ = 0;
    snapshots_.clear();
    deferred_ids_.clear();
    const auto& replicas = index_.get_replicas();
    for (auto entry = replicas.lower_bound(cursor.base_index); entry != replicas.end(); ++entry) {
      const auto& [base_index, replica] = *entry;
      if (replica.state.since_epoch == 0) continue;
      const ExtentKey first_key = base_index == cursor.base_index ? cursor.key : ExtentKey{};
      if (is_step_full()) return ExtentId{base_index, first_key};
      log_.append_state(OperationType::kRaiseState, base_index, replica.state);
      step_size_ += sizeof(LogOperation) + sizeof replica.state;
      if (const auto key = append_extents(*replica.directory, first_key)) {
        return ExtentId{base_index, *key};
      }
    }
    return std::nullopt;
  }

  // Appends the listing of an extent with a summary, and adds that of another to `records`.
  void list_pages(const ExtentDirectory& directory, const ExtentKey& key,
                  const DirectoryEntry& entry, std::vector<PageRecord>& records) {
    if (const VersionSummary* summary = directory.find_summary(key, entry)) {
      const ByteVector payload = encode_versioned_pages(make_page_record(key, entry), *summary);
      log_.append_snapshot(OperationType::kListVersionedPages, directory.base_index, payload);
      step_size_ += sizeof(LogOperation) + payload.size();
    } else {
      records.push_back(make_page_record(key, entry));
      step_size_ += sizeof(PageRecord);
    }
  }

  // Returns the key at which the step ends.
  std::optional<ExtentKey> append_extents(const ExtentDirectory& directory, ExtentKey first_key) {
    std::vector<PageRecord> records;
    std::vector<std::pair<ExtentKey, ByteSpan>> deltas;
    auto position = directory.entries.lower_bound(first_key);
    for (; position != directory.entries.end() && !is_step_full(); ++position) {
      const auto& [key, entry] = *position;
      CachedExtent* extent = entry.cached.get();
      if (extent != nullptr && extent->has_deferred_work()) {
        for (const ExtentKey& deferred_key : directory.deferred_keys) {
          if (deferred_ids_.size() == kStepPageCount) break;
          deferred_ids_.push_back({directory.base_index, deferred_key});
        }
        break;
      }
      if (entry.is_resident() && !index_.get_cache().is_pageable(*extent)) {
        snapshots_.push_back(extent);
        step_size_ += kMinInlineCost + extent->contents.get_encoded_size() +
                      extent->get_history().size() * kEncodedHistoryEntrySize;
      } else if (entry.is_resident() && extent->is_dirty()) {
        const uint64_t page_count = count_written_pages({&extent, 1});
        if (page_count_ + page_count > max_page_count_) {
          blocking_page_count_ = page_count;
          break;
        }
        snapshots_.push_back(extent);
        page_count_ += page_count;
      } else {
        list_pages(directory, key, entry, records);
        if (!entry.has_delta) continue;
        deltas.emplace_back(key, directory.find_delta(key, entry));
        step_size_ += sizeof(LogOperation) + deltas.back().second.size();
      }
    }
    for (std::span rest(records); !rest.empty();) {
      const auto part = rest.first(std::min(rest.size(), kPageRecordsPerOperation));
      rest = rest.subspan(part.size());
      log_.append_snapshot(OperationType::kListPages, directory.base_index, std::as_bytes(part));
      step_size_ += sizeof(LogOperation);
    }
    for (const auto& [key, delta] : deltas) {
      record_probe("pool.list_page_delta");
      log_.append_snapshot(OperationType::kListPageDelta, directory.base_index, delta,
                           key.get_address(0));
    }
    return position == directory.entries.end() ? std::nullopt : std::optional(position->first);
  }

  Scheduler& scheduler_;
  PoolIndex& index_;
  PageLoader& loader_;
  LogWriter& log_;
  // Of the current step.
  size_t step_size_ = 0;
  size_t page_count_ = 0;
  size_t max_page_count_ = 0;
  uint64_t blocking_page_count_ = 0;  // Of the extent that has not fit, and starts the next step.
  std::vector<CachedExtent*> snapshots_;
  std::vector<ExtentId> deferred_ids_;  // To be loaded before the next step.
};

}  // namespace

uint64_t estimate_checkpoint_slot_count(const PoolIndex& index, uint64_t page_count) {
  return estimate_metadata_slot_count(index.get_checkpoint_size()) +
         page_count / kStepPageCount * estimate_page_slot_count(kStepPageCount) +
         estimate_page_slot_count(page_count % kStepPageCount);
}

Task<> write_checkpoint(Scheduler& scheduler, const SegmentTable& segments, PoolIndex& index,
                        PageLoader& loader, LogWriter& log) {
  const LogPosition start = log.get_durable_position();
  CheckpointWriter writer(scheduler, index, loader, log);
  co_await writer.write_used_segments(segments);
  co_await writer.write_replicas();
  co_await writer.write_completions_and_markers();
  co_await log.save_checkpoint(start);
}

}  // namespace symblock::pool
