#include "client/router.hpp"

#include <algorithm>
#include <utility>

#include "base/test_hooks.hpp"
#include "block/routing.hpp"

namespace symblock {

Router::Router(Reactor& reactor, MapStore& store, Identity identity, SessionId session_id,
               const ClientOptions& options, const RequestIdWindow& window, RouterHandler& handler)
    : session_id_(session_id),
      window_(window),
      handler_(handler),
      max_outstanding_requests_(options.max_outstanding_requests),
      max_outstanding_bytes_(options.max_outstanding_bytes),
      reactor_(reactor),
      retry_interval_(options.retry_interval),
      silence_ticks_(std::max<uint64_t>(2, options.silence_timeout / options.retry_interval)),
      control_endpoints_(options.control_endpoints),
      map_channel_count_(static_cast<uint32_t>(reactor.generate_random())),
      messenger_(reactor, store, std::move(identity), *this) {}

void Router::dispatch(ClientOperation& operation) {
  active_tick_ = tick_;
  operation.logical_time = logical_time_;
  if (timer_ == nullptr) timer_ = reactor_.add_timer(retry_interval_, [this] { handle_tick(); });
  route_operation(operation);
}

void Router::connect_all() {
  is_connect_all_pending_ = map_ == nullptr;
  if (is_connect_all_pending_) return;
  for (const auto& [id, node] : *map_->nodes) {
    if (node.role != NodeRole::kController || !node.is_up) continue;
    for (uint32_t index = 0; index < node.shard_count; ++index) {
      send_ping(get_link({id, index}, false));
    }
  }
}

void Router::route_operation(ClientOperation& operation) {
  if (map_ == nullptr) return defer(operation, silence_ticks_);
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

  Link* link = &get_link(operation.home, operation.is_bulk());
  if (link->has_failed()) link = choose_forwarder(operation);
  if (link == nullptr) return defer(operation, silence_ticks_);
  if (link->waiting.empty() && link->window.is_open() && has_credits(*link, operation)) {
    send_operation(*link, operation);
    return;
  }
  OperationList& waiting = link->waiting;
  auto position = waiting.end();
  if (!waiting.empty() && is_older(operation, waiting.back())) {
    // A retry. Only other retries are older, so the search is short.
    position = std::ranges::find_if_not(
        waiting, [&](const ClientOperation& other) { return is_older(other, operation); });
  }
  waiting.insert(position, operation);
  send_waiting(*link);
}

void Router::split_at_slice(ClientOperation& operation, uint32_t block_count) {
  const auto length =
      static_cast<uint32_t>(block_count * kBlockSize - operation.offset % kBlockSize);
  if (operation.length <= length) return;
  record_probe("client.split_at_slice");
  ClientOperation& remainder = handler_.split_operation(operation, length);
  remainder.logical_time = operation.logical_time;
  route_operation(remainder);
}

Router::Link& Router::get_link(ShardId shard, bool is_bulk) {
  Link*& link =
      links_by_shard_[uint64_t{shard.node} << 32 | shard.index << 1 | (is_bulk ? 1U : 0U)];
  if (link == nullptr) link = &links_.emplace_back(shard);
  return *link;
}

bool Router::has_credits(const Link& link, const ClientOperation& operation) const {
  return link.outstanding_count == 0 ||
         (link.outstanding_count < max_outstanding_requests_ &&
          link.outstanding_bytes + get_request_cost(operation.type, operation.length) <=
              max_outstanding_bytes_);
}

void Router::send_waiting(Link& link) {
  while (!link.waiting.empty()) {
    ClientOperation& operation = link.waiting.front();
    if (!has_credits(link, operation)) return;
    if (!link.window.is_open() && is_rule_enabled("send_window")) {
      record_probe("client.window_full");
      return send_ping(link);
    }
    link.waiting.pop_front();
    send_operation(link, operation);
  }
}

void Router::send_operation(Link& link, ClientOperation& operation) {
  Attempt& attempt = allocate_attempt();
  attempt.link = &link;
  attempt.operation = &operation;
  attempt.sent_tick = tick_;
  attempt.cost = get_request_cost(operation.type, operation.length);
  attempt.window_position = link.window.record_request(attempt.cost);
  if (link.outstanding_count++ == 0 && !link.is_ping_outstanding) link.record_progress(tick_);
  link.outstanding_bytes += attempt.cost;
  operation.sent_map_version = map_->version;
  if (operation.attempt_count++ != 0) ++metrics_.retry_count;
  if (link.get_shard() != operation.home) ++metrics_.indirect_count;

  const IoRequest header{.tag = attempt.tag,
                         .session_id = session_id_,
                         .request_id = operation.request_id,
                         .watermark = window_.get_watermark(),
                         .volume_id = operation.request->volume.id,
                         .offset = operation.offset,
                         .length = operation.length,
                         .operation = operation.type,
                         .flags = operation.get_flags(),
                         .logical_time = operation.logical_time,
                         .open_version = operation.request->volume.open_version};
  std::byte* body = link.get_or_connect(messenger_)
                        .append_request(sizeof header + get_request_payload_size(operation),
                                        sizeof(IoReply) + get_reply_payload_size(operation),
                                        link.outstanding_count - 1);
  encode_request_payload(operation, store_value(body, header));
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
  attempt.link->outstanding_bytes -= attempt.cost;
  attempt.link = nullptr;
  attempt.operation = nullptr;
  attempt.next_free_index = std::exchange(free_attempt_index_, static_cast<uint32_t>(attempt.tag));
  --used_attempt_count_;
}

bool Router::handle_message(Channel& channel, const Message& message) {
  ByteSpan payload = message.body;
  const auto reply = consume_value<IoReply>(payload);
  if (message.type != MessageType::kIoReply || !reply) return false;
  if (&channel == map_channel_) return true;

  Link& link = *find_link<Link>(channel);
  // A late operation may be waiting in a connection that has stopped, although datagrams pass.
  if (!message.is_datagram || stalled_tick_count_ == 0) link.record_progress(tick_);
  logical_time_ = std::max(logical_time_, reply->logical_time);
  if (reply->tag == kPing.tag) {
    link.has_replied = true;
    link.is_ping_outstanding = false;
    link.window.record_ping_reply(reply->ping_count, tick_, silence_ticks_ / 2);
    send_waiting(link);
    if (link.clear_failures()) {
      record_probe("client.link_recovered");
      --failed_link_count_;
      reroute_all();
    }
    return true;
  }

  const auto index = static_cast<uint32_t>(reply->tag);
  if (index >= attempts_.size()) return false;
  Attempt& attempt = attempts_[index];
  if (attempt.link != &link || attempt.tag != reply->tag) return false;
  ClientOperation* operation = attempt.operation;
  if (operation != nullptr && reply->status == IoStatus::kOk &&
      payload.size() != get_reply_payload_size(*operation)) {
    return false;
  }
  link.has_replied = true;
  congestion_.record_reply(tick_ - attempt.sent_tick);
  link.window.record_reply(attempt.window_position, reply->ping_count);
  release_attempt(attempt);
  if (!link.waiting.empty()) send_waiting(link);
  if (operation != nullptr) handler_.handle_reply(*operation, reply->status, payload.data());
  return true;
}

}  // namespace symblock
