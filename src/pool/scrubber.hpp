// Verifies and repairs stored blocks at a limited rate: all of them periodically, and those that
// were reported as damaged at once. The schedule and the progress are in the superblock.
#pragma once

#include "pool/verified_read.hpp"

namespace symblock::pool {

class Scrubber {
 public:
  Scrubber(ShardContext& context, PeerLinks& peers);

  // A scrub that is running starts over when it ends.
  void request_scrub() { is_requested_ = true; }
  // Both require an open log.
  void load_state();
  void handle_tick();

 private:
  struct Outcome {
    bool is_recheck = false;  // As in VerifiedRead.
    bool has_unrepairable_block = false;
    bool is_complete = true;  // Each block is intact, repaired, or corrupt on all replicas.
    uint64_t block_count = 0;
    uint64_t unavailable_count = 0;  // The damaged blocks whose other copies are unavailable.
  };

  void store_state();
  void publish_damaged_extents() const;
  Task<> run_scrub();
  // Continues at state_.address.
  Task<> scrub_replica(const Replica& replica);
  Task<> repair_suspect_extents();
  // Erases the first of ShardContext::unrepairable_extents until one is still unrepairable.
  Task<> recheck_unrepairable_extents();
  // Verifies their pages and their histories too.
  Task<Outcome> verify_extents(std::vector<ExtentId> ids, bool is_recheck = false);
  // Repairs them, and adds the result to `outcome`.
  Task<> verify_blocks(std::vector<StoredBlock> blocks, std::vector<Task<>> page_checks,
                       Outcome& outcome);
  Task<> verify_history(ExtentId id, Outcome& outcome);

  ShardContext& context_;
  PeerLinks& peers_;
  ScrubState state_;
  SuspectExtents repairing_extents_;
  RateLimiter limiter_;
  Timestamp tick_time_;
  Timestamp next_repair_time_{0};
  Timestamp next_recheck_time_{0};
  // The previous process knew of unrepairable blocks, and this one has not verified them all yet.
  bool has_inherited_damage_ = false;
  bool is_requested_ = false;
  bool is_superseded_ = false;  // A request has arrived during the running scrub.
  bool has_task_ = false;
};

}  // namespace symblock::pool
