#include "controller/durability/pool_client.hpp"

#include <algorithm>
#include <utility>

#include "base/test_hooks.hpp"
#include "controller/durability/space_ledger.hpp"
#include "map/drain_transitions.hpp"
#include "map/pool_placement.hpp"

namespace symblock {

PoolClient::PoolLink::PoolLink(PoolClient& client, ShardId shard)
    : Link(client.messenger_, shard),
      rate(client.ledger_.get_account(shard).rate),
      client_(client) {}

bool PoolClient::PoolLink::handle_reply(const Message& message) {
  ByteSpan body = message.body;
  const auto reply = consume_value<PoolReply>(body);
  if (message.type != MessageType::kPoolReply || !reply) return false;
  client_.ledger_.handle_report(get_shard(), *reply);
  client_.sequence_table_.record_reply(
      get_shard(), {static_cast<MapVersion>(reply->log_start_version), reply->log_sequence});
  sampler.record_replies(reply->tag, reply->tag);
  client_.handle_reply(*this, *reply, body);
  return true;
}

void PoolClient::PoolLink::handle_disconnect() {
  client_.ledger_.handle_disconnect(get_shard());
  client_.fail_operations(PoolStatus::kUnavailable, [&](const PoolOperation& operation) {
    return std::ranges::count(operation.pending_links, this) > 0;
  });
}

void PoolClient::PoolLink::send_probe() {
  get_channel()->send(MessageType::kPoolPing, PoolPingRequest{});
}

PoolClient::PoolLink& PoolClient::get_link(ShardId shard) {
  auto& link = links_[shard];
  if (!link) link = std::make_unique<PoolLink>(*this, shard);
  return *link;
}

bool PoolClient::is_full(RoutingKey key) const {
  return std::ranges::any_of(ledger_.list_accounts(messenger_.get_map()->get_base_slice(key)),
                             &SpaceAccount::is_full);
}

std::optional<PoolClient::PoolOperation> PoolClient::address_all_replicas(RoutingKey key) {
  if (is_placement_unconfirmed(messenger_.get_map()->get_base_slice(key))) return std::nullopt;
  return address_active_replicas(key);
}

std::optional<PoolClient::PoolOperation> PoolClient::address_active_replicas(RoutingKey key) {
  PoolOperation operation;
  for (const PoolReplica& replica : messenger_.get_map()->get_base_slice(key).pool_replicas) {
    if (replica.state == ReplicaState::kRetained) continue;
    if (replica.state == ReplicaState::kSyncing && !is_rule_enabled("write_syncing_replicas")) {
      continue;
    }
    PoolLink& link = get_link(replica.shard);
    if (get_trusted_channel(link) == nullptr) return std::nullopt;
    operation.pending_links.push_back(&link);
    if (replica.state == ReplicaState::kInSync) operation.source = &link;
  }
  if (operation.source == nullptr) return std::nullopt;
  return operation;
}

uint64_t PoolClient::add_operation(PoolOperation operation, RoutingKey key, Callback callback) {
  for (PoolLink* link : operation.pending_links) ++link->pending_count;
  operation.callback = std::move(callback);
  operation.key = key;
  operation.pool_epoch = messenger_.get_map()->get_base_slice(key).pool_epoch;
  operations_.emplace(next_tag_, std::move(operation));
  return next_tag_++;
}

bool PoolClient::can_write(RoutingKey key) {
  const auto operation = address_all_replicas(key);
  return operation && (operation->pending_links.size() >= kMinPoolReplicaCount ||
                       !is_rule_enabled("two_pool_replicas"));
}

bool PoolClient::has_matching_link(RoutingKey key, const auto& is_matching) const {
  const auto is_matching_replica = [&](const PoolReplica& replica) {
    const auto link = links_.find(replica.shard);
    return is_active(replica) && link != links_.end() && is_matching(*link->second);
  };
  return std::ranges::any_of(messenger_.get_map()->get_base_slice(key).pool_replicas,
                             is_matching_replica);
}

bool PoolClient::has_overdue_operation(RoutingKey key, HostWork work) const {
  return has_matching_link(key,
                           [work](const PoolLink& link) { return link.overdue_counts[work] != 0; });
}

bool PoolClient::is_output_full(RoutingKey key) const {
  constexpr size_t kMaxUnsentSize = size_t{4} << 20;
  return has_matching_link(key, [](const PoolLink& link) {
    return link.find_channel() != nullptr &&
           link.find_channel()->get_unsent_size() >= kMaxUnsentSize &&
           is_rule_enabled("limit_pool_output");
  });
}

void PoolClient::mark_overdue_operations() {
  const uint64_t first_recent_tag = std::exchange(first_recent_tag_, next_tag_);
  if (!is_rule_enabled("mark_overdue_operations")) return;
  for (auto entry = operations_.begin(); entry != operations_.end(); ++entry) {
    PoolOperation& operation = entry.value();
    if (entry->first >= first_recent_tag || !operation.host_work ||
        std::exchange(operation.is_overdue, true)) {
      continue;
    }
    record_probe("controller.pool_operation_overdue");
    for (PoolLink* link : operation.pending_links) ++link->overdue_counts[*operation.host_work];
    overdue_count_ += operation.pending_links.size();
  }
}

void PoolClient::stop_waiting(const PoolOperation& operation, PoolLink& link, bool is_successful) {
  --link.pending_count;
  if (operation.written_block_count != 0) {
    link.rate.record_reply(reactor_.get_time(), operation.written_block_count, is_successful);
  }
  if (!operation.is_overdue || !operation.host_work) return;
  --link.overdue_counts[*operation.host_work];
  --overdue_count_;
}

void PoolClient::send_write(PoolWriteRequest request, size_t payload_size,
                            const PayloadWriter& write_payload, Callback callback) {
  auto operation = address_active_replicas(request.slice_key);
  SYMBLOCK_CHECK(operation);
  if (!is_rule_enabled("two_pool_replicas")) operation->pending_links = {operation->source};
  if ((request.flags & kPoolWriteIsUrgent) != 0) operation->host_work = kUrgentWrite;
  request.tag = next_tag_;
  operation->written_block_count = payload_size / kBlockSize;
  for (PoolLink* link : operation->pending_links) {
    link->sampler.record_request(LinkRequestKind::kPoolWrite, next_tag_);
    if (operation->written_block_count != 0) {
      link->rate.record_request(reactor_.get_time(), operation->written_block_count);
    }
    write_payload(store_value(
        link->get_channel()->append_frame(MessageType::kPoolWrite, sizeof request + payload_size),
        request));
  }
  add_operation(std::move(*operation), request.slice_key, std::move(callback));
}

bool PoolClient::send_read(RoutingKey key, PoolReadRequest request, Callback callback,
                           std::optional<size_t> replica_index) {
  const auto get_rank = [this](const PoolLink& link) {
    return std::pair(is_drained_as_slow(messenger_.get_map()->find_node(link.get_shard().node)),
                     link.pending_count);
  };
  PoolOperation operation{.host_work = kRead};
  const BaseSlice& base = messenger_.get_map()->get_base_slice(key);
  size_t index = 0;
  for (const PoolReplica& replica : base.pool_replicas) {
    if (replica.state != ReplicaState::kInSync) continue;
    if (replica_index &&
        *replica_index % count_pool_replicas(base, ReplicaState::kInSync) != index++) {
      continue;
    }
    PoolLink& link = get_link(replica.shard);
    if (get_trusted_channel(link) != nullptr && link.overdue_counts[kRead] == 0 &&
        (operation.source == nullptr || get_rank(link) < get_rank(*operation.source))) {
      operation.source = &link;
    }
  }
  if (operation.source == nullptr) return false;
  Channel& channel = *operation.source->get_channel();
  operation.pending_links = {operation.source};
  operation.source->sampler.record_request(LinkRequestKind::kPoolRead, next_tag_);
  request.tag = add_operation(std::move(operation), key, std::move(callback));
  channel.send(MessageType::kPoolRead, request);
  return true;
}

void PoolClient::confirm_sole_replica(RoutingKey key) {
  const ClusterMap& map = *messenger_.get_map();
  const BaseSlice& base = map.get_base_slice(key);
  if (!map.settings.is_stopping || !is_placement_unconfirmed(base)) return;
  const ReplicaReport report{static_cast<uint32_t>(map.get_base_index(key)), base.pool_epoch};
  const auto replica =
      std::ranges::find(base.pool_replicas, ReplicaState::kInSync, &PoolReplica::state);
  if (replica == base.pool_replicas.end()) return;
  PoolLink& link = get_link(replica->shard);
  if (link.get_channel() == nullptr ||
      std::exchange(confirmation_epochs_[report.base_index], base.pool_epoch) == base.pool_epoch) {
    return;
  }
  link.get_channel()->send(MessageType::kPoolPing, PoolPingRequest{next_tag_});
  const auto handle_ping_reply = [this, report](PoolStatus status, ByteSpan) {
    if (status == PoolStatus::kOk) {
      control_.report_slices({{.step = SliceStep::kConfirmation, .replicas = {report}}});
    } else {
      confirmation_epochs_.erase(report.base_index);
    }
  };
  add_operation({.pending_links = {&link}, .source = &link}, key, handle_ping_reply);
}

bool PoolClient::send_ping(RoutingKey key, Callback callback) {
  confirm_sole_replica(key);
  auto operation = address_all_replicas(key);
  if (!operation) return false;
  for (PoolLink* link : operation->pending_links) {
    link->sampler.record_request(LinkRequestKind::kPoolRead, next_tag_);
    link->get_channel()->send(MessageType::kPoolPing, PoolPingRequest{next_tag_});
  }
  add_operation(std::move(*operation), key, std::move(callback));
  return true;
}

bool PoolClient::send_recover(RoutingKey key, Callback callback) {
  auto operation = address_all_replicas(key);
  if (!operation) return false;
  for (PoolLink* link : operation->pending_links) {
    link->get_channel()->send(MessageType::kPoolRecover, PoolRecoverRequest{next_tag_, key});
  }
  add_operation(std::move(*operation), key, std::move(callback));
  return true;
}

bool PoolClient::send_listing(ShardId shard, PoolListRequest request,
                              std::span<const uint32_t> base_indexes, Callback callback) {
  PoolLink& link = get_link(shard);
  Channel* channel = get_trusted_channel(link);
  if (channel == nullptr) return false;
  const RoutingKey key =
      get_first_base_key(base_indexes.front(), messenger_.get_map()->base_slices.size());
  request.tag =
      add_operation({.pending_links = {&link}, .source = &link}, key, std::move(callback));
  channel->send(MessageType::kPoolListExtents, request, std::as_bytes(base_indexes));
  return true;
}

bool PoolClient::send_space_check(RoutingKey key, PoolSpaceRequest request, Callback callback) {
  auto operation = address_all_replicas(key);
  if (!operation) return false;
  request.tag = next_tag_;
  for (PoolLink* link : operation->pending_links) {
    link->get_channel()->send(MessageType::kPoolCheckSpace, request);
  }
  add_operation(std::move(*operation), key, std::move(callback));
  return true;
}

bool PoolClient::send_reservation(ShardId shard, PoolReserveRequest request, Callback callback) {
  PoolLink& link = get_link(shard);
  Channel* channel = link.get_channel();
  if (channel == nullptr) return false;
  request.tag = add_shard_operation(link, std::move(callback));
  channel->send(MessageType::kPoolReserve, request);
  return true;
}

void PoolClient::send_shard_ping(ShardId shard, Callback callback) {
  PoolLink& link = get_link(shard);
  const PoolPingRequest request{add_shard_operation(link, std::move(callback))};
  link.get_channel()->send(MessageType::kPoolPing, request);
}

uint64_t PoolClient::add_shard_operation(PoolLink& link, Callback callback) {
  ++link.pending_count;
  operations_.emplace(
      next_tag_,
      PoolOperation{.callback = std::move(callback), .pending_links = {&link}, .source = &link});
  return next_tag_++;
}

void PoolClient::handle_reply(PoolLink& link, const PoolReply& reply, ByteSpan body) {
  const auto entry = operations_.find(reply.tag);
  if (entry == operations_.end()) return;
  PoolOperation& operation = entry.value();
  const auto position = std::ranges::find(operation.pending_links, &link);
  if (position == operation.pending_links.end()) return;
  operation.pending_links.erase(position);
  stop_waiting(operation, link, reply.status == PoolStatus::kOk);
  if (reply.status != PoolStatus::kOk) {
    finish_operation(reply.tag, reply.status, body);
  } else if (operation.pending_links.empty()) {
    const ByteVector earlier_body = std::move(operation.body);
    finish_operation(reply.tag, PoolStatus::kOk, &link == operation.source ? body : earlier_body);
  } else if (&link == operation.source) {
    operation.body.assign(body.begin(), body.end());
  }
}

void PoolClient::finish_operation(uint64_t tag, PoolStatus status, ByteSpan body) {
  const auto entry = operations_.find(tag);
  const PoolOperation operation = std::move(entry.value());
  operations_.erase(entry);
  for (PoolLink* link : operation.pending_links) stop_waiting(operation, *link, false);
  operation.callback(status, body);
}

void PoolClient::fail_operations(PoolStatus status,
                                 const std::function<bool(const PoolOperation&)>& is_failed) {
  std::vector<uint64_t> tags;
  for (const auto& [tag, operation] : operations_) {
    if (is_failed(operation)) tags.push_back(tag);
  }
  for (const uint64_t tag : tags) finish_operation(tag, status, {});
}

void PoolClient::handle_map(ControlPort& control) {
  const ClusterMap& map = *messenger_.get_map();
  sequence_table_.handle_map(map, control);
  fail_operations(PoolStatus::kStale, [&](const PoolOperation& operation) {
    return operation.pool_epoch &&
           map.get_base_slice(operation.key).pool_epoch != operation.pool_epoch;
  });
}

}  // namespace symblock
