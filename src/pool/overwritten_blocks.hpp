// Keeps the slots of overwritten and trimmed versions live. If the write that replaced one reaches
// no other replica, it is undone, and this slot may then have the only intact copy.
#pragma once

#include <absl/container/btree_map.h>

#include <set>

#include "pool/disk_access.hpp"
#include "pool/extent_directory.hpp"
#include "pool/segment_table.hpp"

namespace symblock::pool {

class OverwrittenBlocks {
 public:
  explicit OverwrittenBlocks(SegmentTable& segments) : segments_(segments) {}

  // Until this call, add_block does nothing. The caller must release the blocks.
  void enable_tracking() { is_enabled_ = true; }
  void add_block(const StoredBlock& block);
  [[nodiscard]] size_t get_block_count() const { return slots_.size(); }
  // Returns those that were added since the last call, without their slots.
  std::vector<StoredBlock> take_new_blocks() { return std::exchange(new_blocks_, {}); }
  [[nodiscard]] size_t get_new_block_count() const { return new_blocks_.size(); }
  // Whether that version is kept in block.slot.
  [[nodiscard]] bool contains_block(const StoredBlock& block) const;
  // Returns the slot in which that version is kept, or kNoSlot.
  [[nodiscard]] uint32_t find_slot(const StoredBlock& block) const;
  // These two ignore block.slot, and a version that is not kept.
  void move_block(const StoredBlock& block, uint32_t slot);
  void release_block(const StoredBlock& block);
  void release_segment(uint32_t segment);

  // The table is only in memory, so it lacks what a replica had overwritten before the start. While
  // any replica is untracked, only collection, which finds those blocks, frees older segments.
  [[nodiscard]] const std::set<uint32_t>& get_untracked_replicas() const {
    return untracked_base_indexes_;
  }
  void add_untracked_replica(uint32_t base_index);
  void remove_untracked_replica(uint32_t base_index);
  // The index may have forgotten whole extents of this replica, which makes it untracked.
  void add_rolled_back_replica(uint32_t base_index);
  [[nodiscard]] bool is_replica_rolled_back(uint32_t base_index) const {
    return rolled_back_indexes_.contains(base_index);
  }

 private:
  SegmentTable& segments_;
  bool is_enabled_ = false;
  absl::btree_map<std::pair<BlockAddress, WriteVersion>, uint32_t> slots_;
  std::vector<StoredBlock> new_blocks_;
  std::set<uint32_t> untracked_base_indexes_;
  std::set<uint32_t> rolled_back_indexes_;
};

}  // namespace symblock::pool
