#include "cache/cached_slice.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "base/checksum.hpp"
#include "base/non_temporal_copy.hpp"
#include "base/test_hooks.hpp"

namespace symblock {
namespace {

// A mirror does not read the blocks that it appends (journal/direct-transfers.md).
constexpr uint32_t kMinNonTemporalBlockCount = 4;

RoutingKey get_key(const Slot& slot) { return slot.get_key(); }

RoutingKey get_key(const LogRecord& record) {
  return get_routing_key(record.header.volume_id, record.header.first_block);
}

// Moves the elements at or after `key` to `target`, in order.
template <typename List>
void move_from_key(List& source, List& target, RoutingKey key) {
  source.remove_and_dispose_if([&](const auto& element) { return get_key(element) >= key; },
                               [&](auto* element) { target.push_back(*element); });
}

std::byte* encode_block(std::byte* output, const BlockAddress& address, WriteVersion version,
                        uint32_t checksum, ByteSpan block, uint32_t flags = 0) {
  output = store_value(output, RecordHeader{.version = version,
                                            .volume_id = address.volume_id,
                                            .first_block = address.block_index,
                                            .block_count = 1,
                                            .flags = flags});
  return store_bytes(store_value(output, checksum), block);
}

size_t count_volume_blocks(const RecordHeader& header) {
  return is_auxiliary_block(header.first_block) ? 0 : header.get_data_block_count();
}

}  // namespace

CachedSlice::CachedSlice(ShardCache& cache, RoutingKey first_key, RoutingKey last_key)
    : CachedSlice(cache, cache.cells.store_slice({first_key, last_key, 0})) {
  has_dropped_slots_ = cache.arena.has_dropped_slots(first_key, last_key);
}

CachedSlice::CachedSlice(ShardCache& cache, CellTable::Handle handle)
    : cache_(cache),
      cell_(&cache.cells.get_cell(handle)),
      range_(cell_->slice),
      last_version_(range_.shared_version),
      dirty_index_(cache.dirty_volumes, range_.first_key),
      handle_(handle) {}

void CachedSlice::store_range_field(uint64_t SliceCell::* field, uint64_t value) {
  range_.*field = value;
  cell_->tag.update_field(CellKind::kSlice, range_, cell_->slice.*field, value);
}

Slot& CachedSlice::allocate_slot(const BlockAddress& address, WriteVersion version) {
  Slot& slot = cache_.arena.allocate();
  slot.address = address;
  slot.version = version;
  return slot;
}

void CachedSlice::link_record(LogRecord& record, const RecordHeader& header,
                              CellTable::Handle cell) {
  record.header = header;
  record.cell = cell;
  record.may_withdraw = false;
  record.state = {};
  log_.push_back(record);
  logged_block_count_ += count_volume_blocks(header);
  last_version_ = std::max(last_version_, header.version);
  if (header.request_id != 0) ++cache_.logged_requests[{header.session_id, header.request_id}];
}

LogRecord& CachedSlice::append(const RecordView& record) {
  return append(record.header, [&](uint32_t index, MutableByteSpan block) {
    if (record.header.block_count >= kMinNonTemporalBlockCount) {
      store_non_temporal(block.data(), record.get_block(index));
    } else {
      store_bytes(block.data(), record.get_block(index));
    }
    return record.get_checksum(index);
  });
}

void CachedSlice::raise_shared_version(WriteVersion version) {
  if (range_.shared_version == 0 && version != 0) release_dropped_slots();
  if (version > range_.shared_version) store_range_field(&SliceCell::shared_version, version);
  last_version_ = std::max(last_version_, version);
}

void CachedSlice::prefetch_record() const {
  prefetch_object(&log_.front());
  prefetch_object(cell_);
  if (!dirty_.empty()) prefetch_object(&dirty_.back());
}

void CachedSlice::prefetch_record_parts() const {
  const LogRecord& record = log_.front();
  if (!record.slots.empty()) prefetch_object(&record.slots.front());
  cache_.prefetch_request(record.header.session_id, record.header.request_id);
  prefetch_object(&cache_.cells.get_cell(record.cell));
  cache_.arena.prefetch_bucket({record.header.volume_id, record.header.first_block});
}

void CachedSlice::prefetch_replaced_slot() const {
  const RecordHeader& header = log_.front().header;
  cache_.arena.prefetch_slot({header.volume_id, header.first_block});
  cache_.arena.prefetch_stored_slot({header.volume_id, header.first_block});
  cache_.completions.prefetch_replaced_facts(
      header.session_id, header.request_id,
      [this](CellTable::Handle handle) { prefetch_object(&cache_.cells.get_cell(handle)); });
}

void CachedSlice::commit_record(LogRecord& record, bool is_in_pool) {
  for (uint32_t index = 0; has_dropped_slots_ && index < record.header.block_count; ++index) {
    release_dropped_versions({record.header.volume_id, record.header.first_block + index});
  }
  if (const SnapshotCuts cuts = cache_.get_cuts(record.header.volume_id); !cuts.empty()) {
    preserve_replaced_blocks(record.header, cuts);
  }
  if (record.header.is_deletion()) delete_blocks(record.header);
  record.slots.clear_and_dispose([&](Slot* slot) { publish_slot(*slot, is_in_pool); });
  cache_.completions.add(record.header);
  release_record(record);
}

// This precedes every other store of the commit, so a recovery can complete that without a map.
void CachedSlice::preserve_replaced_blocks(const RecordHeader& header, SnapshotCuts cuts) {
  if (is_auxiliary_block(header.first_block) ||
      !is_rule_enabled(header.is_deletion() ? "preserve_at_trim" : "preserve_dirty_block")) {
    return;
  }
  for (uint32_t index = 0; index < header.block_count; ++index) {
    Slot* slot = cache_.arena.find({header.volume_id, header.first_block + index});
    if (slot == nullptr || slot->state != SlotState::kDirty ||
        !is_retained(slot->version, header.version, cuts)) {
      continue;
    }
    record_probe("cache.block_preserved");
    cache_.arena.verify_header(*slot);
    cache_.arena.store_slot(*slot, SlotState::kPreserved);
  }
}

bool CachedSlice::is_obsolete(const Slot& slot) const {
  if (slot.state != SlotState::kPreserved) return false;
  const SnapshotCuts cuts = cache_.get_cuts(slot.address.volume_id);
  const auto is_replacement = [&](const Slot* other) {
    return other->version > slot.version && !is_retained(slot.version, other->version, cuts);
  };
  return !is_in_any_snapshot(slot.version, cuts) ||
         std::ranges::any_of(cache_.arena.list_dirty_versions(slot.address), is_replacement);
}

void CachedSlice::release_dirty_slot(Slot& slot) {
  dirty_index_.remove_block(slot.address);
  cache_.arena.release(slot);
}

void CachedSlice::publish_slot(Slot& slot, bool is_clean) {
  if (is_control_block(slot.address.block_index)) {
    add_control_cell(cache_.cells.store_control(
        make_control_cell(slot.address, slot.version, cache_.arena.read_control_block(slot))));
    cache_.arena.release(slot);
    return;
  }
  const SlotState state = is_clean ? SlotState::kClean : SlotState::kDirty;
  const bool was_dirty = cache_.arena.publish(slot, state) == SlotState::kDirty;
  if (is_clean) {
    if (was_dirty) dirty_index_.remove_block(slot.address);
    keep_clean_slot(slot);
    return;
  }
  if (!was_dirty) dirty_index_.add_block(slot.address);
  insert_dirty_slot(slot);
}

// A slice copy arrives newest first, and after a merge the two logs commit slightly out of order.
void CachedSlice::insert_dirty_slot(Slot& slot) {
  auto position = dirty_.end();
  if (!dirty_.empty() && dirty_.back().version > slot.version) {
    // The search starts at the nearest of the last insertion and the two ends.
    const auto get_distance = [&](const Slot& other) {
      return std::max(other.version, slot.version) - std::min(other.version, slot.version);
    };
    Slot* start = get_distance(dirty_.front()) <= get_distance(dirty_.back()) ? &dirty_.front()
                                                                              : &dirty_.back();
    if (Slot* hint = find_dirty_slot(last_inserted_address_);
        hint != nullptr && hint != &slot && get_distance(*hint) < get_distance(*start)) {
      start = hint;
    }
    position = dirty_.iterator_to(*start);
    while (position->version < slot.version) ++position;
    while (position != dirty_.begin() && std::prev(position)->version > slot.version) --position;
    last_inserted_address_ = slot.address;
  }
  dirty_.insert(position, slot);
}

Slot* CachedSlice::find_dirty_slot(const BlockAddress& address) const {
  if (may_have_dropped_versions(address)) return nullptr;
  Slot* slot = cache_.arena.find(address);
  return slot != nullptr && slot->state == SlotState::kDirty && is_in_range(address) ? slot
                                                                                     : nullptr;
}

void CachedSlice::add_control_cell(CellTable::Handle handle) {
  ControlEntry added{handle, cache_.cells.get_cell(handle).control};
  const auto [entry, is_new] = control_cells_.emplace(added.value.address, added);
  if (is_new) return;
  if (entry->second.value.version < added.value.version) std::swap(entry->second, added);
  cache_.cells.release(added.handle);
}

std::vector<ControlCell> CachedSlice::list_control_cells() const {
  std::vector<ControlCell> cells;
  cells.reserve(control_cells_.size());
  for (const auto& [address, entry] : control_cells_) cells.push_back(entry.value);
  return cells;
}

std::optional<WriteVersion> CachedSlice::find_version(const BlockAddress& address) const {
  if (const Slot* slot = cache_.arena.find(address)) return slot->version;
  const auto entry = control_cells_.find(address);
  if (entry == control_cells_.end()) return std::nullopt;
  return entry->second.value.version;
}

Slot* CachedSlice::find_slot(const BlockAddress& address, WriteVersion version) {
  if (Slot* slot = cache_.arena.find_version(address, version)) return slot;
  for (LogRecord& record : log_) {
    if (record.header.version != version) continue;
    for (Slot& slot : record.slots) {
      if (slot.address == address) return &slot;
    }
  }
  return nullptr;
}

void CachedSlice::delete_blocks(const RecordHeader& header) {
  for (uint32_t index = 0; index < header.block_count; ++index) {
    const BlockAddress address{header.volume_id, header.first_block + index};
    if (is_auxiliary_block(address.block_index) && find_version(address) > header.version &&
        is_rule_enabled("delete_only_older_blocks")) {
      continue;
    }
    if (const auto entry = control_cells_.extract(address))
      cache_.cells.release(entry.mapped().handle);
    Slot* slot = cache_.arena.find(address);
    if (slot == nullptr) continue;
    if (slot->state == SlotState::kDirty) dirty_index_.remove_block(address);
    cache_.arena.release(*slot);
  }
}

void CachedSlice::release_record(LogRecord& record) {
  cache_.cells.release(record.cell);
  record.slots.clear_and_dispose([&](Slot* slot) { cache_.arena.release(*slot); });
  if (record.header.request_id != 0) {
    auto entry = cache_.logged_requests.find({record.header.session_id, record.header.request_id});
    if (--entry.value() == 0) cache_.logged_requests.erase(entry->first);
  }
  logged_block_count_ -= count_volume_blocks(record.header);
  record.hook.unlink();
  cache_.records.release(record);
}

void CachedSlice::truncate_log(WriteVersion last_version) {
  while (!log_.empty() && log_.back().header.version > last_version) release_record(log_.back());
  last_version_ = std::min(last_version_, last_version);
}

void CachedSlice::add_committed(const RecordView& record) {
  const RecordHeader& header = record.header;
  for (uint32_t index = 0; index < header.get_data_block_count(); ++index) {
    Slot& slot = cache_.arena.allocate();
    store_bytes(cache_.arena.get_data(slot).data(), record.get_block(index));
    const BlockAddress address{header.volume_id, header.first_block + index};
    add_committed_slot(slot, {address, header.version, record.get_checksum(index), 0,
                              (header.flags & kRecordIsPreserved) != 0});
  }
  cache_.completions.add(header);
}

// The same version is replaced, because keep_listed_blocks may have kept it damaged.
void CachedSlice::add_committed_slot(Slot& slot, const ListedBlock& block) {
  release_dropped_versions(block.address);
  const bool is_preserved = block.is_preserved != 0 &&
                            !is_auxiliary_block(block.address.block_index) &&
                            is_rule_enabled("copy_preserved_state");
  if (!is_preserved && find_version(block.address) > block.version) {
    return cache_.arena.release(slot);
  }
  Slot* previous = cache_.arena.find_version(block.address, block.version);
  slot.address = block.address;
  slot.version = block.version;
  slot.checksum = block.checksum;
  if (is_preserved) {
    cache_.arena.publish_preserved(slot);
    dirty_index_.add_block(slot.address);
    insert_dirty_slot(slot);
  } else {
    publish_slot(slot, false);
  }
  if (previous != nullptr && previous->is_dirty()) release_dirty_slot(*previous);
}

std::vector<ListedBlock> CachedSlice::list_blocks() const {
  std::vector<ListedBlock> blocks;
  blocks.reserve(control_cells_.size() + get_dirty_count());
  for (const auto& [address, entry] : control_cells_) {
    blocks.push_back({address, entry.value.version});
  }
  for (const Slot& slot : dirty_) blocks.push_back(cache_.arena.describe_slot(slot));
  return blocks;
}

// Dropping a slot changes nothing in the file until it is released.
void CachedSlice::keep_listed_blocks(std::span<const ListedBlock> blocks) {
  if (is_rule_enabled("resync.drop_clean_blocks")) dirty_.splice(dirty_.end(), clean_);
  drop_slots();
  auto unlisted_cells = std::exchange(control_cells_, {});
  std::vector<std::pair<Slot*, SlotState>> changed_states;
  for (const ListedBlock& block : blocks) {
    if (const auto cell = unlisted_cells.find(block.address);
        cell != unlisted_cells.end() && cell->second.value.version == block.version) {
      control_cells_.insert(unlisted_cells.extract(cell));
    }
    if (Slot* slot = reclaim_listed_slot(block);
        slot != nullptr && slot->state != block.get_state()) {
      changed_states.emplace_back(slot, block.get_state());
    }
  }
  if (!is_rule_enabled("resync.drop_control_blocks")) control_cells_.merge(unlisted_cells);
  for (const auto& [address, entry] : unlisted_cells) cache_.cells.release(entry.handle);
  release_dropped_slots();
  if (!is_rule_enabled("resync.adopt_listed_state")) return;
  // At no time may a block have two slots that are not preserved.
  std::ranges::stable_partition(
      changed_states, [](const auto& change) { return change.second == SlotState::kPreserved; });
  for (const auto& [slot, state] : changed_states) {
    if (state == SlotState::kPreserved || cache_.arena.find(slot->address) == nullptr) {
      cache_.arena.store_slot(*slot, state);
    }
  }
}

Slot* CachedSlice::reclaim_listed_slot(const ListedBlock& block) {
  Slot* slot = is_rule_enabled("resync.compare_versions")
                   ? cache_.arena.find_version(block.address, block.version)
                   : cache_.arena.find(block.address);
  if (slot == nullptr || !slot->is_dirty() || !is_in_range(block.address)) return nullptr;
  // A malformed list may have one version twice.
  if (!dirty_index_.add_block(block.address)) {
    for (auto kept = dirty_.rbegin(); kept != dirty_.rend() && kept->version >= slot->version;
         ++kept) {
      if (&*kept != slot && kept->version == slot->version) continue;
      dirty_index_.remove_block(block.address);
      return nullptr;
    }
  }
  cache_.arena.reclaim_slot(*slot);
  dirty_.push_back(*slot);
  return slot;
}

void CachedSlice::reclaim_dropped_block(const ListedBlock& block, bool may_reclaim) {
  if (!may_have_dropped_versions(block.address) || !is_in_range(block.address)) return;
  Slot* slot = is_rule_enabled("resync.compare_versions")
                   ? cache_.arena.find_version(block.address, block.version)
                   : cache_.arena.find(block.address);
  if (!may_reclaim || slot == nullptr || !slot->is_dirty()) {
    return cache_.arena.release_dropped_versions(block.address);
  }
  cache_.arena.release_dropped_versions(block.address, slot);
  cache_.arena.reclaim_slot(*slot);
  if (slot->state != block.get_state() && is_rule_enabled("resync.adopt_listed_state")) {
    cache_.arena.store_slot(*slot, block.get_state());
  }
  dirty_index_.add_block(block.address);
  insert_dirty_slot(*slot);
}

void CachedSlice::add_clean(const BlockAddress& address, ByteSpan block, uint32_t checksum) {
  release_dropped_slots();
  Slot& slot = allocate_slot(address, 0);
  store_bytes(cache_.arena.get_data(slot).data(), block);
  slot.checksum = checksum;
  publish_slot(slot, true);
}

void CachedSlice::mark_clean(Slot& slot) {
  if (slot.state == SlotState::kPreserved) return release_dirty_slot(slot);
  cache_.arena.mark_clean(slot);
  slot.list_hook.unlink();
  dirty_index_.remove_block(slot.address);
  keep_clean_slot(slot);
}

// A block that was read from the pool has version 0.
void CachedSlice::keep_clean_slot(Slot& slot) {
  if (slot.version != 0 && slot.version < pool_loss_version_) {
    cache_.arena.release(slot);
  } else {
    clean_.push_back(slot);
  }
}

void CachedSlice::set_pool_loss_version(WriteVersion version) {
  if (std::exchange(pool_loss_version_, version) != version) release_clean_slots();
}

void CachedSlice::release_clean_slots() {
  clean_.clear_and_dispose([&](Slot* slot) { cache_.arena.release(*slot); });
}

bool CachedSlice::mark_clean_through(WriteVersion version, size_t max_count) {
  while (!dirty_.empty() && dirty_.front().version <= version) {
    if (max_count-- == 0) return false;
    dirty_.front().use_count = 0;
    mark_clean(dirty_.front());
  }
  return true;
}

std::unique_ptr<CachedSlice> CachedSlice::split_at(RoutingKey key) {
  for (auto position = log_.begin(); position != log_.end();) {
    LogRecord& record = *position++;
    const RoutingKey first_key = get_key(record);
    if (first_key < key && key - first_key < record.header.block_count &&
        !is_auxiliary_block(record.header.first_block)) {
      release_record(record);
    }
  }
  // Recovery gives an overlap to the range that starts later, so that cell is complete at once.
  std::unique_ptr<CachedSlice> next(new CachedSlice(
      cache_, cache_.cells.store_slice({key, range_.last_key, range_.shared_version})));
  store_range_field(&SliceCell::last_key, key - 1);
  next->has_dropped_slots_ = has_dropped_slots_;
  next->last_version_ = last_version_;
  next->pool_loss_version_ = pool_loss_version_;
  next->markers_ = markers_;
  next->destage_deadline_ = destage_deadline_;
  move_from_key(dirty_, next->dirty_, key);
  dirty_index_.move_blocks(key, next->dirty_index_);
  move_from_key(clean_, next->clean_, key);
  for (const auto& [address, entry] : std::exchange(control_cells_, {})) {
    const bool is_moved = get_routing_key(address.volume_id, address.block_index) >= key;
    (is_moved ? next->control_cells_ : control_cells_).emplace(address, entry);
  }
  // A record without blocks or a request has no key. It changes nothing, so either side may get it.
  move_from_key(log_, next->log_, key);
  for (const LogRecord& record : next->log_) {
    next->logged_block_count_ += count_volume_blocks(record.header);
  }
  logged_block_count_ -= next->logged_block_count_;
  return next;
}

void CachedSlice::merge_next(CachedSlice& next) {
  next.release_dropped_slots();
  raise_shared_version(next.get_shared_version());
  store_range_field(&SliceCell::last_key, next.get_last_key());
  cache_.cells.release(next.handle_);
  last_version_ = std::max(last_version_, next.last_version_);
  markers_ = {std::max(markers_.started_version, next.markers_.started_version),
              std::min(markers_.stored_version, next.markers_.stored_version),
              std::max(markers_.resumed_version, next.markers_.resumed_version)};
  destage_deadline_ = std::min(destage_deadline_, next.destage_deadline_);
  next.dirty_index_.move_blocks(0, dirty_index_);
  dirty_.merge(next.dirty_,
               [](const Slot& left, const Slot& right) { return left.version < right.version; });
  log_.merge(next.log_, [](const LogRecord& left, const LogRecord& right) {
    return left.header.version < right.header.version;
  });
  logged_block_count_ += std::exchange(next.logged_block_count_, 0);
  clean_.splice(clean_.end(), next.clean_);
  control_cells_.merge(next.control_cells_);
}

void CachedSlice::clear() {
  store_range_field(&SliceCell::shared_version, 0);
  truncate_log(0);
  for (const auto& [address, entry] : std::exchange(control_cells_, {}))
    cache_.cells.release(entry.handle);
  dirty_.splice(dirty_.end(), clean_);
  drop_slots();
}

void CachedSlice::drop_slots() {
  has_dropped_slots_ |= !dirty_.empty();
  cache_.arena.drop_slots(get_first_key(), get_last_key(), dirty_, get_dirty_count());
  if (get_dirty_count() != 0) cache_.dropped_groups.push_back(dirty_index_.clear());
}

bool CachedSlice::release_dropped_slots(size_t max_count) {
  if (has_dropped_slots_) {
    cache_.arena.release_dropped_range(get_first_key(), get_last_key(), max_count);
    has_dropped_slots_ = cache_.arena.has_dropped_slots(get_first_key(), get_last_key());
  }
  return !has_dropped_slots_;
}

// A clean slot may be this copy's own, which no read needs.
void CachedSlice::release_dropped_versions(const BlockAddress& address) {
  if (may_have_dropped_versions(address)) cache_.arena.release_dropped_versions(address);
}

void CachedSlice::discard() {
  clear();
  cache_.cells.release(handle_);
}

std::byte* encode_record_prefix(std::byte* output, const LogRecord& record) {
  output = store_value(output, record.header);
  for (const Slot& slot : record.slots) output = store_value(output, slot.checksum);
  return output;
}

std::byte* encode_record(std::byte* output, const SlotArena& arena, const LogRecord& record) {
  output = encode_record_prefix(output, record);
  for (const Slot& slot : record.slots) output = store_bytes(output, arena.get_data(slot));
  return output;
}

std::byte* encode_slot(std::byte* output, const SlotArena& arena, const Slot& slot) {
  return encode_block(output, slot.address, slot.version, slot.checksum, arena.get_data(slot),
                      slot.state == SlotState::kPreserved ? kRecordIsPreserved : 0);
}

std::byte* encode_control_cell(std::byte* output, const ControlCell& cell) {
  std::array<std::byte, kBlockSize> block{};
  if (cell.is_lock()) {
    store_value(block.data(), cell.get_lock());
  } else {
    store_value(block.data(), cell.get_intent());
  }
  return encode_block(output, cell.address, cell.version, compute_checksum(block), block);
}

}  // namespace symblock
