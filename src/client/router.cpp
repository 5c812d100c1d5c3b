#include "client/router.hpp"

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/prefetch.hpp"
#include "base/test_hooks.hpp"
#include "block/routing.hpp"
#include "client/flush_tracker.hpp"
#include "map/sole_writers.hpp"
#include "wire/base_cut.hpp"
#include "wire/reservation.hpp"
#include "wire/token_messages.hpp"

namespace symblock {

Router::Router(Reactor& reactor, MapStore& store, Identity identity, SessionId session_id,
               const ClientOptions& options, const RequestIdAllocator& request_ids,
               RouterHandler& handler)
    : session_id_(session_id),
      request_ids_(request_ids),
      handler_(handler),
      max_credit_(options.max_credit),
      reactor_(reactor),
      retry_interval_(options.retry_interval),
      silence_ticks_(std::max<uint64_t>(2, options.silence_timeout / options.retry_interval)),
      control_endpoints_(options.control_endpoints),
      map_channel_count_(static_cast<uint32_t>(reactor.generate_random())),
      messenger_(reactor, store, std::move(identity), *this) {}

void Router::start_timer() {
  active_tick_ = tick_;
  if (timer_ == nullptr) timer_ = reactor_.add_timer(retry_interval_, [this] { handle_tick(); });
}

void Router::dispatch(ClientOperation& operation) {
  // These cache misses overlap with those of the routing.
  if (operation.is_mutation()) prefetch_object(&shard_times_);
  if (free_attempt_index_ != kNoIndex) prefetch_object(&attempts_[free_attempt_index_]);
  start_timer();
  operation.logical_time = logical_time_;
  route_operation(operation);
}

void Router::connect_all() {
  is_connect_all_pending_ = map_ == nullptr;
  if (is_connect_all_pending_) return;
  for (const auto& [id, node] : *map_->nodes) {
    if (node.role != NodeRole::kController || !node.is_up) continue;
    for (uint32_t index = 0; index < node.shard_count; ++index) {
      Link& link = get_link({id, index}, false);
      send_ping(link);
      link.get_or_connect(messenger_).offer_datagrams();
    }
  }
}

bool Router::has_unanswered_pings() const {
  return is_connect_all_pending_ || std::ranges::any_of(links_, [](const Link& link) {
           return link.is_ping_outstanding && !link.has_failed();
         });
}

void Router::route_operation(ClientOperation& operation) {
  if (map_ == nullptr) return defer(operation, silence_ticks_);
  if (operation.type == IoOperation::kFlush) {
    return enqueue_operation(choose_coordinator(operation), operation);
  }
  if (operation.type == IoOperation::kAcquireTokens) [[unlikely]] {
    return enqueue_operation(choose_token_link(operation), operation);
  }
  const RoutingKey key =
      get_routing_key(operation.request->volume.id, operation.offset / kBlockSize);
  operation.home = map_->get_base_home(key);
  if (operation.home.node == 0) {
    const Slice& slice = map_->get_slice(key);
    if (operation.has_reply_payload()) split_at_slice(operation, count_blocks_in_slice(slice, key));
    if (!slice.home) {
      record_probe("client.slice_without_home");
      return defer(operation, silence_ticks_);
    }
    operation.home = slice.home->shard;
  }

  Link* link = hot_ranges_.empty() ? nullptr : choose_combiner(operation);
  operation.may_be_combined = link != nullptr;
  if (link == nullptr) link = &get_link(operation.home, operation.is_bulk());
  if (link->has_failed()) {
    if (tick_ < link->forwarding_tick) return defer(operation, link->forwarding_tick - tick_);
    link = choose_forwarder(operation);
  }
  enqueue_operation(link, operation);
}

// Any shard can coordinate a flush. The flushes of one tick go to the same one, where they share
// messages, and over time each shard gets its share of the key space. A sole writer saves a hop at
// the home of its last write.
Router::Link* Router::choose_coordinator(ClientOperation& flush) {
  const FlushScope* scope = flush.flush_scope;
  const Volume* volume =
      scope != nullptr && !scope->payload.empty() ? map_->find_volume(scope->volume_id) : nullptr;
  const RoutingKey key = volume != nullptr && is_sole_writer(*volume, session_id_)
                             ? get_routing_key(scope->volume_id, scope->last_block)
                             : IntegerHash{}(IntegerHash{}(session_id_) + tick_);
  const auto& home = map_->get_slice(key).home;
  flush.home = home ? home->shard : ShardId{};
  Link* link = home ? &get_link(flush.home, false) : nullptr;
  if (link == nullptr || link->has_failed()) link = choose_forwarder(flush);
  if (link != nullptr) flush.home = link->get_shard();
  return link;
}

// The volume's next server takes over at once, so that a failure stops no request to other homes.
Router::Link* Router::choose_token_link(ClientOperation& operation) {
  operation.home = choose_token_server(*map_, operation.request->volume.id, [this](ShardId shard) {
    return !get_link(shard, false).has_failed() || !is_rule_enabled("client.replace_token_server");
  });
  return operation.home.node != 0 ? &get_link(operation.home, false) : nullptr;
}

void Router::enqueue_operation(Link* link, ClientOperation& operation) {
  if (link == nullptr) link = choose_open_link(operation);
  if (link == nullptr) return defer(operation, silence_ticks_);
  Flow& flow = get_flow(*link, operation);
  // A flush covers only completed writes, and those that wait for credit may be throttled.
  constexpr uint32_t kMaxOvertakingFlushCount = 4;
  if (operation.type == IoOperation::kFlush && flow.flush_count < kMaxOvertakingFlushCount &&
      link->outstanding_cost < kMaxConnectionCost && is_rule_enabled("client.flush_overtakes")) {
    flow.waiting.push_front(operation);
    return send_operation(*link, flow);
  }
  flow.enqueue_operation(operation);
  send_waiting(*link, flow);
}

void Router::split_at_slice(ClientOperation& operation, uint32_t block_count) {
  const auto length =
      static_cast<uint32_t>(block_count * kBlockSize - operation.offset % kBlockSize);
  if (operation.length <= length || operation.type == IoOperation::kListExtents) return;
  record_probe("client.split_at_slice");
  ClientOperation& remainder = handler_.split_operation(operation, length);
  remainder.logical_time = operation.logical_time;
  route_operation(remainder);
}

Router::Link& Router::get_link(ShardId shard, bool is_bulk) {
  Link*& link = links_by_shard_[get_shard_key(shard) | (is_bulk ? 1U : 0U)];
  if (link != nullptr) return *link;
  link = &links_.emplace_back(shard, flow_pool_);
  const auto is_failed_link_of_node = [&](const Link& other) {
    return other.has_failed() && other.get_shard().node == shard.node;
  };
  if (failed_link_count_ != 0 && std::ranges::any_of(links_, is_failed_link_of_node)) {
    record_failure(*link);
  }
  return *link;
}

Router::Link* Router::choose_combiner(const ClientOperation& operation) {
  const RequestRange range = operation.get_range();
  // A combined write gets no completion record, which would stop a delayed earlier attempt.
  if ((operation.attempt_count != 0 && is_rule_enabled("client.combine_only_first_attempts")) ||
      !range.can_combine(operation.get_flags())) {
    return nullptr;
  }
  const auto shard = hot_ranges_.choose_combiner(range, *map_, operation.home);
  if (!shard) return nullptr;
  Link& link = get_link(*shard, false);
  return link.has_failed() ? nullptr : &link;
}

Flow& Router::get_flow(Link& link, const ClientOperation& operation) const {
  // Token requests have their own flow, because the volume's reads may be waiting for the pool.
  const bool has_volume_flow =
      operation.type != IoOperation::kAcquireTokens && is_rule_enabled("credits_per_volume");
  const VolumeId volume_id = has_volume_flow ? operation.request->volume.id : 0;
  Flow& flow = link.flows.get_or_add_flow(volume_id, operation.has_reply_payload());
  // The shard may have given an idle flow's share to others.
  if (flow.outstanding_cost == 0 && tick_ >= flow.credit_expiry_tick)
    set_credit(flow, kInitialCredit);
  return flow;
}

void Router::set_credit(Flow& flow, uint32_t credit) const {
  flow.credit = std::min(credit, max_credit_);
  flow.credit_expiry_tick = tick_ + silence_ticks_;
}

void Router::send_waiting(Link& link, Flow& flow) {
  if (flow.can_send() && !flow.ready_hook.is_linked()) link.ready_flows.push_back(flow);
  send_ready_flows(link);
}

// With one request per turn, a volume with a few percent of the load would get the whole backlog.
void Router::send_ready_flows(Link& link) {
  while (!link.ready_flows.empty() && !link.is_full()) {
    Flow& flow = link.ready_flows.front();
    link.ready_flows.pop_front();
    const uint32_t previous_cost = flow.outstanding_cost;
    if (flow.can_send()) send_operation(link, flow);
    flow.turn_cost += flow.outstanding_cost - previous_cost;
    if (flow.can_send() && flow.turn_cost < kInitialCredit) {
      link.ready_flows.push_front(flow);
      continue;
    }
    flow.turn_cost = 0;
    if (flow.can_send()) link.ready_flows.push_back(flow);
  }
}

void Router::send_operation(Link& link, Flow& flow, bool has_reservation) {
  ClientOperation& operation = flow.waiting.front();
  flow.waiting.pop_front();
  Attempt& attempt = allocate_attempt();
  attempt.link = &link;
  attempt.operation = &operation;
  attempt.sent_tick = tick_;
  attempt.flow = &flow;
  attempt.cost = get_credit_cost(operation.type, operation.length);
  if (link.outstanding_count++ == 0 && !link.is_ping_outstanding) link.record_progress(tick_);
  link.outstanding_cost += attempt.cost;
  flow.outstanding_cost += attempt.cost;
  attempt.is_flush = operation.type == IoOperation::kFlush;
  flow.flush_count += attempt.is_flush ? 1 : 0;
  flow.needs_credit = flow.outstanding_cost >= flow.credit;
  operation.sent_tick = tick_;
  if (operation.sent_map_version != 0) [[unlikely]]
    count_restart(operation);
  operation.sent_map_version = map_->version;
  if (operation.attempt_count == 0) operation.first_map_version = map_->version;
  if (operation.attempt_count++ != 0) ++metrics_.retry_count;
  // A device may damage the same reply each time, and a listing may cover less than its range.
  if (operation.type == IoOperation::kListExtents && operation.attempt_count > 2) {
    operation.length -= operation.length / 2;
  }
  if (link.get_shard() != operation.home) ++metrics_.indirect_count;

  uint64_t watermark = operation.type == IoOperation::kFlush ? operation.first_map_version : 0;
  if (operation.is_mutation()) watermark = request_ids_.get_watermark(operation.request_id);
  const bool needs_reservation =
      !has_reservation && operation.type == IoOperation::kWrite &&
      operation.length > (link.needs_reservations ? kMaxUnreservedLength : kMaxSpeculativeLength);
  const uint16_t flags = (has_reservation ? kIoHasReservation : 0) |
                         (needs_reservation ? kIoNeedsReservation : 0) | operation.get_flags() |
                         flow.get_flags() |
                         (operation.request->progress.was_throttled ? kIoWasThrottled : 0) |
                         (link.is_full() ? kIoNeedsConnectionCredit : 0);
  IoRequest header{.tag = attempt.tag,
                   .session_id = session_id_,
                   .request_id = operation.request_id,
                   .watermark = watermark,
                   .volume_id = operation.request->volume.id,
                   .offset = operation.offset,
                   .length = operation.length,
                   .operation = operation.type,
                   .flags = flags,
                   .logical_time = operation.logical_time,
                   .open_version = operation.request->volume.open_version,
                   .outstanding_cost = flow.outstanding_cost,
                   .restart_count = operation.restart_count,
                   .cut_version = operation.request->volume.cut_version};
  if (may_have_base_cut(header)) header.request_id = operation.request->volume.base_cut_version;
  add_evidence(operation, header);
  Channel& channel = link.get_or_connect(messenger_);
  if (needs_reservation) return channel.send(MessageType::kIoRequest, header);
  const size_t body_size = sizeof header + get_request_payload_size(operation);
  std::byte* body =
      tick_ < datagram_pause_end_tick_
          ? channel.append_frame(MessageType::kIoRequest, body_size)
          : channel.append_request(body_size, sizeof(IoReply) + get_reply_payload_size(operation),
                                   link.outstanding_count - 1);
  encode_request_payload(operation, channel, store_value(body, header));
}

bool Router::repeat_unadmitted_attempt(Attempt& attempt, IoStatus status, ByteSpan payload) {
  const auto reservation = consume_value<Reservation>(payload);
  if (reservation.has_value() != (status == IoStatus::kReserved)) return false;
  Link& link = *attempt.link;
  Flow& flow = *attempt.flow;
  ClientOperation* operation = attempt.operation;
  link.needs_reservations = !reservation || reservation->has_waited != 0;
  release_attempt(attempt);
  if (operation != nullptr) {
    if (--operation->attempt_count != 0) --metrics_.retry_count;
    flow.waiting.push_front(*operation);
    if (reservation) send_operation(link, flow, /*has_reservation=*/true);
  } else if (reservation) {
    link.get_or_connect(messenger_).send(MessageType::kCancelReservation, *reservation);
  }
  send_waiting(link, flow);
  return true;
}

Router::Attempt& Router::allocate_attempt() {
  uint32_t index = free_attempt_index_;
  if (index == kNoIndex) {
    index = static_cast<uint32_t>(attempts_.size());
    attempts_.emplace_back();
  } else {
    free_attempt_index_ = attempts_[index].next_free_index;
  }
  ++used_attempt_count_;
  // An odd sequence number is never 0, so no tag equals kPing.tag.
  tag_sequence_ += 2;
  attempts_[index].tag = uint64_t{tag_sequence_ + 1} << 32 | index;
  return attempts_[index];
}

void Router::release_attempt(Attempt& attempt) {
  --attempt.link->outstanding_count;
  attempt.link->outstanding_cost -= attempt.cost;
  attempt.flow->outstanding_cost -= attempt.cost;
  attempt.flow->flush_count -= attempt.is_flush ? 1 : 0;
  attempt.link = nullptr;
  attempt.operation = nullptr;
  attempt.next_free_index = std::exchange(free_attempt_index_, static_cast<uint32_t>(attempt.tag));
  --used_attempt_count_;
}

bool Router::handle_message(Channel& channel, const Message& message) {
  if (message.type == MessageType::kWriteChallenge) return handle_challenge(channel, message);
  ByteSpan payload = message.body;
  const auto reply = consume_value<IoReply>(payload);
  if (message.type != MessageType::kIoReply || !reply) return false;
  if (&channel == map_channel_) return true;

  Link& link = *find_link<Link>(channel);
  // A late operation may be waiting in a connection that has stopped, although datagrams pass.
  if (!message.is_datagram || stalled_tick_count_ == 0 ||
      !is_rule_enabled("client.detect_stopped_connection")) {
    link.record_progress(tick_);
  }
  logical_time_ = std::max(logical_time_, reply->logical_time);
  link.credit = std::min(reply->connection_credit, kMaxConnectionCost);
  if (reply->tag == kPing.tag) {
    shard_times_.set_time(link.get_shard(), reply->shard_time);
    link.has_replied = true;
    shortage_start_tick_.reset();
    link.is_ping_outstanding = false;
    link.answered_ping_tick = link.ping_tick;
    // While its requests use a forwarder, only pings show that a home's link is slow.
    if (is_rule_enabled("client.measure_pings")) congestion_.record_reply(tick_ - link.ping_tick);
    send_ready_flows(link);
    if (link.has_failed() && !link.is_ping_padded) {
      send_ping(link);
    } else if (link.clear_failures()) {
      record_probe("client.link_recovered");
      --failed_link_count_;
      reroute_all();
    }
    return true;
  }

  const auto index = static_cast<uint32_t>(reply->tag);
  if (index >= attempts_.size()) return false;
  Attempt& attempt = attempts_[index];
  const bool is_pending = reply->status == IoStatus::kPending;
  if (attempt.link != &link || attempt.tag != reply->tag) {
    if (is_pending) send_ready_flows(link);
    return is_pending;
  }
  ClientOperation* operation = attempt.operation;
  if (operation != nullptr && reply->status == IoStatus::kOk) {
    const bool is_valid = operation->has_reply_payload()
                              ? payload.size() == get_reply_payload_size(*operation)
                              : shard_times_.merge_times(payload);
    if (!is_valid) return false;
  }
  link.has_replied = true;
  Flow& flow = *attempt.flow;
  set_credit(flow, reply->credit);
  if (is_pending) {
    send_waiting(link, flow);
    return true;
  }
  if (reply->status == IoStatus::kReserved || reply->status == IoStatus::kNeedsReservation)
      [[unlikely]] {
    return repeat_unadmitted_attempt(attempt, reply->status, payload);
  }
  // Until a ping that has overtaken it, the request waited in the shard and not in the network.
  congestion_.record_reply(tick_ - std::max(attempt.sent_tick, link.answered_ping_tick));
  const bool was_half_full = link.outstanding_cost > kMaxConnectionCost / 2;
  release_attempt(attempt);
  send_waiting(link, flow);
  // Such a flow equals a new one, and each map version visits all flows (journal/long-steps.md).
  if (flow.outstanding_cost == 0 && flow.waiting.empty() &&
      flow.credit == std::min(kInitialCredit, max_credit_)) {
    link.flows.erase_flow(flow);
  }
  if (operation == nullptr) return true;
  // A forwarder may be the source of any other status.
  if (reply->status == IoStatus::kOk || reply->status == IoStatus::kUnconfirmed) {
    shard_times_.set_time(operation->home, reply->shard_time);
    reply_map_version_ = std::max(reply_map_version_, message.map_version);
  }
  // The home has returned a write that waits for the pool, and so probably for a new map.
  if (was_half_full && reply->status == IoStatus::kRetry && link.get_shard() == operation->home &&
      map_->version == operation->sent_map_version) {
    defer(*operation, 10 * silence_ticks_);
    return true;
  }
  if (reply->is_range_hot != 0 || !hot_ranges_.empty()) [[unlikely]] {
    hot_ranges_.record_reply(operation->get_range(), reply->is_range_hot != 0);
  }
  handler_.handle_reply(*operation, reply->status, payload.data());
  return true;
}

}  // namespace symblock
