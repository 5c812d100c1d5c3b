// Verifies and repairs every stored block, at a limited rate.
#pragma once

#include "pool/peer_links.hpp"

namespace symblock::pool {

class Scrubber {
 public:
  Scrubber(ShardContext& context, PeerLinks& peers);

  // A scrub that is running starts over when it ends.
  void request_scrub() { next_scrub_time_ = Timestamp::min(); }
  void handle_tick();

 private:
  Task<> run_scrub();
  Task<> scrub_replica(uint32_t base_index, const Replica& replica);

  ShardContext& context_;
  PeerLinks& peers_;
  RateLimiter limiter_;
  Timestamp next_scrub_time_;
  bool is_running_ = false;
};

}  // namespace symblock::pool
