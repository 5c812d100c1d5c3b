#include "pool/index_sweeper.hpp"

#include "base/test_hooks.hpp"

namespace symblock::pool {
namespace {

constexpr size_t kExtentsPerStep = 16;
// The disk reads the pages of some while another has the CPU.
constexpr size_t kVisitingWorkerCount = 4;
constexpr size_t kKeysPerStep = 512;  // Including those that a step skips.
constexpr size_t kReplicasPerSweep = 128;

WriteVersion get_tombstone_floor(const Replica& replica) {
  return is_rule_enabled("pool.tombstone_floor") ? replica.state.complete_floor : UINT64_MAX - 1;
}

bool is_step_full(const ExtentPins& pins) { return pins.get_extents().size() >= kExtentsPerStep; }

// A cleared extent stays in its directory while another task pins it.
bool is_cleared(const DirectoryEntry& entry) {
  return entry.is_empty() && !entry.page.is_valid() &&
         (entry.cached == nullptr || !entry.cached->has_deferred_work());
}

bool may_collect_tombstones(const ExtentDirectory& directory, const ExtentKey& key) {
  const auto summary = directory.summaries.find(key);
  return summary == directory.summaries.end() || summary->second.collectable_count != 0U;
}

}  // namespace

Task<bool> IndexSweeper::prepare_step(const ExtentPins& pins) {
  const bool is_loaded = co_await loader_.load_pinned_extents(pins);
  co_await scheduler_.acquire_cpu_time(std::ssize(pins.get_extents()) * kExtentCost);
  co_return is_loaded;
}

Task<> IndexSweeper::visit_extents(Visitor visit) {
  auto next_replica = index_.get_replicas().begin();
  std::vector<Task<>> workers;
  std::generate_n(std::back_inserter(workers), kVisitingWorkerCount,
                  [&] { return visit_replicas(next_replica, visit); });
  for (Task<>& worker : workers) co_await worker;
}

Task<> IndexSweeper::visit_replicas(std::map<uint32_t, Replica>::iterator& next_replica,
                                    const Visitor& visit) {
  while (next_replica != index_.get_replicas().end()) {
    const Replica& replica = next_replica++->second;
    for (std::optional<ExtentKey> key = ExtentKey(); key;) {
      ExtentPins pins(index_.get_cache());
      const auto& entries = replica.get_extents();
      auto entry = entries.lower_bound(*key);
      for (; entry != entries.end() && !is_step_full(pins); ++entry) {
        pins.pin_extent(*replica.directory, entry->first);
      }
      const auto next_key = entry == entries.end() ? std::nullopt : std::optional(entry->first);
      const bool is_loaded = co_await prepare_step(pins);
      if (!is_loaded) {
        co_await scheduler_.wait_for_tick();
        continue;
      }
      for (CachedExtent* extent : pins.get_extents()) visit(*extent);
      key = next_key;
    }
  }
}

Task<bool> IndexSweeper::update_directory(uint32_t base_index, bool loads_tombstones) {
  Replica& replica = index_.get_replica(base_index);
  ExtentPins tombstone_pins(index_.get_cache());
  while (true) {
    co_await remove_deleted_volumes(replica);
    ExtentDirectory& directory = *replica.directory;
    ExtentPins pins(index_.get_cache());
    for (const ExtentKey& key : directory.deferred_keys) {
      if (is_step_full(pins)) break;
      pins.pin_extent(directory, key);
    }
    if (loads_tombstones && directory.deferred_keys.empty()) {
      for (const ExtentKey& key : directory.tombstone_keys) {
        if (!tombstone_pins.pin_extent(directory, key).is_resident) pins.pin_extent(directory, key);
      }
    }
    if (pins.get_extents().empty()) co_return true;
    const bool is_loaded = co_await loader_.load_pinned_extents(pins);
    if (!is_loaded) co_return false;
  }
}

Task<> IndexSweeper::clear_extents(const ExtentPins& pins) {
  co_await prepare_step(pins);
  for (CachedExtent* extent : pins.get_extents()) index_.get_cache().clear_extent(*extent);
  scheduler_.notify_change();
}

Task<> IndexSweeper::remove_deleted_volumes(Replica& replica) {
  while (replica.swept_volume_count != index_.get_deleted_volume_count()) {
    ExtentPins pins(index_.get_cache());
    const auto& entries = replica.get_extents();
    for (auto entry = entries.begin(); entry != entries.end() && !is_step_full(pins);) {
      const ExtentKey key = entry->first;
      if (!index_.is_volume_deleted(key.get_address(0))) {
        entry = entries.upper_bound({key.first_block | ~kAuxiliaryFlag, key.volume_id});
        continue;
      }
      if (!is_cleared(entry->second)) pins.pin_extent(*replica.directory, key);
      ++entry;
    }
    if (pins.get_extents().empty()) {
      replica.swept_volume_count = index_.get_deleted_volume_count();
    } else {
      co_await clear_extents(pins);
    }
  }
}

Task<> IndexSweeper::release_discarded_directories() {
  auto& directories = index_.get_discarded_directories();
  for (auto directory = directories.begin(); directory != directories.end();) {
    ExtentPins pins(index_.get_cache());
    for (const auto& [key, entry] : (*directory)->entries) {
      if (is_step_full(pins)) break;
      if (!is_cleared(entry)) pins.pin_extent(**directory, key);
    }
    if (!pins.get_extents().empty()) {
      co_await clear_extents(pins);
    } else if ((*directory)->entries.empty()) {
      directory = directories.erase(directory);
    } else {
      ++directory;
    }
  }
}

// A load prunes too, so after a restart most of this is done by the count of the live slots.
Task<> IndexSweeper::prune_histories(Replica& replica) {
  const MapVersion prune_version = index_.get_prune_version();
  bool is_complete = true;
  for (std::optional<ExtentKey> next_key = ExtentKey(); next_key;) {
    co_await scheduler_.acquire_cpu_time(kExtentCost);
    ExtentPins pins(index_.get_cache());
    const auto& summaries = replica.directory->summaries;
    auto entry = summaries.lower_bound(*next_key);
    for (size_t count = 0; entry != summaries.end() && !is_step_full(pins) && count < kKeysPerStep;
         ++entry, ++count) {
      const auto& [key, summary] = *entry;
      if (summary.record.pruned_version < index_.get_prune_version(key.volume_id)) {
        pins.pin_extent(*replica.directory, key);
      }
    }
    next_key = entry == summaries.end() ? std::nullopt : std::optional(entry->first);
    const bool is_loaded = co_await loader_.load_pinned_extents(pins);
    is_complete = is_complete && is_loaded;
    for (CachedExtent* extent : pins.get_extents()) {
      co_await scheduler_.acquire_cpu_time((1 + extent->get_page_count()) * kExtentCost);
      if (extent->is_resident) index_.get_cache().prune_history(*extent);
    }
  }
  if (is_complete) replica.pruned_version = prune_version;
}

bool IndexSweeper::can_collect_tombstones(const Replica& replica) const {
  return !is_checkpointing_ && replica.pin_count == 0;
}

Task<> IndexSweeper::collect_tombstones(Replica& replica) {
  const WriteVersion floor = get_tombstone_floor(replica);
  if (!can_collect_tombstones(replica) || replica.directory->min_tombstone_version > floor) {
    co_return;
  }
  replica.directory->min_tombstone_version = UINT64_MAX;  // Each edit lowers it again.
  for (std::optional<ExtentKey> next_key = ExtentKey(); next_key;) {
    ExtentPins pins(index_.get_cache());
    const auto& keys = replica.directory->tombstone_keys;
    auto key = keys.lower_bound(*next_key);
    for (size_t count = 0; key != keys.end() && !is_step_full(pins) && count < kKeysPerStep;
         ++key, ++count) {
      if (may_collect_tombstones(*replica.directory, *key))
        pins.pin_extent(*replica.directory, *key);
    }
    next_key = key == keys.end() ? std::nullopt : std::optional(*key);
    const bool is_loaded = co_await prepare_step(pins);
    if (!is_loaded || !can_collect_tombstones(replica) || floor > get_tombstone_floor(replica)) {
      replica.directory->min_tombstone_version = 1;
      break;
    }
    for (CachedExtent* extent : pins.get_extents()) {
      // A pending relocation or snapshot may have a block that only the tombstone removes.
      if (extent->pin_count > 1) {
        replica.directory->min_tombstone_version = 1;
        continue;
      }
      record_probe("pool.collect_tombstones");
      index_.get_cache().collect_tombstones(*extent, floor);
    }
  }
}

bool IndexSweeper::has_obsolete_extents() const {
  return !index_.get_discarded_directories().empty() || has_purged_volumes();
}

void IndexSweeper::start_sweep() {
  if (!is_sweeping_) scheduler_.add_task(sweep_replicas());
}

Task<> IndexSweeper::sweep_replicas() {
  is_sweeping_ = true;
  co_await release_discarded_directories();
  if (next_base_index_ == 0) sweeping_volume_count_ = index_.get_deleted_volume_count();
  auto& replicas = index_.get_replicas();
  auto entry = replicas.lower_bound(next_base_index_);
  for (size_t count = 0; entry != replicas.end() && count < kReplicasPerSweep; ++entry, ++count) {
    Replica& replica = entry->second;
    if (replica.swept_volume_count != index_.get_deleted_volume_count()) {
      co_await remove_deleted_volumes(replica);
    }
    if (replica.pruned_version != index_.get_prune_version() &&
        !replica.directory->summaries.empty() && is_rule_enabled("pool.sweep_histories")) {
      co_await prune_histories(replica);
    }
    if (!replica.directory->tombstone_keys.empty()) co_await collect_tombstones(replica);
  }
  next_base_index_ = entry == replicas.end() ? 0 : entry->first;
  if (next_base_index_ == 0) swept_volume_count_ = sweeping_volume_count_;
  is_sweeping_ = false;
}

}  // namespace symblock::pool
