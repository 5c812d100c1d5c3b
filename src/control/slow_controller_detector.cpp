#include "control/slow_controller_detector.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>

#include "base/test_hooks.hpp"
#include "map/drain_transitions.hpp"

namespace symblock {
namespace {

// A healthy shard reports progress every 20 ms, and its control loop samples that every 10 ms.
constexpr Duration kNormalStall = std::chrono::milliseconds(30);
constexpr int kMinLagRatio = 10;
constexpr size_t kMinPeerCount = 3;
constexpr uint32_t kMaxBackoffExponent = 7;

}  // namespace

void SlowControllerDetector::record_reply(NodeId node, const HeartbeatReply& reply) {
  const Node* entry = context_.get_map()->find_node(node);
  if (entry == nullptr || reply.send_nanoseconds == 0) return;
  Peer& peer = peers_[node];
  if (peer.incarnation != entry->incarnation) {
    peer = {.incarnation = entry->incarnation, .last_drain_time = context_.get_running_time()};
  }
  const Duration stall = std::chrono::microseconds(reply.stall_microseconds);
  peer.lag_sum += context_.reactor.get_time() - Timestamp(reply.send_nanoseconds) +
                  std::max(stall - kNormalStall, Duration::zero());
  ++peer.reply_count;
}

void SlowControllerDetector::handle_tick() {
  if (context_.get_running_time() - window_start_time_ < context_.options.slow_drain.window) return;
  window_start_time_ = context_.get_running_time();
  finish_window();
}

void SlowControllerDetector::finish_window() {
  const ClusterMap& map = *context_.get_map();
  // A silent peer is left to the failure detector.
  std::erase_if(peers_, [&](const auto& entry) {
    return entry.second.reply_count == 0 || !map.is_node_up(entry.first);
  });
  if (peers_.size() >= kMinPeerCount && context_.get_admitted_id(map) != 0) {
    for (auto& [id, peer] : peers_) {
      const Node& node = *map.find_node(id);
      if (node.role == NodeRole::kController) update_drain_state(node, peer);
    }
  }
  for (auto& [id, peer] : peers_) {
    peer.lag_sum = {};
    peer.reply_count = 0;
  }
}

Duration SlowControllerDetector::get_reference_lag(NodeId excluded_node) const {
  std::vector<Duration> lags;
  for (const auto& [id, peer] : peers_) {
    if (id != excluded_node) lags.push_back(peer.get_mean_lag());
  }
  std::ranges::sort(lags);
  return lags[lags.size() * 3 / 4];
}

void SlowControllerDetector::update_drain_state(const Node& node, Peer& peer) {
  const SlowDrainOptions& options = context_.options.slow_drain;
  const Timestamp now = context_.get_running_time();
  if (std::exchange(peer.is_draining, node.is_draining) != node.is_draining) {
    peer.slow_window_count = peer.normal_window_count = 0;
  }
  if (node.is_draining) peer.last_drain_time = now;
  const Duration lag = peer.get_mean_lag();
  const Duration limit = std::max(options.min_lag, kMinLagRatio * get_reference_lag(node.id));
  peer.slow_window_count = lag >= limit ? peer.slow_window_count + 1 : 0;
  // The limit is absolute here, because an observer that is slow itself has a high reference.
  peer.normal_window_count = lag < options.min_lag / 2 ? peer.normal_window_count + 1 : 0;

  const uint32_t exponent = std::min(node.slow_drain_count - 1, kMaxBackoffExponent);
  const bool should_drain = !node.is_draining && peer.slow_window_count >= options.window_count;
  const bool should_resume =
      node.is_draining && node.drain_reason == DrainReason::kSlow &&
      peer.normal_window_count * options.window >= options.min_resume_delay * (1 << exponent);
  if (is_proposing_ || (!should_drain && !should_resume)) return;

  const bool is_backoff_reset =
      now - peer.last_drain_time >= options.min_resume_delay * (1 << kMaxBackoffExponent);
  const auto transition = [=, id = node.id,
                           incarnation = peer.incarnation](MapEditor& editor) -> Result<void> {
    const Node* current = editor.get_map().find_node(id);
    if (current == nullptr || current->incarnation != incarnation) {
      return make_error(ESTALE, "node {} has restarted", id);
    }
    return should_drain ? drain_slow_controller(editor, id, is_backoff_reset)
                        : resume_slow_controller(editor, id);
  };
  const auto log_outcome = [this, should_drain, lag, name = node.name](const Result<void>& result) {
    is_proposing_ = false;
    if (!result) return;
    record_probe(should_drain ? "control.slow_drain" : "control.slow_resume");
    spdlog::warn("{} {}, whose heartbeats lag by {} ms", should_drain ? "draining" : "resuming",
                 name, lag / std::chrono::milliseconds(1));
  };
  is_proposing_ = true;
  context_.proposer.propose(transition, Urgency::kBatched, log_outcome);
}

}  // namespace symblock
