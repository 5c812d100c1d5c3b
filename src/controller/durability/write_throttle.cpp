#include "controller/durability/write_throttle.hpp"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"

namespace symblock {
namespace {

// Pacing keeps the unsent blocks of flushes at this much of a pool shard's time.
constexpr double kTargetBacklogSeconds = 0.25;
// The gain falls by 1 per second of backlog, down to kMinGain. Without a backlog it grows
// exponentially, and pacing ends at kMaxGain.
constexpr double kMinGain = 0.25;
constexpr double kMaxGain = 16;
constexpr double kMaxTokenSeconds = 0.05;
// So many blocks after each flush are not paced, which covers a small commit.
constexpr uint32_t kFreeBlockCount = 4;
constexpr Duration kFlushingVolumeTimeout = std::chrono::seconds(10);

}  // namespace

WriteThrottle::PoolShardState& WriteThrottle::get_state(SpaceAccount& account) {
  PoolShardState& state = states_[account.shard];
  state.account = &account;
  return state;
}

void WriteThrottle::record_flush(VolumeId volume_id) {
  flushing_volumes_[volume_id] = {context_.reactor.get_time(), kFreeBlockCount};
}

bool WriteThrottle::has_writes_above_limit() const {
  return std::ranges::any_of(
      states_, [](const auto& entry) { return !entry.second.limited_writes.empty(); });
}

// Any other write either waits for the pool anyway, or uses the caches to outlast an outage.
bool WriteThrottle::is_cached_write(const Request& request, const HomeContext& home) const {
  const auto* volume = context_.router.find_volume(request.header.volume_id);
  if (volume == nullptr || volume->policy == WritePolicy::kWriteThrough) return false;
  const bool is_fua =
      (request.header.flags & kIoFua) != 0 && volume->policy != WritePolicy::kBatteryBacked;
  return !is_fua && (request.header.flags & kIoCancel) == 0 && home.has_mirror() &&
         context_.pool.can_write(request.key);
}

uint32_t WriteThrottle::count_clean_blocks(const Request& request) const {
  uint32_t count = 0;
  for (uint32_t index = 0; index < request.block_count; ++index) {
    const Slot* slot =
        context_.cache.arena.find({request.header.volume_id, request.first_block + index});
    count += slot == nullptr || slot->state != SlotState::kDirty ? 1 : 0;
  }
  return count;
}

bool WriteThrottle::try_defer_write(Request& request, const HomeContext& home) {
  const auto has_headroom = [](const SpaceAccount* account) { return account->get_headroom() > 0; };
  if (states_.empty() && std::ranges::all_of(home.space.get_accounts(), has_headroom)) [[likely]] {
    return false;
  }
  return is_cached_write(request, home) &&
         (try_defer_by_flushes(request, home) ||
          try_defer_by_limit(request, home, /*has_waited=*/false));
}

// Reservations do not count, because their writes may be waiting for this part.
bool WriteThrottle::should_delay_part(const Request& request, const HomeContext& home) {
  const auto is_behind = [](const SpaceAccount* account) {
    return account->rate.get_headroom(account->home_block_count) <= 0;
  };
  if (std::ranges::none_of(home.space.get_accounts(), is_behind) ||
      !is_cached_write(request, home) || !is_rule_enabled("limit_dirty_blocks_by_rate")) {
    return false;
  }
  context_.destage_scheduler.check_backlog();
  return true;
}

bool WriteThrottle::try_defer_by_flushes(Request& request, const HomeContext& home) {
  PoolShardState* slowest = nullptr;
  for (const SpaceAccount* account : home.space.get_accounts()) {
    const auto entry = states_.find(account->shard);
    if (entry == states_.end() || !entry->second.is_pacing) continue;
    if (slowest == nullptr || entry->second.token_count < slowest->token_count) {
      slowest = &entry->second;
    }
  }
  if (slowest == nullptr) return false;
  const auto volume = flushing_volumes_.find(request.header.volume_id);
  if (volume == flushing_volumes_.end()) return false;
  const uint32_t block_count = count_clean_blocks(request);
  if (block_count <= volume->second.free_block_count) {
    volume.value().free_block_count -= block_count;
  } else if (slowest->token_count <= 0 || !slowest->paced_writes.empty()) {
    defer_write(request, slowest->paced_writes);
    return true;
  }
  take_tokens(home, block_count);
  return false;
}

// A write that has waited may exceed its other replica's limit by a quarter. It would otherwise
// alternate between the two queues, while other slices' writes take each replica's headroom.
bool WriteThrottle::try_defer_by_limit(Request& request, const HomeContext& home, bool has_waited) {
  if (!is_rule_enabled("limit_dirty_blocks_by_rate")) return false;
  for (SpaceAccount* account : home.space.get_accounts()) {
    const auto entry = states_.find(account->shard);
    const bool has_queue = entry != states_.end() && !entry->second.limited_writes.empty();
    if (has_waited ? account->get_headroom() <= -account->rate.get_dirty_limit() / 4
                   : account->get_headroom() <= 0 || has_queue) {
      defer_write(request, get_state(*account).limited_writes);
      if (!has_queue) context_.destage_scheduler.check_backlog();
      return true;
    }
  }
  return false;
}

void WriteThrottle::defer_write(Request& request, FairQueue<Request>& queue) {
  record_probe("controller.write_throttled");
  ++context_.metrics.pool_wait_count;
  request.retain_payload();
  queue.push(request, context_.scheduler.get_credits().get_weight(request.header.volume_id));
}

void WriteThrottle::take_tokens(const HomeContext& home, uint32_t block_count) {
  for (const SpaceAccount* account : home.space.get_accounts()) {
    const auto entry = states_.find(account->shard);
    if (entry != states_.end()) entry->second.token_count -= block_count;
  }
}

void WriteThrottle::update_pacing(SpaceAccount& account, double elapsed_seconds) {
  const std::optional<double> rate = account.rate.get_busy_rate();
  const double backlog_seconds =
      rate ? static_cast<double>(account.flush_window.queued_count) / *rate : 0;
  if (backlog_seconds > kTargetBacklogSeconds && is_rule_enabled("pace_flushing_volumes")) {
    PoolShardState& state = get_state(account);
    if (!std::exchange(state.is_pacing, true)) state.token_count = 0;
  }
  const auto entry = states_.find(account.shard);
  if (entry == states_.end() || !entry->second.is_pacing) return;
  PoolShardState& state = entry->second;
  state.gain = backlog_seconds == 0
                   ? std::max(state.gain, 1.0) * (1 + elapsed_seconds)
                   : std::max(1 + kTargetBacklogSeconds - backlog_seconds, kMinGain);
  state.is_pacing = rate && state.gain < kMaxGain;
  const double token_rate = rate.value_or(0) * state.gain;
  state.token_count =
      std::min(state.token_count + token_rate * elapsed_seconds, token_rate * kMaxTokenSeconds);
}

void WriteThrottle::handle_tick() {
  const Timestamp now = context_.reactor.get_time();
  const std::chrono::duration<double> elapsed = now - std::exchange(tick_time_, now);
  context_.space_ledger.for_each_account(
      [&](SpaceAccount& account) { update_pacing(account, elapsed.count()); });
  std::erase_if(states_, [](const auto& entry) {
    const PoolShardState& state = entry.second;
    return !state.is_pacing && state.paced_writes.empty() && state.limited_writes.empty();
  });
  if (now < expiry_time_) return;
  expiry_time_ = now + kFlushingVolumeTimeout / 4;
  for (auto entry = flushing_volumes_.begin(); entry != flushing_volumes_.end();) {
    const bool is_expired = now - entry->second.flush_time > kFlushingVolumeTimeout;
    entry = is_expired ? flushing_volumes_.erase(entry) : std::next(entry);
  }
}

void WriteThrottle::release_writes(PoolShardState& state) {
  while (!state.paced_writes.empty() && (state.token_count > 0 || !state.is_pacing)) {
    Request& request = state.paced_writes.pop();
    if (const SliceHome* home = context_.slices.find_home(request.key)) {
      take_tokens(*home, count_clean_blocks(request));
      if (try_defer_by_limit(request, *home, /*has_waited=*/false)) continue;
    }
    context_.router.route_request(request);
  }
  // A write that its home holds does not lower the account's headroom yet.
  int64_t headroom = state.account->get_headroom();
  while (!state.limited_writes.empty() && std::min(headroom, state.account->get_headroom()) > 0) {
    Request& request = state.limited_writes.pop();
    const SliceHome* home = context_.slices.find_home(request.key);
    if (home != nullptr && try_defer_by_limit(request, *home, /*has_waited=*/true)) continue;
    headroom -= count_clean_blocks(request);
    context_.router.route_request(request);
  }
}

void WriteThrottle::release_exempt_writes() {
  RequestQueue requests;
  for_each_deferred_request([&](Request& request) {
    const SliceHome* home = context_.slices.find_home(request.key);
    if (home != nullptr && is_cached_write(request, *home)) return;
    request.queue_hook.unlink();
    requests.push_back(request);
  });
  while (!requests.empty()) {
    Request& request = requests.front();
    requests.pop_front();
    context_.router.route_request(request);
  }
}

void WriteThrottle::finish_batch() {
  if (std::exchange(has_new_map_, false) && !states_.empty()) release_exempt_writes();
  for (auto& [shard, state] : states_) release_writes(state);
}

}  // namespace symblock
