#include "pool/pool_index.hpp"

#include "base/test_hooks.hpp"

namespace symblock::pool {
namespace {

uint64_t hash_extent(const ExtentKey& key, const Extent& extent) {
  if (extent.is_empty()) return 0;
  const std::array<uint64_t, 3> input{key.first_block, key.volume_id, extent.get_digest()};
  return XXH3_64bits(input.data(), sizeof input);
}

uint64_t get_extent_checkpoint_size(const Extent& extent) {
  const size_t block_count = extent.get_block_count();
  return (block_count == 0 ? 0 : sizeof(LogOperation) + sizeof(BlockBitmap)) +
         block_count * sizeof(BlockEntry) + extent.get_tombstones().size() * sizeof(LogOperation);
}

// An equal version is the same block in a newer slot.
bool is_replaced_by_put(BlockEntry entry, WriteVersion version) {
  return entry.version < version || (entry.version == version && entry.has_data());
}

BlockEntry collect_tombstone(BlockEntry entry, WriteVersion floor) {
  return entry.has_data() || entry.version > floor ? entry : BlockEntry{};
}

}  // namespace

const Extent* Replica::find_extent(const ExtentKey& key) const {
  const auto entry = extents.find(key);
  return entry == extents.end() ? nullptr : &entry->second;
}

BlockEntry Replica::get_entry(const BlockAddress& address) const {
  const Extent* extent = find_extent(get_extent_key(address));
  return extent == nullptr ? BlockEntry{}
                           : extent->get_entry(address.block_index % kBlocksPerExtent);
}

void list_stored_blocks(uint32_t base_index, const ExtentKey& key, const Extent& extent,
                        std::vector<StoredBlock>& blocks, uint32_t first_index,
                        uint32_t end_index) {
  for (uint32_t index = first_index; index < end_index; ++index) {
    if (!extent.get_bitmap().test(index)) continue;
    const BlockEntry entry = extent.get_entry(index);
    blocks.push_back({key.get_address(index), entry.version, entry.slot, base_index});
  }
}

bool PoolIndex::is_current(const StoredBlock& block) const {
  const auto replica = replicas_.find(block.base_index);
  return replica != replicas_.end() &&
         replica->second.get_entry(block.address) == BlockEntry{block.version, block.slot};
}

void PoolIndex::edit_extent(Replica& replica, const ExtentKey& key, auto&& edit) {
  const auto position = replica.extents.try_emplace(key).first;
  Extent& extent = position->second;
  replica.digest -= hash_extent(key, extent);
  extent_checkpoint_size_ -= get_extent_checkpoint_size(extent);
  const auto previous_count = static_cast<int64_t>(extent.get_block_count());
  edit(extent);
  const int64_t change = static_cast<int64_t>(extent.get_block_count()) - previous_count;
  if (change != 0 && !is_auxiliary_block(key.first_block)) {
    block_count_changes_[key.volume_id] += change;
  }
  replica.digest += hash_extent(key, extent);
  extent_checkpoint_size_ += get_extent_checkpoint_size(extent);
  for (const BlockRun& run : extent.get_tombstones()) {
    replica.min_tombstone_version = std::min(replica.min_tombstone_version, run.version);
  }
  if (extent.is_empty()) replica.extents.erase(position);
}

void PoolIndex::transform_entries(Replica& replica, const ExtentKey& key, auto&& get_entry) {
  edit_extent(replica, key, [&](Extent& extent) {
    ExpandedExtent entries = extent.expand_entries();
    for (uint32_t index = 0; index < kBlocksPerExtent; ++index) {
      const BlockEntry next = get_entry(index, entries[index]);
      replace_slot(entries[index], next);
      entries[index] = next;
    }
    extent.assign_entries(entries);
  });
}

void PoolIndex::replace_slot(BlockEntry previous, BlockEntry next) {
  if (next.has_data()) segments_.add_live_slot(next.slot);
  if (previous.has_data()) segments_.remove_live_slot(previous.slot);
}

void PoolIndex::erase_extent(Replica& replica, const ExtentKey& key) {
  edit_extent(replica, key, [&](Extent& extent) {
    for (const BlockEntry entry : extent.list_blocks()) segments_.remove_live_slot(entry.slot);
    extent = {};
  });
}

bool PoolIndex::apply_operation(const LogOperation& operation, ByteSpan payload) {
  switch (operation.type) {
    case OperationType::kPut:
    case OperationType::kDelete:
    case OperationType::kErase:
      return apply_block_operation(operation);
    case OperationType::kRestoreExtent:
      return restore_extent(operation, payload);
    case OperationType::kRaiseState:
    case OperationType::kResetReplica:
      return apply_state(operation, payload);
    case OperationType::kAddCompletion: {
      const auto completion = consume_value<StoredCompletion>(payload);
      if (completion && !is_session_closed(completion->session_id)) {
        completions_.add({.volume_id = operation.address.volume_id,
                          .first_block = operation.address.block_index,
                          .session_id = completion->session_id,
                          .request_id = completion->request_id,
                          .watermark = completion->watermark});
      }
      return completion.has_value();
    }
    case OperationType::kEraseCompletions: {
      const auto range = consume_value<KeyRange>(payload);
      if (!range) return false;
      completions_.erase_completions(range->first_key, range->last_key);
      return true;
    }
    case OperationType::kAddMarker: {
      const auto marker = consume_value<ShutdownMarker>(payload);
      if (!marker) return false;
      ShutdownMarkers& markers = get_replica(operation.base_index).markers;
      marker_count_ -= markers.size();
      add_marker(markers, *marker);
      marker_count_ += markers.size();
      return true;
    }
    case OperationType::kEraseMarkers:
      erase_markers(get_replica(operation.base_index));
      return true;
  }
  return false;
}

void PoolIndex::erase_markers(Replica& replica) {
  marker_count_ -= replica.markers.size();
  replica.markers.clear();
}

bool PoolIndex::apply_block_operation(const LogOperation& operation) {
  const bool is_put = operation.type == OperationType::kPut;
  const uint32_t first_index = operation.address.block_index % kBlocksPerExtent;
  if (first_index + operation.block_count > kBlocksPerExtent || operation.version == 0 ||
      (is_put && uint64_t{operation.slot} + operation.block_count > segments_.get_slot_count())) {
    return false;
  }
  if (is_volume_deleted(operation.address.volume_id)) return true;
  Replica& replica = get_replica(operation.base_index);
  const ExtentKey key = get_extent_key(operation.address);
  const auto get_next_entry = [&](uint32_t index, BlockEntry entry) -> BlockEntry {
    const uint32_t offset = index - first_index;
    if (offset >= operation.block_count || entry.version > operation.version) return entry;
    if (operation.type == OperationType::kErase) return {};
    if (operation.type == OperationType::kDelete) return {operation.version, kNoSlot};
    if (!is_replaced_by_put(entry, operation.version)) return entry;
    return {operation.version, operation.slot + offset};
  };
  bool is_applied = false;
  if (is_put) {
    edit_extent(replica, key, [&](Extent& extent) {
      is_applied = extent.get_tombstones().empty();
      for (uint32_t offset = 0; is_applied && offset < operation.block_count; ++offset) {
        const BlockEntry previous = extent.get_entry(first_index + offset);
        const BlockEntry next = get_next_entry(first_index + offset, previous);
        replace_slot(previous, next);
        extent.set_block(first_index + offset, next);
      }
    });
  }
  if (!is_applied) transform_entries(replica, key, get_next_entry);
  return true;
}

bool PoolIndex::restore_extent(const LogOperation& operation, ByteSpan payload) {
  const auto bitmap = consume_value<BlockBitmap>(payload);
  if (!bitmap) return false;
  // Outside a replay the index is the source of the operation.
  if (map_ != nullptr) return true;
  bool is_valid = true;
  transform_entries(get_replica(operation.base_index), get_extent_key(operation.address),
                    [&](uint32_t index, BlockEntry entry) {
                      if (!bitmap->test(index)) return entry;
                      const auto stored = consume_value<BlockEntry>(payload);
                      is_valid = is_valid && stored && stored->slot < segments_.get_slot_count();
                      return is_valid && stored->version > entry.version ? *stored : entry;
                    });
  return is_valid;
}

bool PoolIndex::apply_state(const LogOperation& operation, ByteSpan payload) {
  const auto state = consume_value<StoredReplicaState>(payload);
  if (!state) return false;
  Replica& replica = get_replica(operation.base_index);
  if (operation.type == OperationType::kResetReplica) {
    while (!replica.extents.empty())
      erase_extent(replica, ExtentKey(replica.extents.begin()->first));
    erase_markers(replica);
    replica.state = {};
  }
  replica.state.raise_to(*state);
  return true;
}

void PoolIndex::discard_pending_states() {
  for (auto& [base_index, replica] : replicas_) replica.pending_state = replica.state;
}

void PoolIndex::set_map(MapPointer map) {
  const bool have_sessions_changed = map_ == nullptr || map_->sessions != map->sessions;
  map_ = std::move(map);
  deleted_volume_count_ = map_->settings.next_volume_id - 1 - map_->volumes->size();
  if (have_sessions_changed) {
    completions_.erase_sessions([this](SessionId id) { return is_session_closed(id); });
  }
}

size_t PoolIndex::sweep_replica(Replica& replica, bool can_collect_tombstones) {
  const WriteVersion floor =
      is_rule_enabled("pool.tombstone_floor") ? replica.state.complete_floor : UINT64_MAX - 1;
  const bool is_collecting =
      can_collect_tombstones && replica.pin_count == 0 && replica.min_tombstone_version <= floor;
  if (!is_collecting && replica.swept_volume_count == deleted_volume_count_) return 0;
  replica.swept_volume_count = deleted_volume_count_;
  if (is_collecting) replica.min_tombstone_version = UINT64_MAX;
  const size_t extent_count = replica.extents.size();
  std::vector<ExtentKey> keys;
  for (const auto& [key, extent] : replica.extents) {
    if (is_volume_deleted(key.volume_id) || (is_collecting && !extent.get_tombstones().empty())) {
      keys.push_back(key);
    }
  }
  for (const ExtentKey& key : keys) {
    if (is_volume_deleted(key.volume_id)) {
      erase_extent(replica, key);
      continue;
    }
    record_probe("pool.collect_tombstones");
    transform_entries(replica, key, [&](uint32_t /*index*/, BlockEntry entry) {
      return collect_tombstone(entry, floor);
    });
  }
  return extent_count;
}

uint64_t PoolIndex::compute_swept_digest(const Replica& replica) const {
  uint64_t digest = replica.digest;
  for (const auto& [key, extent] : replica.extents) {
    if (is_volume_deleted(key.volume_id)) {
      digest -= hash_extent(key, extent);
    } else if (!extent.get_tombstones().empty()) {
      ExpandedExtent entries = extent.expand_entries();
      for (BlockEntry& entry : entries) {
        entry = collect_tombstone(entry, replica.state.complete_floor);
      }
      Extent swept;
      swept.assign_entries(entries);
      digest += hash_extent(key, swept) - hash_extent(key, extent);
    }
  }
  return digest;
}

uint64_t PoolIndex::get_checkpoint_size() const {
  return extent_checkpoint_size_ +
         replicas_.size() * (sizeof(LogOperation) + sizeof(StoredReplicaState)) +
         marker_count_ * (sizeof(LogOperation) + sizeof(ShutdownMarker)) +
         completion_count_ * (sizeof(LogOperation) + sizeof(StoredCompletion));
}

PoolIndex::Handle PoolIndex::store_watermark(Handle previous, const RecordHeader& header) {
  return previous != 0 ? previous : store_completion(header);
}

PoolIndex::Handle PoolIndex::store_completion(const RecordHeader& /*header*/) {
  ++completion_count_;
  return 1;
}

void PoolIndex::release(Handle /*handle*/) { --completion_count_; }

bool PoolIndex::is_volume_deleted(VolumeId id) const {
  return deleted_volume_count_ != 0 && id < map_->settings.next_volume_id &&
         map_->find_volume(id) == nullptr;
}

bool PoolIndex::is_session_closed(SessionId id) const {
  return map_ != nullptr && get_opening_version(id) <= map_->version &&
         map_->find_session(id) == nullptr;
}

}  // namespace symblock::pool
