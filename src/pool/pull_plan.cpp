#include "pool/pull_plan.hpp"

#include <ranges>

#include "base/test_hooks.hpp"
#include "pool/shard_context.hpp"

namespace symblock::pool {

uint64_t PullChanges::count_slots() const {
  return estimate_slot_count(
      blocks.size(), removals.size() + erased_completion_ranges.size() + kStateOperationCount);
}

void PullChanges::append_changes(const PullChanges& other) {
  std::ranges::copy(other.removals, std::back_inserter(removals));
  std::ranges::copy(other.blocks, std::back_inserter(blocks));
  std::ranges::copy(other.erased_completion_ranges, std::back_inserter(erased_completion_ranges));
  std::ranges::copy(other.completions, std::back_inserter(completions));
  new_block_count += other.new_block_count;
}

PullChanges PullChanges::take_first_blocks(size_t max_count) {
  const size_t count = std::min(max_count, blocks.size());
  const auto end = blocks.begin() + static_cast<ptrdiff_t>(count);
  PullChanges first{.blocks = {blocks.begin(), end},
                    .new_block_count = std::min<uint64_t>(count, new_block_count)};
  blocks.erase(blocks.begin(), end);
  new_block_count -= first.new_block_count;
  return first;
}

ExtentPlanner::ExtentPlanner(PoolIndex& index, uint32_t base_index, const ListedExtent& listed,
                             WriteVersion source_floor, bool is_reverting)
    : base_index_(base_index),
      listed_(listed),
      source_floor_(source_floor),
      is_reverting_(is_reverting),
      cuts_(index.get_cache().get_cuts(listed.key)),
      keeps_tombstones_(index.get_cache().keeps_tombstones(listed.key)),
      is_purged_(index.get_cache().is_purged(listed.key) &&
                 is_rule_enabled("pool.copy_purged_history")),
      own_floor_(index.get_replica(base_index).state.complete_floor),
      own_extent_(index.get_replica(base_index).find_resident_extent(listed.key)) {
  if (own_extent_ != nullptr) own_entries_ = own_extent_->contents.expand_entries();
  for (const BlockRun& run : listed.runs) expand_run(run, source_entries_);
}

void ExtentPlanner::add_removal(OperationType type, const BlockRun& run,
                                PullChanges& changes) const {
  changes.removals.push_back({type, base_index_, listed_.key.get_address(run.first_index),
                              run.version, 0, run.block_count});
}

void ExtentPlanner::add_removal(OperationType type, uint32_t index, WriteVersion version,
                                PullChanges& changes) const {
  add_removal(type, {version, kNoSlot, static_cast<uint16_t>(index), 1}, changes);
}

void ExtentPlanner::add_block(uint32_t index, BlockEntry entry, PullChanges& changes) const {
  changes.blocks.push_back(
      {listed_.key.get_address(index), entry.version, entry.slot, base_index_});
}

BlockEntry ExtentPlanner::plan_newest_erasures(uint32_t index, std::vector<BlockRun>& erased_runs,
                                               PullChanges& changes) const {
  const BlockEntry own = own_entries_[index];
  const BlockEntry source = source_entries_[index];
  const bool is_deleted_on_source = source.version == 0 && own.version <= source_floor_ &&
                                    (own.has_data() || (own.version != 0 && keeps_tombstones_)) &&
                                    is_rule_enabled("pool.infer_deletion");
  if (!is_deleted_on_source && !(is_reverting_ && own.version > source.version)) return own;
  record_probe(is_deleted_on_source ? "pool.infer_deletion" : "pool.revert_block");
  VersionList versions;
  list_versions(get_own_history(), index, own, versions);
  if (source.version == 0 || versions.size() == 1) {
    append_to_runs(erased_runs, index, {own.version, kNoSlot});
    return {};
  }
  // Until the pull ends, this replica and a partial one may have the only copy of the history.
  for (; !versions.empty() && versions.back().version > source.version; versions.pop_back()) {
    add_removal(OperationType::kEraseVersion, index, versions.back().version, changes);
  }
  return versions.empty() || is_rule_enabled("pool.store_predecessor_again") ? BlockEntry()
                                                                             : versions.back();
}

void ExtentPlanner::plan_newest_entries(PullChanges& changes) const {
  std::vector<BlockRun> erased_runs;
  std::vector<BlockRun> deleted_runs;
  for (uint32_t index = 0; index < kBlocksPerExtent; ++index) {
    const BlockEntry own = plan_newest_erasures(index, erased_runs, changes);
    const BlockEntry source = source_entries_[index];
    if (source.version <= own.version) continue;
    const bool has_history = !select_entries(listed_.history, {index, index + 1}).empty() ||
                             !select_entries(get_own_history(), {index, index + 1}).empty();
    const bool is_deleted_here =
        own.version == 0 && source.version <= own_floor_ &&
        !(is_reverting_ && (source.has_data() || has_history || keeps_tombstones_));
    if (is_deleted_here) continue;
    if (!source.has_data()) {
      append_to_runs(deleted_runs, index, source);
      continue;
    }
    add_block(index, source, changes);
    if (!own_entries_[index].has_data() ||
        (own.has_data() && is_retained(own.version, source.version, cuts_))) {
      ++changes.new_block_count;
    }
  }
  for (const BlockRun& run : erased_runs) add_removal(OperationType::kErase, run, changes);
  for (const BlockRun& run : deleted_runs) add_removal(OperationType::kDelete, run, changes);
}

void ExtentPlanner::plan_history(uint32_t index, PullChanges& changes) const {
  // A purge since the source's listing drops the newest entry, and all others are still needed.
  const WriteVersion newest_version = is_purged_ ? UINT64_MAX - 1 : own_entries_[index].version;
  // The newest entry is deleted here, or its commit has failed and another pass follows.
  if (newest_version < source_entries_[index].version ||
      (is_reverting_ && !is_purged_ && newest_version > source_entries_[index].version)) {
    return;
  }
  struct Candidate {
    std::optional<BlockEntry> own;
    std::optional<BlockEntry> source;
  };
  std::map<WriteVersion, Candidate> candidates;
  VersionList source_versions;
  list_versions(listed_.history, index, source_entries_[index], source_versions);
  for (const BlockEntry entry : source_versions) candidates[+entry.version].source = entry;
  int64_t added_count = 0;
  VersionList own_versions;
  list_versions(get_own_history(), index, is_purged_ ? own_entries_[index] : BlockEntry(),
                own_versions);
  for (const BlockEntry entry : own_versions) {
    candidates[+entry.version].own = entry;
    added_count -= entry.has_data() ? 1 : 0;
  }
  const WriteVersion oldest_source_version =
      source_versions.empty() ? UINT64_MAX : source_versions.front().version;
  WriteVersion next_version = newest_version;
  bool follows_erasure = false;
  for (const auto& [version, candidate] : std::views::reverse(candidates)) {
    // An entry that a missing one supersedes stays until that one is stored.
    if (version >= next_version || !is_retained(version, next_version, cuts_)) continue;
    const BlockEntry entry = candidate.source ? *candidate.source : *candidate.own;
    const bool has_effect =
        entry.has_data() || version > oldest_source_version || keeps_tombstones_;
    if (!candidate.source && (is_reverting_ || (version <= source_floor_ && has_effect)) &&
        is_rule_enabled("pool.erase_missing_history")) {
      record_probe("pool.erase_missing_history");
      add_removal(OperationType::kEraseVersion, index, version, changes);
      follows_erasure = is_rule_enabled("pool.store_predecessor_again");
      continue;
    }
    if (!candidate.own && !is_reverting_ && version <= own_floor_ && !follows_erasure) continue;
    if (!candidate.own || follows_erasure) {
      if (entry.has_data()) {
        add_block(index, entry, changes);
      } else {
        add_removal(OperationType::kDelete, index, version, changes);
      }
    }
    added_count += entry.has_data() ? 1 : 0;
    next_version = version;
    follows_erasure = false;
  }
  changes.new_block_count += std::max<int64_t>(added_count, 0);
}

}  // namespace symblock::pool
