// The durable state of a pool shard. Commits and replay apply the same operations to it.
#pragma once

#include <map>

#include "block/completion_table.hpp"
#include "map/cluster_map.hpp"
#include "map/retained_sessions.hpp"
#include "map/shutdown_markers.hpp"
#include "pool/disk_access.hpp"
#include "pool/extent_cache.hpp"

namespace symblock::pool {

constexpr ExtentId get_extent_id(const StoredBlock& block) {
  return {block.base_index, get_extent_key(block.address)};
}

// Returns what the slot header of one copy of `page` has.
constexpr StoredBlock get_page_block(const PageLocation& page, size_t copy_index) {
  return {.version = kPageVersionFlag | page.checksum, .slot = page.slots[copy_index]};
}

// What a shard stores of one base slice.
struct Replica {
  StoredReplicaState state;
  StoredReplicaState pending_state;            // With the operations that are not durable yet.
  std::unique_ptr<ExtentDirectory> directory;  // A reset replaces it.
  ShutdownMarkers markers;
  // While not 0, a task relies on the tombstones, which are therefore not collected.
  uint32_t pin_count = 0;
  uint64_t swept_volume_count = 0;  // The deleted volumes that it no longer has.
  MapVersion pruned_version = 0;    // PoolIndex::get_prune_version at its last complete pruning.

  // The keys are always complete. The summaries are exact after IndexSweeper::update_directory.
  [[nodiscard]] const ExtentDirectory::Entries& get_extents() const { return directory->entries; }
  // These require that the extent is absent or that PageLoader has made it resident.
  [[nodiscard]] const CachedExtent* find_resident_extent(const ExtentKey& key) const;
  // Returns the block's lowest entry from `min_version` on, which may be absent.
  [[nodiscard]] BlockEntry find_version(const BlockAddress& address,
                                        WriteVersion min_version) const;
  // PageLoader::load_newest_entries is enough for these two.
  [[nodiscard]] const Extent* find_extent(const ExtentKey& key) const;
  [[nodiscard]] BlockEntry get_entry(const BlockAddress& address) const;
};

// Appends the blocks with data among [first_index, end_index) of `extent` to `blocks`.
void list_stored_blocks(uint32_t base_index, const ExtentKey& key, const Extent& extent,
                        std::vector<StoredBlock>& blocks, uint32_t first_index = 0,
                        uint32_t end_index = kBlocksPerExtent);

// Likewise for the history of the extent `id`.
void list_history_blocks(const ExtentId& id, HistoryEntries entries,
                         std::vector<StoredBlock>& blocks);

class PoolIndex : private CompletionTable::Storage {
 public:
  PoolIndex(SegmentTable& segments, const PoolOptions& options)
      : segments_(segments), cache_(segments, options), completions_(*this) {}

  ExtentCache& get_cache() { return cache_; }
  [[nodiscard]] const ExtentCache& get_cache() const { return cache_; }
  [[nodiscard]] uint64_t get_slot_count() const { return segments_.get_slot_count(); }
  [[nodiscard]] uint64_t get_block_count() const { return cache_.get_totals().block_count; }
  // References stay valid for the life of the index.
  Replica& get_replica(uint32_t base_index);
  std::map<uint32_t, Replica>& get_replicas() { return replicas_; }
  auto& get_discarded_directories() { return discarded_directories_; }
  [[nodiscard]] const CompletionTable& get_completions() const { return completions_; }
  [[nodiscard]] const DirectoryEntry* find_entry(const ExtentId& id) const;
  // Also true if the extent is absent.
  [[nodiscard]] bool is_resident(const ExtentId& id) const;
  [[nodiscard]] SnapshotCuts get_cuts(const BlockAddress& address) const {
    return cache_.get_cuts(get_extent_key(address));
  }
  // These three require is_resident.
  // Whether the index has the block's version in its slot, as the newest entry or in the history.
  [[nodiscard]] bool is_current(const StoredBlock& block) const;
  // Whether it has a higher version, beside which no snapshot needs that one.
  [[nodiscard]] bool is_superseded(const StoredBlock& block) const;
  [[nodiscard]] bool has_or_supersedes(const StoredBlock& block) const;
  // Whether a catch-up may add that version to the index again. Also true unless is_resident.
  [[nodiscard]] bool may_restore(const StoredBlock& block) const;

  // Applies an operation of the group `sequence`. Returns false if it is malformed.
  bool apply_operation(uint64_t sequence, const LogOperation& operation, ByteSpan payload);
  // For a comparison of the resident extent, after which the replicas' digests should be equal.
  void prune_compared_history(const ExtentId& id);
  void end_replay();
  void discard_pending_states();

  // From here on, deleted volumes and closed sessions of `map` are dropped.
  void set_map(MapPointer map);
  // Each volume counts once when it is erased, and again when it has no clones either.
  [[nodiscard]] uint64_t get_deleted_volume_count() const { return deleted_volume_count_; }
  // The highest Volume::prune_version, and that of one volume.
  [[nodiscard]] MapVersion get_prune_version() const { return prune_version_; }
  [[nodiscard]] MapVersion get_prune_version(VolumeId id) const;
  // The data blocks of an erased volume remain while it has clones.
  [[nodiscard]] bool is_volume_deleted(const BlockAddress& address) const;
  [[nodiscard]] bool is_obsolete(const CachedExtent& extent) const {
    return extent.directory->is_discarded || is_volume_deleted(extent.key.get_address(0));
  }
  // Returns the digest that the replica will have once the tombstones up to its floor are
  // collected. Requires IndexSweeper::update_directory with `loads_tombstones`.
  [[nodiscard]] uint64_t compute_swept_digest(const Replica& replica) const;

  [[nodiscard]] uint64_t get_completion_count() const { return completion_count_; }
  [[nodiscard]] uint64_t get_marker_count() const { return marker_count_; }
  // The size of the operations of a checkpoint, without its pages.
  [[nodiscard]] uint64_t get_checkpoint_size() const;

 private:
  using Handle = CompletionTable::Handle;

  Handle store_watermark(Handle previous, const RecordHeader& header) override;
  Handle store_completion(const RecordHeader& header) override;
  void release(Handle handle) override;

  bool apply_block_operation(uint64_t sequence, const LogOperation& operation);
  bool apply_pages(const LogOperation& operation, ByteSpan payload);
  bool store_delta(const LogOperation& operation, ByteSpan payload);
  bool restore_delta(uint32_t base_index, const ExtentKey& key, ByteSpan delta);
  bool apply_inline_extent(const LogOperation& operation, ByteSpan payload);
  bool restore_extent(const LogOperation& operation, ByteSpan payload);
  bool apply_state(const LogOperation& operation, ByteSpan payload);
  void erase_markers(Replica& replica);
  // Calls `edit(CachedExtent&)` while the extent of `address` is pinned.
  void edit_extent(uint32_t base_index, const BlockAddress& address, auto&& edit);
  [[nodiscard]] bool is_session_expired(SessionId id) const;

  SegmentTable& segments_;
  ExtentCache cache_;
  MapPointer map_;
  RetainedSessions retained_sessions_;
  uint64_t deleted_volume_count_ = 0;
  MapVersion prune_version_ = 0;
  std::map<uint32_t, Replica> replicas_;
  std::list<std::unique_ptr<ExtentDirectory>> discarded_directories_;
  CompletionTable completions_;
  uint64_t completion_count_ = 0;  // Including watermarks.
  uint64_t marker_count_ = 0;
};

}  // namespace symblock::pool
