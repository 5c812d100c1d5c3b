// A shard's cache region: self-describing block slots, their index, and eviction.
#pragma once

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.hpp"
#include "base/hash.hpp"
#include "base/intrusive_list.hpp"
#include "base/prefetch.hpp"
#include "base/result.hpp"
#include "block/routing.hpp"
#include "block/snapshot_cut.hpp"
#include "cache/entry_tag.hpp"
#include "cache/volume_block_counts.hpp"

namespace symblock {

enum class SlotState : uint8_t {
  kFree = 0,
  kPending = 1,  // Part of an uncommitted record. Not in the index.
  kDirty = 2,
  kClean = 3,  // Evictable, and stored as kFree.
  kCells = 4,  // The data is a page of the cell table.
  // Dirty, and replaced or trimmed by a write that a snapshot of it lacks. No read uses it.
  kPreserved = 5,
};

constexpr bool is_dirty_state(SlotState state) {
  return state == SlotState::kDirty || state == SlotState::kPreserved;
}

// Stored format. The tag is written last.
struct StoredSlot {
  struct Identity {
    BlockAddress address;
    WriteVersion version;

    [[nodiscard]] uint32_t compute_hash() const {
      return (address.volume_id * 0x9e37'79b9'7f4a'7c15 +
              address.block_index * 0xbf58'476d'1ce4'e5b9 + version * 0x94d0'49bb'1331'11eb) >>
             32;
    }
  };

  Identity identity;
  uint32_t checksum;
  SlotState untagged_state;  // Only in a file without tags.
  EntryTag<SlotState> tag;
  // 0.4.0 leaves the rest unchanged, so they may be those of an earlier block.
  uint32_t inverted_checksum;
  uint32_t identity_hash;  // Confirms the correction of two bits.
  uint64_t image_check;    // See cache/image_hashes.hpp.
  uint64_t image_hash;

  [[nodiscard]] bool is_intact() const { return tag.is_valid_for(identity); }
};
static_assert(sizeof(StoredSlot) == 64);

// Names the next slot of a bucket's chain. `check` also covers the bucket, and that slot's address
// and version, so damage to the index cannot hide a block or return another one.
struct SlotLink {
  static constexpr uint32_t kEnd = UINT32_MAX;

  uint32_t slot_index;
  uint32_t check;
};

// In the process's own memory, so requests never depend on a StoredSlot.
struct alignas(64) Slot {
  BlockAddress address;
  WriteVersion version;
  uint32_t checksum;
  SlotState state;
  uint8_t inverted_state;
  uint8_t use_count;  // Reads and overwrites since the block was cached, less its decay.
  bool is_on_probation;
  ListHook list_hook;
  SlotLink next_in_bucket;
  Slot* next_on_probation;

  void set_state(SlotState next_state) {
    state = next_state;
    inverted_state = ~static_cast<uint8_t>(next_state);
  }
  [[nodiscard]] bool is_dirty() const { return is_dirty_state(state); }
  // Only a block that was read from the pool, and so has version 0, may be a snapshot's.
  [[nodiscard]] RoutingKey get_key() const {
    return get_routing_key(version == 0 ? get_base_volume_id(address.volume_id) : address.volume_id,
                           address.block_index);
  }
  [[nodiscard]] bool is_state_intact() const {
    return (static_cast<uint8_t>(state) ^ inverted_state) == UINT8_MAX;
  }
  void record_use() {
    constexpr uint8_t kMaxUseCount = 3;
    if (use_count < kMaxUseCount) ++use_count;
  }
};
static_assert(sizeof(Slot) == 64);

using SlotList = IntrusiveList<Slot, &Slot::list_hook>;

// The slot headers come first in a region, and the blocks last.
std::span<StoredSlot> locate_slots(MutableByteSpan region);

// Names one version of a block, and the slot that has it in a home's cache.
struct ListedBlock {
  BlockAddress address;
  WriteVersion version = 0;
  uint32_t checksum = 0;
  uint32_t slot_index : 31 = 0;
  uint32_t is_preserved : 1 = 0;

  [[nodiscard]] SlotState get_state() const {
    return is_preserved != 0 ? SlotState::kPreserved : SlotState::kDirty;
  }
};
static_assert(sizeof(ListedBlock) == 32);

// Copies a block to `output` while another thread may change `region`. Returns false unless the
// slot still has that version, in a dirty state. The caller verifies the checksum.
bool read_dirty_block(MutableByteSpan region, const ListedBlock& block, std::byte* output);

class SlotArena {
 public:
  // Keeps the dirty, preserved, pending and cell slots of `region`. Of two dirty versions of a
  // block, it keeps the higher.
  explicit SlotArena(MutableByteSpan region);

  [[nodiscard]] std::span<Slot> get_slots() { return slots_; }
  [[nodiscard]] MutableByteSpan get_data(const Slot& slot) const {
    return {data_ + static_cast<size_t>(&slot - slots_.data()) * kBlockSize, kBlockSize};
  }
  [[nodiscard]] size_t get_capacity() const { return slots_.size(); }
  // Slots that are neither free nor evictable.
  [[nodiscard]] size_t get_used_count() const {
    return slots_.size() - free_slots_.size() - clean_count_ - dropped_dirty_count_;
  }

  // Returns the committed version of a block, or null. Aborts if the index is damaged.
  Slot* find(const BlockAddress& address) { return get_linked_slot(find_link(address)); }
  // As find, for one version, which may be a preserved one.
  Slot* find_version(const BlockAddress& address, WriteVersion version) {
    return get_linked_slot(
        find_link(address, [version](const Slot& slot) { return slot.version == version; }));
  }
  [[nodiscard]] ListedBlock describe_slot(const Slot& slot) const {
    return {slot.address, slot.version, slot.checksum, static_cast<uint32_t>(&slot - slots_.data()),
            slot.state == SlotState::kPreserved};
  }
  // Returns the slot for which describe_slot has returned `block`, if it still has that as dirty.
  Slot* find_dirty_slot(const ListedBlock& block) {
    Slot& slot = slots_[block.slot_index];
    return slot.is_dirty() && slot.address == block.address && slot.version == block.version
               ? &slot
               : nullptr;
  }
  // Returns the block's dirty and preserved slots, in no particular order.
  boost::container::small_vector<Slot*, 4> list_dirty_versions(const BlockAddress& address);

  // The two steps of find's memory accesses, the second of which waits for the first.
  void prefetch_bucket(const BlockAddress& address) const {
    prefetch_object(&buckets_[get_bucket_index(address)]);
  }
  void prefetch_slot(const BlockAddress& address) const {
    const uint32_t slot_index = buckets_[get_bucket_index(address)].slot_index;
    if (slot_index < slots_.size()) prefetch_object(&slots_[slot_index]);
  }
  // Starts loading what a release of the slot of `address` writes.
  void prefetch_stored_slot(const BlockAddress& address) const {
    const uint32_t slot_index = buckets_[get_bucket_index(address)].slot_index;
    if (slot_index < slots_.size()) prefetch_object(&stored_slots_[slot_index]);
  }
  void prefetch_data(const Slot& slot) const {
    const MutableByteSpan block = get_data(slot);
    prefetch_range(block.data(), block.data() + block.size());
  }
  // Starts loading the slot that the next call of allocate returns.
  void prefetch_free_slot() const {
    if (free_slots_.empty()) return;
    prefetch_object(free_slots_.back());
    prefetch_object(&get_stored_slot(*free_slots_.back()));
    prefetch_data(*free_slots_.back());
  }

  // Returns a slot that is still marked free, evicting a clean one if necessary. Requires
  // get_used_count() < get_capacity().
  Slot& allocate();
  // Gives an allocated slot a state other than kFree and kClean, and stores its header.
  void store_slot(Slot& slot, SlotState state);
  void set_checksum(Slot& slot, uint32_t checksum) {
    get_stored_slot(slot).checksum = slot.checksum = checksum;
    get_stored_slot(slot).inverted_checksum = ~checksum;
  }
  // Makes an allocated or pending slot the committed version of its block, as kDirty or kClean.
  // Frees the previous version, and returns the state that it had, or kFree.
  SlotState publish(Slot& slot, SlotState state);
  // Indexes an allocated slot as kPreserved.
  void publish_preserved(Slot& slot);
  void mark_clean(Slot& slot);
  void release(Slot& slot);

  // Takes over the slots of a dropped copy in constant time. They count as free at once, but stay
  // in the index and in the file until they are released.
  void drop_slots(RoutingKey first_key, RoutingKey last_key, SlotList& slots, size_t dirty_count);
  // Takes back a dirty slot from its dropped range.
  void reclaim_slot(Slot& slot) {
    slot.list_hook.unlink();
    --dropped_dirty_count_;
  }
  [[nodiscard]] bool has_dropped_slots(RoutingKey first_key, RoutingKey last_key) const;
  // Releases up to `max_count` dropped slots of the ranges that overlap the given one.
  void release_dropped_range(RoutingKey first_key, RoutingKey last_key, size_t max_count);
  // Releases the indexed slots of `address` other than `kept`. Its dirty ones must be dropped.
  void release_dropped_versions(const BlockAddress& address, const Slot* kept = nullptr);
  // Releases dropped slots, up to 1/2048 of the capacity and at most 1,024. Call it periodically.
  void release_dropped_batch() {
    release_dropped_slots(std::min<size_t>((slots_.size() / 2048) + 1, 1024));
  }

  // Rewrites the stored header of `slot` if it is damaged. Aborts if `slot` itself is, since the
  // next start rebuilds it from the stored one.
  void verify_header(Slot& slot);
  // Verifies the next headers. Call it periodically.
  void scrub_batch();
  // Corrects the checksum of `slot` if it differs from its block's in one bit, which no one or two
  // flipped bits of a block can cause, unless its second copy confirms it. Returns whether it did.
  bool repair_checksum(Slot& slot);
  // Counts the damage to the region's slot headers, cells, and pending locks and intents.
  [[nodiscard]] DamageCounts& get_damage_counts() { return damage_counts_; }
  // Returns the block of a lock or an intent, and aborts if more than one bit of it is damaged.
  ByteSpan read_control_block(Slot& slot);
  // Corrects a flipped bit in such a block. Returns whether it is now intact.
  bool repair_control_slot(Slot& slot);

 private:
  struct DroppedRange {
    RoutingKey first_key;
    RoutingKey last_key;
    SlotList slots;

    [[nodiscard]] bool has_slots_in(RoutingKey first, RoutingKey last) const {
      return first_key <= last && last_key >= first && !slots.empty();
    }
  };

  // The blocks of an extent get adjacent buckets, so large requests touch few cache lines.
  [[nodiscard]] size_t get_bucket_index(const BlockAddress& address) const {
    const IntegerHash hash;
    const size_t extent_hash =
        hash(hash(address.volume_id) ^ address.block_index / kBlocksPerExtent);
    return (extent_hash + address.block_index % kBlocksPerExtent) & (buckets_.size() - 1);
  }
  [[nodiscard]] SlotLink make_link(size_t bucket_index, size_t slot_index) const {
    uint64_t sum = (bucket_index + 1) * 0x9e3779b97f4a7c15U + slot_index * 0xbf58476d1ce4e5b9U;
    if (slot_index < slots_.size()) {
      const Slot& slot = slots_[slot_index];
      sum += slot.address.volume_id * 0x94d049bb133111ebU +
             slot.address.block_index * 0xc2b2ae3d27d4eb4fU + slot.version * 0x165667b19e3779f9U;
    }
    return {static_cast<uint32_t>(slot_index), static_cast<uint32_t>(sum >> 32)};
  }
  Slot* get_linked_slot(const SlotLink& link) {
    return link.slot_index == SlotLink::kEnd ? nullptr : &slots_[link.slot_index];
  }
  // Returns the link to the committed version of `address`, or the one that ends its chain.
  SlotLink& find_link(const BlockAddress& address) {
    return find_link(address, [](const Slot& slot) { return slot.state != SlotState::kPreserved; });
  }
  // Likewise for the first slot of `address` that satisfies `is_match`.
  SlotLink& find_link(const BlockAddress& address, const std::predicate<Slot&> auto& is_match) {
    const size_t bucket_index = get_bucket_index(address);
    for (SlotLink* link = &buckets_[bucket_index];;) {
      Slot* slot = link->slot_index < slots_.size() ? &slots_[link->slot_index] : nullptr;
      const bool is_process_memory_intact =
          link->check == make_link(bucket_index, link->slot_index).check &&
          (slot == nullptr || slot->is_state_intact());
      SYMBLOCK_CHECK(is_process_memory_intact);
      if (slot == nullptr || (slot->address == address && is_match(*slot))) return *link;
      link = &slot->next_in_bucket;
    }
  }

  [[nodiscard]] StoredSlot& get_stored_slot(const Slot& slot) const {
    return stored_slots_[static_cast<size_t>(&slot - slots_.data())];
  }

  void link_slot(SlotLink& link, Slot& slot);
  void release_dropped_slots(size_t count);
  void release_dropped_slot(Slot& slot);
  void evict_slot();
  void add_to_probation(Slot& slot);

  std::span<StoredSlot> stored_slots_;
  std::vector<Slot> slots_;
  std::byte* data_;
  std::vector<SlotLink> buckets_;  // The index: a power of two of chains.
  std::vector<Slot*> free_slots_;
  size_t clean_count_ = 0;
  std::vector<DroppedRange> dropped_ranges_;
  size_t dropped_dirty_count_ = 0;
  size_t clock_hand_ = 0;
  size_t clock_revolution_count_ = 0;
  size_t scrub_index_ = 0;
  DamageCounts damage_counts_;
  // The slots whose blocks became clean without having been used again, oldest first. A slot keeps
  // its position when its block changes, so that a write never has to unlink it.
  Slot* first_on_probation_ = nullptr;
  Slot* last_on_probation_ = nullptr;
  size_t probation_count_ = 0;
  VolumeBlockCounts volume_counts_;
};

}  // namespace symblock
