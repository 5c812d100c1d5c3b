// The writes across slices that one home coordinates.
#pragma once

#include <memory>
#include <set>
#include <vector>

#include "controller/intent/intent.hpp"
#include "shard/revoked_write.hpp"

namespace symblock {

class IntentTable {
 public:
  IntentTable(HomeContext& home, ReplicatedLog& log, LockTable& locks)
      : anchor_{home, log, locks} {}

  // Finds the volumes that may have intents from an earlier activation.
  void load_volumes();
  // Resumes those intents once their volume's inherited records have committed, and advances all.
  void advance_intents();
  // Moves the unanswered requests to `requests`.
  void close(RequestQueue& requests);
  void release_blocked_writes() {
    for (const auto& intent : intents_) intent->release_blocked_write();
  }

  [[nodiscard]] bool is_idle() const { return intents_.empty() && unresumed_volumes_.empty(); }
  // Returns the logical time of the oldest write that has an intent or a lock here, or the maximum.
  [[nodiscard]] LogicalTime find_oldest_write_time() const;
  // Adds the unfinished intents of revoked sessions, and those that may not be known yet.
  void add_revoked_writes(std::set<RevokedWrite>& writes) const;
  // False while another intent may own the auxiliary blocks of `anchor`.
  [[nodiscard]] bool is_anchor_free(const BlockAddress& anchor) const;
  void start_intent(Request& request, IntentSpace space);

 private:
  [[nodiscard]] bool has_owner(const LockValue& lock) const;
  void resume_intents(VolumeId volume_id);

  IntentAnchor anchor_;
  std::vector<std::unique_ptr<Intent>> intents_;
  std::set<VolumeId> unresumed_volumes_;
};

}  // namespace symblock
