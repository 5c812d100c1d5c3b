#include "pool/replica_pull.hpp"

#include <absl/cleanup/cleanup.h>

#include <cerrno>
#include <functional>
#include <ranges>
#include <set>

#include "base/test_hooks.hpp"
#include "map/pool_space.hpp"
#include "pool/compare_page.hpp"
#include "pool/extent_group.hpp"
#include "pool/pull_plan.hpp"
#include "pool/replica_distrust.hpp"
#include "pool/verified_read.hpp"

namespace symblock::pool {
namespace {

constexpr uint32_t kMaxCopyingCount = 16;
// Under heavy writes the differences may never fit in one append.
constexpr int kMaxPassCountForAtomicity = 4;
constexpr int kMaxPassCount = 10;
// A batch is appended in one step, and applied in another.
constexpr Duration kMaxBatchCost = kBlocksPerExtent * kBlockCost;
constexpr size_t kHistoryEntriesPerStep = 2048;
constexpr size_t kCompletionsPerAppend = 16384;

bool is_batch_full(const PullChanges& changes) {
  return changes.estimate_cost() >= kMaxBatchCost / 2;
}

ListedExtent get_data_extent(const ExtentKey& group_key, const ListedGroup& group) {
  const auto runs = group.runs_by_extent.find(group_key);
  return runs == group.runs_by_extent.end() ? ListedExtent{group_key}
                                            : ListedExtent{group_key, runs->second, group.history};
}

class ReplicaPull {
 public:
  ReplicaPull(PullResources& resources, const PullOptions& options, ShardId source)
      : resources_(resources),
        context_(resources.context),
        store_(context_.store),
        replica_(store_.get_index().get_replica(options.base_index)),
        options_(options),
        source_(source) {
    ++replica_.pin_count;
  }
  ReplicaPull(const ReplicaPull&) = delete;
  ~ReplicaPull() { --replica_.pin_count; }

  Task<PoolStatus> run_passes() {
    for (int pass_count = 1; pass_count <= kMaxPassCount; ++pass_count) {
      is_complete_ = true;
      is_atomic_ = true;
      const PoolStatus status = co_await run_pass(pass_count == 1);
      if (status != PoolStatus::kOk) co_return status;
      if (is_awaiting_copy_) break;
      if (is_complete_ && (is_atomic_ || pass_count >= kMaxPassCountForAtomicity)) co_return status;
    }
    co_return PoolStatus::kUnavailable;
  }

 private:
  Task<PoolStatus> run_pass(bool is_first) {
    PoolStatus status =
        co_await context_.synchronize_replica(options_.base_index, options_.pool_epoch);
    if (status != PoolStatus::kOk) co_return status;
    ComparePage page;
    status = co_await request_page(std::nullopt, page);
    if (status != PoolStatus::kOk) co_return status;
    initial_floor_ = page.header.complete_floor;
    initial_markers_ = page.markers;
    if (is_first && initial_floor_ > replica_.pending_state.write_floor) {
      // The comparison must follow the last write that the source would have dropped.
      is_complete_ = false;
      co_return co_await commit_changes(PullChanges(), nullptr);
    }
    PullChanges changes;
    if (page.is_last()) co_return co_await apply_page(page, true, changes);

    while (resources_.copying_count == kMaxCopyingCount) {
      co_await context_.scheduler.wait_for_change();
    }
    ++resources_.copying_count;
    const absl::Cleanup release = [this] {
      --resources_.copying_count;
      context_.scheduler.notify_change();
    };
    for (ExtentKey key; status == PoolStatus::kOk && key != kEndExtentKey;
         key = page.header.next_key) {
      status = co_await request_page(key, page);
      if (status != PoolStatus::kOk) break;
      status = co_await apply_page(page, key == ExtentKey() && page.is_last(), changes);
    }
    co_return status;
  }

  // Compares the extents from `first_key`, or only the digests of the replicas.
  Task<PoolStatus> request_page(std::optional<ExtentKey> first_key, ComparePage& page) {
    if (first_key) co_await context_.scheduler.acquire_cpu_time(kComparisonCost);
    const bool is_updated = co_await store_.get_sweeper().update_directory(options_.base_index);
    if (!is_updated) co_return PoolStatus::kUnavailable;
    CompareRequest request{.base_index = options_.base_index,
                           .flags = options_.is_reverting ? kCompareListsAbsent : 0,
                           .digest = get_compared_digest(*replica_.directory)};
    std::vector<ExtentDigest> digests;
    if (first_key) {
      request.first_key = *first_key;
      // Where most extents differ, the source uses only the first few digests.
      const size_t max_count = *first_key == ExtentKey() || *first_key == offered_end_key_
                                   ? kMaxExtentDigestCount
                                   : size_t{8} * context_.options.max_compared_extent_count;
      auto extent = replica_.get_extents().lower_bound(*first_key);
      for (; extent != replica_.get_extents().end() && digests.size() < max_count; ++extent) {
        digests.push_back({extent->first, get_compared_digest(*replica_.directory, extent->first,
                                                              extent->second)});
      }
      if (extent != replica_.get_extents().end()) request.end_key = extent->first;
      offered_end_key_ = request.end_key;
    } else {
      request.flags |= kCompareDigestOnly;
    }
    const PeerReply reply = co_await resources_.peers.compare_replica(source_, request, digests);
    if (!is_current()) co_return PoolStatus::kStale;
    if (reply.status != PoolStatus::kOk) co_return PoolStatus::kUnavailable;
    co_return decode_compare_page(reply.payload, page) ? PoolStatus::kOk : PoolStatus::kUnavailable;
  }

  // `is_whole` states that the page lists all differences. `changes` carries those that are not
  // committed yet to the next page.
  Task<PoolStatus> apply_page(const ComparePage& page, bool is_whole, PullChanges& changes) {
    const uint64_t max_slot_count =
        store_.get_max_append_slot_count() - estimate_slot_count(0, kCompletionsPerAppend);
    const WriteVersion floor = page.header.complete_floor;
    // A whole page is planned at one instant, so it counts no block that another pull has stored.
    std::vector<ExtentId> ids;
    ids.reserve(page.groups.size());
    for (const auto& [key, group] : page.groups) ids.push_back({options_.base_index, key});
    co_await store_.get_loader().load_extents(std::move(ids));
    for (auto group = page.groups.begin(); is_whole && group != page.groups.end(); ++group) {
      const bool is_planned = co_await plan_group(group->first, group->second, floor, changes);
      if (!is_planned) co_return PoolStatus::kUnavailable;
      is_whole = changes.estimate_cost() <= kMaxBatchCost;
      if (!is_whole) changes = PullChanges();
    }
    const std::set<ExtentKey> reverted_keys = list_groups_with_reverted_completions();
    for (auto group = page.groups.begin(); !is_whole && group != page.groups.end(); ++group) {
      PullChanges group_changes;
      plan_completions(group->first, group->second, reverted_keys, group_changes);
      const bool is_planned =
          co_await plan_group(group->first, group->second, floor, group_changes);
      if (!is_planned) co_return PoolStatus::kUnavailable;
      if (!group_changes.blocks.empty() || !group_changes.removals.empty()) is_atomic_ = false;
      const PoolStatus status =
          co_await add_group(std::move(group_changes), max_slot_count, changes);
      if (status != PoolStatus::kOk) co_return status;
    }
    if (std::ranges::any_of(std::views::keys(page.groups),
                            std::bind_front(&ReplicaPull::has_snapshots, this))) {
      // The completion records stay with their blocks, and the floor and the markers wait.
      is_history_pending_ = true;
      PoolStatus status =
          co_await commit_changes(std::exchange(changes, {}), page.is_last() ? &page : nullptr);
      if (status == PoolStatus::kOk) status = co_await copy_histories(page);
      is_history_pending_ = false;
      if (status != PoolStatus::kOk) co_return status;
    }
    if (!page.is_last()) co_return PoolStatus::kOk;
    co_return co_await commit_changes(std::exchange(changes, {}), &page);
  }

  // Adds `group` to `changes`, and commits full batches of at most `max_slot_count` slots.
  Task<PoolStatus> add_group(PullChanges group, uint64_t max_slot_count, PullChanges& changes) {
    PoolStatus status = PoolStatus::kOk;
    if (changes.count_slots() + group.count_slots() > max_slot_count) {
      status = co_await commit_changes(std::exchange(changes, {}), nullptr);
    }
    // Only payloads exceed one append. They come first, and have no effect without their intents.
    while (status == PoolStatus::kOk && group.count_slots() > max_slot_count &&
           !group.blocks.empty()) {
      record_probe("pool.pull_divides_group");
      status = co_await commit_changes(group.take_first_blocks(kBlocksPerExtent), nullptr);
      if (!is_complete_) co_return status;
    }
    if (status != PoolStatus::kOk) co_return status;
    changes.append_changes(group);
    if (!is_batch_full(changes)) co_return status;
    co_return co_await commit_changes(std::exchange(changes, {}), nullptr);
  }

  // Returns the group's extents, payloads first, with those that only this replica has.
  [[nodiscard]] std::vector<ListedExtent> list_extents(const ExtentKey& group_key,
                                                       const ListedGroup& group) const {
    std::vector<ListedExtent> extents;
    extents.reserve(group.runs_by_extent.size());
    for (const auto& [key, runs] : group.runs_by_extent) {
      extents.push_back(key == group_key ? get_data_extent(key, group) : ListedExtent{key, runs});
    }
    for (const ExtentKey& key : list_group_extents(replica_, group_key)) {
      if (!group.runs_by_extent.contains(key)) extents.push_back({key});
    }
    std::ranges::stable_partition(extents, [](const ListedExtent& extent) {
      return is_auxiliary_block(extent.key.first_block) &&
             !is_control_block(extent.key.first_block);
    });
    return extents;
  }

  [[nodiscard]] std::set<ExtentKey> list_groups_with_reverted_completions() const {
    std::set<ExtentKey> group_keys;
    if (!options_.is_reverting) return group_keys;
    const KeyRange range = context_.get_key_range(options_.base_index);
    store_.get_index().get_completions().for_each_record(
        range.first_key, range.last_key, [&](const RecordHeader& header) {
          group_keys.insert(get_group_key({header.volume_id, header.first_block}));
        });
    return group_keys;
  }

  void plan_completions(const ExtentKey& group_key, const ListedGroup& group,
                        const std::set<ExtentKey>& reverted_keys, PullChanges& changes) const {
    if (!is_rule_enabled("pool.copy_group_completions")) return;
    if (reverted_keys.contains(group_key)) {
      const RoutingKey first_key = get_routing_key(group_key.volume_id, group_key.first_block);
      changes.erased_completion_ranges.push_back({first_key, first_key + kBlocksPerExtent - 1});
    }
    changes.completions = list_missing_completions(group.completions);
  }

  // Returns false if an index page is unreadable.
  Task<bool> plan_group(ExtentKey group_key, const ListedGroup& group, WriteVersion source_floor,
                        PullChanges& changes) {
    const std::vector<ListedExtent> extents = list_extents(group_key, group);
    std::vector<ExtentId> ids;
    ids.reserve(extents.size());
    for (const ListedExtent& extent : extents) ids.push_back({options_.base_index, extent.key});
    const bool is_loaded = co_await store_.get_loader().load_extents(std::move(ids));
    if (!is_loaded) co_return false;
    store_.get_index().prune_compared_history({options_.base_index, group_key});
    for (const ListedExtent& extent : extents) {
      make_planner(extent, source_floor).plan_newest_entries(changes);
    }
    co_return true;
  }

  [[nodiscard]] ExtentPlanner make_planner(const ListedExtent& listed,
                                           WriteVersion source_floor) const {
    return {store_.get_index(), options_.base_index, listed, source_floor, options_.is_reverting};
  }

  [[nodiscard]] bool has_snapshots(const ExtentKey& key) const {
    return !store_.get_index().get_cache().get_cuts(key).empty() &&
           is_rule_enabled("pool.copy_history");
  }

  // Follows the newest entries, so that an older one never stands in for them.
  Task<PoolStatus> copy_histories(const ComparePage& page) {
    PullChanges changes;
    for (const auto& [key, group] : page.groups) {
      for (uint32_t index = 0; index < kBlocksPerExtent && has_snapshots(key);) {
        co_await context_.scheduler.acquire_cpu_time(
            2 * kExtentCost + std::min(std::ssize(group.history) * kBlockCost / 8, kMaxBatchCost));
        const bool is_loaded = co_await store_.get_loader().load_extents(
            std::vector(1, ExtentId{options_.base_index, key}));
        if (!is_loaded) co_return PoolStatus::kUnavailable;
        const auto planner = make_planner(get_data_extent(key, group), page.header.complete_floor);
        const uint32_t end_index =
            find_next_range(group.history, index, kHistoryEntriesPerStep).end_index;
        for (; index < end_index && !is_batch_full(changes); ++index) {
          planner.plan_history(index, changes);
        }
        if (!is_batch_full(changes)) continue;
        const PoolStatus status = co_await commit_changes(std::exchange(changes, {}), nullptr);
        if (status != PoolStatus::kOk) co_return status;
      }
    }
    if (changes.blocks.empty() && changes.removals.empty()) co_return PoolStatus::kOk;
    co_return co_await commit_changes(std::move(changes), nullptr);
  }

  // Fills `data` from `replies` and `copies`, or leaves it short if the source has lost a version
  // or an intact copy is unavailable.
  Task<PoolStatus> fetch_blocks(std::span<const StoredBlock> blocks,
                                std::vector<PeerReply>& replies, IntactCopies& copies,
                                std::vector<BlockData>& data) {
    for (std::span rest = blocks; !rest.empty();) {
      const auto part = rest.first(std::min(rest.size(), kMaxFetchedBlockCount));
      rest = rest.subspan(part.size());
      if (options_.is_throttled)
        co_await resources_.limiter.acquire_bytes(part.size() * kBlockSize);
      PeerReply reply = co_await resources_.peers.fetch_blocks(source_, part);
      if (reply.status != PoolStatus::kOk) co_return PoolStatus::kUnavailable;
      std::vector<StoredBlock> corrupt_blocks;
      for (size_t index = 0; index < part.size(); ++index) {
        const FetchOutcome outcome = reply.get_outcome(index);
        if (outcome == FetchOutcome::kCorrupt || outcome == FetchOutcome::kUnreadable) {
          corrupt_blocks.push_back(part[index]);
        } else if (outcome != FetchOutcome::kIntact) {
          record_probe("pool.pull_collected_version");
          co_return PoolStatus::kOk;
        }
      }
      // A block without any intact copy is stored as corrupt, so that it never reads as old data.
      const PoolStatus status =
          co_await copies.fetch_copies(context_, resources_.peers, corrupt_blocks);
      if (is_rule_enabled("pool.read_own_history")) {
        co_await copies.read_own_history(context_, corrupt_blocks);
      }
      const bool is_loaded = co_await store_.get_loader().load_block_extents(corrupt_blocks);
      if (!is_loaded) co_return PoolStatus::kUnavailable;
      if (try_undo_damaged_write(corrupt_blocks, copies) || status == PoolStatus::kUnavailable) {
        is_awaiting_copy_ = true;
        co_return PoolStatus::kOk;
      }
      if (status == PoolStatus::kCorrupt && is_rule_enabled("pool.search_log")) {
        // The write that this pull undoes may have overwritten the only intact copy.
        std::erase_if(corrupt_blocks, [&](const StoredBlock& block) {
          return !options_.is_reverting || !store_.get_index().may_restore(block);
        });
        co_await copies.search_log(context_, corrupt_blocks);
      }
      for (size_t index = 0; index < part.size(); ++index) {
        data.push_back(reply.get_outcome(index) == FetchOutcome::kIntact
                           ? reply.get_block(index)
                           : copies.get_block(part[index]).mark_if_damaged());
      }
      replies.push_back(std::move(reply));
    }
    co_return PoolStatus::kOk;
  }

  // A damaged block of a write that only the source has must not replace the previous version.
  bool try_undo_damaged_write(std::span<const StoredBlock> blocks, const IntactCopies& copies) {
    const auto is_only_on_source = [&](const StoredBlock& block) {
      return copies.is_unreplicated(block) &&
             replica_.get_entry(block.address).version < block.version;
    };
    return std::ranges::any_of(blocks, is_only_on_source) && is_current() &&
           propose_distrust(context_, options_.base_index, source_, initial_markers_);
  }

  // With `last_page`, a complete pass also stores all completion records and the floor.
  Task<PoolStatus> commit_changes(PullChanges changes, const ComparePage* last_page) {
    if (!is_current()) co_return PoolStatus::kStale;
    if (options_.is_comparison && has_writes(changes, last_page)) co_return PoolStatus::kNoSpace;
    const bool needs_space = changes.new_block_count != 0 || adds_trim_index(changes);
    if (needs_space && !can_grow(changes.new_block_count)) {
      co_return PoolStatus::kNoSpace;
    }
    std::vector<PeerReply> replies;
    IntactCopies copies;
    std::vector<BlockData> data;
    PoolStatus status = co_await fetch_blocks(changes.blocks, replies, copies, data);
    if (data.size() != changes.blocks.size()) {
      is_complete_ = false;
      co_return status;
    }
    // Concurrent pulls have used space during the fetch.
    resources_.pending_block_count += changes.new_block_count;
    const absl::Cleanup release = [this, count = changes.new_block_count] {
      resources_.pending_block_count -= count;
    };
    if (needs_space && !can_grow(0)) co_return PoolStatus::kNoSpace;
    const bool is_final = last_page != nullptr && is_complete_;
    if (is_final) {
      changes.completions = list_missing_completions(last_page->completions);
      if (options_.is_reverting) {
        changes.erased_completion_ranges = {context_.get_key_range(options_.base_index)};
      }
    }
    if (store_.is_space_short() && is_already_stored(changes, is_final) &&
        is_rule_enabled("pool.merge_without_space")) {
      co_return status;
    }
    std::span<const RecordHeader> rest(changes.completions);
    for (bool is_first = true; status == PoolStatus::kOk && (is_first || !rest.empty());
         is_first = false) {
      const auto part = rest.first(std::min(rest.size(), kCompletionsPerAppend));
      rest = rest.subspan(part.size());
      co_await store_.wait_for_space(
          changes.count_slots() +
              estimate_slot_count(0, part.size() + kOperationsPerMarker * initial_markers_.size()),
          changes.estimate_cost());
      if (!is_current()) co_return PoolStatus::kStale;
      if (is_first) append_changes(changes, data, is_final && !is_history_pending_);
      for (const RecordHeader& header : part) store_.get_log().append_completion(header);
      const int error = co_await store_.get_log().commit();
      // A full file system fails the other operations of the group too.
      const bool is_stored = error == ENOSPC && is_already_stored(changes, is_final);
      status = is_stored ? PoolStatus::kOk : get_commit_status(error);
    }
    // The source, which knows of the damage, may be about to drop its replica.
    for (size_t index = 0; status == PoolStatus::kOk && index < data.size(); ++index) {
      if (!data[index].is_intact())
        context_.unrepairable_extents.insert(get_extent_id(changes.blocks[index]));
    }
    co_return is_current() ? status : PoolStatus::kStale;
  }

  [[nodiscard]] bool has_writes(const PullChanges& changes, const ComparePage* last_page) const {
    return !changes.blocks.empty() || !changes.removals.empty() || !changes.completions.empty() ||
           (last_page != nullptr && !list_missing_completions(last_page->completions).empty());
  }

  // Whether append_changes and the completions add nothing to the durable state.
  [[nodiscard]] bool is_already_stored(const PullChanges& changes, bool is_final) const {
    const auto is_redundant = std::bind_front(is_marker_redundant, std::cref(replica_.markers));
    return is_final && !options_.is_reverting && changes.blocks.empty() &&
           changes.removals.empty() && changes.completions.empty() &&
           std::min(replica_.state.write_floor, replica_.state.complete_floor) >= initial_floor_ &&
           std::ranges::all_of(initial_markers_, is_redundant) &&
           is_rule_enabled("pool.merge_on_full_file_system");
  }

  void append_changes(const PullChanges& changes, const std::vector<BlockData>& data,
                      bool is_final) {
    LogWriter& log = store_.get_log();
    store_.raise_state(options_.base_index, {.write_floor = initial_floor_,
                                             .complete_floor = is_final ? initial_floor_ : 0});
    for (const LogOperation& operation : changes.removals) log.append_operation(operation);
    for (size_t index = 0; index < data.size(); ++index) {
      const StoredBlock& block = changes.blocks[index];
      log.append_block(block.base_index, block.address, block.version, data[index]);
    }
    context_.metrics.pool_copied_bytes += data.size() * kBlockSize;
    for (const KeyRange& range : changes.erased_completion_ranges) {
      log.append_operation({.type = OperationType::kEraseCompletions}, get_value_bytes(range));
    }
    if (is_final) append_markers();
  }

  void append_markers() {
    LogWriter& log = store_.get_log();
    // The reverted blocks may include those that a marker of this replica stands for.
    if (options_.is_reverting && !replica_.markers.empty()) {
      log.append_operation({OperationType::kEraseMarkers, options_.base_index});
    }
    if (!is_rule_enabled("pool.copy_markers")) return;
    for (const ShutdownMarker& marker : initial_markers_) {
      if (options_.is_reverting || !is_marker_redundant(replica_.markers, marker)) {
        log.append_marker(options_.base_index, marker);
      }
    }
  }

  [[nodiscard]] std::vector<RecordHeader> list_missing_completions(
      std::span<const RecordHeader> headers) const {
    const CompletionTable& table = store_.get_index().get_completions();
    std::vector<RecordHeader> missing;
    for (const RecordHeader& header : headers) {
      if (options_.is_reverting || !table.contains(header.session_id, header.request_id)) {
        missing.push_back(header);
      }
    }
    return missing;
  }

  // A complete replica must catch up with trims even in a full shard, which has admitted them.
  [[nodiscard]] bool adds_trim_index(const PullChanges& changes) const {
    const PoolReplica* own = context_.find_own_replica(options_.base_index);
    const ExtentCache& cache = store_.get_index().get_cache();
    const auto adds_kept_tombstone = [&](const LogOperation& removal) {
      const ExtentKey key = get_extent_key(removal.address);
      return !is_block_erasure(removal.type) &&
             (cache.keeps_tombstones(key) || !cache.get_cuts(key).empty());
    };
    return own != nullptr && is_partial(*own) &&
           std::ranges::any_of(changes.removals, adds_kept_tombstone) &&
           is_rule_enabled("pool.admit_copied_tombstones");
  }

  [[nodiscard]] bool can_grow(uint64_t block_count) const {
    const PoolReplica* own = context_.find_own_replica(options_.base_index);
    // An in-sync replica lacks only writes that were in flight, and must not block a recovery.
    if (own == nullptr || own->state == ReplicaState::kInSync) return true;
    // Replacing a replica that still exists must not fill the shard, which would fail hosts'
    // writes.
    const bool is_replacing = is_replacing_existing_replica(
        context_.get_map(), context_.get_base(options_.base_index), *own);
    const uint64_t expected_count =
        store_.count_data_blocks() + resources_.pending_block_count + block_count;
    const bool would_fill =
        store_.is_almost_full() || expected_count * kBlockSize > context_.metrics.capacity_bytes;
    // Dirty data keeps its space, unless writes or a recovery wait for this pull.
    const uint64_t reserved_count = options_.is_throttled && is_active(*own)
                                        ? context_.reservations.count_reserved_data_blocks()
                                        : 0;
    return !(is_replacing && would_fill) &&
           store_.can_grow(block_count + reserved_count, !options_.is_throttled);
  }

  [[nodiscard]] bool is_current() const {
    return context_.find_own_replica(options_.base_index, options_.pool_epoch) != nullptr;
  }

  PullResources& resources_;
  ShardContext& context_;
  PoolStore& store_;
  Replica& replica_;
  PullOptions options_;
  ShardId source_;
  // Of the current pass.
  WriteVersion initial_floor_ = 0;
  ExtentKey offered_end_key_;
  ShutdownMarkers initial_markers_;  // The pass may miss the blocks of a later one.
  bool is_awaiting_copy_ = false;    // The pass copies the other batches, and the pull then fails.
  bool is_history_pending_ = false;
  bool is_complete_ = true;
  bool is_atomic_ = true;
};

}  // namespace

Task<PoolStatus> pull_replica(PullResources& resources, PullOptions options, ShardId source) {
  ReplicaPull pull(resources, options, source);
  co_return co_await pull.run_passes();
}

std::vector<ShardId> list_active_peers(const BaseSlice& base, ShardId own_shard) {
  std::vector<ShardId> peers;
  for (const ReplicaState state : {ReplicaState::kInSync, ReplicaState::kSyncing}) {
    for (const PoolReplica& replica : base.pool_replicas) {
      if (replica.state == state && replica.shard != own_shard) peers.push_back(replica.shard);
    }
  }
  return peers;
}

}  // namespace symblock::pool
