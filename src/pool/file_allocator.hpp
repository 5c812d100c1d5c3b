// Decides which free segments of a shard's file hold disk space.
#pragma once

#include <optional>

#include "pool/host_activity.hpp"
#include "pool/log_writer.hpp"

namespace symblock::pool {

class FileAllocator {
 public:
  // A segment that has been free for `idle_time` is returned to the file system. Without
  // `idle_time`, the file keeps its space.
  FileAllocator(File& file, Scheduler& scheduler, SegmentTable& segments, const LogWriter& log,
                const HostActivity& host_activity, std::optional<Duration> idle_time)
      : file_(file),
        scheduler_(scheduler),
        segments_(segments),
        log_(log),
        host_activity_(host_activity),
        idle_time_(idle_time) {}

  // A segment is not free while it changes, so this leaves `reserved_slot_count` slots alone.
  void handle_tick(uint64_t reserved_slot_count);

 private:
  [[nodiscard]] bool can_take_segment() const;
  Task<int> write_zeros(uint32_t segment);
  Task<> deallocate_segments(uint32_t first_segment, size_t segment_count);
  Task<> preallocate_segment();
  Task<> deallocate_idle_segments();

  File& file_;
  Scheduler& scheduler_;
  SegmentTable& segments_;
  const LogWriter& log_;
  const HostActivity& host_activity_;
  std::optional<Duration> idle_time_;
  Timestamp start_time_ = scheduler_.get_time();
  bool has_task_ = false;
  // At the last tick.
  uint64_t reserved_slot_count_ = 0;
  uint64_t committed_slot_count_ = 0;
  uint64_t durable_sequence_ = 0;
};

}  // namespace symblock::pool
