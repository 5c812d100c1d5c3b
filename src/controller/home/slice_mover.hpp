// Reports the steps of a move that wait for the home: a requested swap, and "in sync" for a slice
// that has a mirror. A new epoch restarts requests, so each report keeps a minimum interval from
// the last move, and waits for the oldest requests (docs/protocol.md, "Moves and slow requests").
#pragma once

#include <optional>

#include "controller/durability/slice_flusher.hpp"
#include "controller/home/request_executor.hpp"
#include "controller/replication/slice_copier.hpp"

namespace symblock {

// One move can cause this IoRequest::restart_count, so only a higher one prolongs an interval.
inline constexpr uint16_t kMaxIgnoredRestartCount = 2;

class SliceMover {
 public:
  SliceMover(HomeContext& home, const ReplicatedLog& log, RequestExecutor& executor,
             const SliceFlusher& flusher, const SliceCopier& copier)
      : home_(home), log_(log), executor_(executor), flusher_(flusher), copier_(copier) {}

  [[nodiscard]] bool has_pending_step() const;
  void advance_move();

 private:
  [[nodiscard]] bool is_drain_copy() const;
  [[nodiscard]] bool is_too_early() const;
  bool must_await_requests();
  bool has_awaited_write();
  [[nodiscard]] Duration get_request_wait_timeout() const;

  HomeContext& home_;
  const ReplicatedLog& log_;
  RequestExecutor& executor_;
  const SliceFlusher& flusher_;
  const SliceCopier& copier_;
  std::optional<Timestamp> wait_start_time_;
  std::optional<LogicalTime> awaited_time_;  // The report waits for all writes up to this time.
  bool is_reported_ = false;
};

}  // namespace symblock
