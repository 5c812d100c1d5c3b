#include "controller/slice_table.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"
#include "map/move_transitions.hpp"
#include "map/slice_transitions.hpp"

namespace symblock {
namespace {

struct ListedCopy {
  CopyRole role;
  const CacheCopy* entry;
};

std::optional<ListedCopy> find_listed_copy(const Slice& slice, ShardId shard) {
  if (slice.home && slice.home->shard == shard) return {{CopyRole::kHome, &*slice.home}};
  if (slice.mirror && slice.mirror->shard == shard) return {{CopyRole::kMirror, &*slice.mirror}};
  const bool is_syncing = slice.syncing && slice.syncing->shard == shard;
  for (const CacheCopy& copy : slice.retained) {
    if (copy.shard == shard)
      return {{is_syncing ? CopyRole::kSyncing : CopyRole::kRetained, &copy}};
  }
  if (is_syncing) return {{CopyRole::kSyncing, &*slice.syncing}};
  return std::nullopt;
}

LocalCopy make_unconfirmed_copy(std::unique_ptr<CachedSlice> cache, MapVersion epoch) {
  return {.first_key = cache->get_first_key(),
          .last_key = cache->get_last_key(),
          .cache = std::move(cache),
          .epoch = epoch};
}

}  // namespace

SliceTable::SliceTable(ShardContext& context)
    : context_(context), recovered_copies_(CachedSlice::recover_slices(context.cache)) {}

SliceTable::~SliceTable() = default;

bool SliceTable::adopt_map(const ClusterMap* previous) {
  const ClusterMap& map = context_.get_map();
  if (previous == nullptr) distribute_recovered_copies();
  bool has_resumed_slice = false;
  for (const size_t index : map.list_changed_bases(previous)) {
    adopt_base_slice(*map.base_slices[index], buckets_[index],
                     previous == nullptr ? 0 : previous->version);
    for (LocalCopy& copy : buckets_[index]) {
      if (previous != nullptr &&
          has_move_ended(previous->get_slice(copy.first_key), map.get_slice(copy.first_key))) {
        copy.last_move_time = context_.reactor.get_time();
        copy.max_restart_count = 0;
      }
      if (!copy.home) continue;
      copy.home->handle_map();
      has_resumed_slice |= previous == nullptr || !previous->get_slice(copy.first_key).home;
    }
  }
  finish_changes();
  return has_resumed_slice;
}

void SliceTable::distribute_recovered_copies() {
  const size_t base_slice_count = context_.get_map().base_slices.size();
  buckets_.resize(base_slice_count);
  key_shift_ = 64 - std::countr_zero(base_slice_count);
  for (auto& cache : std::exchange(recovered_copies_, {})) {
    const RoutingKey first_key = cache->get_first_key();
    buckets_[first_key >> key_shift_].push_back(make_unconfirmed_copy(std::move(cache), 0));
  }
}

void SliceTable::adopt_base_slice(const BaseSlice& base, Bucket& bucket,
                                  MapVersion previous_version) {
  Bucket old_copies = std::exchange(bucket, {});
  for (LocalCopy& copy : old_copies) {
    const Slice& slice = context_.get_map().get_slice(copy.first_key);
    if (copy.home && slice.epoch != copy.epoch) close_home(copy);
  }
  for (const Slice& slice : base.slices) adopt_slice(slice, old_copies, bucket, previous_version);
  for (const LocalCopy& copy : bucket) {
    copy.cache->set_pool_loss_version(get_first_write_version(base.pool_loss_version));
  }
  for (LocalCopy& copy : old_copies) {
    if (!copy.cache) continue;
    refuse_logged_requests(*copy.cache);
    copy.cache->discard();
    context_.has_new_space = true;
  }
}

void SliceTable::adopt_slice(const Slice& slice, Bucket& old_copies, Bucket& bucket,
                             MapVersion previous_version) {
  const auto listed = find_listed_copy(slice, context_.get_shard_id());
  if (!listed) return;
  const auto same = std::ranges::find(old_copies, slice.first_key, &LocalCopy::first_key);
  if (same != old_copies.end() && same->epoch == slice.epoch) {
    bucket.push_back(std::move(*same));
    return;
  }
  auto cache = take_range(old_copies, slice, listed->entry->since_epoch, previous_version);
  // The home starts the copy again at every epoch.
  if (listed->role == CopyRole::kSyncing && !is_resyncing(slice)) cache->clear();
  if (listed->role != CopyRole::kHome || slice.is_recovering) refuse_logged_requests(*cache);
  if (listed->role == CopyRole::kRetained) report_retained_copy(slice, *listed->entry, *cache);

  LocalCopy& copy = bucket.emplace_back(make_unconfirmed_copy(std::move(cache), slice.epoch));
  copy.role = listed->role;
  if (same != old_copies.end()) {
    copy.last_move_time = same->last_move_time;
    copy.max_restart_count = same->max_restart_count;
    // Meanwhile, no other home could complete a write without this copy as its witness.
    if (same->last_key == slice.last_key &&
        get_complete_epoch(*listed->entry) <= previous_version && !slice.is_recovering) {
      copy.other_home_time = get_other_home_time(*same);
    }
  }
  if (copy.role == CopyRole::kMirror && copy.other_home_time == 0) {
    copy.other_home_time = context_.router.get_recent_writes().advance_clock();
  }
  if (slice.home) copy.home_shard = slice.home->shard;
  if (copy.role == CopyRole::kHome) {
    copy.cache->release_dropped_slots();
    open_home(copy, /*is_copy_complete=*/false);
  }
}

// Returns the shard's contents of the slice's range, or an empty copy if it does not hold all of
// the range since `since_epoch`.
std::unique_ptr<CachedSlice> SliceTable::take_range(Bucket& copies, const Slice& slice,
                                                    MapVersion since_epoch,
                                                    MapVersion previous_version) {
  std::vector<std::unique_ptr<CachedSlice>> pieces;
  bool is_valid = true;
  RoutingKey next_key = slice.first_key;
  for (LocalCopy& copy : copies) {
    if (!copy.cache || copy.cache->get_last_key() < slice.first_key ||
        copy.cache->get_first_key() > slice.last_key) {
      continue;
    }
    // The last map under which the copy is known to have been kept current.
    const MapVersion known_version =
        copy.epoch == 0 ? get_map_version(copy.cache->get_shared_version()) : previous_version;
    auto piece = std::move(copy.cache);
    if (piece->get_first_key() < slice.first_key) {
      auto unlisted = std::exchange(piece, nullptr);
      piece = unlisted->split_at(slice.first_key);
      refuse_logged_requests(*unlisted);
      unlisted->discard();
    }
    if (piece->get_last_key() > slice.last_key) copy.cache = piece->split_at(slice.last_key + 1);
    if (piece->get_first_key() != next_key ||
        (known_version < since_epoch && is_rule_enabled("discard_on_new_since_epoch"))) {
      is_valid = false;
    }
    next_key = piece->get_last_key() + 1;
    pieces.push_back(std::move(piece));
  }
  if (is_valid && !pieces.empty() && next_key == slice.last_key + 1) {
    for (size_t index = 1; index < pieces.size(); ++index) pieces[0]->merge_next(*pieces[index]);
    return std::move(pieces[0]);
  }
  for (const auto& piece : pieces) {
    refuse_logged_requests(*piece);
    piece->discard();
  }
  return std::make_unique<CachedSlice>(context_.cache, slice.first_key, slice.last_key);
}

void SliceTable::refuse_logged_requests(CachedSlice& cache) {
  for (LogRecord& record : cache.get_log()) {
    context_.router.send_reply(std::exchange(record.state.reply, {}), IoStatus::kRetry);
  }
}

void SliceTable::report_retained_copy(const Slice& slice, const CacheCopy& entry,
                                      const CachedSlice& cache) {
  if (slice.home || entry.shared_version != 0) return;
  record_probe(cache.get_shared_version() == 0 ? "controller.retained_copy_missing"
                                               : "controller.retained_copy_reported");
  context_.control.propose(make_retained_report_transition(
      slice.first_key, entry.shard, context_.messenger.get_identity().incarnation,
      cache.get_shared_version()));
}

void SliceTable::restart_homes(const std::function<bool(SliceHome&)>& is_selected) {
  for (SliceHome* home : homes_) {
    if (!is_selected(*home)) continue;
    record_probe("controller.home_restarted");
    LocalCopy& copy = *find_copy(home->get_first_key());
    const bool is_copy_complete = home->get_copier().is_copy_complete();
    close_home(copy);
    open_home(copy, is_copy_complete);
  }
  finish_changes();
}

// A long trim's listing counts as a write, and its witness sees only a barrier.
ShardTime SliceTable::get_other_home_time(const LocalCopy& copy) const {
  if (copy.role == CopyRole::kHome) return copy.other_home_time;
  if (copy.role != CopyRole::kMirror) return 0;
  return is_rule_enabled("barrier_is_conflict")
             ? std::max(copy.other_home_time,
                        context_.mirror_server.get_barrier_time(copy.home_shard))
             : copy.other_home_time;
}

void SliceTable::open_home(LocalCopy& copy, bool is_copy_complete) {
  copy.home = new SliceHome(context_, *copy.cache, is_copy_complete);
  if (is_rule_enabled("keep_evidence_valid")) {
    copy.home->get_executor().set_other_home_time(copy.other_home_time);
  }
}

void SliceTable::close_home(LocalCopy& copy) {
  copy.other_home_time = copy.home->get_executor().get_other_home_time();
  copy.home->close(displaced_requests_);
  copy.home = nullptr;
}

void SliceTable::finish_changes() {
  homes_.clear();
  for (const Bucket& bucket : buckets_) {
    for (const LocalCopy& copy : bucket) {
      if (copy.home) homes_.push_back(copy.home.get());
    }
  }
  displaced_requests_.clear_and_dispose(
      [&](Request* request) { context_.router.route_request(*request); });
}

}  // namespace symblock
