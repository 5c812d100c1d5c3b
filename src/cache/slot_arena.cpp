#include "cache/slot_arena.hpp"

#include <algorithm>
#include <atomic>
#include <bit>
#include <utility>

#include "base/huge_pages.hpp"
#include "base/result.hpp"
#include "cache/control_cell.hpp"

namespace symblock {
namespace {

// In slots. Recovery reads the headers in order, and their buckets and chains at random.
constexpr size_t kPrefetchDistance = 16;

template <typename Element>
void resize_on_huge_pages(std::vector<Element>& elements, size_t count) {
  elements.reserve(count);
  advise_huge_pages(elements.data(), elements.capacity() * sizeof(Element));
  elements.resize(count);
}

}  // namespace

std::span<StoredSlot> locate_slots(MutableByteSpan region) {
  return {reinterpret_cast<StoredSlot*>(region.data()),
          region.size() / (sizeof(StoredSlot) + kBlockSize)};
}

// A slot's tag is cleared before the slot is reused, so reading the header last detects a change.
bool read_dirty_block(MutableByteSpan region, const ListedBlock& block, std::byte* output) {
  const std::span<StoredSlot> slots = locate_slots(region);
  if (block.slot_index >= slots.size()) return false;
  prefetch_object(&slots[block.slot_index]);
  store_bytes(output,
              region.last((slots.size() - block.slot_index) * kBlockSize).first(kBlockSize));
  std::atomic_thread_fence(std::memory_order_acquire);
  const StoredSlot& stored = slots[block.slot_index];
  const bool is_dirty = is_dirty_state(stored.tag.get_kind());
  std::atomic_thread_fence(std::memory_order_acquire);
  return is_dirty && stored.identity.address == block.address &&
         stored.identity.version == block.version;
}

SlotArena::SlotArena(MutableByteSpan region)
    : stored_slots_(locate_slots(region)),
      data_(region.last(stored_slots_.size() * kBlockSize).data()) {
  SYMBLOCK_CHECK(stored_slots_.size() <= INT32_MAX);
  resize_on_huge_pages(buckets_, std::bit_ceil(stored_slots_.size()));
  for (size_t index = 0; index < buckets_.size(); ++index) {
    buckets_[index] = make_link(index, SlotLink::kEnd);
  }
  resize_on_huge_pages(slots_, stored_slots_.size());
  free_slots_.reserve(slots_.size());
  for (size_t index = slots_.size(); index-- > 0;) {
    if (index >= 2 * kPrefetchDistance) {
      prefetch_bucket(stored_slots_[index - 2 * kPrefetchDistance].identity.address);
      prefetch_slot(stored_slots_[index - kPrefetchDistance].identity.address);
    }
    Slot& slot = slots_[index];
    StoredSlot& stored = stored_slots_[index];
    stored.tag.initialize();  // check_cache_region refuses a file that needs this.
    repair_entry(stored, damage_counts_);
    slot.address = stored.identity.address;
    slot.version = stored.identity.version;
    slot.checksum = stored.checksum;
    slot.set_state(stored.tag.get_kind());
    if (slot.state == SlotState::kPending || slot.state == SlotState::kCells) continue;
    // A crash inside publish leaves two versions, or a block from the pool as dirty with version 0.
    if (slot.is_dirty() && slot.version != 0 &&
        find_version(slot.address, slot.version) == nullptr) {
      if (slot.state == SlotState::kPreserved) {
        publish_preserved(slot);
        continue;
      }
      const Slot* other = find(slot.address);
      if (other == nullptr || other->version < slot.version) {
        publish(slot, SlotState::kDirty);
        continue;
      }
    }
    slot.set_state(SlotState::kFree);
    stored.tag.clear();
    free_slots_.push_back(&slot);
  }
}

boost::container::small_vector<Slot*, 4> SlotArena::list_dirty_versions(
    const BlockAddress& address) {
  boost::container::small_vector<Slot*, 4> slots;
  find_link(address, [&](Slot& slot) {
    if (slot.is_dirty()) slots.push_back(&slot);
    return false;
  });
  return slots;
}

Slot& SlotArena::allocate() {
  if (free_slots_.empty() && !dropped_ranges_.empty()) release_dropped_slots(1);
  if (free_slots_.empty()) evict_slot();
  Slot& slot = *free_slots_.back();
  free_slots_.pop_back();
  slot.use_count = 0;
  return slot;
}

// Blocks that were used only once go first, so a scan displaces at most 1/32 of the cache. The
// others are evicted by a clock that decays their use counts. journal/destage.md compares policies.
// Blocks of a volume below its fair share bypass probation, and age slowly
// (journal/heavy-volumes.md).
void SlotArena::evict_slot() {
  constexpr size_t kProtectedAgingPeriod = 16;  // In revolutions of the clock.
  constexpr size_t kMaxProtectedCount = 512;    // Bounds the time of one call.
  SYMBLOCK_CHECK(clean_count_ > 0);
  size_t protected_count = 0;
  const auto try_protect = [&](const Slot& slot) {
    return volume_counts_.is_below_fair_share(slot.address.volume_id) &&
           ++protected_count <= kMaxProtectedCount;
  };
  while (probation_count_ > slots_.size() / 32) {
    Slot& slot = *std::exchange(first_on_probation_, first_on_probation_->next_on_probation);
    --probation_count_;
    slot.is_on_probation = false;
    if (slot.state != SlotState::kClean || slot.use_count != 0) continue;
    if (!try_protect(slot)) return release(slot);
    slot.record_use();
  }
  for (;;) {
    Slot& slot = slots_[clock_hand_];
    if (++clock_hand_ == slots_.size()) {
      clock_hand_ = 0;
      ++clock_revolution_count_;
    }
    if (slot.state != SlotState::kClean) continue;
    const bool is_aging_due = (clock_hand_ + clock_revolution_count_) % kProtectedAgingPeriod == 0;
    if (!is_aging_due && try_protect(slot)) continue;
    if (slot.use_count == 0) return release(slot);
    --slot.use_count;
  }
}

void SlotArena::add_to_probation(Slot& slot) {
  if (std::exchange(slot.is_on_probation, true)) return;
  (probation_count_++ == 0 ? first_on_probation_ : last_on_probation_->next_on_probation) = &slot;
  last_on_probation_ = &slot;
}

void SlotArena::store_slot(Slot& slot, SlotState state) {
  const StoredSlot::Identity identity{slot.address, slot.version};
  StoredSlot& stored = get_stored_slot(slot);
  stored.identity = identity;
  stored.identity_hash = identity.compute_hash();
  stored.checksum = slot.checksum;
  // After a start, slot.checksum may be the damaged one of the two.
  if (slot.state == SlotState::kFree) stored.inverted_checksum = ~slot.checksum;
  stored.tag.store(state, identity);
  slot.set_state(state);
}

void SlotArena::verify_header(Slot& slot) {
  StoredSlot& stored = get_stored_slot(slot);
  const bool is_free = slot.state == SlotState::kFree || slot.state == SlotState::kClean;
  if (!stored.is_intact()) [[unlikely]] {
    ++damage_counts_.repaired_count;
    if (is_free) return stored.tag.clear();
    set_checksum(slot, slot.checksum);
    return store_slot(slot, slot.state);
  }
  const bool is_process_memory_intact = is_free ? stored.tag.get_kind() == SlotState::kFree
                                                : stored.tag.get_kind() == slot.state &&
                                                      stored.identity.address == slot.address &&
                                                      stored.identity.version == slot.version;
  SYMBLOCK_CHECK(is_process_memory_intact);
  if (is_free || stored.checksum == slot.checksum) return;
  ++damage_counts_.repaired_count;
  const bool is_stored_correct = compute_checksum(get_data(slot)) == stored.checksum;
  set_checksum(slot, is_stored_correct ? stored.checksum : slot.checksum);
}

void SlotArena::scrub_batch() {
  for (size_t count = std::min<size_t>((slots_.size() / 64) + 1, 256); count > 0; --count) {
    if (++scrub_index_ >= slots_.size()) scrub_index_ = 0;
    verify_header(slots_[scrub_index_]);
  }
}

bool SlotArena::repair_checksum(Slot& slot) {
  // A clean slot has no second copy, and its block can be read from the pool.
  if (slot.state == SlotState::kClean ||
      get_stored_slot(slot).inverted_checksum == ~slot.checksum) {
    return false;
  }
  const uint32_t checksum = compute_checksum(get_data(slot));
  if (!std::has_single_bit(checksum ^ slot.checksum)) return false;
  ++damage_counts_.repaired_count;
  set_checksum(slot, checksum);
  return true;
}

bool SlotArena::repair_control_slot(Slot& slot) {
  uint32_t checksum = slot.checksum;
  if (!repair_control_block(get_data(slot), checksum, damage_counts_)) return false;
  set_checksum(slot, checksum);
  return true;
}

ByteSpan SlotArena::read_control_block(Slot& slot) {
  const bool is_cached_lock_or_intent_intact = repair_control_slot(slot);
  SYMBLOCK_CHECK(is_cached_lock_or_intent_intact);
  return get_data(slot);
}

SlotState SlotArena::publish(Slot& slot, SlotState state) {
  if (slot.state != SlotState::kFree) verify_header(slot);
  // The slot stays dirty until its predecessor is free. Otherwise a crash would drop the clean slot
  // and recover the predecessor.
  store_slot(slot, SlotState::kDirty);
  SlotState previous_state = SlotState::kFree;
  SlotLink& link = find_link(slot.address);
  if (link.slot_index != SlotLink::kEnd) {
    Slot* previous = &slots_[link.slot_index];
    previous_state = previous->state;
    slot.use_count = previous->use_count;
    slot.record_use();
    release(*previous);
  }
  link_slot(link, slot);
  if (state == SlotState::kClean) mark_clean(slot);
  return previous_state;
}

void SlotArena::publish_preserved(Slot& slot) {
  store_slot(slot, SlotState::kPreserved);
  link_slot(find_link(slot.address, [](const Slot&) { return false; }), slot);
}

void SlotArena::link_slot(SlotLink& link, Slot& slot) {
  slot.next_in_bucket =
      std::exchange(link, make_link(get_bucket_index(slot.address), &slot - slots_.data()));
  volume_counts_.add_block(slot.address.volume_id);
}

void SlotArena::mark_clean(Slot& slot) {
  slot.set_state(SlotState::kClean);
  get_stored_slot(slot).tag.clear();
  ++clean_count_;
  if (slot.use_count == 0) add_to_probation(slot);
}

void SlotArena::release(Slot& slot) {
  if (slot.state == SlotState::kClean) --clean_count_;
  if (slot.state == SlotState::kClean || slot.is_dirty()) {
    SlotLink& link = find_link(slot.address, [&](const Slot& other) { return &other == &slot; });
    const bool is_process_memory_intact = link.slot_index == &slot - slots_.data();
    SYMBLOCK_CHECK(is_process_memory_intact);
    link = slot.next_in_bucket;
    volume_counts_.remove_block(slot.address.volume_id);
  }
  slot.list_hook.unlink();
  if (slot.state != SlotState::kClean) get_stored_slot(slot).tag.clear();
  slot.set_state(SlotState::kFree);
  free_slots_.push_back(&slot);
}

void SlotArena::drop_slots(RoutingKey first_key, RoutingKey last_key, SlotList& slots,
                           size_t dirty_count) {
  if (slots.empty()) return;
  dropped_ranges_.push_back({first_key, last_key, std::move(slots)});
  dropped_dirty_count_ += dirty_count;
}

void SlotArena::release_dropped_slot(Slot& slot) {
  if (slot.is_dirty()) --dropped_dirty_count_;
  release(slot);
}

bool SlotArena::has_dropped_slots(RoutingKey first_key, RoutingKey last_key) const {
  return std::ranges::any_of(dropped_ranges_, [&](const DroppedRange& range) {
    return range.has_slots_in(first_key, last_key);
  });
}

void SlotArena::release_dropped_range(RoutingKey first_key, RoutingKey last_key, size_t max_count) {
  for (DroppedRange& range : dropped_ranges_) {
    for (; max_count != 0 && range.has_slots_in(first_key, last_key); --max_count) {
      release_dropped_slot(range.slots.front());
    }
  }
}

void SlotArena::release_dropped_versions(const BlockAddress& address, const Slot* kept) {
  const auto is_released = [kept](const Slot& slot) { return &slot != kept; };
  while (Slot* slot = get_linked_slot(find_link(address, is_released))) release_dropped_slot(*slot);
}

void SlotArena::release_dropped_slots(size_t count) {
  while (count > 0 && !dropped_ranges_.empty()) {
    SlotList& slots = dropped_ranges_.back().slots;
    for (; count > 0 && !slots.empty(); --count) release_dropped_slot(slots.front());
    if (slots.empty()) dropped_ranges_.pop_back();
  }
}

}  // namespace symblock
