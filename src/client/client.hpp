// The host core: one session, which routes block requests to their homes and hides failovers.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/result.hpp"
#include "client/block_request.hpp"
#include "client/rate_limit_state.hpp"
#include "io/reactor.hpp"
#include "map/map_store.hpp"
#include "wire/io_messages.hpp"
#include "wire/messenger.hpp"

namespace symblock {

class Router;

struct ClientOptions {
  // The period of retries and of the checks below. An idle client has no timer.
  Duration retry_interval = std::chrono::milliseconds(20);
  // A shard that owes replies and has sent nothing for this long is pinged. After the same time
  // again it counts as unreachable: its requests go through other controllers until it replies.
  Duration silence_timeout = std::chrono::milliseconds(200);
  // Lower than the protocol's limits only in tests.
  uint32_t max_credit = kMaxFlowCredit;
  uint64_t request_id_window = kMaxRequestIdWindow;
  // A query, or a trim that is not atomic, of this length first lists the extents with data.
  uint64_t min_listed_length = kMaxRequestSize + 1;
  // The session asks to become the sole writer of a volume after this many flushes of it, and
  // then once in each interval with more than 8 flushes per second.
  uint32_t sole_writer_flush_count = 8;
  Duration sole_writer_request_interval = std::chrono::seconds(1);
  // Of the configured controllers. A stalled client asks them for the map too, since its own map
  // may list none that is still running.
  std::vector<Endpoint> control_endpoints;
};

struct ClientMetrics {
  uint64_t retry_count = 0;     // Operations that were sent again.
  uint64_t indirect_count = 0;  // Operations that were sent to a shard other than their home.
  uint64_t checksum_failure_count = 0;
  // Of the operation with the newest checksum failure.
  VolumeId last_failure_volume_id = 0;
  uint64_t last_failure_offset = 0;
};

// Belongs to one reactor. Any number of clients, on any threads, may share a MapStore.
class Client {
 public:
  // `store` has a map that is at least as new as the one that opened `session_id`, and no other
  // client has used that session. Connections are opened when a request needs them.
  Client(Reactor& reactor, MapStore& store, Identity identity, SessionId session_id,
         const ClientOptions& options = {});
  // Abandons unfinished requests without completing them. Their writes may still be applied until
  // the session is closed.
  ~Client();

  // On success the request completes later, never inside this call and never by a timeout. On
  // failure it has no effect and does not complete: EINVAL for a bad alignment or length, ERANGE
  // past the end of the volume, ENODEV, or ESHUTDOWN. Unfinished requests have no mutual order.
  Result<void> submit(BlockRequest& request);

  [[nodiscard]] RateLimitState get_rate_limit_state(VolumeId volume_id) const;
  // Completes the requests of `writer` that wait for a rate limit with ECANCELED, from the event
  // loop.
  void cancel_throttled_requests(const Writer& writer, bool keeps_reads = false);
  // Starts those requests, and later ones repay their tokens. It does nothing while an earlier debt
  // remains.
  void release_throttled_requests(const Writer& writer);

  // Opens a connection to every controller shard, so that no small request waits for a handshake.
  // Also pings each shard, whose reply brings its time.
  void connect_all();
  // Ignores the shards that count as unreachable.
  [[nodiscard]] bool has_unanswered_pings() const;

  [[nodiscard]] SessionId get_session_id() const;
  // Returns the version that new requests carry, which can briefly lag behind the store's.
  [[nodiscard]] MapVersion get_map_version() const;
  // Also true if the host's key was revoked, which the store's map never shows.
  [[nodiscard]] bool is_session_closed() const;
  [[nodiscard]] const ClientMetrics& get_metrics() const;

 private:
  friend class Writer;
  class Implementation;

  Router& get_router();

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace symblock
