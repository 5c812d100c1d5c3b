#include "controller/link.hpp"

#include <algorithm>
#include <utility>

#include "base/test_hooks.hpp"

namespace symblock {
namespace {

constexpr uint32_t kMaxBackoffTickCount = 10;
constexpr uint32_t kProbeIntervalTickCount = 4;

}  // namespace

Channel* Link::open_channel() {
  if (!messenger_.get_map()->is_node_up(shard_.node)) return nullptr;
  was_needed_ = true;
  if (backoff_tick_count_ > 0) return nullptr;
  channel_ = &messenger_.connect_shared(shard_);
  channel_->context = this;
  return channel_;
}

void Link::handle_close() {
  channel_ = nullptr;
  backoff_tick_count_ = std::min(++failure_count_, kMaxBackoffTickCount);
  handle_disconnect();
}

void Link::handle_map(const ClusterMap* previous) {
  const ClusterMap& map = *messenger_.get_map();
  // After a cutoff, this shard's own connections are in TCP's retransmission back-off too.
  const NodeId own_node = messenger_.get_identity().shard.node;
  const bool is_newly_evicted = previous != nullptr && previous->is_node_up(own_node) &&
                                !map.is_node_up(own_node) &&
                                is_rule_enabled("close_links_at_eviction");
  if (map.is_node_up(shard_.node) && !is_newly_evicted) return;
  if (channel_ != nullptr) messenger_.close(*channel_);
  failure_count_ = 0;
  silent_tick_count_ = 0;
}

bool Link::handle_tick(uint32_t timeout_tick_count) {
  if (backoff_tick_count_ > 0) --backoff_tick_count_;
  if (!std::exchange(was_needed_, false) && !is_waiting() && !needs_probe_) {
    silent_tick_count_ = 0;
    return false;
  }
  ++silent_tick_count_;
  if (silent_tick_count_ % kProbeIntervalTickCount == 0 && get_channel() != nullptr) {
    needs_probe_ = false;
    send_probe();
  }
  // TCP's retransmission back-off would outlast the end of a partition.
  if (channel_ != nullptr && silent_tick_count_ % (4 * timeout_tick_count) == 0) {
    record_probe("controller.silent_link_closed");
    messenger_.close(*channel_);
  }
  return silent_tick_count_ >= timeout_tick_count && messenger_.get_map()->is_node_up(shard_.node);
}

}  // namespace symblock
