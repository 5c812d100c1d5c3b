#include "client/volume_limiter.hpp"

#include <algorithm>
#include <cerrno>
#include <cmath>
#include <utility>

#include "base/test_hooks.hpp"

namespace symblock {
namespace {

// A session asks for the tokens that it has spent in about this time, once half of them are left.
// Below its limit, a request then waits for no round trip.
constexpr std::chrono::duration<double> kPrefetchTime = std::chrono::milliseconds(100);
// After this time a session keeps the tokens of one request, so that idle ones add no burst.
constexpr Duration kIdleTime = std::chrono::seconds(1);

TokenCounts get_token_cost(const BlockRequest& request, const VolumeLimits& limits) {
  const bool counts_bytes = limits.max_bandwidth != 0 && request.type != RequestType::kTrim;
  return {limits.max_iops != 0 ? 1 : 0, counts_bytes ? static_cast<int64_t>(request.length) : 0};
}

void add_tokens(TokenCounts& sum, const TokenCounts& counts, int64_t factor = 1) {
  for (const TokenKind kind : kTokenKinds) sum[kind] += factor * counts[kind];
}

bool covers_cost(const TokenCounts& balance, const TokenCounts& cost) {
  return std::ranges::equal(balance, cost, std::greater_equal());
}

void complete_requests(const std::vector<BlockRequest*>& requests, int error) {
  for (BlockRequest* request : requests) request->handler->handle_completion(*request, error);
}

}  // namespace

RateLimitState VolumeLimiter::get_rate_limit_state(VolumeId volume_id) const {
  const VolumeLimits* limits = limits_ != nullptr ? limits_->find_value(volume_id) : nullptr;
  if (limits == nullptr || !limits->has_rate_limit()) return RateLimitState::kNone;
  const auto entry = volumes_.find(volume_id);
  return entry != volumes_.end() && !entry->second.waiting.empty() ? RateLimitState::kThrottled
                                                                   : RateLimitState::kWithinLimit;
}

bool VolumeLimiter::try_take_limited_request(BlockRequest& request) {
  if (request.type == RequestType::kFlush || request.type == RequestType::kQueryAllocation) {
    return false;
  }
  const VolumeLimits* limits = limits_->find_value(request.volume.id);
  if (limits == nullptr || !limits->has_rate_limit()) return false;
  VolumeState& state = get_state(request.volume, *limits);
  const TokenCounts cost = get_token_cost(request, *limits);
  if (state.waiting.empty() && reactor_.get_time() - state.use_time >= kIdleTime) {
    state.is_throttled = false;
    for (const TokenKind kind : kTokenKinds) {
      state.balance[kind] = std::min(state.balance[kind], cost[kind]);
    }
  }
  request.progress.awaits_tokens = true;
  state.waiting.push_back(&request);
  add_tokens(state.waiting_cost, cost);
  advance_volume(state);
  return true;
}

VolumeLimiter::VolumeState& VolumeLimiter::get_state(const VolumeHandle& volume,
                                                     const VolumeLimits& limits) {
  const auto [entry, is_new] = volumes_.try_emplace(volume.id);
  VolumeState& state = entry->second;
  if (is_new) {
    state.limits = limits;
    state.use_time = reactor_.get_time();
    state.exchange.volume.id = volume.id;
    state.exchange.handler = this;
    state.alarm = reactor_.create_alarm([this, &state] { add_granted_tokens(state); });
  }
  return state;
}

void VolumeLimiter::decay_recent_use(VolumeState& state) const {
  const Duration elapsed = reactor_.get_time() - std::exchange(state.use_time, reactor_.get_time());
  if (elapsed == Duration()) return;
  const double factor = std::exp(-(elapsed / kPrefetchTime));
  for (double& use : state.recent_use) use *= factor;
}

void VolumeLimiter::start_request(VolumeState& state, BlockRequest& request) {
  const TokenCounts cost = get_token_cost(request, state.limits);
  add_tokens(state.balance, cost, -1);
  for (const TokenKind kind : kTokenKinds) {
    state.recent_use[kind] += static_cast<double>(cost[kind]);
  }
  request.progress.awaits_tokens = false;
  request.progress.was_throttled = state.is_throttled;
  handler_.start_request(request);
}

void VolumeLimiter::advance_volume(VolumeState& state) {
  decay_recent_use(state);
  while (!state.waiting.empty()) {
    BlockRequest& request = *state.waiting.front();
    const TokenCounts cost = get_token_cost(request, state.limits);
    if (!covers_cost(state.balance, cost)) break;
    state.waiting.pop_front();
    add_tokens(state.waiting_cost, cost, -1);
    start_request(state, request);
  }
  if (!state.is_acquiring && !state.has_grant) request_tokens(state);
}

void VolumeLimiter::request_tokens(VolumeState& state) {
  const TokenCounts next_cost =
      state.waiting.empty() ? TokenCounts{} : get_token_cost(*state.waiting.front(), state.limits);
  TokenRequest& request = state.exchange.request;
  for (const TokenKind kind : kTokenKinds) {
    const int64_t surplus = state.balance[kind] - state.waiting_cost[kind];
    const int64_t reserve = std::llround(state.recent_use[kind]);
    state.is_acquiring |= 2 * surplus < reserve;
    request.required[kind] = std::max<int64_t>(next_cost[kind] - state.balance[kind], 0);
    request.desired[kind] = std::max<int64_t>(reserve - surplus, 0);
  }
  if (state.is_acquiring) handler_.acquire_tokens(state.exchange);
}

// The errors of an exchange apply to every request of its volume.
void VolumeLimiter::handle_completion(BlockRequest& request, int error) {
  VolumeState& state = volumes_.at(request.volume.id);
  state.is_acquiring = false;
  if (error != 0) return complete_requests(take_requests(state, nullptr), error);
  const TokenGrant& grant = state.exchange.grant;
  if (grant.limits_version < state.limits.version) return advance_volume(state);
  if (grant.delay_nanoseconds == 0) return add_granted_tokens(state);
  record_probe("client.tokens_delayed");
  state.has_grant = true;
  state.alarm->set_deadline(reactor_.get_time() + Duration(grant.delay_nanoseconds));
}

void VolumeLimiter::add_granted_tokens(VolumeState& state) {
  state.is_throttled = std::exchange(state.has_grant, false) && !state.waiting.empty();
  add_tokens(state.balance, state.exchange.grant.tokens);
  advance_volume(state);
}

std::vector<BlockRequest*> VolumeLimiter::take_requests(VolumeState& state, const Writer* writer,
                                                        bool keeps_reads) {
  std::vector<BlockRequest*> requests;
  for (BlockRequest* request : std::exchange(state.waiting, {})) {
    if ((writer != nullptr && request->writer != writer) ||
        (keeps_reads && request->type == RequestType::kRead)) {
      state.waiting.push_back(request);
      continue;
    }
    requests.push_back(request);
    add_tokens(state.waiting_cost, get_token_cost(*request, state.limits), -1);
  }
  return requests;
}

void VolumeLimiter::cancel_throttled_requests(const Writer& writer, bool keeps_reads) {
  if (!is_rule_enabled("client.close_ignores_limit")) return;
  for (auto& [id, state] : volumes_) {
    std::ranges::copy(take_requests(state, &writer, keeps_reads),
                      std::back_inserter(cancelled_requests_));
  }
  if (cancelled_requests_.empty()) return;
  if (cancellation_alarm_ == nullptr) {
    cancellation_alarm_ = reactor_.create_alarm(
        [this] { complete_requests(std::exchange(cancelled_requests_, {}), ECANCELED); });
  }
  cancellation_alarm_->set_deadline(reactor_.get_time() + Duration(1));
}

// One debt at a time, or a client could evade the limit by reconnecting.
void VolumeLimiter::release_throttled_requests(const Writer& writer) {
  if (!is_rule_enabled("client.close_ignores_limit")) return;
  for (auto& [id, state] : volumes_) {
    if (!covers_cost(state.balance, {})) continue;
    for (BlockRequest* request : take_requests(state, &writer)) start_request(state, *request);
  }
}

void VolumeLimiter::handle_map(const ClusterMap& map) {
  if (limits_ == map.volume_limits) return;
  limits_ = map.volume_limits;
  for (auto entry = volumes_.begin(); entry != volumes_.end();) {
    VolumeState& state = entry->second;
    const VolumeLimits* limits = map.find_limits(entry->first);
    if (limits == nullptr || limits->version != state.limits.version) {
      state.limits = limits != nullptr ? *limits : VolumeLimits{.version = map.version};
      state.balance = state.waiting_cost = {};
      state.recent_use = {};
      state.is_throttled = false;
      for (const BlockRequest* request : state.waiting) {
        add_tokens(state.waiting_cost, get_token_cost(*request, state.limits));
      }
      // A grant of the earlier limits may be far in the future.
      if (state.has_grant && state.exchange.grant.limits_version < state.limits.version) {
        state.has_grant = false;
        state.alarm->cancel();
      }
      advance_volume(state);
    }
    const bool is_unused = !state.limits.has_rate_limit() && !state.is_acquiring;
    entry = is_unused ? volumes_.erase(entry) : std::next(entry);
  }
}

void VolumeLimiter::fail_requests(int error) {
  std::vector<BlockRequest*> requests = std::exchange(cancelled_requests_, {});
  for (auto& [id, state] : volumes_) {
    state.alarm->cancel();
    std::ranges::copy(take_requests(state, nullptr), std::back_inserter(requests));
  }
  complete_requests(requests, error);
}

}  // namespace symblock
