// Copies a slice to its syncing copy.
#pragma once

#include <vector>

#include "controller/replication/replicated_log.hpp"

namespace symblock {

class SliceCopier {
 public:
  SliceCopier(HomeContext& home, ReplicatedLog& log, BlockRepairer& repairer, bool is_copy_complete)
      : home_(home), log_(log), repairer_(repairer), is_copy_complete_(is_copy_complete) {}

  [[nodiscard]] bool has_target() const { return get_follower().link != nullptr; }
  [[nodiscard]] bool is_copying() const { return get_follower().state == FollowerState::kCopying; }
  // Whether "in sync" may have been proposed at this epoch, so that the syncing copy stays a
  // witness.
  [[nodiscard]] bool is_copy_complete() const { return is_copy_complete_; }
  // Whether there is a syncing copy that has not refused blocks for long.
  [[nodiscard]] bool is_making_progress() const;

  // The listed blocks that the syncing copy may lack.
  [[nodiscard]] size_t get_remaining_count() const { return blocks_.size(); }

  [[nodiscard]] bool can_start_copy() const;
  // Returns false if a logged record must be repaired first.
  bool start_copy();
  // Returns whether it sent anything.
  bool send_copy_chunk(uint32_t block_count);
  // Proposes "in sync" once the syncing copy has acknowledged the end. SliceMover does so for a
  // move.
  void finish_copy();
  // Whether check_copy_progress has an effect. A home that is not ticking asks at each sweep.
  [[nodiscard]] bool needs_progress_check() const;
  void check_copy_progress();

 private:
  [[nodiscard]] const Follower& get_follower() const { return log_.get_syncing_follower(); }
  [[nodiscard]] PeerLink& get_link() const { return *get_follower().link; }
  [[nodiscard]] bool is_awaiting_commits() const;
  void send_block_list();
  void handle_comparison(ByteSpan result);
  void check_resync_progress();

  HomeContext& home_;
  ReplicatedLog& log_;
  BlockRepairer& repairer_;
  std::vector<ListedBlock> blocks_;  // Newest last. A slot may hold another block by now.
  uint32_t attempt_number_ = 0;
  bool is_comparing_ = false;         // kSyncCompare is unanswered.
  WriteVersion aborted_version_ = 0;  // The last one that an aborted attempt has sent.
  uint32_t resync_wait_tick_count_ = 0;
  WriteVersion end_version_ = 0;
  uint32_t stall_tick_count_ = 0;
  bool is_copy_complete_;
};

}  // namespace symblock
