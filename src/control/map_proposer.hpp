// Commits transitions to the map database in batches, and keeps the map store in step with it.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>

#include "control/control_options.hpp"
#include "control/map_database.hpp"
#include "io/reactor.hpp"
#include "map/map_editor.hpp"
#include "map/map_store.hpp"

namespace symblock {

enum class Urgency : uint8_t {
  kBatched,  // Waits for batch_interval after a commit, and backs off after conflicts.
  kImmediate,
};

class MapProposer {
 public:
  using Callback = std::function<void(const Result<void>&)>;

  // All references outlive the proposer.
  MapProposer(Reactor& reactor, MapStore& store, MapDatabase& database,
              const ControlOptions& options, uint64_t incarnation);

  // Retries until `transition` is committed or returns an error, and then runs `callback`, if set.
  // After an unknown outcome the transition may run on a map that already includes it.
  void propose(Transition transition, Urgency urgency, Callback callback = {});
  // Holds the batched proposals for `duration`, so that they do not conflict with another node's.
  void defer_batches(Duration duration) { deferral_end_time_ = reactor_.get_time() + duration; }
  // The planner commits for all nodes, so its back-off and its polls do not slow down as they grow
  // in number.
  void set_planner(bool is_planner) { is_planner_ = is_planner; }
  // Starts the database requests that are due. Call it after each batch of events.
  void run_due_requests();

  // Returns the sequence number of a linearizable read that starts after this call.
  uint64_t request_read();
  // Whether the store has every version that was committed before that call of request_read.
  [[nodiscard]] bool is_read_complete(uint64_t read_sequence) const {
    return completed_read_sequence_ >= read_sequence;
  }
  // Whether a read has ever succeeded.
  [[nodiscard]] bool has_read_database() const { return completed_read_sequence_ != 0; }
  // The newest version that this proposer created.
  [[nodiscard]] MapVersion get_committed_version() const { return committed_version_; }
  // Whether the proposals or the reads have had no answer for so long that other nodes should not
  // rely on this one.
  [[nodiscard]] bool is_stalled() const;
  [[nodiscard]] MapDatabase& get_database() const { return database_; }
  // Why the database cannot be used. Empty if it can.
  [[nodiscard]] const std::string& get_database_error() const { return database_error_; }

 private:
  struct Proposal {
    Transition transition;
    Urgency urgency{};
    Callback callback;
    Result<void> result;  // Of the newest run.
  };

  // Returns the number of nodes among which this one shares the database, or 0 for the planner.
  [[nodiscard]] int64_t get_competitor_count() const;
  void read_database();
  void handle_history(MapVersion known_version, uint64_t read_sequence, const MapHistory& history);
  Result<void> apply_history(MapVersion known_version, const MapHistory& history);
  void set_database_error(std::string message);
  void append_batch();
  void append_delta(MapHead base, const ByteVector& delta,
                    std::vector<AuditEntry> audit_entries = {});
  void handle_append(AppendOutcome outcome, const ByteVector& delta);
  void resolve_append();
  void complete_proposals(size_t count);
  void store_snapshot();

  Reactor& reactor_;
  MapStore& store_;
  MapDatabase& database_;
  const ControlOptions& options_;
  uint64_t incarnation_;

  std::deque<Proposal> proposals_;
  size_t batch_size_ = 0;  // The leading proposals that the newest append includes.
  MapHead batch_head_;     // What that append would create; all zeros once it is resolved.
  bool is_planner_ = false;
  bool is_appending_ = false;
  bool is_reading_ = false;
  bool is_synchronized_ = false;  // The store is not known to be behind the database.
  // Nobody announces versions to a node that is not admitted, so after a back-off its store is
  // stale and its append would conflict again.
  bool should_read_before_retry_ = false;
  bool is_snapshot_due_ = false;
  uint32_t conflict_count_ = 0;  // Consecutive.
  uint32_t read_failure_count_ = 0;
  uint64_t requested_read_sequence_ = 1;
  uint64_t completed_read_sequence_ = 0;
  MapVersion committed_version_ = 0;
  // Since when no read has succeeded, and since when no proposal has ended or had a conflict.
  std::optional<Timestamp> unanswered_read_time_;
  std::optional<Timestamp> unanswered_proposal_time_;
  Timestamp next_batch_time_{};
  Timestamp deferral_end_time_{};
  Timestamp next_retry_time_{};
  Timestamp next_poll_time_{};
  Timestamp next_snapshot_time_{};
  std::string database_error_;
};

}  // namespace symblock
