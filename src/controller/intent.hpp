// The coordinator of one write that spans slices. It lives in the home of the write's first block.
#pragma once

#include <memory>
#include <set>
#include <vector>

#include "controller/control_blocks.hpp"
#include "controller/lock_table.hpp"
#include "controller/peer_messages.hpp"
#include "controller/request.hpp"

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
  static std::unique_ptr<Intent> resume(const IntentAnchor& anchor, const IntentValue& value);
  // Removes the first lock and the payload of an intent that was never stored.
  static std::unique_ptr<Intent> undo(const IntentAnchor& anchor, const IntentId& id);
  Intent(const Intent&) = delete;
  Intent& operator=(const Intent&) = delete;
  ~Intent();

  [[nodiscard]] const IntentId& get_id() const { return value_.id; }
  // Returns the host's request if it is still unanswered.
  Request* take_request() { return std::exchange(request_, nullptr); }

  // Takes every step that is possible now. Returns true once the intent is finished.
  bool advance();

 private:
  enum class Phase : uint8_t {
    kCheckingEdges,
    kCheckingSpace,
    kStoringPayload,
    kAwaitingCommit,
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
    std::optional<IoStatus> status;
    ByteVector body;
  };

  Intent(const IntentAnchor& anchor, const IntentValue& value, Phase phase);

  [[nodiscard]] uint32_t get_payload_size() const {
    return value_.is_trim != 0 ? 0 : value_.length;
  }
  [[nodiscard]] ByteSpan get_payload() const;
  [[nodiscard]] const LockValue* find_anchor_lock() const;
  void enter_phase(Phase phase);
  // Each returns whether it made progress.
  bool take_step();
  bool store_payload();
  bool run_parts(PartOperation operation, uint32_t length, Phase next_phase);
  bool unlock_anchor();
  bool delete_blocks();
  // Advances position_ to the next block that the write covers only partly, or to its end.
  void skip_whole_blocks();
  [[nodiscard]] uint32_t choose_part_length(PartOperation operation,
                                            uint64_t max_block_count) const;
  void send_part(PartOperation operation);
  [[nodiscard]] bool append_loaded_payload(const Attempt& attempt);

  HomeContext& home_;
  ReplicatedLog& log_;
  LockTable& locks_;
  IntentValue value_;
  Phase phase_;
  Request* request_ = nullptr;
  IntentSpace space_;
  LogicalTime logical_time_;  // Of the request. A resumed intent has only its map version.
  ByteVector loaded_payload_;
  bool has_damaged_edge_ = false;  // A partly covered block was found damaged after its check.
  // Up to this position, the payload is read a block at a time, to find the one that failed.
  uint32_t single_block_read_end_ = 0;
  std::set<uint64_t> damaged_blocks_;  // The volume's blocks whose payload is corrupt.
  uint32_t position_ = 0;              // The bytes of the write that the phase has finished.
  WriteVersion awaited_version_ = 0;
  std::shared_ptr<Attempt> attempt_;
};

}  // namespace symblock
