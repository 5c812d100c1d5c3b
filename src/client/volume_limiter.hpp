// Delays a session's requests to the volumes with rate limits, until it has their tokens
// (journal/volume-limits.md). A delayed request holds no request ID and no credit, and the cluster
// does not know of it, so it delays nothing else.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "client/block_request.hpp"
#include "client/rate_limit_state.hpp"
#include "io/reactor.hpp"
#include "wire/token_messages.hpp"

namespace symblock {

// A session's kAcquireTokens for one volume.
struct TokenExchange : BlockRequest {
  TokenRequest request;
  TokenGrant grant;
};

class VolumeLimiter final : private CompletionHandler {
 public:
  // Neither function completes a request.
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void start_request(BlockRequest& request) = 0;
    virtual void acquire_tokens(TokenExchange& exchange) = 0;
  };

  VolumeLimiter(Reactor& reactor, const ClusterMap& map, Handler& handler)
      : limits_(map.volume_limits), reactor_(reactor), handler_(handler) {}

  // Returns false if the caller starts `request`. Otherwise the limiter does, now or later.
  bool try_take_request(BlockRequest& request) {
    return limits_ != nullptr && try_take_limited_request(request);
  }
  // See the functions of Client with these names.
  [[nodiscard]] RateLimitState get_rate_limit_state(VolumeId volume_id) const;
  void cancel_throttled_requests(const Writer& writer, bool keeps_reads);
  void release_throttled_requests(const Writer& writer);

  void handle_map(const ClusterMap& map);
  // Completes all delayed requests with `error`.
  void fail_requests(int error);

 private:
  struct VolumeState {
    VolumeLimits limits;
    TokenCounts balance{};              // Negative after release_throttled_requests.
    std::deque<BlockRequest*> waiting;  // Oldest first.
    TokenCounts waiting_cost{};
    // The tokens spent, with an exponential decay up to use_time.
    std::array<double, kTokenKinds.size()> recent_use{};
    Timestamp use_time{};
    TokenExchange exchange;
    bool is_acquiring = false;  // `exchange` is unanswered.
    bool has_grant = false;     // Its grant waits for `alarm`.
    bool is_throttled = false;  // The last grant was delayed, and requests were waiting for it.
    std::unique_ptr<Alarm> alarm;
  };

  bool try_take_limited_request(BlockRequest& request);
  VolumeState& get_state(const VolumeHandle& volume, const VolumeLimits& limits);
  void decay_recent_use(VolumeState& state) const;
  void start_request(VolumeState& state, BlockRequest& request);
  // Starts the requests that have tokens, and asks for more if they run low.
  void advance_volume(VolumeState& state);
  void request_tokens(VolumeState& state);
  void add_granted_tokens(VolumeState& state);
  // Removes the waiting requests of `writer`, or all if it is null.
  static std::vector<BlockRequest*> take_requests(VolumeState& state, const Writer* writer,
                                                  bool keeps_reads = false);
  // Of a TokenExchange.
  void handle_completion(BlockRequest& request, int error) override;

  EntryTable<VolumeId, VolumeLimits> limits_;
  Reactor& reactor_;
  Handler& handler_;
  std::map<VolumeId, VolumeState> volumes_;
  std::vector<BlockRequest*> cancelled_requests_;
  std::unique_ptr<Alarm> cancellation_alarm_;
};

}  // namespace symblock
