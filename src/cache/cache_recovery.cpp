// Rebuilds a shard's slices from the slots and cells that a killed process left behind.
#include <algorithm>
#include <map>

#include "base/test_hooks.hpp"
#include "cache/cached_slice.hpp"

namespace symblock {

class CacheRecovery {
 public:
  explicit CacheRecovery(ShardCache& cache) : cache_(cache) {}

  std::vector<std::unique_ptr<CachedSlice>> recover() {
    recover_ranges();
    recover_slots();
    recover_control_cells();
    recover_completions();
    recover_logs();
    for (auto& [version, slots] : pending_slots_) {
      record_probe("cache.incomplete_record_dropped");
      for (Slot* slot : slots) cache_.arena.release(*slot);
    }
    return std::move(slices_);
  }

 private:
  void recover_ranges() {
    for (const CellTable::Handle handle : cache_.cells.list_cells(CellKind::kSlice)) {
      const SliceCell& cell = cache_.cells.get_cell(handle).slice;
      if (cell.shared_version == 0 || cell.first_key > cell.last_key) {
        cache_.cells.release(handle);
      } else {
        slices_.emplace_back(new CachedSlice(cache_, handle));
      }
    }
    std::ranges::stable_sort(slices_, {}, &CachedSlice::get_first_key);
    // A crash inside a split or a merge leaves two ranges that overlap.
    for (size_t index = 1; index < slices_.size(); ++index) {
      CachedSlice& previous = *slices_[index - 1];
      previous.store_range_field(
          &SliceCell::last_key,
          std::min(previous.get_last_key(), slices_[index]->get_first_key() - 1));
    }
  }

  [[nodiscard]] std::optional<size_t> find_slice_index(RoutingKey key) const {
    const auto entry = std::ranges::lower_bound(slices_, key, {}, &CachedSlice::get_last_key);
    if (entry == slices_.end() || (*entry)->get_first_key() > key) return std::nullopt;
    return entry - slices_.begin();
  }

  [[nodiscard]] CachedSlice* find_slice(VolumeId volume_id, uint64_t block_index) const {
    const std::optional<size_t> index = find_slice_index(get_routing_key(volume_id, block_index));
    return index ? slices_[*index].get() : nullptr;
  }

  // Slots are in no order, so filling each slice's index at once saves a cache miss per tree level.
  void recover_slots() {
    std::vector<std::vector<BlockAddress>> dirty_blocks(slices_.size());
    for (Slot& slot : cache_.arena.get_slots()) {
      if (!slot.is_dirty() && slot.state != SlotState::kPending) continue;
      const std::optional<size_t> index = find_slice_index(slot.get_key());
      if (!index) {
        cache_.arena.release(slot);
      } else if (slot.state == SlotState::kPending) {
        pending_slots_[{slices_[*index]->get_first_key(), slot.version}].push_back(&slot);
      } else {
        slices_[*index]->dirty_.push_back(slot);
        dirty_blocks[*index].push_back(slot.address);
      }
    }
    for (size_t index = 0; index < slices_.size(); ++index) {
      std::ranges::sort(dirty_blocks[index]);
      for (const BlockAddress& address : std::exchange(dirty_blocks[index], {})) {
        slices_[index]->dirty_index_.add_block(address);
      }
    }
  }

  void recover_control_cells() {
    for (const CellTable::Handle handle : cache_.cells.list_cells(CellKind::kControl)) {
      const BlockAddress address = cache_.cells.get_cell(handle).control.address;
      if (CachedSlice* slice = find_slice(address.volume_id, address.block_index)) {
        slice->add_control_cell(handle);
      } else {
        cache_.cells.release(handle);
      }
    }
  }

  // The table stores each fact again before the old cell is freed, so a second crash loses none.
  void recover_completions() {
    auto handles = cache_.cells.list_cells(CellKind::kWatermark);
    std::ranges::copy(cache_.cells.list_cells(CellKind::kCompletion), std::back_inserter(handles));
    for (const CellTable::Handle handle : handles) {
      const RecordHeader header = cache_.cells.get_cell(handle).record;
      cache_.completions.add(header);
      cache_.cells.release(handle);
    }
  }

  void recover_logs() {
    auto handles = cache_.cells.list_cells(CellKind::kLogRecord);
    std::ranges::stable_sort(handles, {}, [&](CellTable::Handle handle) {
      return cache_.cells.get_cell(handle).record.version;
    });
    for (const CellTable::Handle handle : handles) {
      const RecordHeader header = cache_.cells.get_cell(handle).record;
      CachedSlice* slice = find_slice(header.volume_id, header.first_block);
      if (slice == nullptr || (header.block_count == 0 && header.request_id == 0)) {
        cache_.cells.release(handle);
      } else {
        recover_record(*slice, header, handle);
      }
    }
  }

  void recover_record(CachedSlice& slice, const RecordHeader& header, CellTable::Handle handle) {
    std::vector<Slot*>& candidates = pending_slots_[{slice.get_first_key(), header.version}];
    std::vector<Slot*> slots;
    for (uint32_t index = 0; index < header.get_data_block_count(); ++index) {
      const BlockAddress address{header.volume_id, header.first_block + index};
      const auto slot = std::ranges::find(candidates, address, &Slot::address);
      if (slot == candidates.end()) continue;
      slots.push_back(*slot);
      candidates.erase(slot);
    }
    if (candidates.empty()) pending_slots_.erase({slice.get_first_key(), header.version});
    LogRecord& record = cache_.records.acquire();
    for (Slot* slot : slots) record.slots.push_back(*slot);
    slice.link_record(record, header, handle);
    // Only a commit takes slots from a record that still has its cell. It has first preserved the
    // blocks that snapshots need.
    if (slots.size() < header.get_data_block_count()) slice.commit_record(record, false);
  }

  ShardCache& cache_;
  std::vector<std::unique_ptr<CachedSlice>> slices_;
  // By the slice's first key and the record's version.
  std::map<std::pair<RoutingKey, WriteVersion>, std::vector<Slot*>> pending_slots_;
};

std::vector<std::unique_ptr<CachedSlice>> CachedSlice::recover_slices(ShardCache& cache) {
  return CacheRecovery(cache).recover();
}

}  // namespace symblock
