#include "controller/replication/link.hpp"

#include <algorithm>
#include <utility>

#include "base/test_hooks.hpp"

namespace symblock {
namespace {

constexpr uint32_t kMaxBackoffTickCount = 10;
constexpr uint32_t kProbeIntervalTickCount = 4;
// In failure timeouts.
constexpr uint64_t kReconnectDelay = 4;

}  // namespace

Channel* Link::open_channel() {
  if (!messenger_.get_map()->is_node_up(get_shard().node)) return nullptr;
  was_needed_ = true;
  if (is_backing_off(tick_)) return nullptr;
  return &attach_channel(messenger_.connect_shared(get_shard()));
}

void Link::handle_close() {
  detach_channel();
  assembler_ = {};
  sampler.cancel_sample();
  record_failure(tick_, [](uint32_t count) { return std::min(count, kMaxBackoffTickCount); });
  handle_disconnect();
}

void Link::handle_map(const ClusterMap* previous) {
  const ClusterMap& map = *messenger_.get_map();
  // After a cutoff, this shard's own connections are in TCP's retransmission back-off too.
  const NodeId own_node = messenger_.get_identity().shard.node;
  const bool is_newly_evicted = previous != nullptr && previous->is_node_up(own_node) &&
                                !map.is_node_up(own_node) &&
                                is_rule_enabled("close_links_at_eviction");
  if (map.is_node_up(get_shard().node) && !is_newly_evicted) return;
  close_channel(messenger_);
  clear_failures();
  record_progress(tick_);
}

bool Link::handle_tick(uint32_t timeout_tick_count) {
  ++tick_;
  if (!std::exchange(was_needed_, false) && !is_waiting() && !needs_probe_) {
    sampler.cancel_sample();
    record_progress(tick_);
    return false;
  }
  if (claim_probe(tick_, kProbeIntervalTickCount) && get_channel() != nullptr) {
    needs_probe_ = false;
    send_probe();
  }
  if (claim_timeout(tick_, kReconnectDelay * timeout_tick_count) && find_channel() != nullptr) {
    record_probe("controller.silent_link_closed");
    close_channel(messenger_);
  }
  return get_silence(tick_) >= timeout_tick_count &&
         messenger_.get_map()->is_node_up(get_shard().node);
}

}  // namespace symblock
