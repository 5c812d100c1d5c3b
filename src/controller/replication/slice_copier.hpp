// Copies a slice to its syncing copy.
#pragma once

#include <memory>
#include <vector>

#include "cache/dirty_block_cursor.hpp"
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

  // Estimates the blocks that the syncing copy lacks.
  [[nodiscard]] size_t get_remaining_count() const;

  [[nodiscard]] bool can_start_copy() const;
  // Returns false if a logged record must be repaired first.
  bool start_copy();
  // Lists further blocks, if the syncing copy needs more to fetch. Returns whether it did.
  bool send_next_list();
  // Returns whether it sent anything.
  bool send_copy_chunk(uint32_t block_count);
  // Proposes "in sync" once the syncing copy has acknowledged the end. SliceMover does so for a
  // move.
  void finish_copy();
  // Whether check_copy_progress has an effect. A home that is not ticking asks at each sweep.
  [[nodiscard]] bool needs_progress_check() const;
  void check_copy_progress();

 private:
  // From kSyncBegin until kSyncEnd or an abort.
  struct Attempt {
    DirtyBlockCursor cursor;
    // The stream has the records above last_version, and those that were logged at its start.
    WriteVersion last_version = 0;
    std::vector<WriteVersion> logged_versions;
    size_t uncompared_count = 0;  // An estimate.
    size_t unanswered_list_count = 0;
    bool has_sent_last_list = false;
    std::vector<ListedBlock> missing_blocks;  // A slot may hold another block by now.
  };

  [[nodiscard]] const Follower& get_follower() const { return log_.get_syncing_follower(); }
  [[nodiscard]] PeerLink& get_link() const { return *get_follower().link; }
  [[nodiscard]] bool is_awaiting_commits() const;
  void send_block_list(std::vector<ListedBlock> blocks, bool is_last);
  void handle_comparison(const std::vector<ListedBlock>& blocks, ByteSpan result);
  void check_resync_progress();

  HomeContext& home_;
  ReplicatedLog& log_;
  BlockRepairer& repairer_;
  std::unique_ptr<Attempt> attempt_;
  uint32_t attempt_number_ = 0;
  WriteVersion aborted_version_ = 0;  // The last one that an aborted attempt has sent.
  uint32_t resync_wait_tick_count_ = 0;
  WriteVersion end_version_ = 0;
  uint32_t stall_tick_count_ = 0;
  bool is_copy_complete_;
};

}  // namespace symblock
