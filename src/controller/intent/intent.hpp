// The coordinator of one write that spans slices. It lives in the home of the write's first block.
// If that block's range is lost, the home of each surviving lock has one.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "controller/intent/control_blocks.hpp"
#include "controller/intent/lock_table.hpp"
#include "controller/replication/peer_messages.hpp"
#include "controller/request/challenge_table.hpp"
#include "controller/request/request.hpp"

namespace symblock {

// The components of the home that coordinates an intent.
struct IntentAnchor {
  HomeContext& home;
  ReplicatedLog& log;
  LockTable& locks;
};

// The pool space of an intent's payload and parts.
struct IntentSpace {
  std::unique_ptr<SpaceReservation> reservation;
  std::set<uint64_t> overwrite_extents;  // As in SpacePlan.
};

class Intent {
 public:
  // Takes over `request`, and locks its first part.
  static std::unique_ptr<Intent> start(const IntentAnchor& anchor, Request& request,
                                       IntentSpace space);
  // Continues a committed intent that an earlier activation left.
  static std::unique_ptr<Intent> resume(const IntentAnchor& anchor, const ControlCell& cell);
  // Removes the locks and the payload of an intent that was never stored.
  static std::unique_ptr<Intent> undo(const IntentAnchor& anchor, const LockValue& anchor_lock);
  // Releases an orphaned lock, once all surviving parts of its write are applied or none can be.
  static std::unique_ptr<Intent> resolve_orphan(const IntentAnchor& anchor, const LockValue& lock);
  Intent(const Intent&) = delete;
  Intent& operator=(const Intent&) = delete;
  ~Intent();

  [[nodiscard]] const IntentId& get_id() const { return value_.id; }
  [[nodiscard]] LogicalTime get_logical_time() const { return logical_time_; }
  [[nodiscard]] bool is_owner_of(const LockValue& lock) const {
    return lock.intent == value_.id && lock.first_block == own_block_;
  }
  // Returns the host's request if it is still unanswered.
  Request* take_request() {
    challenge_.reset();
    return std::exchange(request_, nullptr);
  }

  // Takes every step that is possible now. Returns true once the intent is finished.
  bool advance();
  // Frees the request's admitted memory if the write cannot end before a node returns.
  void release_blocked_write();

 private:
  enum class Phase : uint8_t {
    kCheckingEdges,
    kCheckingSpace,
    kStaging,
    kUndoingSpeculation,
    kAwaitingConfirmation,
    kConfirmingLocks,
    kStoringPayload,
    kAwaitingCommit,
    kAwaitingFirstUnlock,
    kCheckingOwnLock,
    kCheckingLocks,
    kConfirmingOrphanedLocks,
    kLoadingPayload,
    kApplying,
    kUnlockingAnchor,
    kUnlockingParts,
    kDeleting,
    kFinished,
  };

  // A part request in flight. The reply's callback shares it, and so may outlive the intent.
  struct Attempt {
    RoutingKey key = 0;
    MapVersion map_version = 0;
    Timestamp start_time;
    uint32_t length = 0;
    bool is_speculative = false;
    std::optional<IoStatus> status;
    ByteVector body;
  };

  Intent(const IntentAnchor& anchor, const IntentValue& value, Phase phase);

  [[nodiscard]] bool is_orphan() const { return own_block_ != value_.id.anchor_block; }
  [[nodiscard]] uint32_t get_payload_size() const {
    return value_.is_trim != 0 ? 0 : unstaged_length_;
  }
  [[nodiscard]] BlockRange get_write_range() const {
    return {value_.id.volume_id, value_.id.anchor_block,
            count_touched_blocks(value_.offset, value_.length)};
  }
  [[nodiscard]] ByteSpan get_payload() const;
  [[nodiscard]] const LockValue* find_anchor_lock() const;
  // Whether a part has no home, or needs replicas that cannot be written.
  [[nodiscard]] bool is_blocked() const;
  void adopt_lock(const LockValue& lock);
  void claim_pool_space();
  void enter_phase(Phase phase);
  void handle_losses();
  void restart_orphan();
  void send_challenge();
  void refuse_request(IoStatus status);
  // Each returns whether it made progress.
  bool take_step();
  bool await_confirmation();
  bool repeat_request();
  bool store_payload();
  bool run_parts(PartOperation operation, uint32_t length, Phase next_phase);
  bool await_first_unlock();
  bool check_own_lock();
  bool unlock_anchor();
  bool delete_blocks();
  // Advances position_ to the next block that the write covers only partly, or to its end.
  void skip_whole_blocks();
  // Advances position_ to the next block that is not lost, or to the end. Returns whether it moved.
  bool skip_lost_blocks();
  // Whether `attempt` has no answer that ends it, and may not be repeated yet.
  [[nodiscard]] bool is_attempt_pending(const Attempt& attempt) const;
  [[nodiscard]] bool is_any_attempt_pending() const;
  [[nodiscard]] uint32_t choose_part_length(PartOperation operation, uint32_t position) const;
  // Whether the parts from position_ on may be in flight together.
  [[nodiscard]] bool can_pipeline(PartOperation operation) const;
  // Sends the part at position_ and, if possible, the following ones.
  void send_parts(PartOperation operation);
  // Returns null if the part's slice has no reachable home.
  std::shared_ptr<Attempt> send_part(PartOperation operation, uint32_t position,
                                     bool is_speculative = false);
  [[nodiscard]] bool append_loaded_payload(Attempt& attempt);

  HomeContext& home_;
  ReplicatedLog& log_;
  LockTable& locks_;
  IntentValue value_;
  Phase phase_;
  uint64_t own_block_;        // The first block of the lock that it releases in its own home.
  uint32_t write_span_ = 0;   // As in LockValue.
  uint32_t unstaged_length_;  // The write's first bytes, which only the anchor stores.
  // As in PartHeader. An orphan has that of its start, which precedes its loss and every later cut.
  MapVersion record_map_version_;
  // An orphan's verdict holds only for the lost blocks that it has counted.
  MapVersion checked_map_version_ = 0;
  uint64_t lost_block_count_ = 0;
  Request* request_ = nullptr;
  IntentSpace space_;
  LogicalTime logical_time_;  // Of the request. A resumed intent has only its map version.
  ByteVector loaded_payload_;
  // A part is lost, or a partly covered block was found damaged after its check.
  bool has_failed_part_ = false;
  bool needs_flush_ = false;  // A part of a FUA write is only in the caches.
  // Up to this position, the payload is read a block at a time, to find the one that failed.
  uint32_t single_block_read_end_ = 0;
  std::set<uint64_t> damaged_blocks_;  // The volume's blocks whose payload is corrupt.
  uint32_t position_ = 0;              // The bytes of the write that the phase has finished.
  WriteVersion awaited_version_ = 0;
  std::shared_ptr<Attempt> attempt_;                     // At position_.
  std::deque<std::shared_ptr<Attempt>> later_attempts_;  // Of the following parts, without a gap.
  uint32_t speculation_position_ = 0;  // Of the part at which a speculation has last failed.
  bool has_speculated_ = false;        // Parts after position_ may be locked.
  std::optional<PendingChallenge> challenge_;
};

}  // namespace symblock
