// Whether hosts have recently waited for a shard's disk, so that background work should yield.
#pragma once

#include "pool/scheduler.hpp"

namespace symblock::pool {

class HostActivity {
 public:
  explicit HostActivity(Scheduler& scheduler) : scheduler_(scheduler) {}

  void record_read() { last_read_time_ = scheduler_.get_time(); }
  void record_urgent_write() { last_urgent_write_time_ = scheduler_.get_time(); }

  [[nodiscard]] bool has_reads() const { return is_recent(last_read_time_); }
  [[nodiscard]] bool has_urgent_writes() const { return is_recent(last_urgent_write_time_); }
  [[nodiscard]] bool has_requests() const { return has_reads() || has_urgent_writes(); }

 private:
  static constexpr Duration kPeriod = std::chrono::milliseconds(50);

  [[nodiscard]] bool is_recent(Timestamp time) const {
    return time > scheduler_.get_time() - kPeriod;
  }

  Scheduler& scheduler_;
  Timestamp last_read_time_ = Timestamp::min();
  Timestamp last_urgent_write_time_ = Timestamp::min();
};

}  // namespace symblock::pool
