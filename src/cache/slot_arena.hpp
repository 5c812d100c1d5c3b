// A shard's cache region: self-describing block slots, their index, and eviction.
#pragma once

#include <atomic>
#include <boost/intrusive/unordered_set.hpp>
#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.hpp"
#include "base/hash.hpp"
#include "base/intrusive_list.hpp"
#include "base/prefetch.hpp"
#include "block/routing.hpp"

namespace symblock {

// The cache outlives a killed process, which stops between two instructions. This keeps the
// compiler from moving a store to the cache across the call.
inline void order_stores() { std::atomic_signal_fence(std::memory_order_seq_cst); }

enum class SlotState : uint8_t {
  kFree = 0,
  kPending = 1,  // Part of an uncommitted record. Not in the index.
  kDirty = 2,
  kClean = 3,  // Evictable, and free after a restart.
  kCells = 4,  // The data is a page of the cell table.
};

struct Slot {
  using IndexHook = boost::intrusive::unordered_set_member_hook<
      boost::intrusive::link_mode<boost::intrusive::normal_link>>;

  // Stored format. The state is written last.
  BlockAddress address;
  WriteVersion version;
  uint32_t checksum;
  SlotState state;

  // Rebuilt at each start.
  uint8_t use_count;  // Reads and overwrites since the block was cached, less its decay.
  bool is_on_probation;
  ListHook list_hook;
  IndexHook index_hook;
  Slot* next_on_probation;

  void record_use() {
    constexpr uint8_t kMaxUseCount = 3;
    if (use_count < kMaxUseCount) ++use_count;
  }
};
static_assert(sizeof(Slot) == 64);

using SlotList = IntrusiveList<Slot, &Slot::list_hook>;

// The slot headers come first in a region, and the blocks last.
std::span<Slot> locate_slots(MutableByteSpan region);

class SlotArena {
 public:
  // Keeps the dirty, pending and cell slots of `region`, and indexes the newest dirty ones.
  explicit SlotArena(MutableByteSpan region);

  [[nodiscard]] std::span<Slot> get_slots() const { return slots_; }
  [[nodiscard]] MutableByteSpan get_data(const Slot& slot) const {
    return {data_ + static_cast<size_t>(&slot - slots_.data()) * kBlockSize, kBlockSize};
  }
  [[nodiscard]] size_t get_capacity() const { return slots_.size(); }
  // Slots that are neither free nor evictable.
  [[nodiscard]] size_t get_used_count() const {
    return slots_.size() - free_slots_.size() - clean_count_ - dropped_dirty_count_;
  }

  // Returns the committed version of a block, or null.
  Slot* find(const BlockAddress& address) {
    const auto entry = index_.find(address);
    return entry == index_.end() ? nullptr : &*entry;
  }

  // The two steps of find's memory accesses, the second of which waits for the first.
  void prefetch_bucket(const BlockAddress& address) const {
    prefetch_object(&buckets_[index_.bucket(address)]);
  }
  void prefetch_slot(const BlockAddress& address) const {
    const size_t bucket = index_.bucket(address);
    if (const auto slot = index_.begin(bucket); slot != index_.end(bucket)) prefetch_object(&*slot);
  }

  // Returns a slot that is still marked free, evicting a clean one if necessary. Requires
  // get_used_count() < get_capacity().
  Slot& allocate();
  // Makes an allocated or pending slot the committed version of its block, as kDirty or kClean.
  // Frees the previous version, and returns the state that it had, or kFree.
  SlotState publish(Slot& slot, SlotState state);
  void mark_clean(Slot& slot);
  void release(Slot& slot);

  // Takes over the slots of a dropped copy in constant time. They count as free at once, but stay
  // in the index and in the file until they are released. Nothing may use their range until then.
  void drop_slots(RoutingKey first_key, RoutingKey last_key, SlotList& slots, size_t dirty_count);
  // Releases the dropped slots of every range that overlaps the given one.
  void release_dropped_range(RoutingKey first_key, RoutingKey last_key) {
    if (!dropped_ranges_.empty()) release_overlapping_ranges(first_key, last_key);
  }
  // Releases dropped slots, up to 1/2048 of the capacity. Call it periodically.
  void release_dropped_batch() { release_dropped_slots((slots_.size() / 2048) + 1); }

 private:
  struct DroppedRange {
    RoutingKey first_key;
    RoutingKey last_key;
    SlotList slots;
  };
  struct AddressOfSlot {
    using type = BlockAddress;  // NOLINT(readability-identifier-naming): named by Boost.
    const BlockAddress& operator()(const Slot& slot) const { return slot.address; }
  };
  struct AddressHash {
    // The blocks of an extent get adjacent buckets, so large requests touch few cache lines.
    size_t operator()(const BlockAddress& address) const {
      const IntegerHash hash;
      return hash(hash(address.volume_id) ^ address.block_index / kBlocksPerExtent) +
             address.block_index % kBlocksPerExtent;
    }
  };
  using Index = boost::intrusive::unordered_set<
      Slot, boost::intrusive::member_hook<Slot, Slot::IndexHook, &Slot::index_hook>,
      boost::intrusive::key_of_value<AddressOfSlot>, boost::intrusive::hash<AddressHash>,
      boost::intrusive::power_2_buckets<true>, boost::intrusive::constant_time_size<false>>;

  void release_overlapping_ranges(RoutingKey first_key, RoutingKey last_key);
  void release_dropped_slots(size_t count);
  void release_dropped_slot(Slot& slot);
  void evict_slot();
  void add_to_probation(Slot& slot);

  std::span<Slot> slots_;
  std::byte* data_;
  std::vector<Index::bucket_type> buckets_;
  Index index_;
  std::vector<Slot*> free_slots_;
  size_t clean_count_ = 0;
  std::vector<DroppedRange> dropped_ranges_;
  size_t dropped_dirty_count_ = 0;
  size_t clock_hand_ = 0;
  // The slots whose blocks became clean without having been used again, oldest first. A slot keeps
  // its position when its block changes, so that a write never has to unlink it.
  Slot* first_on_probation_ = nullptr;
  Slot* last_on_probation_ = nullptr;
  size_t probation_count_ = 0;
};

}  // namespace symblock
