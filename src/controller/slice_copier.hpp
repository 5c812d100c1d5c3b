// Copies a slice to its syncing copy.
#pragma once

#include <utility>
#include <vector>

#include "controller/replicated_log.hpp"

namespace symblock {

class SliceCopier {
 public:
  SliceCopier(HomeContext& home, ReplicatedLog& log, BlockRepairer& repairer, bool is_copy_complete)
      : home_(home), log_(log), repairer_(repairer), is_copy_complete_(is_copy_complete) {}

  [[nodiscard]] bool has_target() const { return get_follower().link != nullptr; }
  [[nodiscard]] bool is_copying() const { return get_follower().state == FollowerState::kCopying; }
  // Whether "in sync" was proposed at this epoch, so that the syncing copy stays a witness.
  [[nodiscard]] bool is_copy_complete() const { return is_copy_complete_; }
  // Whether there is a syncing copy that has not refused blocks for long.
  [[nodiscard]] bool is_making_progress() const;

  [[nodiscard]] bool can_start_copy() const;
  // Returns false if a logged record must be repaired first.
  bool start_copy();
  // Returns whether it sent anything.
  bool send_copy_chunk(uint32_t block_count);
  // Proposes "in sync" once the syncing copy has acknowledged the end.
  void finish_copy();
  void check_copy_progress();

 private:
  [[nodiscard]] const Follower& get_follower() const { return log_.get_syncing_follower(); }
  [[nodiscard]] PeerLink& get_link() const { return *get_follower().link; }

  HomeContext& home_;
  ReplicatedLog& log_;
  BlockRepairer& repairer_;
  // Newest last. A slot may hold another block by now.
  std::vector<std::pair<Slot*, BlockAddress>> blocks_;
  WriteVersion start_version_ = 0;
  WriteVersion end_version_ = 0;
  uint32_t stall_tick_count_ = 0;
  bool is_copy_complete_;
};

}  // namespace symblock
