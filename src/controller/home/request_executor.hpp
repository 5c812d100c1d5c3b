// Executes reads, writes, trims and the parts of writes across slices at their slice's home.
#pragma once

#include <optional>

#include "controller/durability/space_check.hpp"
#include "controller/home/held_writes.hpp"
#include "controller/home/wait_queues.hpp"
#include "controller/intent/intent_table.hpp"

namespace symblock {

class RequestExecutor {
 public:
  RequestExecutor(HomeContext& home, BlockReader& reader, BlockRepairer& repairer,
                  ReplicatedLog& log, LockTable& locks, IntentTable& intents);
  // Moves the requests that are not in the log to `requests`.
  void close(RequestQueue& requests);
  void handle_map();
  // Writes with older evidence conflict, because another home may have had later ones. It is 0
  // until it is set or the home is active.
  [[nodiscard]] ShardTime get_other_home_time() const { return other_home_time_; }
  void set_other_home_time(ShardTime time) { other_home_time_ = time; }

  void submit_request(Request& request);
  // Continues a request whose read from the pool has ended.
  void resume_request(Request& request) {
    if (!request.is_queued()) execute_request(request);
  }
  // Tries the requests that were waiting. Requires an active home.
  void run_requests();
  void drop_disconnected_requests();

  [[nodiscard]] HeldWrites& get_held_writes() { return held_writes_; }
  [[nodiscard]] bool has_waiting_requests() const { return !waiting_requests_.empty(); }
  // Returns the logical time of the oldest write that is held, has an intent or a lock here, or
  // waits to start an intent. Returns the maximum if there is none.
  [[nodiscard]] LogicalTime find_oldest_write_time();
  [[nodiscard]] uint32_t get_request_count() const { return request_count_; }

 private:
  enum class Outcome : uint8_t {
    kHandled,     // Answered, logged, or owned by an intent, a pool read or a wait group.
    kNeedsSpace,  // In this cache or in a follower's window.
    kNeedsEvent,  // A commit, an unlock, an older request, a repair, the activation or a tick.
    kHeld,        // For its confirmation, or for the held writes ahead of it.
  };

  struct EdgeBlocks;

  // Queues and reads: request_executor.cpp.
  Outcome execute_request(Request& request);
  Outcome try_execute(Request& request);
  // Also sets the request's policy and may_be_clone.
  [[nodiscard]] IoStatus check_host_request(Request& request) const;
  Outcome finish_request(Request& request, IoStatus status);
  Outcome try_inherited_read(Request& request);
  Outcome confirm_read(Request& request);
  Outcome try_read(Request& request);
  Outcome try_query(Request& request);
  Outcome start_fetch(Request& request, uint64_t first_block, uint32_t block_count);
  // Such a wait may depend on a part that is held behind the request, so it ends the request's
  // hold.
  Outcome wait_in_group(Request& request, WaitReason::Kind kind, uint64_t first_block = 0,
                        uint32_t block_count = 0);
  Outcome yield_request(Request& request);
  [[nodiscard]] bool must_yield(const Request& request) const;

  // Writes and trims: request_executor_writes.cpp.
  Outcome try_write(Request& request);
  void initialize_other_home_time();
  // Whether the request's writer may have ended before another one wrote its blocks.
  bool has_conflict(const Request& request);
  // Returns nothing if the write must be held. Otherwise it must be logged in this step, and
  // overwrites the returned writes.
  std::optional<HeldWrites::RequestList> order_write(Request& request);
  void record_write(const Request& request, const BlockRange& range);
  void answer_covered_write(Request& request);
  // Returns the outcome unless the pool has confirmed that all blocks of the write are allocated.
  std::optional<Outcome> check_overwrite(Request& request);
  // Returns the outcome unless `reservation_` now holds the claims of `plan`. Only a hold may
  // follow it, because any other wait releases the claims.
  std::optional<Outcome> reserve_space(Request& request, const SpacePlan& plan);
  // The same for a write within this slice, whose blocks the home counts once they are logged.
  std::optional<Outcome> admit_write(Request& request);
  void charge_write(const Request& request);
  [[nodiscard]] std::optional<uint64_t> find_unwritable_extent(const Request& request) const;
  Outcome try_duplicate(Request& request);
  // Logs the completion record of a write whose blocks the log has already, and answers it.
  void append_completion(Request& request, bool needs_flush, bool is_edge_unchecked = false);
  std::optional<Outcome> load_edge_blocks(Request& request, EdgeBlocks& edges);
  [[nodiscard]] bool is_allocating_trim(const Request& trim, const EdgeBlocks& edges) const;
  Outcome check_edge_block(Request& request);
  Outcome append_request(Request& request);
  // Answers kOk, or kDataLost if `is_failed`, once the volume's logged records have committed.
  Outcome answer_after_commit(Request& request, bool is_failed);

  // Writes across slices, their parts and their locks: request_executor_parts.cpp.
  [[nodiscard]] bool needs_intent(const Request& request) const;
  [[nodiscard]] IoStatus check_part(const Request& request) const;
  // Returns the outcome unless the part continues as a read or a write.
  std::optional<Outcome> try_part(Request& request);
  Outcome wait_for_lock(Request& request, const LockValue& lock);
  // Returns false if the request must be held. Otherwise it must lock `range` in this step.
  bool order_lock(Request& request, const BlockRange& range);
  Outcome try_start_intent(Request& request);
  Outcome stage_part(Request& request);
  Outcome try_unlock(Request& request);
  Outcome report_lock(Request& request);
  void drop_superseded_parts(const Request& request);

  HomeContext& home_;
  BlockReader& reader_;
  BlockRepairer& repairer_;
  ReplicatedLog& log_;
  LockTable& locks_;
  IntentTable& intents_;
  LossVersions losses_;  // Those of the pool change without a new epoch.
  uint32_t request_count_ = 0;
  ShardTime other_home_time_ = 0;
  RequestQueue unconfirmed_reads_;
  RequestsByAge blocked_requests_;                 // Outcome::kNeedsSpace.
  RequestsByAge reserving_requests_;               // Each is woken by its reservation.
  std::unique_ptr<SpaceReservation> reservation_;  // Of the request that is being executed.
  WaitQueues waiting_requests_;                    // Outcome::kNeedsEvent, and wait_in_group.
  HeldWrites held_writes_{home_};
};

}  // namespace symblock
