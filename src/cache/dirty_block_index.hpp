// Finds a volume's dirty blocks without visiting those of other volumes or slices that have none.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "block/routing.hpp"

namespace symblock {

// Pairs each volume with the first key of each copy in a shard that has dirty blocks of it.
using DirtyVolumeIndex = absl::btree_set<std::pair<VolumeId, RoutingKey>>;

// The addresses of one copy's dirty blocks. It maintains the copy's entries in the shard's index.
// Each dirty version of a block is added, removed and counted separately, and listed once.
class DirtyBlockIndex {
 public:
  // The first address of 64 aligned blocks, and a bit for each dirty one.
  using GroupMap = absl::btree_map<BlockAddress, uint64_t>;

  DirtyBlockIndex(DirtyVolumeIndex& volume_index, RoutingKey first_key)
      : volume_index_(volume_index), first_key_(first_key) {}

  [[nodiscard]] size_t get_block_count() const { return block_count_; }
  [[nodiscard]] size_t get_data_block_count() const { return data_block_count_; }
  [[nodiscard]] bool has_block(const BlockAddress& address) const;
  [[nodiscard]] std::vector<VolumeId> list_volumes() const;
  // In ascending order, without auxiliary blocks.
  [[nodiscard]] std::vector<BlockAddress> list_data_blocks(VolumeId volume_id) const;
  // Returns the first extent from `first_extent` that has a dirty block. Auxiliary extents come
  // last.
  [[nodiscard]] std::optional<uint64_t> find_extent(VolumeId volume_id,
                                                    uint64_t first_extent) const;

  // Returns false if the block has another dirty version.
  bool add_block(const BlockAddress& address);
  void remove_block(const BlockAddress& address);
  // Moves the blocks whose routing key is at least `first_key` to `target`.
  void move_blocks(RoutingKey first_key, DirtyBlockIndex& target);
  // Returns the former entries, so that the caller can free them in steps.
  GroupMap clear();

 private:
  [[nodiscard]] bool is_only_group_of_volume(GroupMap::const_iterator group) const;

  GroupMap groups_;
  absl::btree_multiset<BlockAddress> extra_versions_;  // One per version after a block's first.
  size_t block_count_ = 0;
  size_t data_block_count_ = 0;  // Without auxiliary blocks.
  DirtyVolumeIndex& volume_index_;
  RoutingKey first_key_;
};

}  // namespace symblock
