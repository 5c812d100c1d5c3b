#include "pool/scrubber.hpp"

#include "base/test_hooks.hpp"
#include "pool/replica_distrust.hpp"

namespace symblock::pool {
namespace {

constexpr int kMaxAttemptCount = 5;
constexpr Duration kRecheckInterval = std::chrono::seconds(1);

// Makes repair_suspect_extents verify the extent again.
void report_suspect_extent(PoolStore& store, const ExtentId& id) {
  store.report_damaged_block({.address = id.key.get_address(0), .base_index = id.base_index});
}

}  // namespace

Scrubber::Scrubber(ShardContext& context, PeerLinks& peers)
    : context_(context),
      peers_(peers),
      limiter_(context.scheduler, context.options.scrub_bytes_per_second),
      tick_time_(context.scheduler.get_time()) {}

void Scrubber::load_state() {
  state_ = context_.store.get_log().get_scrub_state();
  has_inherited_damage_ = state_.is_running == kScrubFindsDamage;
  store_state();
}

void Scrubber::handle_tick() {
  const Timestamp now = context_.scheduler.get_time();
  const uint64_t interval_nanoseconds = context_.options.scrub_interval.count();
  state_.age_nanoseconds += (now - std::exchange(tick_time_, now)).count();
  if (std::exchange(is_requested_, false)) {
    state_.age_nanoseconds = interval_nanoseconds;
    is_superseded_ = has_task_ || state_.is_running != 0;
  }
  store_state();
  if (!context_.is_serving) return;
  if (now >= next_repair_time_ && is_rule_enabled("pool.repair_suspects")) {
    context_.scheduler.add_task(repair_suspect_extents());
  }
  if (now >= next_recheck_time_ && !context_.unrepairable_extents.empty()) {
    context_.scheduler.add_task(recheck_unrepairable_extents());
  }
  if (has_task_) return;
  if (state_.is_running == 0 && state_.age_nanoseconds >= interval_nanoseconds) {
    state_ = {.is_running = 1};
  }
  if (state_.is_running != 0) context_.scheduler.add_task(run_scrub());
}

// Suspect and unrepairable extents are only in memory, so after a restart a scrub resumes at the
// first one.
void Scrubber::store_state() {
  ScrubState& stored = context_.store.get_log().get_scrub_state();
  stored = state_;
  for (const SuspectExtents* suspects :
       {&std::as_const(repairing_extents_), &context_.store.get_suspect_extents(),
        &std::as_const(context_.unrepairable_extents)}) {
    if (suspects->empty()) continue;
    const ExtentId& id = *suspects->begin();
    if (stored.is_running == 0 ||
        id < ExtentId{stored.base_index, get_extent_key(stored.address)}) {
      stored = {stored.age_nanoseconds, 1, id.base_index, id.key.get_address(0)};
    }
  }
  has_inherited_damage_ &= state_.is_running != 0 || !repairing_extents_.empty() ||
                           !context_.store.get_suspect_extents().empty();
  const bool has_damage = has_inherited_damage_ || !context_.unrepairable_extents.empty();
  if (has_damage) stored.is_running = kScrubFindsDamage;
  context_.metrics.pool_damaged_shard_count = has_damage ? 1 : 0;
  publish_damaged_extents();
}

// It never waits: during a read, the next tick publishes them.
void Scrubber::publish_damaged_extents() const {
  const std::unique_lock lock(context_.metrics.damage_mutex, std::try_to_lock);
  if (!lock) return;
  std::vector<BlockAddress>& extents = context_.metrics.damaged_extents;
  extents.clear();
  for (const ExtentId& id : context_.unrepairable_extents) {
    if (extents.size() == kMaxDamagedExtentCount) break;
    extents.push_back(id.key.get_address(0));
  }
}

Task<> Scrubber::run_scrub() {
  has_task_ = true;
  const auto& replicas = context_.store.get_index().get_replicas();
  for (auto entry = replicas.lower_bound(state_.base_index); entry != replicas.end(); ++entry) {
    if (std::exchange(state_.base_index, entry->first) != entry->first) state_.address = {};
    co_await scrub_replica(entry->second);
  }
  state_.is_running = 0;
  store_state();  // The checkpoint writes it.
  // Corrupt metadata would otherwise show only at a restart, perhaps together with another failure.
  co_await context_.store.wait_for_new_checkpoint();
  // Whoever requested the next scrub waits for this count, and for all blocks to be read again.
  if (!std::exchange(is_superseded_, false)) ++context_.metrics.pool_scrub_count;
  has_task_ = false;
}

Task<> Scrubber::repair_suspect_extents() {
  next_repair_time_ = Timestamp::max();
  distrust_replicas_with_lost_pages(context_);
  repairing_extents_ = context_.store.take_suspect_extents();
  for (const ExtentId& id : repairing_extents_) {
    const Outcome outcome = co_await verify_extents(std::vector(1, id));
    if (!outcome.is_complete) report_suspect_extent(context_.store, id);
  }
  repairing_extents_.clear();
  next_repair_time_ = context_.scheduler.get_time() + context_.options.failure_timeout;
}

Task<> Scrubber::recheck_unrepairable_extents() {
  next_recheck_time_ = Timestamp::max();
  while (!context_.unrepairable_extents.empty()) {
    const ExtentId id = *context_.unrepairable_extents.begin();
    const Outcome outcome = co_await verify_extents(std::vector(1, id), /*is_recheck=*/true);
    if (!outcome.is_complete || outcome.has_unrepairable_block) break;
    context_.unrepairable_extents.erase(id);
  }
  next_recheck_time_ = context_.scheduler.get_time() + kRecheckInterval;
}

Task<Scrubber::Outcome> Scrubber::verify_extents(std::vector<ExtentId> ids, bool is_recheck) {
  PageLoader& loader = context_.store.get_loader();
  const bool is_loaded = co_await loader.load_extents(ids);
  if (!is_loaded) co_return Outcome{.is_complete = false};
  std::vector<StoredBlock> blocks;
  std::vector<Task<>> page_checks;
  std::vector<ExtentId> history_ids;
  for (const ExtentId& id : ids) {
    const CachedExtent* extent =
        context_.store.get_index().get_replica(id.base_index).find_resident_extent(id.key);
    if (extent == nullptr) continue;
    list_stored_blocks(id.base_index, id.key, extent->contents, blocks);
    if (extent->history != nullptr && is_rule_enabled("pool.scrub_history")) {
      history_ids.push_back(id);
    }
    page_checks.push_back(loader.verify_page(id));
  }
  Outcome outcome{.is_recheck = is_recheck};
  co_await verify_blocks(std::move(blocks), std::move(page_checks), outcome);
  for (const ExtentId& id : history_ids) co_await verify_history(id, outcome);
  co_return outcome;
}

Task<> Scrubber::verify_blocks(std::vector<StoredBlock> blocks, std::vector<Task<>> page_checks,
                               Outcome& outcome) {
  VerifiedRead read(context_, peers_, outcome.is_recheck);
  const PoolStatus status = co_await read.read_blocks(context_.store.get_background_file(), blocks);
  for (Task<>& check : page_checks) co_await check;
  const bool is_stored = co_await read.store_repairs();
  co_await limiter_.acquire_bytes(blocks.size() * kBlockSize);
  outcome.is_complete &= is_stored && (status == PoolStatus::kOk || status == PoolStatus::kCorrupt);
  outcome.has_unrepairable_block |= status == PoolStatus::kCorrupt;
  outcome.block_count += blocks.size();
  for (size_t index = 0; status == PoolStatus::kUnavailable && index < blocks.size(); ++index) {
    if (!read.get_block(index).is_intact()) ++outcome.unavailable_count;
  }
}

// Each part has whole blocks, and is listed just before it is read.
Task<> Scrubber::verify_history(ExtentId id, Outcome& outcome) {
  ExtentCache& cache = context_.store.get_index().get_cache();
  ExtentPins pins(cache);
  context_.store.get_loader().pin_extents({&id, 1}, pins);
  const bool is_loaded = co_await context_.store.get_loader().load_pinned_extents(pins);
  outcome.is_complete &= is_loaded;
  if (!is_loaded || pins.get_extents().empty()) co_return;
  CachedExtent* extent = pins.get_extents().front();
  // The other replicas may have dropped the entries of a deleted snapshot, and cannot repair them.
  if (is_rule_enabled("pool.prune_before_scrub")) cache.prune_history(*extent);
  for (uint32_t first_index = 0; first_index < kBlocksPerExtent;) {
    const IndexRange range = find_next_range(extent->get_history(), first_index, kBlocksPerExtent);
    first_index = range.end_index;
    std::vector<StoredBlock> blocks;
    list_history_blocks(id, extent->get_history(range), blocks);
    co_await verify_blocks(std::move(blocks), {}, outcome);
  }
}

Task<> Scrubber::scrub_replica(const Replica& replica) {
  ExtentKey next_key = get_extent_key(state_.address);
  for (int attempt_count = 1; next_key != kEndExtentKey; ++attempt_count) {
    state_.address = next_key.get_address(0);
    std::vector<ExtentId> ids;
    auto extent = replica.get_extents().lower_bound(next_key);
    for (size_t count = 0; extent != replica.get_extents().end() && count < kBlocksPerExtent;
         ++extent) {
      ids.push_back({state_.base_index, extent->first});
      count += std::max<size_t>(extent->second.block_count, 1);
    }
    const ExtentKey end_key = extent == replica.get_extents().end() ? kEndExtentKey : extent->first;
    const Outcome outcome = co_await verify_extents(ids);
    if (!outcome.is_complete) {
      if (attempt_count < kMaxAttemptCount) {
        co_await context_.scheduler.wait_for_tick();
        continue;
      }
      if (is_rule_enabled("pool.retry_skipped_extents")) {
        for (const ExtentId& id : ids) report_suspect_extent(context_.store, id);
      }
      context_.metrics.pool_unrepairable_block_count += outcome.unavailable_count;
    } else {
      context_.metrics.pool_scrubbed_bytes += outcome.block_count * kBlockSize;
    }
    next_key = end_key;
    attempt_count = 0;
  }
}

}  // namespace symblock::pool
