// Decides when each class of a shard's work may run (journal/scheduler.md).
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "controller/request/credit_table.hpp"
#include "controller/request/request.hpp"
#include "io/reactor.hpp"
#include "shard/fair_queue.hpp"

namespace symblock {

enum class WorkClass : uint8_t {
  kSmall,   // Starts on arrival, unless it is a write that fills the cache.
  kBulk,    // Reads and writes of more than kMaxSmallBlockCount blocks.
  kRepair,  // Slice copies.
  kDestage,
  kFlush,  // Destage for a flush, or an overdue pass.
};

inline constexpr uint32_t kMaxSmallBlockCount = 16;

constexpr WorkClass get_work_class(size_t block_count) {
  return block_count > kMaxSmallBlockCount ? WorkClass::kBulk : WorkClass::kSmall;
}

enum class DestagePriority : uint8_t { kBesideCommits, kBackground, kUrgent, kFlush };

class ScheduledRequestHandler {
 public:
  virtual ~ScheduledRequestHandler() = default;
  virtual void start_request(Request& request) = 0;
  // Whether a cache that would store the write is nearly full.
  [[nodiscard]] virtual bool is_space_low(const Request& request) const = 0;
  // Whether the write would have to wait for a mirror that is acknowledging earlier records.
  [[nodiscard]] virtual bool is_mirror_busy(const Request& request) const = 0;
};

// All classes share the event loop and the connections, so the blocks that the others may start in
// a batch, and have in flight, bound the delay of small requests.
class Scheduler {
 public:
  // Of bulk requests per batch, and of bulk records in flight.
  static constexpr uint32_t kBulkBlockLimit = 256;
  // The limit after kBulkOnlyTickCount ticks without small work (journal/direct-transfers.md).
  static constexpr uint32_t kBulkOnlyBlockLimit = 4096;
  static constexpr uint32_t kBulkOnlyTickCount = 50;

  Scheduler(const Reactor& reactor, ScheduledRequestHandler& handler)
      : reactor_(reactor), handler_(handler) {}

  [[nodiscard]] CreditTable& get_credits() { return credits_; }

  // Returns false if the caller may start `request` now. Otherwise finish_batch starts it.
  bool try_defer_request(Request& request) {
    record_work(request.block_count);
    if (request.part.operation == PartOperation::kUnlock) return try_defer_unlock(request);
    return (get_work_class(request.block_count) == WorkClass::kBulk ||
            (is_any_space_low_ && is_filling_cache(request))) &&
           try_defer_bulk(request);
  }
  // For each request, and each record that this shard mirrors.
  void record_work(size_t block_count) {
    if (get_work_class(block_count) == WorkClass::kSmall)
      small_work_tick_count_ = kBulkOnlyTickCount;
  }
  // Whether ScheduledRequestHandler::is_space_low can be true for any request.
  void set_any_space_low(bool is_low) { is_any_space_low_ = is_low; }
  // Calls `visit(Request&)`, which may release that request.
  void for_each_deferred_request(auto&& visit) {
    host_writes_.for_each_item(visit);
    reads_and_parts_.for_each_item(visit);
  }
  // Returns whether the next batch can start more requests.
  bool finish_batch();
  void handle_tick();

  // The blocks that were sent to another node and are not acknowledged.
  void add_in_flight(WorkClass work_class, size_t block_count) {
    in_flight_counts_[static_cast<size_t>(work_class)] += block_count;
  }
  void remove_in_flight(WorkClass work_class, size_t block_count) {
    in_flight_counts_[static_cast<size_t>(work_class)] -= block_count;
  }
  [[nodiscard]] size_t get_in_flight_count(WorkClass work_class) const {
    return in_flight_counts_[static_cast<size_t>(work_class)];
  }
  // Throttled writes get a part of the space that destage has freed.
  void record_destage(size_t block_count, bool is_space_critical);

  // `link_block_count` is the number of unacknowledged blocks on the record's link.
  [[nodiscard]] bool can_send_bulk_record(size_t link_block_count) const;
  [[nodiscard]] bool can_send_copy() const;
  [[nodiscard]] bool can_send_destage(DestagePriority priority) const;

  // Whether the shard has slices without a mirror to copy.
  [[nodiscard]] bool is_repairing() const { return repair_start_time_.has_value(); }
  void start_repair();
  void finish_repair() { repair_start_time_.reset(); }
  [[nodiscard]] std::optional<Duration> get_repair_time() const;
  // Returns the number of copied blocks that all other shards together may have in flight to this.
  [[nodiscard]] uint32_t get_copy_receive_limit() const;
  // Returns the number of blocks that this shard may be fetching from each of its sources.
  [[nodiscard]] size_t get_fetch_limit(bool is_repair, size_t source_count) const;

 private:
  [[nodiscard]] uint32_t get_bulk_limit() const {
    return small_work_tick_count_ != 0 ? kBulkBlockLimit : kBulkOnlyBlockLimit;
  }
  [[nodiscard]] bool is_filling_cache(const Request& request) const;
  bool try_defer_bulk(Request& request);
  bool try_defer_unlock(Request& request);
  [[nodiscard]] bool needs_write_tokens(const Request& request) const;
  [[nodiscard]] bool is_throttled(const Request& request) const;
  void charge_request(const Request& request);
  FairQueue<Request>* find_ready_queue();
  void add_write_tokens(int64_t block_count);
  [[nodiscard]] uint32_t scale_to_load(int64_t limit) const;
  [[nodiscard]] uint32_t get_copy_limit(bool is_repair) const;

  const Reactor& reactor_;
  ScheduledRequestHandler& handler_;
  CreditTable credits_;
  std::array<size_t, 5> in_flight_counts_{};  // By WorkClass.
  uint32_t batch_block_count_ = 0;
  uint32_t small_work_tick_count_ = kBulkOnlyTickCount;  // Counts down from the last small work.
  bool was_last_request_write_ = false;
  bool is_any_space_low_ = false;
  // In blocks. A request of any size may start while it is positive.
  int64_t write_token_count_ = 0;
  FairQueue<Request> host_writes_;
  FairQueue<Request> reads_and_parts_;
  std::optional<Timestamp> repair_start_time_;
};

}  // namespace symblock
