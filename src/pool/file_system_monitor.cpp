#include "pool/file_system_monitor.hpp"

#include <algorithm>

#include "map/drain_transitions.hpp"

namespace symblock::pool {
namespace {

// Longer than the interval at which homes retry a destage that has failed with kNoSpace.
constexpr Duration kMaxErrorInterval = std::chrono::seconds(2);
// In failure timeouts. By then the drain's first copies have shown which other nodes are full too.
constexpr int kRetentionDelayFactor = 3;
// In failure timeouts without an error. Only new replicas show whether the file system has space,
// so the delay doubles with each drain.
constexpr int kResumptionDelayFactor = 16;
constexpr int kMaxDoublingCount = 4;

}  // namespace

void FileSystemMonitor::handle_tick() {
  record_errors();
  const Timestamp now = context_.scheduler.get_time();
  if (!context_.is_serving || now < next_proposal_time_) return;
  if (Transition transition = choose_transition()) {
    next_proposal_time_ = now + context_.options.failure_timeout / 2;
    context_.control.propose(std::move(transition));
  }
}

void FileSystemMonitor::record_errors() {
  const Timestamp now = context_.scheduler.get_time();
  const uint64_t count = context_.store.get_log().get_no_space_count();
  if (std::exchange(no_space_count_, count) != count) {
    last_error_time_ = now;
    if (!first_error_time_) first_error_time_ = now;
  } else if (now - last_error_time_ > kMaxErrorInterval) {
    first_error_time_.reset();
  }
}

Transition FileSystemMonitor::choose_transition() {
  const Timestamp now = context_.scheduler.get_time();
  const Duration timeout = context_.options.failure_timeout;
  const ShardId shard = context_.get_shard_id();
  const Node* node = context_.get_map().find_node(shard.node);
  if (!is_drained_as_full(node)) {
    drain_time_.reset();
    if (!first_error_time_ || last_error_time_ - *first_error_time_ < timeout / 2) return nullptr;
    return [shard](MapEditor& editor) { return drain_full_node(editor, shard.node); };
  }
  if (!drain_time_) {
    drain_time_ = now;
    drain_count_ = std::min(drain_count_ + 1, kMaxDoublingCount);
  }
  if (first_error_time_) {
    if (last_error_time_ - *drain_time_ < kRetentionDelayFactor * timeout ||
        !check_drain_targets(context_.get_map(), *node)) {
      return nullptr;
    }
    return [shard](MapEditor& editor) { return retain_unwritable_replicas(editor, shard); };
  }
  const Duration delay = (kResumptionDelayFactor << drain_count_) * timeout;
  if (now - std::max(last_error_time_, *drain_time_) < delay) return nullptr;
  return [shard](MapEditor& editor) { return resume_full_node(editor, shard.node); };
}

}  // namespace symblock::pool
