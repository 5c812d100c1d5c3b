// The router's reactions to map changes, closed connections and silence.
#include <algorithm>
#include <array>
#include <cerrno>
#include <set>
#include <utility>

#include "base/retry_stride.hpp"
#include "base/test_hooks.hpp"
#include "block/routing.hpp"
#include "client/router.hpp"

namespace symblock {
namespace {

// The timer stops after this many ticks without an operation.
constexpr uint64_t kIdleTickCount = 50;
// Idle flows are erased at this interval.
constexpr uint64_t kFlowSweepTickCount = 512;
// A forwarder that answers pings gets this many silence timeouts before another one is tried.
constexpr uint64_t kForwardingTimeoutFactor = 4;
// A new connection for the map is opened once per silence timeout, or this many times less often.
constexpr uint64_t kSlowMapPollFactor = 16;
// Exceeds the longest back-off of a retry.
constexpr uint64_t kDatagramPauseTickCount = 64;

// Returns 1, 2, 4, 8 and then 16 for a `count` of 1, 2, 3, 4 and more.
uint64_t get_backoff_factor(uint32_t count) {
  return uint64_t{1} << (std::clamp(count, 1U, 5U) - 1);
}

// Returns the controllers of `map` in a cyclic order whose start depends on `rotation`.
std::vector<const Node*> list_controllers(const ClusterMap& map, uint64_t rotation) {
  std::vector<const Node*> controllers;
  controllers.reserve(map.nodes->size());
  for (const auto& [id, node] : *map.nodes) {
    if (node.role == NodeRole::kController && node.shard_count != 0) controllers.push_back(&node);
  }
  if (!controllers.empty()) {
    std::ranges::rotate(controllers, controllers.begin() + rotation % controllers.size());
  }
  return controllers;
}

bool is_shard_up(const ClusterMap& map, ShardId shard) {
  const Node* node = map.find_node(shard.node);
  return node != nullptr && node->is_up && shard.index < node->shard_count;
}

}  // namespace

void Router::retry(ClientOperation& operation) {
  if (map_->version > operation.sent_map_version) return route_operation(operation);
  record_probe("client.retry_after_backoff");
  defer(operation, get_backoff_factor(operation.attempt_count));
}

void Router::pause_datagrams() {
  if (is_rule_enabled("client.pause_datagrams_after_damage")) {
    datagram_pause_end_tick_ = tick_ + kDatagramPauseTickCount;
  }
}

void Router::count_restart(ClientOperation& operation) const {
  if (operation.restart_count == UINT16_MAX || operation.type == IoOperation::kFlush ||
      (!operation.is_mutation() && !is_rule_enabled("count_read_restarts"))) {
    return;
  }
  const auto has_new_epoch = [&](VolumeId volume_id) {
    const RoutingKey key = get_routing_key(volume_id, operation.offset / kBlockSize);
    return map_->get_slice(key).epoch > operation.sent_map_version;
  };
  // A clone's request needs the homes of all its ancestors, for the time of the whole chain.
  const VolumeId volume_id = operation.request->volume.id;
  if (has_new_epoch(volume_id) ||
      (std::ranges::any_of(map_->get_ancestors(volume_id), has_new_epoch, &Ancestor::volume_id) &&
       is_rule_enabled("count_inherited_restarts"))) {
    ++operation.restart_count;
  }
}

void Router::defer(ClientOperation& operation, uint64_t delay_ticks) {
  operation.retry_tick = tick_ + delay_ticks;
  deferred_.push_back(operation);
}

void Router::route_deferred(uint64_t due_tick) {
  OperationList operations;
  operations.swap(deferred_);
  if (!std::ranges::is_sorted(operations, is_older)) operations.sort(is_older);
  operations.clear_and_dispose([&](ClientOperation* operation) {
    if (operation->retry_tick <= due_tick) return route_operation(*operation);
    deferred_.push_back(*operation);
  });
}

void Router::supersede(Attempt& attempt) { defer(*std::exchange(attempt.operation, nullptr), 0); }

// Closes the link's connection, and makes all of its operations due for routing.
void Router::disconnect(Link& link) {
  link.close_channel(messenger_);
  link.detach_channel();
  for (Attempt& attempt : attempts_) {
    if (attempt.link != &link) continue;
    if (attempt.operation != nullptr) supersede(attempt);
    release_attempt(attempt);
  }
  link.flows.erase_flows([this](Flow& flow) {
    flow.waiting.clear_and_dispose([this](ClientOperation* operation) { defer(*operation, 0); });
    return true;
  });
  link.has_replied = false;
  link.is_ping_outstanding = false;
  link.record_progress(tick_);
  link.unsent_size = 0;
}

void Router::record_failure(Link& link) {
  if (!link.has_failed()) ++failed_link_count_;
  link.record_failure(tick_, get_backoff_factor);
}

void Router::fail_link(Link& link) {
  record_failure(link);
  disconnect(link);
}

// A node's links share a path, and would otherwise time out in turn, each after twice as long. An
// idle one keeps its connection, and recovers after one ping if that works.
void Router::fail_node_links(NodeId node, uint64_t min_silence_ticks) {
  for (Link& link : links_) {
    if (link.get_shard().node != node || link.has_failed()) continue;
    if (!link.has_requests()) {
      record_failure(link);
      send_ping(link);
    } else if (link.get_silence(tick_) >= min_silence_ticks) {
      fail_link(link);
    }
  }
}

void Router::handle_close(Channel& channel, int error) {
  if (&channel == map_channel_) map_channel_ = nullptr;
  // The version that revoked the key closed the session, but the host cannot fetch it.
  if (error == EKEYREVOKED && !is_session_closed_) close_session();
  auto* link = find_link<Link>(channel);
  if (link == nullptr) return fail_unsent_operations(error);
  record_probe("client.connection_closed");
  record_connect_error(*link, error);
  // A connection that has worked is replaced at once. If that fails too, the shard is unreachable.
  if (link->has_replied) {
    disconnect(*link);
  } else {
    // The process has probably exited, so a forwarder would only return the operations. Without a
    // connection to another node, no announcement of the eviction can arrive.
    const auto is_map_source = [node = link->get_shard().node](const Link& other) {
      return other.has_replied && other.get_shard().node != node;
    };
    if (!link->has_failed() && (error == ECONNREFUSED || error == ECONNRESET) &&
        std::ranges::any_of(links_, is_map_source) && is_rule_enabled("client.await_eviction")) {
      link->forwarding_tick = tick_ + silence_ticks_ / 2;
    }
    fail_link(*link);
  }
  route_deferred(tick_);
  fail_unsent_operations(error);
}

void Router::handle_map(const ClusterMap* previous) {
  const ClusterMap& map = *messenger_.get_map();
  if (is_session_closed_ || map.version < get_opening_version(session_id_)) return;
  if (map.find_session(session_id_) == nullptr) return close_session();
  if (map_ == nullptr || previous->nodes != map.nodes) shard_times_.adopt_nodes(map);
  map_ = &map;
  writer_id_ = map.get_writer_id(session_id_);
  logical_time_ = std::max(logical_time_, get_first_write_version(map.version));
  if (previous != nullptr && previous->nodes != map.nodes) {
    for (Link& link : links_) {
      if (is_shard_up(map, link.get_shard())) continue;
      disconnect(link);
      if (link.clear_failures()) --failed_link_count_;
    }
  }
  if (is_connect_all_pending_) connect_all();
  reroute_all();
  handler_.handle_map(map);
}

// A success is final under any map, and a home voids its challenges itself. While the map changes
// often, as it does after a takeover, waiting for each version would add a round trip to most
// requests.
bool Router::is_independent_of_map(const Message& message) const {
  ByteSpan body = message.body;
  if (message.type == MessageType::kWriteChallenge) {
    // The home's map version may have ended a front end's writer, which then must not confirm.
    const auto challenge = consume_value<WriteChallenge>(body);
    const ClientOperation* write = challenge ? find_operation(challenge->tag) : nullptr;
    return write == nullptr || write->request->writer == nullptr ||
           !is_rule_enabled("client.challenge_awaits_map");
  }
  const auto reply = consume_value<IoReply>(body);
  return message.type == MessageType::kIoReply && reply && reply->status == IoStatus::kOk &&
         reply->tag != kPing.tag;
}

void Router::close_session() {
  record_probe("client.session_closed");
  is_session_closed_ = true;
  map_ = nullptr;
  timer_.reset();
  for (Link& link : links_) disconnect(link);
  close_map_channel();
  deferred_.clear();
  handler_.handle_session_close();
}

// Routes every operation again, except those that were sent where they would be sent now.
void Router::reroute_all() {
  for (Attempt& attempt : attempts_) {
    if (attempt.operation == nullptr || is_route_current(attempt)) continue;
    record_probe("client.route_changed");
    supersede(attempt);
  }
  for (Link& link : links_) {
    link.flows.for_each_flow(
        [this](Flow& flow) { deferred_.splice(deferred_.end(), flow.waiting); });
  }
  route_deferred(UINT64_MAX);
}

bool Router::is_route_current(const Attempt& attempt) {
  const ClientOperation& operation = *attempt.operation;
  // These need no slice.
  if (operation.type == IoOperation::kFlush || operation.type == IoOperation::kAcquireTokens) {
    return true;
  }
  const RoutingKey key =
      get_routing_key(operation.request->volume.id, operation.offset / kBlockSize);
  if (map_->get_base_home(key) != operation.home) {
    const Slice& slice = map_->get_slice(key);
    if (!slice.home || slice.home->shard != operation.home) return false;
  }
  return attempt.link->get_shard() == operation.home || operation.may_be_combined ||
         get_link(operation.home, operation.is_bulk()).has_failed();
}

// Each attempt of an operation prefers another controller. Returns null if none is reachable.
Router::Link* Router::choose_forwarder(const ClientOperation& operation) {
  const uint64_t rotation = IntegerHash{}(session_id_) / 2 + operation.attempt_count;
  for (const Node* node : list_controllers(*map_, rotation)) {
    if (!node->is_up || node->id == operation.home.node) continue;
    Link& link =
        get_link({node->id, operation.home.index % node->shard_count}, operation.is_bulk());
    if (link.has_failed()) continue;
    record_probe("client.sent_through_forwarder");
    return &link;
  }
  return nullptr;
}

void Router::handle_tick() {
  ++tick_;
  congestion_.handle_tick();
  const bool is_idle = used_attempt_count_ == 0 && deferred_.empty();
  if (is_idle) {
    stalled_tick_count_ = 0;
    shortage_start_tick_.reset();
    close_map_channel();
    if (tick_ - active_tick_ > kIdleTickCount && congestion_.has_decayed()) return timer_.reset();
  } else {
    active_tick_ = tick_;
  }
  // Most ticks then touch no link.
  if (map_ == nullptr || (is_idle && failed_link_count_ == 0 && !may_await_ping_ &&
                          tick_ % kFlowSweepTickCount != 0)) {
    return;
  }

  for (Link& link : links_) check_link(link);
  may_await_ping_ = std::ranges::any_of(links_, &Link::is_ping_outstanding);
  const auto is_silent = [this](const Link& link) {
    return link.has_requests() && link.get_silence(tick_) >= silence_ticks_;
  };
  const bool is_stalled =
      check_attempts() || !deferred_.empty() || std::ranges::any_of(links_, is_silent);
  route_deferred(tick_);
  if (is_stalled) return poll_map();
  stalled_tick_count_ = 0;
  close_map_channel();
}

uint64_t Router::get_timeout_ticks(uint32_t failure_count) const {
  return std::max(silence_ticks_ * get_backoff_factor(failure_count), congestion_.get_ticks());
}

void Router::check_link(Link& link) {
  const Channel* channel = link.find_channel();
  if (channel == nullptr) {
    if (link.has_failed() && !link.is_backing_off(tick_)) send_ping(link);
    return;
  }
  if (tick_ % kFlowSweepTickCount == 0) {
    link.flows.erase_flows([this](const Flow& flow) {
      return flow.outstanding_cost == 0 && flow.waiting.empty() && tick_ >= flow.credit_expiry_tick;
    });
  }
  if (link.outstanding_count == 0 && !link.is_ping_outstanding) return;

  // A ping waits behind a long write on a slow network, so draining output counts as progress.
  const size_t unsent_size = channel->get_unsent_size();
  if (unsent_size < std::exchange(link.unsent_size, unsent_size)) link.record_progress(tick_);

  if (link.claim_timeout(tick_, 2 * get_timeout_ticks(link.get_failure_count()))) {
    record_probe("client.shard_silent");
    const bool had_requests = link.has_requests();
    fail_link(link);
    if (!had_requests) return;
    fail_node_links(link.get_shard().node, get_timeout_ticks(0));
    congestion_.record_timeout();
  } else if (link.claim_probe(tick_, silence_ticks_)) {
    send_ping(link);
  }
}

bool Router::check_attempts() {
  bool is_any_late = false;
  for (Attempt& attempt : attempts_) {
    if (attempt.link == nullptr || tick_ - attempt.sent_tick < silence_ticks_) continue;
    is_any_late = true;
    if (tick_ - attempt.link->ping_tick >= silence_ticks_) send_ping(*attempt.link);
    const ClientOperation* operation = attempt.operation;
    // A home that answers pings is applying back-pressure, but a forwarder that does may be unable
    // to reach the home.
    if (operation == nullptr || attempt.link->get_shard() == operation->home) continue;
    // The second limit has no maximum, because an attempt may start over, as a listing does.
    const uint64_t timeout_ticks = std::max(get_timeout_ticks(operation->attempt_count),
                                            silence_ticks_ << operation->forwarder_timeout_count);
    if (tick_ - attempt.sent_tick >= kForwardingTimeoutFactor * timeout_ticks) {
      ++attempt.operation->forwarder_timeout_count;
      record_probe("client.forwarder_timeout");
      supersede(attempt);
    }
  }
  return is_any_late;
}

void Router::send_ping(Link& link) {
  if (link.is_ping_outstanding) return;
  if (link.outstanding_count == 0) link.record_progress(tick_);
  link.is_ping_outstanding = may_await_ping_ = true;
  link.ping_tick = tick_;
  link.is_ping_padded = link.has_failed();
  static constexpr std::array<std::byte, kPingPaddingSize> kPadding{};
  link.get_or_connect(messenger_)
      .send(MessageType::kIoRequest, kPing, link.is_ping_padded ? ByteSpan(kPadding) : ByteSpan());
}

// An announcement may be missing: the host's only peers may be cut off, or may all have restarted
// with incarnations that its map does not name. Any reply brings the replier's map.
void Router::poll_map() {
  // Behind a backlog, a source is slow to answer its ping. One that has stopped fails at its
  // timeout.
  const bool is_limited = is_rule_enabled("client.limit_map_polls");
  Link* polled_link = nullptr;
  bool has_several_sources = false;
  for (size_t count = 1; count <= links_.size() && !has_several_sources; ++count) {
    Link& link = links_[(polled_index_ + count) % links_.size()];
    if (!link.has_replied || (link.is_ping_outstanding && !is_limited)) continue;
    if (polled_link == nullptr) polled_link = &link;
    has_several_sources = link.get_shard().node != polled_link->get_shard().node;
  }
  ++polled_index_;
  // A shard that has just replied has sent its map version too.
  if (polled_link != nullptr &&
      (polled_link->get_silence(tick_) >= silence_ticks_ || !is_limited)) {
    send_ping(*polled_link);
  }

  // Under back-pressure every host is stalled, and must not flood the cluster with connections. A
  // handshake that is in progress gets more time too, for networks with a long round trip.
  const bool is_connecting = map_channel_ != nullptr && !map_channel_->is_established();
  uint64_t factor = is_connecting ? kForwardingTimeoutFactor : 1;
  if (has_several_sources) factor = kSlowMapPollFactor;
  if (++stalled_tick_count_ % (factor * silence_ticks_) != 0) return;
  close_map_channel();
  std::set<Endpoint> endpoints(control_endpoints_.begin(), control_endpoints_.end());
  for (const Node* node : list_controllers(*map_, 0)) endpoints.insert(node->control_endpoint);
  if (endpoints.empty()) return;
  record_probe("client.map_requested");
  const auto index = static_cast<ptrdiff_t>(++map_channel_count_ *
                                            get_retry_stride(endpoints.size()) % endpoints.size());
  const Node controller{.control_endpoint = *std::next(endpoints.begin(), index)};
  map_channel_ = &messenger_.connect(controller.get_endpoint(0));
  map_channel_->send(MessageType::kIoRequest, kPing);
}

void Router::close_map_channel() {
  if (map_channel_ != nullptr) messenger_.close(*std::exchange(map_channel_, nullptr));
}

}  // namespace symblock
