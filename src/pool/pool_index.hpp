// The durable state of a pool shard, in memory. Commits and replay apply the same operations to it.
#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "block/completion_table.hpp"
#include "map/cluster_map.hpp"
#include "map/shutdown_markers.hpp"
#include "pool/disk_access.hpp"
#include "pool/extent.hpp"
#include "pool/segment_table.hpp"
#include "shard/stored_block_counts.hpp"

namespace symblock::pool {

// Ordered by block first, so that auxiliary extents come last.
struct ExtentKey {
  uint64_t first_block = 0;
  VolumeId volume_id = 0;

  [[nodiscard]] BlockAddress get_address(uint32_t index) const {
    return {volume_id, first_block + index};
  }
  friend auto operator<=>(const ExtentKey&, const ExtentKey&) = default;
};

constexpr ExtentKey get_extent_key(const BlockAddress& address) {
  return {address.block_index - address.block_index % kBlocksPerExtent, address.volume_id};
}

// What a shard stores of one base slice.
struct Replica {
  StoredReplicaState state;
  StoredReplicaState pending_state;  // With the operations that are not durable yet.
  absl::btree_map<ExtentKey, Extent> extents;
  ShutdownMarkers markers;
  uint64_t digest = 0;
  // While not 0, a task relies on the tombstones, which are therefore not collected.
  uint32_t pin_count = 0;
  WriteVersion min_tombstone_version = UINT64_MAX;  // A lower bound.
  uint64_t swept_volume_count = 0;                  // The deleted volumes that it no longer has.

  [[nodiscard]] const Extent* find_extent(const ExtentKey& key) const;
  [[nodiscard]] BlockEntry get_entry(const BlockAddress& address) const;
};

// Appends the blocks with data among [first_index, end_index) of `extent` to `blocks`.
void list_stored_blocks(uint32_t base_index, const ExtentKey& key, const Extent& extent,
                        std::vector<StoredBlock>& blocks, uint32_t first_index = 0,
                        uint32_t end_index = kBlocksPerExtent);

class PoolIndex : private CompletionTable::Storage {
 public:
  explicit PoolIndex(SegmentTable& segments) : segments_(segments), completions_(*this) {}

  // References stay valid for the life of the index.
  Replica& get_replica(uint32_t base_index) { return replicas_[base_index]; }
  std::map<uint32_t, Replica>& get_replicas() { return replicas_; }
  [[nodiscard]] const CompletionTable& get_completions() const { return completions_; }
  // Whether the index maps the block's address to its version and its slot.
  [[nodiscard]] bool is_current(const StoredBlock& block) const;

  // Returns false if the operation is malformed.
  bool apply_operation(const LogOperation& operation, ByteSpan payload);
  void discard_pending_states();

  // From here on, deleted volumes and closed sessions of `map` are dropped.
  void set_map(MapPointer map);
  // Removes the extents of deleted volumes and, if allowed, the tombstones at or below the floor.
  // Returns the number of extents that it visited.
  size_t sweep_replica(Replica& replica, bool can_collect_tombstones);
  // Returns the digest that the replica will have once those tombstones are collected.
  [[nodiscard]] uint64_t compute_swept_digest(const Replica& replica) const;

  [[nodiscard]] uint64_t get_completion_count() const { return completion_count_; }
  // Since the caller last cleared them. Auxiliary blocks do not count.
  BlockCountChanges& get_block_count_changes() { return block_count_changes_; }
  [[nodiscard]] uint64_t get_marker_count() const { return marker_count_; }
  // The size of the operations that would rebuild the index.
  [[nodiscard]] uint64_t get_checkpoint_size() const;

 private:
  using Handle = CompletionTable::Handle;

  Handle store_watermark(Handle previous, const RecordHeader& header) override;
  Handle store_completion(const RecordHeader& header) override;
  void release(Handle handle) override;

  bool apply_block_operation(const LogOperation& operation);
  bool restore_extent(const LogOperation& operation, ByteSpan payload);
  bool apply_state(const LogOperation& operation, ByteSpan payload);
  void erase_markers(Replica& replica);
  // Calls `edit(Extent&)`, keeps the totals current, and removes the extent if it is then empty.
  void edit_extent(Replica& replica, const ExtentKey& key, auto&& edit);
  // Replaces each entry by `get_entry(index, entry)`.
  void transform_entries(Replica& replica, const ExtentKey& key, auto&& get_entry);
  void replace_slot(BlockEntry previous, BlockEntry next);
  void erase_extent(Replica& replica, const ExtentKey& key);
  [[nodiscard]] bool is_volume_deleted(VolumeId id) const;
  [[nodiscard]] bool is_session_closed(SessionId id) const;

  SegmentTable& segments_;
  MapPointer map_;
  uint64_t deleted_volume_count_ = 0;
  std::map<uint32_t, Replica> replicas_;
  CompletionTable completions_;
  uint64_t completion_count_ = 0;  // Including watermarks.
  uint64_t marker_count_ = 0;
  uint64_t extent_checkpoint_size_ = 0;
  BlockCountChanges block_count_changes_;
};

}  // namespace symblock::pool
