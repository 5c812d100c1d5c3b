#include "controller/controller_shard.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/replication/copy_worker.hpp"
#include "controller/replication/link_monitor.hpp"
#include "controller/shard_context.hpp"
#include "controller/tick_timer.hpp"

namespace symblock {
namespace {

// Visiting every home at every tick would delay 2% of all requests (journal/request-path.md).
constexpr size_t kSweepTickCount = 16;
// The dirty blocks that one tick lists for shutdown markers, at 150 ns each.
constexpr size_t kMaxListedBlockCount = 65536;

}  // namespace

class ControllerShard::Implementation final : public MessageHandler {
 public:
  Implementation(Reactor& reactor, MapStore& store, ControlPort& control, ShardMetrics& metrics,
                 Identity identity, MutableByteSpan cache_region, CopyWorker& copy_worker,
                 const ControllerOptions& options)
      : messenger_(reactor, store, std::move(identity), *this,
                   {.damaged_frame_count = &metrics.damaged_message_count}),
        context_(reactor, messenger_, control, metrics, cache_region, copy_worker, options),
        timer_(reactor, options.failure_timeout, [this] { handle_tick(); }),
        batch_hook_(reactor.add_batch_hook([this] { finish_batch(); })) {
    messenger_.share_port(copy_worker.get_messenger());
    metrics.capacity_bytes = context_.cache.arena.get_capacity() * kBlockSize;
  }

  Result<void> listen(const Endpoint& endpoint) {
    return messenger_.listen(endpoint).map([&] {
      if (const Result<void> result = messenger_.listen_for_datagrams(endpoint); !result) {
        spdlog::warn("all requests to this shard will use TCP: {}", result.error().message);
      }
    });
  }

  bool handle_message(Channel& channel, const Message& message) override {
    if (message.type != MessageType::kMirrorBarrier && message.type != MessageType::kMirrorAck) {
      timer_.record_activity();
    }
    context_.metrics.received_bytes += message.body.size();
    if (message.type == MessageType::kIoRequest) {
      count_read_bytes(message.body);
      return context_.router.handle_message(channel, message);
    }
    if (message.type == MessageType::kWriteConfirmation) {
      return context_.challenges.handle_confirmation(channel, message.body);
    }
    if (message.type == MessageType::kCancelReservation) {
      return context_.admission.cancel_reservation(channel, message.body);
    }
    if (channel.get_peer().kind != PeerKind::kNode) return false;
    switch (message.type) {
      case MessageType::kPartRequest:
      case MessageType::kShardListExtents:
        return context_.router.handle_message(channel, message);
      case MessageType::kShardFlush:
        return context_.flusher.handle_requests(channel, message.body);
      case MessageType::kShardFlushReply:
      case MessageType::kIoReply:
      case MessageType::kWriteChallenge:
      case MessageType::kActivateReply:
      case MessageType::kMirrorAck:
      case MessageType::kPoolReply:
        return channel.context != nullptr && find_link<Link>(channel)->handle_message(message);
      default:
        return context_.mirror_server.handle_message(channel, message);
    }
  }

  void prefetch_request(ChannelId channel_id, ByteSpan body, PrefetchStage stage) override {
    if (const auto header = consume_value<IoRequest>(body)) {
      context_.router.prefetch_request(channel_id, *header, stage);
    }
  }

  void handle_close(Channel& channel, int /*error*/) override {
    timer_.record_activity();
    context_.admission.handle_close(channel);
    context_.challenges.handle_close(channel);
    context_.mirror_server.handle_close(channel);
    if (auto* link = find_link<Link>(channel)) link->handle_close();
  }

  bool accept_large_request(Channel& channel, const FrameHeader& frame,
                            const IoRequest& request) override {
    timer_.record_activity();
    return context_.admission.accept_large_request(channel, frame, request);
  }

  void handle_map(const ClusterMap* previous) override {
    const ClusterMap& map = context_.get_map();
    context_.flush_coordinator.adopt_map();
    // Until its admission, the roles in the map are those of the previous process.
    const Node* node = map.find_node(context_.get_shard_id().node);
    if (!is_admitted_) {
      if (node == nullptr || node->incarnation != messenger_.get_identity().incarnation) return;
      is_admitted_ = true;
      previous = nullptr;
    }
    context_.mirror_server.commit_records();
    context_.last_write_version = get_first_write_version(map.version);
    context_.router.handle_map(previous);
    context_.mark_reporter.handle_map(previous);
    context_.cut_gate.handle_map(previous);
    context_.sole_writers.handle_map(previous);
    const bool has_resumed_slice = context_.slices.adopt_map(previous);
    context_.pool.handle_map(context_.control);
    for_each_link([&](Link& link) { link.handle_map(previous); });
    for (const HomePointer& home : context_.ticking_homes) {
      if (!home->is_closed()) home->handle_map();
    }
    // These include the homes whose pool requests this version has just failed.
    for (const HomePointer& home : context_.runnable_homes) {
      if (!home->is_closed()) home->handle_map();
    }
    context_.write_throttle.handle_map();
    context_.flusher.handle_map();
    context_.flush_coordinator.handle_map();
    context_.snapshot_reporter.handle_map(previous);
    // Hosts learn of a planned move from the replies to their requests, which are forwarded.
    if (has_resumed_slice || (previous != nullptr && previous->nodes != map.nodes)) {
      context_.admission.announce_map_to_hosts();
    }
  }

 private:
  void count_read_bytes(ByteSpan body) const {
    const auto header = consume_value<IoRequest>(body);
    if (header && header->operation == IoOperation::kRead && (header->flags & kIoInherited) == 0) {
      context_.metrics.requested_read_bytes += header->length;
    }
  }

  void for_each_link(auto&& visit) {
    for (auto& [shard, link] : context_.peer_links) visit(*link);
    context_.pool.for_each_link(visit);
  }

  void handle_tick() {
    ++context_.metrics.progress_count;
    if (!is_admitted_) return;
    const auto timeout_tick_count = static_cast<uint32_t>(
        std::max<int64_t>(context_.options.failure_timeout / kTickInterval, 1) + 4);
    for_each_link([&](Link& link) {
      if (link.handle_tick(timeout_tick_count)) {
        context_.control.report_unresponsive(link.get_shard().node);
      }
      if (link.get_silent_tick_count() != 0) timer_.record_activity();
    });
    link_monitor_.handle_tick();
    request_markers();
    context_.flush_coordinator.handle_tick();
    context_.admission.handle_tick();  // tick_homes drops the requests that this returns.
    tick_homes();
    if (context_.challenges.handle_tick()) timer_.record_activity();
    context_.router.handle_tick();
    context_.scheduler.handle_tick();
    context_.mark_reporter.handle_tick();
    context_.sole_writers.handle_tick();
    context_.flusher.handle_tick();
    context_.cut_gate.handle_tick();
    if (context_.snapshot_reporter.handle_tick()) timer_.record_activity();
    context_.cache.release_dropped_batch();
    scrub_cache();
    context_.cache.shrink_logged_requests();
    context_.destage_scheduler.handle_tick();
    context_.write_throttle.handle_tick();
    context_.space_ledger.handle_tick();
    context_.has_new_space = true;
    update_gauges();
  }

  void scrub_cache() {
    context_.cache.arena.scrub_batch();
    context_.cache.cells.scrub_batch();
    const DamageCounts counts = std::exchange(context_.cache.arena.get_damage_counts(), {});
    if (counts.repaired_count + counts.unrepairable_count == 0) return;
    context_.metrics.cache_repaired_block_count += counts.repaired_count;
    if (!damage_log_limiter_.try_acquire(context_.reactor.get_time())) return;
    spdlog::warn(
        "the cache's metadata is damaged: {} entries were repaired, and {} are unrepairable",
        counts.repaired_count, counts.unrepairable_count);
  }

  void request_markers() {
    const uint32_t request_number = context_.metrics.destage_request_number;
    context_.are_markers_requested = request_number != 0;
    if (request_number == 0) return;
    size_t listed_count = 0;
    bool is_complete = true;
    for (SliceHome* home : context_.slices.get_homes()) {
      MarkerWriter& writer = home->get_marker_writer();
      is_complete &= writer.has_valid_marker();
      if (listed_count >= kMaxListedBlockCount || !writer.can_start_attempt()) continue;
      listed_count += home->cache.get_dirty_count();
      writer.start_attempt();
    }
    if (!is_complete) return;
    context_.metrics.destage_completion.store({request_number, context_.get_map().version});
  }

  void tick_homes() {
    const auto& homes = context_.slices.get_homes();
    if (std::exchange(context_.has_lost_requester, false)) {
      for (SliceHome* home : homes) home->get_executor().drop_disconnected_requests();
      const auto drop_if_disconnected = [this](Request& request) {
        if (!context_.admission.is_connected(request.reply))
          context_.router.release_request(request);
      };
      context_.scheduler.for_each_deferred_request(drop_if_disconnected);
      context_.write_throttle.for_each_deferred_request(drop_if_disconnected);
      context_.router.for_each_unforwarded_request(drop_if_disconnected);
    }
    for (const HomePointer& home : std::exchange(context_.ticking_homes, {})) {
      if (!home->is_closed()) home->handle_tick();
    }
    sweep_index_ = (sweep_index_ + 1) % kSweepTickCount;
    for (size_t index = sweep_index_; index < homes.size(); index += kSweepTickCount) {
      homes[index]->handle_sweep();
      overdue_block_count_ += homes[index]->get_destager().count_overdue_blocks();
    }
    if (sweep_index_ == 0) {
      context_.metrics.overdue_bytes = std::exchange(overdue_block_count_, 0) * kBlockSize;
    }
  }

  void finish_batch() {
    if (!is_admitted_) return;
    context_.mirror_server.commit_records();
    // Ahead of the bulk records that this batch may send.
    context_.mirror_server.answer_barriers();
    // Intents and parts that wait for space get it before the deferred writes of hosts.
    if (context_.has_new_space && !context_.blocked_homes.empty() &&
        is_rule_enabled("run_blocked_homes_first"))
      run_homes();
    context_.router.finish_batch();
    run_next_step();
    context_.flusher.start_rounds();
    context_.listing_queue.start_listings();
    run_homes();
    context_.cut_gate.finish_batch();
    context_.space_ledger.finish_batch();
    context_.destage_scheduler.send_batches();
    context_.sync_scheduler.advance_copies();
    context_.copy_receiver.advance_copies();
    context_.mirror_server.announce_space();
    context_.flusher.send_replies();
    context_.flush_coordinator.get_sender().send_requests();
    context_.admission.finish_batch();
    for (PeerLink* link : context_.barrier_links) link->flush_barrier();
    context_.barrier_links.clear();
    if (!context_.runnable_homes.empty()) context_.request_batch();
    if (!context_.ticking_homes.empty() || !context_.sync_scheduler.is_idle()) {
      timer_.record_activity();
    }
  }

  void run_next_step() {
    auto& steps = context_.unfinished_steps;
    if (steps.empty()) return;
    if (steps.front()()) steps.pop_front();
    if (!steps.empty()) context_.request_batch();
  }

  void run_homes() {
    if (std::exchange(context_.has_new_space, false)) wake_blocked_homes();
    CachedSlice::prefetch_commits(context_.runnable_homes, &SliceHome::find_cache);
    // NOLINTNEXTLINE(modernize-loop-convert): running a home may append to the vector.
    for (size_t index = 0; index < context_.runnable_homes.size(); ++index) {
      const HomePointer home = std::move(context_.runnable_homes[index]);
      if (!home->is_closed()) home->run_components();
    }
    context_.runnable_homes.clear();
  }

  // The slice that has gone longest without a write gets the space first.
  void wake_blocked_homes() {
    auto& homes = context_.blocked_homes;
    std::erase_if(homes, [](const HomePointer& home) { return home->is_closed(); });
    std::ranges::stable_sort(
        homes, {}, [](const HomePointer& home) { return home->cache.get_last_version(); });
    for (const HomePointer& home : homes) home->handle_new_space();
    homes.clear();
  }

  void update_fenced_version() {
    constexpr size_t kMaxRevokedWriteCount = 4096;  // Bounds the size of the node's report.
    ShardMetrics& metrics = context_.metrics;
    const MapVersion map_version = context_.get_map().version;
    if (metrics.fenced_map_version >= map_version && metrics.revoked_writes.empty()) return;
    std::set<RevokedWrite> writes;
    for (const auto& home : context_.slices.get_homes()) {
      if (!home->add_revoked_writes(writes) || writes.size() > kMaxRevokedWriteCount) return;
    }
    const std::scoped_lock lock(metrics.fence_mutex);
    metrics.fenced_map_version = map_version;
    metrics.revoked_writes.swap(writes);
  }

  void update_gauges() {
    ShardMetrics& metrics = context_.metrics;
    uint64_t inactive_count = 0;
    for (const HomePointer& home : context_.ticking_homes) {
      if (!home->is_active()) ++inactive_count;
    }
    update_fenced_version();
    metrics.dirty_bytes = context_.dirty_block_count * kBlockSize;
    metrics.single_copy_bytes = context_.single_copy_block_count * kBlockSize;
    metrics.inactive_slice_count = inactive_count;
    metrics.used_bytes = context_.cache.arena.get_used_count() * kBlockSize;
    const DatagramMetrics& datagrams = messenger_.get_datagram_metrics();
    metrics.datagram_request_count = datagrams.received_request_count;
    metrics.datagram_retransmission_count = datagrams.retransmission_count;
    metrics.datagram_loss_count = datagrams.loss_count;
    metrics.retransmitted_segment_count = datagrams.retransmitted_segment_count;
    metrics.rejected_datagram_count = datagrams.rejected_count;
    metrics.duplicate_datagram_count = datagrams.duplicate_count;
    metrics.tcp_only_connection_count = datagrams.blocked_channel_count;
  }

  Messenger messenger_;
  ShardContext context_;
  LinkMonitor link_monitor_{context_};
  bool is_admitted_ = false;
  size_t sweep_index_ = 0;
  size_t overdue_block_count_ = 0;  // Of the homes that this sweep has visited.
  LogLimiter damage_log_limiter_;
  TickTimer timer_;
  std::unique_ptr<Registration> batch_hook_;
};

ControllerShard::ControllerShard(Reactor& reactor, MapStore& store, ControlPort& control,
                                 ShardMetrics& metrics, Identity identity,
                                 MutableByteSpan cache_region, CopyWorker& copy_worker,
                                 const ControllerOptions& options)
    : implementation_(std::make_unique<Implementation>(reactor, store, control, metrics,
                                                       std::move(identity), cache_region,
                                                       copy_worker, options)) {}

ControllerShard::~ControllerShard() = default;

Result<void> ControllerShard::listen(const Endpoint& endpoint) {
  return implementation_->listen(endpoint);
}

}  // namespace symblock
