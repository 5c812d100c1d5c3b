#include "controller/request/request_router.hpp"

#include <algorithm>

#include "base/checksum.hpp"
#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/request/extent_listing.hpp"
#include "controller/shard_context.hpp"
#include "map/data_loss.hpp"
#include "map/mark_transitions.hpp"

namespace symblock {
namespace {

constexpr uint8_t kMaxHopCount = 2;
// A mirror that is silent for longer may have failed, and must not delay other slices.
constexpr uint32_t kMaxBusyTickCount = 4;
constexpr size_t kMaxRecycledBufferSize = 2 * size_t{kBlockSize};

bool has_valid_checksums(const Request& request) {
  for (uint32_t index = 0; index < request.block_count; ++index) {
    const ByteSpan fragment = get_block_fragment(request.get_data(), request.header.offset, index);
    if (compute_checksum(fragment) != request.get_checksum(index)) return false;
  }
  return true;
}

RequestSample make_sample(const Request& request, bool is_forwarded) {
  const IoRequest& header = request.header;
  return {.key = request.key,
          .volume_id = header.volume_id,
          .session_id = header.session_id,
          .offset = header.offset,
          .length = get_request_cost(header.operation, header.length),
          .follower_count = (header.flags & kIoLeader) != 0 ? header.outstanding_cost : 0,
          .is_write = !request.is_read_only(),
          .is_part = request.is_part(),
          .is_forwarded = is_forwarded,
          .has_backlog = (request.header.flags & kIoHasBacklog) != 0,
          .was_throttled = (request.header.flags & kIoWasThrottled) != 0};
}

template <typename Buffer>
void recycle_buffer(Buffer& buffer) {
  if (buffer.capacity() > kMaxRecycledBufferSize) buffer = Buffer();
}

}  // namespace

RequestRouter::RequestRouter(ShardContext& context)
    : context_(context),
      hot_ranges_(context.options.hot_range_rate),
      recent_writes_(context.reactor, IntegerHash()(context.messenger.get_identity().incarnation +
                                                    context.get_shard_id().index)) {}

bool RequestRouter::handle_message(Channel& channel, const Message& message) {
  ByteSpan body = message.body;
  const auto header = consume_value<IoRequest>(body);
  const auto part =
      message.type == MessageType::kPartRequest ? consume_value<PartHeader>(body) : PartHeader{};
  if (!header || !part) return false;
  if (!message.is_datagram) {
    prefetch_request(channel.get_id(), *header, PrefetchStage::kEntries);
    prefetch_request(channel.get_id(), *header, PrefetchStage::kObjects);
  }
  RequestArrival arrival = context_.admission.receive_request(channel, message, *header);
  if (arrival.requester == nullptr) return false;
  const ReplyTarget& reply = arrival.reply;
  if (header->operation == IoOperation::kPing) {
    if (body.size() > kPingPaddingSize) return false;
    if (header->restart_count != 0 && !arrival.requester->is_host) report_restarts(*header);
    if (std::byte* output = send_reply(reply, IoStatus::kOk, body.size()))
      store_bytes(output, body);
    return true;
  }

  if (const HostId host_id = channel.get_peer().host_id;
      host_id != 0 && !access_.is_session_of(header->session_id, host_id)) [[unlikely]] {
    send_reply(reply, IoStatus::kSessionClosed);
    return true;
  }
  if (header->operation == IoOperation::kAcquireTokens) [[unlikely]] {
    return handle_token_request(message, *header, body, reply);
  }
  if (header->operation == IoOperation::kFlush || header->operation == IoOperation::kListExtents)
      [[unlikely]] {
    handle_volume_request(message, *header, body, arrival);
    return true;
  }

  Request& request = requests_.acquire();
  request.header = *header;
  request.arrival_number = ++arrival_count_;
  request.part = *part;
  request.policy = WritePolicy::kWriteBack;
  request.may_be_clone = true;
  request.map_version = message.map_version;
  request.payload = body;
  request.first_block = header->offset / kBlockSize;
  if (part->operation == PartOperation::kReadPayload) {
    request.first_block += make_auxiliary_block(part->anchor_block, kFirstPayloadIndex);
  }
  request.block_count = count_touched_blocks(header->offset, header->length);
  request.key = get_routing_key(header->volume_id, request.first_block);
  // Before the admission: a host may reroute its write each time before it has sent the payload.
  if (header->restart_count > kMaxIgnoredRestartCount &&
      (request.is_inherited() || check_permission(request) == IoStatus::kOk)) [[unlikely]] {
    report_restarts(*header);
  }
  if (!context_.admission.admit_request(request, arrival)) [[unlikely]] {
    release_request(request);
    return true;
  }
  // A host that sends too high a time stops the clock only until the next map version.
  request.header.logical_time =
      std::min(header->logical_time, get_first_write_version(message.map_version + 1));
  observe_logical_time(request.header.logical_time);
  if (get_work_class(body.size() / kBlockSize) == WorkClass::kBulk) {
    request.payload_storage = channel.take_message_buffer(body);
  }
  if (!context_.scheduler.try_defer_request(request)) start_request(request);
  return true;
}

// As a ping, it is answered at once, and so costs no credit.
bool RequestRouter::handle_token_request(const Message& message, const IoRequest& header,
                                         ByteSpan payload, const ReplyTarget& reply) {
  const auto request = consume_value<TokenRequest>(payload);
  if (!request || !payload.empty()) return false;
  const IoStatus status =
      access_.check_request(header.session_id, header.volume_id, false, message.map_version);
  if (status != IoStatus::kOk) {
    send_reply(reply, status);
    return true;
  }
  const TokenGrant grant =
      token_server_.grant_tokens(context_.get_map(), context_.get_shard_id(), header.volume_id,
                                 header.session_id, *request, context_.reactor.get_time());
  if (std::byte* output = send_reply(reply, status, sizeof grant)) store_value(output, grant);
  return true;
}

void RequestRouter::report_restarts(const IoRequest& header) {
  if (!is_rule_enabled("double_move_interval")) return;
  const RoutingKey key = get_routing_key(header.volume_id, header.offset / kBlockSize);
  if (LocalCopy* copy = context_.slices.find_copy(key); copy != nullptr && copy->home) {
    copy->max_restart_count = std::max(copy->max_restart_count, header.restart_count);
    return;
  }
  const auto& home = context_.get_map().get_slice(key).home;
  if (!home || header.hop_count >= kMaxHopCount || !is_rule_enabled("forward_restart_count"))
    return;
  const IoRequest ping{.volume_id = header.volume_id,
                       .offset = header.offset,
                       .operation = IoOperation::kPing,
                       .hop_count = static_cast<uint8_t>(header.hop_count + 1),
                       .restart_count = header.restart_count};
  context_.get_peer_link(home->shard)
      .send_request(MessageType::kIoRequest, ping, 0, [](const IoReply&, ByteSpan) {});
}

// Requests with a lower count report it again if they are restarted.
void RequestRouter::clear_restarts(const Request& request) {
  LocalCopy& copy = *context_.slices.find_copy(request.key);
  if (request.header.restart_count >= copy.max_restart_count &&
      is_rule_enabled("clear_restart_count")) {
    copy.max_restart_count = 0;
  }
}

// A flush or a listing, which has no home. Its handler refuses it if it has no grant.
void RequestRouter::handle_volume_request(const Message& message, IoRequest header,
                                          ByteSpan payload, RequestArrival& arrival) {
  if (message.type == MessageType::kShardListExtents) {
    return list_shard_extents(context_, arrival.reply, header);
  }
  if (access_.check_request(header.session_id, header.volume_id, false, message.map_version) ==
          IoStatus::kOk &&
      !context_.admission.charge_request(header, arrival)) {
    return;
  }
  if (header.operation == IoOperation::kListExtents) {
    list_volume_extents(context_, arrival.reply, header);
  } else {
    header.flags &= ~kIoHasReservation;
    context_.flush_coordinator.handle_request(arrival.reply, header, payload, message.map_version);
  }
}

void RequestRouter::prefetch_request(ChannelId channel_id, const IoRequest& header,
                                     PrefetchStage stage) {
  const BlockAddress address{header.volume_id, header.offset / kBlockSize};
  const RoutingKey key = get_routing_key(address.volume_id, address.block_index);
  const bool is_write = is_mutation(header.operation);
  if (stage == PrefetchStage::kEntries) {
    context_.admission.prefetch_requester(channel_id);
    prefetch_entry(volumes_, header.volume_id);
    access_.prefetch_session(header.session_id);
    context_.slices.prefetch_bucket(key);
    context_.cache.arena.prefetch_bucket(address);
    if (!is_write) return;
    context_.cache.prefetch_request(header.session_id, header.request_id);
    recent_writes_.prefetch_bucket(address);
    return;
  }
  if (const LocalCopy* copy = context_.slices.find_copy(key)) {
    if (copy->home) copy->home->prefetch_request_path();
    prefetch_object(copy->cache.get());
  }
  context_.admission.prefetch_account(channel_id);
  if (is_write) return;
  context_.cache.arena.prefetch_slot(address);
  context_.cache.arena.prefetch_stored_slot(address);
}

void RequestRouter::start_request(Request& request) {
  // These cache misses overlap with the checksum.
  if (!request.is_read_only()) context_.cache.arena.prefetch_free_slot();
  if (request.header.operation == IoOperation::kWrite && !has_valid_checksums(request)) {
    ++context_.metrics.damaged_message_count;
    context_.log_damaged_block({request.header.volume_id, request.first_block},
                               "in a write request, which its sender repeats");
    return finish_request(request, IoStatus::kChecksumMismatch);
  }
  // Not in route_request: a backlog would be counted again at each change of its slice.
  if (context_.metrics.sampler.count_request()) sample_request(request);
  if (hot_ranges_.count_hot_keys() != 0 && hot_ranges_.is_hot(get_request_range(request.header))) {
    request.reply.is_range_hot = 1;
  }
  route_request(request, request.header.operation == IoOperation::kWrite && !request.is_part());
}

void RequestRouter::sample_request(Request& request) {
  const RequestSample sample =
      make_sample(request, context_.slices.find_home(request.key) == nullptr);
  const uint64_t weight = context_.metrics.sampler.push_sample(sample);
  request.reply.sample_weight = weight;
  context_.scheduler.get_credits().add_volume_load(sample.volume_id, weight * request.reply.cost);
  const RequestRange range = get_request_range(request.header);
  if (!sample.is_forwarded && !sample.is_part && range.can_combine(request.header.flags)) {
    hot_ranges_.add_load(range, weight * (sample.follower_count + uint64_t{1}));
  }
}

bool RequestRouter::is_space_low(const Request& request) const {
  SliceHome* home = context_.slices.find_home(request.key);
  // Such a write is forwarded, or may be refused.
  if (home == nullptr || context_.pool.is_full(request.key)) return false;
  return context_.is_space_low() ||
         (home->has_mirror() && home->get_log().get_mirror_link().is_space_low());
}

bool RequestRouter::is_mirror_busy(const Request& request) const {
  SliceHome* home = context_.slices.find_home(request.key);
  if (home == nullptr || !home->has_mirror()) return false;
  // The blocked homes have yet to get their turn.
  if (context_.has_new_space && !context_.blocked_homes.empty() &&
      is_rule_enabled("run_blocked_homes_first")) {
    context_.request_batch();
    return true;
  }
  const PeerLink& link = home->get_log().get_mirror_link();
  return !context_.scheduler.can_send_bulk_record(link.get_unacknowledged_count()) &&
         link.get_silent_tick_count() < kMaxBusyTickCount;
}

void RequestRouter::finish_batch() {
  if (!forward_queues_.empty()) advance_forward_queues();
  context_.write_throttle.finish_batch();
  if (context_.scheduler.finish_batch()) context_.request_batch();
  context_.combiner.finish_batch();
}

void RequestRouter::route_request(Request& request, bool may_throttle) {
  request.read_sequence = 0;
  request.fetch.state = Fetch::State::kNone;
  request.space_verdict = nullptr;
  if (SliceHome* home = context_.slices.find_home(request.key)) {
    if (!request.is_read_only() && !request.is_part() &&
        request.header.request_id - request.header.watermark >
            context_.cache.get_max_request_distance() &&
        is_rule_enabled("limit_completion_records")) [[unlikely]] {
      record_probe("controller.completion_limit_reached");
      return finish_request(request, IoStatus::kRetry);
    }
    if (may_throttle && context_.write_throttle.try_defer_write(request, *home)) return;
    home->submit_request(request);
  } else if ((request.header.flags & kIoCombine) == 0 ||
             !context_.combiner.try_add_request(request)) {
    forward_request(request);
  }
}

bool RequestRouter::is_link_full(ShardId home) const {
  return context_.get_peer_link(home).get_request_bytes() > max_forwarded_bytes_;
}

// A refused request would lose each free byte to those that arrive more often.
void RequestRouter::forward_request(Request& request) {
  // Any reply makes the host adopt this map and reroute its requests, which a backlog gives it time
  // for. The new home would then get the request twice.
  if (context_.get_map().get_slice(request.key).epoch > request.map_version &&
      context_.messenger.has_backlog() && is_rule_enabled("return_stale_backlog")) {
    record_probe("controller.stale_request_returned");
    return finish_request(request, IoStatus::kRetry);
  }
  const auto& home = context_.get_map().get_slice(request.key).home;
  if (!home || request.is_part() || request.header.hop_count >= kMaxHopCount ||
      !(forward_queues_.contains(home->shard) || is_link_full(home->shard)) ||
      !is_rule_enabled("forward_in_turn")) {
    return send_forwarded_request(request);
  }
  const uint32_t weight = context_.scheduler.get_credits().get_weight(request.header.volume_id);
  if (!forward_queues_[home->shard].try_push(request, weight)) {
    finish_request(request, IoStatus::kRetry);
  }
}

void RequestRouter::advance_forward_queues() {
  if (std::exchange(are_forward_queues_stale_, false)) {
    RequestQueue moved_requests;
    for (auto& [shard, queue] : forward_queues_) {
      queue.for_each_request([&, old_home = shard](Request& request) {
        const auto& home = context_.get_map().get_slice(request.key).home;
        if (home && home->shard == old_home) return;
        request.queue_hook.unlink();
        moved_requests.push_back(request);
      });
    }
    while (!moved_requests.empty()) {
      Request& request = moved_requests.front();
      moved_requests.pop_front();
      context_.admission.is_connected(request.reply) ? route_request(request)
                                                     : release_request(request);
    }
  }
  for (auto entry = forward_queues_.begin(); entry != forward_queues_.end();) {
    auto& [home, queue] = *entry;
    while (!queue.empty() && !is_link_full(home)) {
      Request& request = queue.pop();
      context_.admission.is_connected(request.reply) ? send_forwarded_request(request)
                                                     : release_request(request);
    }
    entry = queue.empty() ? forward_queues_.erase(entry) : std::next(entry);
  }
}

void RequestRouter::send_forwarded_request(Request& request) {
  const IoStatus status = send_to_home(
      request, request.header, [this, target = request.reply](const IoReply& reply, ByteSpan body) {
        relay_reply(target, reply, body);
      });
  if (status != IoStatus::kOk) send_reply(request.reply, status);
  release_request(request);
}

IoStatus RequestRouter::send_to_home(const Request& request, IoRequest header,
                                     PeerLink::ReplyCallback callback) {
  const Slice& slice = context_.get_map().get_slice(request.key);
  const auto& home = slice.home;
  if (request.is_part() || !home || header.hop_count >= kMaxHopCount) return IoStatus::kRetry;
  // The forwarded frame has this shard's map version, so the home cannot see the original's age.
  if (const IoStatus status = check_permission(request);
      status == IoStatus::kRetry || status == IoStatus::kAccessDenied) {
    return status;
  }
  // A swap may make the mirror the home before the frame arrives.
  if (is_write_before_copy(request, *home) ||
      (slice.mirror && is_write_before_copy(request, *slice.mirror) &&
       is_rule_enabled("refuse_before_mirror"))) {
    return IoStatus::kRetry;
  }
  if (is_link_full(home->shard)) return IoStatus::kRetry;
  PeerLink& link = context_.get_peer_link(home->shard);
  ++header.hop_count;
  std::byte* output = link.send_request(MessageType::kIoRequest, header, request.payload.size(),
                                        std::move(callback), request.reply);
  if (output == nullptr) return IoStatus::kRetry;
  record_probe("controller.request_forwarded");
  store_bytes(output, request.payload);
  ++context_.metrics.forwarded_request_count;
  return IoStatus::kOk;
}

void RequestRouter::relay_reply(ReplyTarget target, const IoReply& reply, ByteSpan body) {
  target.is_range_hot = reply.is_range_hot != 0 ? 1 : 0;
  std::byte* output = send_reply(target, reply.status, body.size());
  if (output == nullptr) return;
  store_value(output - sizeof(IoReply) + offsetof(IoReply, shard_time), reply.shard_time);
  store_bytes(output, body);
}

void RequestRouter::handle_tick() {
  context_.scheduler.set_any_space_low(
      context_.is_space_low() || std::ranges::any_of(context_.peer_links, [](const auto& entry) {
        return entry.second->is_space_low();
      }));
  hot_ranges_.handle_tick(context_.reactor.get_time());
}

IoReply RequestRouter::make_reply(const ReplyTarget& target, IoStatus status) {
  return {.tag = target.tag,
          .status = status,
          .logical_time = logical_time_,
          .is_range_hot = static_cast<uint32_t>(target.is_range_hot),
          .shard_time = recent_writes_.read_clock()};
}

std::byte* RequestRouter::send_reply(const ReplyTarget& target, IoStatus status, size_t body_size) {
  return context_.admission.send_reply(target, make_reply(target, status), body_size);
}

void RequestRouter::send_blocks(const ReplyTarget& target, std::span<const uint32_t> checksums,
                                std::span<const ByteSpan> blocks) {
  const size_t size = checksums.size_bytes() + blocks.size() * kBlockSize;
  if (std::byte* output = send_reply(target, IoStatus::kOk, size)) {
    context_.admission.get_channel(target).store_blocks(
        store_bytes(output, std::as_bytes(checksums)), blocks);
  }
}

void RequestRouter::finish_request(Request& request, IoStatus status) {
  send_reply(request.reply, status);
  release_request(request);
}

void RequestRouter::release_request(Request& request) {
  request.hold = nullptr;
  request.queue_hook.unlink();
  request.age_hook.unlink();
  request.fetch_hook.unlink();
  context_.intent_budget.cancel_reservation(request);
  recycle_buffer(request.payload_storage);
  recycle_buffer(request.fetch.reply);
  if (request.may_be_clone) request.fetch.parent_blocks = nullptr;
  requests_.release(request);
}

void RequestRouter::handle_map(const ClusterMap* previous) {
  const ClusterMap& map = context_.get_map();
  const auto update_volume = [this](VolumeId id, const Volume* volume) {
    if (volume == nullptr) {
      volumes_.erase(id);
      return;
    }
    VolumeEntry& entry = volumes_[id];
    entry = {volume->size,
             volume->recovery_version,
             may_cache_writes(*volume),
             volume->policy,
             get_ignored_losses(*volume),
             needs_mark(*volume),
             !volume->ancestors.empty(),
             volume->is_deleted(),
             entry.has_unreported_write,
             entry.writers,
             entry.session_writes};
  };
  map.volumes->for_each_change(find_table(previous, &ClusterMap::volumes), update_volume);
  const auto update_cuts = [&map, &volume_cuts = context_.cache.volume_cuts](VolumeId id, auto) {
    volume_cuts.erase(id);
    const SnapshotCuts cuts = map.get_retained_cuts(id);
    if (!cuts.empty()) volume_cuts.try_emplace(id, cuts.begin(), cuts.end());
  };
  map.volume_cuts->for_each_change(find_table(previous, &ClusterMap::volume_cuts), update_cuts);
  map.parents->for_each_change(find_table(previous, &ClusterMap::parents), update_cuts);
  if (previous == nullptr || previous->nodes != map.nodes) {
    context_.intent_budget.handle_map(map);
    shard_times_.adopt_nodes(map);
    max_forwarded_bytes_ =
        kShardBudget / std::max<size_t>(map.list_up_nodes(NodeRole::kController).size(), 1);
  }
  access_.handle_map(map, previous);
  are_forward_queues_stale_ = true;
  context_.scheduler.get_credits().set_limits(map.volume_limits);
  token_server_.handle_map(map, previous, context_.reactor.get_time());
  if (retained_sessions_.handle_map(map, previous)) {
    // A recovered cache may know sessions that a map before its admission does not list yet.
    context_.cache.completions.erase_sessions(
        [&](SessionId id) { return retained_sessions_.is_session_expired(map, id); });
  }
}

}  // namespace symblock
