#include "control/map_proposer.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>

#include "base/test_hooks.hpp"
#include "map/cut_transitions.hpp"
#include "map/loss_transitions.hpp"
#include "map/map_check.hpp"
#include "map/map_format.hpp"
#include "map/map_lineage.hpp"

namespace symblock {
namespace {

constexpr uint32_t kMaxBackoffExponent = 16;
// The limit of the back-off window, in ticks. In a large cluster it grows with the node count, so
// that the database's load is bounded even if every node has a proposal.
constexpr int64_t kMinBackoffLimit = 16;
constexpr int64_t kNodesPerBackoffTick = 2;
// A larger cluster lengthens the interval between a node's polls.
constexpr int64_t kMaxPollsPerInterval = 32;
// One request to each member of a three-member database.
constexpr uint32_t kReportedFailureCount = 3;
constexpr int kProposalStallTimeout = 10;  // In failure timeouts.

}  // namespace

MapProposer::MapProposer(Reactor& reactor, MapStore& store, MapDatabase& database,
                         const ControlOptions& options, uint64_t incarnation)
    : reactor_(reactor),
      store_(store),
      database_(database),
      options_(options),
      incarnation_(incarnation) {}

void MapProposer::propose(Transition transition, Urgency urgency, Callback callback) {
  if (proposals_.empty()) unanswered_proposal_time_ = reactor_.get_time();
  proposals_.push_back({std::move(transition), urgency, std::move(callback)});
}

bool MapProposer::is_stalled() const {
  const Timestamp now = reactor_.get_time();
  return now - std::min(unanswered_read_time_.value_or(now),
                        unanswered_proposal_time_.value_or(now)) >
         kProposalStallTimeout * options_.failure_timeout;
}

int64_t MapProposer::get_competitor_count() const {
  if (is_planner_) return 0;
  const MapPointer map = store_.get_map();
  return std::max<int64_t>(options_.expected_node_count,
                           map == nullptr ? 0 : std::ssize(*map->nodes));
}

uint64_t MapProposer::request_read() { return ++requested_read_sequence_; }

void MapProposer::run_due_requests() {
  const Timestamp now = reactor_.get_time();
  if (should_read_before_retry_ && now >= next_batch_time_) {
    should_read_before_retry_ = false;
    if (!proposals_.empty()) is_synchronized_ = false;
  }
  const bool is_read_needed =
      !is_synchronized_ || requested_read_sequence_ > completed_read_sequence_;
  const bool is_read_due = now >= (is_read_needed ? next_retry_time_ : next_poll_time_);
  if (!is_reading_ && is_read_due) read_database();
  // Every node would refuse a higher version. The next read reports the limit.
  if (is_appending_ || !is_synchronized_ || store_.get_version() >= kMaxMapVersion) return;

  if (store_.get_map() == nullptr) {
    append_delta({}, encode_genesis_map(options_.cluster_id, options_.base_slice_count).value());
    return;
  }
  const auto is_due = [&](const Proposal& proposal) {
    return proposal.urgency == Urgency::kImmediate ||
           now >= std::max(next_batch_time_, deferral_end_time_);
  };
  if (std::ranges::any_of(proposals_, is_due)) {
    append_batch();
  } else if (is_snapshot_due_ && now >= next_snapshot_time_) {
    store_snapshot();
  }
}

void MapProposer::read_database() {
  is_reading_ = true;
  if (!unanswered_read_time_) unanswered_read_time_ = reactor_.get_time();
  const MapVersion known_version = store_.get_version();
  database_.read(known_version, [this, known_version, read_sequence = requested_read_sequence_](
                                    const Result<MapHistory>& history) {
    is_reading_ = false;
    next_poll_time_ = reactor_.get_time() + options_.database_poll_interval *
                                                (1 + get_competitor_count() / kMaxPollsPerInterval);
    if (history) {
      read_failure_count_ = 0;
      handle_history(known_version, read_sequence, *history);
      return;
    }
    if (++read_failure_count_ < kReportedFailureCount) {
      next_poll_time_ = reactor_.get_time();
      return;
    }
    next_retry_time_ =
        reactor_.get_time() +
        options_.heartbeat_interval * (1 + get_competitor_count() / kMaxPollsPerInterval);
    if (database_error_.empty()) set_database_error(history.error().message);
  });
}

void MapProposer::handle_history(MapVersion known_version, uint64_t read_sequence,
                                 const MapHistory& history) {
  const Result<void> result = apply_history(known_version, history);
  set_database_error(result ? "" : result.error().message);
  is_synchronized_ = result && store_.get_version() >= history.head.version;
  if (!result) {
    record_probe("control.database_refused");
    next_retry_time_ = reactor_.get_time() + options_.database_poll_interval;
  } else if (is_synchronized_) {
    completed_read_sequence_ = read_sequence;
    unanswered_read_time_.reset();
    if (!is_appending_) resolve_append();
  }
}

Result<void> MapProposer::apply_history(MapVersion known_version, const MapHistory& history) {
  // The store may have advanced during the read, so only known_version is certainly committed.
  if (history.head.version < known_version) {
    return make_error(ESTALE,
                      "the map database is at version {}, behind version {} of this node: restore "
                      "its newest data, or reseed it",
                      history.head.version, known_version);
  }
  if (auto result = store_.apply_update(history.snapshot); !result) return result;
  for (const ByteVector& delta : history.deltas) {
    if (auto result = store_.apply_update(delta); !result) return result;
  }
  if (history.head.version > known_version && store_.get_version() == known_version) {
    return make_error(EBADMSG, "the map database is at version {} but lacks version {}",
                      history.head.version, known_version + 1);
  }
  if (store_.get_version() >= kMaxMapVersion) {
    return make_error(EOVERFLOW, "the map has reached its last version, {}", kMaxMapVersion);
  }
  return store_.check_history(history.head);
}

void MapProposer::set_database_error(std::string message) {
  if (message == database_error_) return;
  if (message.empty()) {
    spdlog::info("the map database is usable again");
  } else {
    spdlog::error("cannot use the map database: {}", message);
  }
  database_error_ = std::move(message);
}

void MapProposer::append_batch() {
  const MapPointer base = store_.get_map();
  MapEditor editor(base);
  batch_head_ = {};
  batch_size_ = proposals_.size();
  bool has_success = false;
  for (size_t index = 0; index < batch_size_; ++index) {
    const uint64_t edit_count = editor.get_edit_count();
    Proposal& proposal = proposals_[index];
    proposal.result = proposal.transition(editor);
    SYMBLOCK_CHECK(proposal.result || editor.get_edit_count() == edit_count);
    has_success |= proposal.result.has_value();
  }
  // An error may be due to an earlier transition of the batch, so it is final only with the commit.
  if (!has_success) {
    complete_proposals(batch_size_);
    return;
  }
  exempt_unaffected_volumes(editor);
  apply_failures_to_snapshots(editor);
  record_proposer(editor, incarnation_);
  // Every node would refuse such a version, and nothing could follow it.
  if (const auto result = check_map_structure(editor.get_map(), base.get()); !result) {
    fail_check(result.error().message.c_str(), __FILE__, __LINE__);
  }
  append_delta(base->get_head(), editor.encode_delta(), editor.get_audit_entries());
}

void MapProposer::append_delta(MapHead base, const ByteVector& delta,
                               std::vector<AuditEntry> audit_entries) {
  is_appending_ = true;
  batch_head_ = load_value<MapChangeHeader>(delta.data()).get_head();
  auto callback = [this, delta](AppendOutcome outcome) { handle_append(outcome, delta); };
  database_.append(base, batch_head_, delta, std::move(audit_entries), std::move(callback));
  store_.prepare_delta(delta);
}

void MapProposer::handle_append(AppendOutcome outcome, const ByteVector& delta) {
  is_appending_ = false;
  if (outcome == AppendOutcome::kUnknown) record_probe("control.append_unknown");
  // A conflict shows that the database is usable, and more proposers would only add conflicts.
  if (outcome == AppendOutcome::kConflict && !proposals_.empty()) {
    unanswered_proposal_time_ = reactor_.get_time();
  }
  if (outcome == AppendOutcome::kCommitted) {
    // Fails if a peer has meanwhile supplied another history, which the next read then reports.
    is_synchronized_ = store_.apply_update(delta).has_value();
  } else {
    // A winner that has announced its version saves the read.
    is_synchronized_ = store_.get_version() >= batch_head_.version;
    should_read_before_retry_ = !is_synchronized_;
    conflict_count_ = std::min(conflict_count_ + 1, kMaxBackoffExponent);
    const int64_t tick_count =
        std::min(int64_t{1} << (conflict_count_ - 1),
                 std::max(kMinBackoffLimit, get_competitor_count() / kNodesPerBackoffTick));
    const uint64_t window = (options_.tick_interval * tick_count).count();
    next_batch_time_ = reactor_.get_time() + Duration(reactor_.generate_random() % (window + 1));
  }
  resolve_append();
}

// The hash tells whether the batch committed, whatever the database answered.
void MapProposer::resolve_append() {
  if (batch_head_.version == 0 || store_.find_hash(batch_head_.version) != batch_head_.hash) return;
  committed_version_ = std::exchange(batch_head_, {}).version;
  conflict_count_ = 0;
  next_batch_time_ = reactor_.get_time() + options_.batch_interval;
  if (committed_version_ % options_.snapshot_interval == 0) is_snapshot_due_ = true;
  complete_proposals(batch_size_);
}

void MapProposer::complete_proposals(size_t count) {
  batch_size_ = 0;
  for (; count > 0; --count) {
    const Proposal proposal = std::move(proposals_.front());
    proposals_.pop_front();
    if (proposal.callback) proposal.callback(proposal.result);
  }
  unanswered_proposal_time_.reset();
  if (!proposals_.empty()) unanswered_proposal_time_ = reactor_.get_time();
}

void MapProposer::store_snapshot() {
  next_snapshot_time_ = reactor_.get_time() + options_.database_poll_interval;
  ByteVector snapshot = store_.encode_update(0);
  const MapHead head = load_value<MapChangeHeader>(snapshot.data()).get_head();
  // The kept deltas let a node that is slightly behind verify the hash chain.
  const MapVersion first_kept_version =
      head.version - std::min(head.version - 1, options_.snapshot_interval);
  database_.store_snapshot(head, std::move(snapshot), first_kept_version,
                           [this](const Result<void>& result) {
                             if (result) is_snapshot_due_ = false;
                           });
}

}  // namespace symblock
