#include "pool/pool_index.hpp"

#include "base/test_hooks.hpp"

namespace symblock::pool {

const CachedExtent* Replica::find_resident_extent(const ExtentKey& key) const {
  const auto entry = directory->entries.find(key);
  if (entry == directory->entries.end()) return nullptr;
  SYMBLOCK_CHECK(entry->second.is_resident());
  return entry->second.cached.get();
}

BlockEntry Replica::find_version(const BlockAddress& address, WriteVersion min_version) const {
  return pool::find_version(find_resident_extent(get_extent_key(address)),
                            address.block_index % kBlocksPerExtent, min_version);
}

const Extent* Replica::find_extent(const ExtentKey& key) const {
  const auto entry = directory->entries.find(key);
  if (entry == directory->entries.end()) return nullptr;
  const CachedExtent* extent = entry->second.cached.get();
  SYMBLOCK_CHECK(extent != nullptr && (extent->is_resident || extent->has_newest_entries));
  return &extent->contents;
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

void list_history_blocks(const ExtentId& id, HistoryEntries entries,
                         std::vector<StoredBlock>& blocks) {
  for (const HistoryEntry& entry : entries) {
    if (entry.slot == kNoSlot) continue;
    blocks.push_back({id.key.get_address(entry.index), entry.version, entry.slot, id.base_index});
  }
}

bool PoolIndex::is_current(const StoredBlock& block) const {
  const auto replica = replicas_.find(block.base_index);
  return replica != replicas_.end() && replica->second.find_version(block.address, block.version) ==
                                           BlockEntry{block.version, block.slot};
}

bool PoolIndex::is_superseded(const StoredBlock& block) const {
  if (cache_.is_purged(get_extent_key(block.address)) &&
      !is_in_any_snapshot(block.version, get_cuts(block.address))) {
    return true;
  }
  const auto replica = replicas_.find(block.base_index);
  if (replica == replicas_.end()) return false;
  const WriteVersion version =
      replica->second.find_version(block.address, block.version + 1).version;
  return version > block.version &&
         !(is_retained(block.version, version, get_cuts(block.address)) &&
           is_rule_enabled("pool.supersede_by_retention"));
}

bool PoolIndex::has_or_supersedes(const StoredBlock& block) const {
  const auto replica = replicas_.find(block.base_index);
  return is_superseded(block) ||
         (replica != replicas_.end() &&
          replica->second.find_version(block.address, block.version).version == block.version);
}

bool PoolIndex::may_restore(const StoredBlock& block) const {
  if (is_volume_deleted(block.address)) return false;
  if (!is_resident(get_extent_id(block))) return true;
  const Replica& replica = replicas_.at(block.base_index);
  const WriteVersion version = replica.find_version(block.address, block.version).version;
  return !has_or_supersedes(block)
             ? cache_.get_overwritten_blocks().is_replica_rolled_back(block.base_index)
             : version > std::max(block.version, replica.state.complete_floor);
}

Replica& PoolIndex::get_replica(uint32_t base_index) {
  Replica& replica = replicas_[base_index];
  if (replica.directory == nullptr)
    replica.directory = std::make_unique<ExtentDirectory>(base_index);
  return replica;
}

const DirectoryEntry* PoolIndex::find_entry(const ExtentId& id) const {
  const auto replica = replicas_.find(id.base_index);
  if (replica == replicas_.end()) return nullptr;
  const auto entry = replica->second.get_extents().find(id.key);
  return entry == replica->second.get_extents().end() ? nullptr : &entry->second;
}

bool PoolIndex::is_resident(const ExtentId& id) const {
  const DirectoryEntry* entry = find_entry(id);
  return entry == nullptr || entry->is_resident();
}

void PoolIndex::edit_extent(uint32_t base_index, const BlockAddress& address, auto&& edit) {
  CachedExtent& extent =
      cache_.pin_extent(*get_replica(base_index).directory, get_extent_key(address));
  edit(extent);
  cache_.unpin_extent(extent);
}

bool PoolIndex::apply_operation(uint64_t sequence, const LogOperation& operation,
                                ByteSpan payload) {
  switch (operation.type) {
    case OperationType::kPut:
    case OperationType::kDelete:
    case OperationType::kErase:
    case OperationType::kPutVersion:
    case OperationType::kDeleteVersion:
    case OperationType::kEraseVersion:
      return apply_block_operation(sequence, operation);
    case OperationType::kStoreExtent:
    case OperationType::kStoreVersionedExtent:
      return apply_inline_extent(operation, payload);
    case OperationType::kStorePages:
    case OperationType::kStoreVersionedPages:
      return apply_pages(operation, payload);
    case OperationType::kStorePageDelta:
      return store_delta(operation, payload);
    // Outside a replay the index is the source of the lists.
    case OperationType::kListPageDelta:
      return !cache_.is_replaying() ||
             restore_delta(operation.base_index, get_extent_key(operation.address), payload);
    case OperationType::kListPages:
    case OperationType::kListVersionedPages:
      return !cache_.is_replaying() || apply_pages(operation, payload);
    case OperationType::kListUsedSegments:
      return !cache_.is_replaying() || segments_.decode_used_segments(operation.slot, payload);
    case OperationType::kRestoreExtent:
      return restore_extent(operation, payload);
    case OperationType::kRaiseState:
    case OperationType::kResetReplica:
      return apply_state(operation, payload);
    case OperationType::kAddCompletion: {
      const auto completion = consume_value<StoredCompletion>(payload);
      if (completion && !is_session_expired(completion->session_id)) {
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

bool PoolIndex::apply_block_operation(uint64_t sequence, const LogOperation& operation) {
  const bool has_slots = is_put(operation.type);
  const uint32_t first_index = operation.address.block_index % kBlocksPerExtent;
  if (first_index + operation.block_count > kBlocksPerExtent || operation.version == 0 ||
      (has_slots &&
       uint64_t{operation.slot} + operation.block_count > segments_.get_slot_count())) {
    return false;
  }
  if (is_volume_deleted(operation.address)) return true;
  if (has_slots && cache_.is_replaying())
    segments_.mark_used(operation.slot, operation.block_count);
  const BlockRun run{operation.version, operation.slot, static_cast<uint16_t>(first_index),
                     operation.block_count};
  edit_extent(operation.base_index, operation.address, [&](CachedExtent& extent) {
    cache_.apply_operation(extent, {sequence, run, operation.type});
  });
  return true;
}

bool PoolIndex::apply_pages(const LogOperation& operation, ByteSpan payload) {
  ExtentDirectory& directory = *get_replica(operation.base_index).directory;
  auto position = directory.entries.end();  // A checkpoint's records are consecutive.
  while (!payload.empty()) {
    auto listing = consume_page_listing(operation.type, payload, get_slot_count());
    if (!listing) return false;
    const BlockAddress address = listing->record.address;
    if (cache_.is_replaying()) {
      if (stores_pages(operation.type)) {
        listing->for_each_new_page([this](const PageLocation& page) {
          for (const uint32_t slot : page.slots) segments_.mark_used(slot, 1);
        });
      }
      position = directory.entries.try_emplace(position, get_extent_key(address));
      cache_.restore_page(directory, position++->second, std::move(*listing), operation.version);
    } else if (!is_volume_deleted(address)) {
      edit_extent(operation.base_index, address, [&](CachedExtent& extent) {
        cache_.set_pages(extent, listing->record.page,
                         std::move(listing->summary).value_or(VersionSummary()).pages);
      });
    } else {
      edit_extent(operation.base_index, address,
                  [&](CachedExtent& extent) { cache_.clear_extent(extent); });
    }
  }
  return true;
}

bool PoolIndex::store_delta(const LogOperation& operation, ByteSpan payload) {
  auto listing = consume_page_listing(operation.type, payload, get_slot_count());
  if (!listing) return false;
  const PageRecord record = listing->record;
  const ExtentKey key = get_extent_key(record.address);
  ExtentDirectory& directory = *get_replica(operation.base_index).directory;
  if (cache_.is_replaying()) {
    cache_.restore_page(directory, directory.entries[key], std::move(*listing), operation.version);
    return restore_delta(operation.base_index, key, payload);
  }
  edit_extent(operation.base_index, record.address, [&](CachedExtent& extent) {
    if (is_volume_deleted(record.address)) return cache_.clear_extent(extent);
    DirectoryEntry& entry = directory.entries.at(key);
    SYMBLOCK_CHECK(entry.page == record.page);
    cache_.set_delta(directory, key, entry, payload);
  });
  return true;
}

bool PoolIndex::restore_delta(uint32_t base_index, const ExtentKey& key, ByteSpan delta) {
  ExtentDirectory& directory = *get_replica(base_index).directory;
  const auto entry = directory.entries.find(key);
  if (entry == directory.entries.end() || !entry->second.page.is_valid() ||
      !is_valid_page_delta(delta, get_slot_count())) {
    return false;
  }
  cache_.set_delta(directory, key, entry->second, delta);
  return true;
}

bool PoolIndex::apply_inline_extent(const LogOperation& operation, ByteSpan payload) {
  if (!cache_.is_replaying()) {
    edit_extent(operation.base_index, operation.address, [&](CachedExtent& extent) {
      if (!extent.is_resident) cache_.clear_extent(extent);  // Its page is lost.
      cache_.set_pages(extent, {});
    });
    return true;
  }
  const bool is_versioned = operation.type == OperationType::kStoreVersionedExtent;
  const size_t history_size = is_versioned ? operation.slot * kEncodedHistoryEntrySize : 0;
  if (history_size > payload.size()) return false;
  std::optional<Extent> contents =
      Extent::decode_entries(payload.first(payload.size() - history_size), get_slot_count());
  const auto history = decode_history(payload.last(history_size), get_slot_count());
  if (!contents || !history ||
      (is_versioned && (is_auxiliary_block(operation.address.block_index) ||
                        !is_valid_history(*history, *contents)))) {
    return false;
  }
  edit_extent(operation.base_index, operation.address, [&](CachedExtent& extent) {
    cache_.restore_inline(extent, std::move(*contents), *history, operation.version);
    extent.needs_map |= is_versioned;
  });
  return true;
}

// This operation precedes every snapshot in a log, so the extent has no page.
bool PoolIndex::restore_extent(const LogOperation& operation, ByteSpan payload) {
  const std::optional<Extent> stored = Extent::decode_entries(payload, get_slot_count());
  if (!stored) return false;
  edit_extent(operation.base_index, operation.address, [&](CachedExtent& extent) {
    cache_.install_restored_contents(extent);
    ExpandedExtent entries = stored->expand_entries();
    const ExpandedExtent own_entries = extent.contents.expand_entries();
    for (uint32_t index = 0; index < kBlocksPerExtent; ++index) {
      if (own_entries[index].version >= entries[index].version) entries[index] = own_entries[index];
      if (entries[index].has_data()) segments_.mark_used(entries[index].slot, 1);
    }
    Extent merged;
    merged.assign_entries(entries);
    cache_.restore_inline(extent, std::move(merged), {}, 0);
  });
  return true;
}

void PoolIndex::prune_compared_history(const ExtentId& id) {
  const DirectoryEntry* entry = find_entry(id);
  if (entry == nullptr || !entry->has_summary || !is_rule_enabled("pool.prune_at_comparison"))
    return;
  edit_extent(id.base_index, id.key.get_address(0),
              std::bind_front(&ExtentCache::prune_history, &cache_));
}

void PoolIndex::end_replay() {
  cache_.end_replay();
  const auto install_inline_extents = [this](ExtentDirectory& directory) {
    std::vector<ExtentKey> inline_keys;
    for (const auto& [key, entry] : directory.entries) {
      if (!entry.page.is_valid() && !cache_.is_awaiting_map(*entry.cached)) {
        inline_keys.push_back(key);
      } else if (entry.cached != nullptr) {
        directory.deferred_keys.insert(key);
      }
    }
    for (const ExtentKey& key : inline_keys) {
      CachedExtent& extent = cache_.pin_extent(directory, key);
      cache_.install_restored_contents(extent);
      cache_.unpin_extent(extent);
    }
  };
  for (auto& [base_index, replica] : replicas_) install_inline_extents(*replica.directory);
  for (const auto& directory : discarded_directories_) install_inline_extents(*directory);
  discard_pending_states();
}

bool PoolIndex::apply_state(const LogOperation& operation, ByteSpan payload) {
  const auto state = consume_value<StoredReplicaState>(payload);
  if (!state) return false;
  Replica& replica = get_replica(operation.base_index);
  if (operation.type == OperationType::kResetReplica) {
    discarded_directories_.push_back(
        std::exchange(replica.directory, std::make_unique<ExtentDirectory>(operation.base_index)));
    cache_.discard_directory(*discarded_directories_.back());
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
  const bool may_have_expired_sessions = retained_sessions_.handle_map(*map, map_.get());
  if (map_ == nullptr || map_->volumes != map->volumes) {
    map->volumes->for_each_change(find_table(map_.get(), &ClusterMap::volumes),
                                  [this](VolumeId /*id*/, const Volume* volume) {
                                    if (volume != nullptr)
                                      prune_version_ =
                                          std::max(prune_version_, volume->prune_version);
                                  });
    const auto is_erased = [&](VolumeId id) { return !map->volumes->contains(id); };
    deleted_volume_count_ = 2 * (map->settings.next_volume_id - 1 - map->volumes->size()) -
                            std::ranges::count_if(std::views::keys(*map->parents), is_erased);
  }
  prune_version_ = std::max(prune_version_, map->settings.parent_prune_version);
  map_ = std::move(map);
  cache_.set_map(*map_);
  if (may_have_expired_sessions) {
    completions_.erase_sessions([this](SessionId id) { return is_session_expired(id); });
  }
}

uint64_t PoolIndex::compute_swept_digest(const Replica& replica) const {
  uint64_t digest = replica.directory->digest;
  for (const ExtentKey& key : replica.directory->tombstone_keys) {
    if (cache_.keeps_tombstones(key)) continue;
    const Extent& extent = *replica.find_extent(key);
    Extent swept;
    swept.assign_entries(extent.expand_entries(replica.state.complete_floor));
    digest += hash_extent(key.get_address(0), swept.get_digest()) -
              hash_extent(key.get_address(0), extent.get_digest());
  }
  return digest;
}

uint64_t PoolIndex::get_checkpoint_size() const {
  const ExtentTotals& totals = cache_.get_totals();
  return totals.inline_size + totals.pageable_count * sizeof(PageRecord) +
         totals.delta_count * sizeof(LogOperation) + totals.delta_size +
         segments_.get_segment_count() / CHAR_BIT +
         replicas_.size() * (2 * sizeof(LogOperation) + sizeof(StoredReplicaState)) +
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

MapVersion PoolIndex::get_prune_version(VolumeId id) const {
  const Volume* volume = map_->find_volume(id);
  return volume == nullptr ? map_->settings.parent_prune_version : volume->prune_version;
}

bool PoolIndex::is_volume_deleted(const BlockAddress& address) const {
  const VolumeId id = address.volume_id;
  return deleted_volume_count_ != 0 && id < map_->settings.next_volume_id &&
         map_->find_volume(id) == nullptr &&
         (is_auxiliary_block(address.block_index) || !map_->parents->contains(id) ||
          !is_rule_enabled("pool.keep_purged_parent"));
}

bool PoolIndex::is_session_expired(SessionId id) const {
  return map_ != nullptr && retained_sessions_.is_session_expired(*map_, id);
}

}  // namespace symblock::pool
