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
// Replies carry whole blocks, so they can be slightly more than twice their requests' cost.
constexpr size_t kMaxUnsentReplyBytes = 2 * size_t{kMaxConnectionCost} + kMaxFlowCredit;
constexpr Duration kStallCheckInterval = std::chrono::milliseconds(500);
constexpr Duration kMinStallTime = std::chrono::seconds(5);
// A mirror that is silent for longer may have failed, and must not delay other slices.
constexpr uint32_t kMaxBusyTickCount = 4;
constexpr uint32_t kMaxCongestedTickCount = 16;
constexpr uint32_t kCongestedBlockCount = kShardBudget / kBlockSize / 2;
constexpr size_t kMapNoticesPerBatch = 8;
constexpr size_t kMaxRecycledBufferSize = 4 * size_t{kBlockSize};

bool is_well_formed(const Request& request) {
  const IoRequest& header = request.header;
  if ((header.flags & ~(kIoFua | kIoNeedsCredit | kIoNeedsConnectionCredit | kIoHasBacklog |
                        kIoCancel | kIoCombine | kIoLeader | kIoHasOtherWriters)) != 0)
    return false;
  if ((header.flags & kIoCombine) != 0 && !get_request_range(header).can_combine(header.flags)) {
    return false;
  }
  if (header.operation == IoOperation::kFlush) {
    return !request.is_part() && request.payload.empty() && header.offset == 0 &&
           header.length == 0;
  }
  if (header.length == 0 || header.length > kMaxRequestSize || header.offset > kMaxVolumeSize ||
      header.offset % kSectorSize != 0 || header.length % kSectorSize != 0) {
    return false;
  }
  if (header.operation == IoOperation::kRead || header.operation == IoOperation::kQueryAllocation) {
    return request.payload.empty() && header.offset % kExtentSize + header.length <= kExtentSize;
  }
  if (!request.is_part() && !is_within_window(header.request_id, header.watermark)) return false;
  if (header.operation == IoOperation::kTrim) {
    // A part is whole blocks or lies within one.
    return request.payload.empty() &&
           (!request.is_part() || request.is_aligned() || request.block_count == 1);
  }
  return header.operation == IoOperation::kWrite &&
         request.payload.size() == request.block_count * sizeof(uint32_t) + header.length;
}

bool has_valid_checksums(const Request& request) {
  for (uint32_t index = 0; index < request.block_count; ++index) {
    const ByteSpan fragment = get_block_fragment(request.get_data(), request.header.offset, index);
    if (compute_checksum(fragment) != request.get_checksum(index)) return false;
  }
  return true;
}

int64_t get_microseconds(const Reactor& reactor) {
  return reactor.get_time() / std::chrono::microseconds(1);
}

// Returns the batch's time since `start_microseconds`, modulo 2^31.
uint32_t measure_microseconds(const Reactor& reactor, uint32_t start_microseconds) {
  return (get_microseconds(reactor) - start_microseconds) & INT32_MAX;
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
          .has_backlog = (request.header.flags & kIoHasBacklog) != 0};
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
  const bool is_ping = header->operation == IoOperation::kPing;
  const bool is_write = is_mutation(header->operation) || header->operation == IoOperation::kFlush;
  const ReplyTarget reply{.channel_id = channel.get_id(),
                          .tag = header->tag,
                          .cost = is_ping ? 0 : get_credit_cost(header->operation, header->length),
                          .arrival_microseconds = measure_microseconds(context_.reactor, 0),
                          .is_write = is_write ? 1U : 0U,
                          .volume_id = header->volume_id};
  if (!charge_credits(channel, reply, *header)) return false;
  if (is_ping) {
    if (body.size() > kPingPaddingSize) return false;
    if (std::byte* output = send_reply(reply, IoStatus::kOk, body.size()))
      store_bytes(output, body);
    return true;
  }
  const bool is_barrier =
      header->operation == IoOperation::kFlush && (header->flags & kIoBarrier) != 0;
  if (message.type == MessageType::kShardFlush) {
    if (is_barrier) {
      context_.flusher.add_barrier(reply, header->volume_id);
    } else {
      context_.flusher.add_request(reply, header->volume_id);
    }
    return true;
  }

  if (const HostId host_id = channel.get_peer().host_id;
      host_id != 0 && !access_.is_session_of(header->session_id, host_id)) [[unlikely]] {
    send_reply(reply, IoStatus::kSessionClosed);
    return true;
  }
  if (is_barrier) [[unlikely]] {
    context_.flush_coordinator.start_barrier(reply, *header, message.map_version);
    return true;
  }
  if (header->operation == IoOperation::kListExtents) [[unlikely]] {
    const bool is_for_shard = message.type == MessageType::kShardListExtents;
    (is_for_shard ? list_shard_extents : list_volume_extents)(context_, reply, *header);
    return true;
  }

  Request& request = requests_.acquire();
  request.reply = reply;
  request.header = *header;
  // A host that sends too high a time stops the clock only until the next map version.
  request.header.logical_time =
      std::min(header->logical_time, get_first_write_version(message.map_version + 1));
  observe_logical_time(request.header.logical_time);
  request.arrival_number = ++arrival_count_;
  request.part = *part;
  request.policy = WritePolicy::kWriteBack;
  request.map_version = message.map_version;
  request.payload = body;
  if (get_work_class(body.size() / kBlockSize) == WorkClass::kBulk) {
    request.payload_storage = channel.take_message_buffer(body);
  }
  request.first_block = header->offset / kBlockSize;
  if (part->operation == PartOperation::kReadPayload) {
    request.first_block += make_auxiliary_block(part->anchor_block, kFirstPayloadIndex);
  }
  request.block_count = count_touched_blocks(header->offset, header->length);
  request.key = get_routing_key(header->volume_id, request.first_block);
  if (!context_.scheduler.try_defer_request(request)) start_request(request);
  return true;
}

void RequestRouter::prefetch_request(ChannelId channel_id, const IoRequest& header,
                                     PrefetchStage stage) {
  const BlockAddress address{header.volume_id, header.offset / kBlockSize};
  const RoutingKey key = get_routing_key(address.volume_id, address.block_index);
  const bool is_write = is_mutation(header.operation);
  if (stage == PrefetchStage::kEntries) {
    prefetch_entry(requesters_, channel_id);
    prefetch_entry(volumes_, header.volume_id);
    access_.prefetch_session(header.session_id);
    context_.slices.prefetch_bucket(key);
    context_.cache.arena.prefetch_bucket(address);
    if (is_write) context_.cache.prefetch_request(header.session_id, header.request_id);
    return;
  }
  if (const LocalCopy* copy = context_.slices.find_copy(key)) {
    if (copy->home) copy->home->prefetch_request_path();
    prefetch_object(copy->cache.get());
  }
  if (!is_write) context_.cache.arena.prefetch_slot(address);
}

void RequestRouter::start_request(Request& request) {
  // These cache misses overlap with the checksum.
  if (!request.is_read_only()) context_.cache.arena.prefetch_free_slot();
  if (const IoStatus status = validate_request(request); status != IoStatus::kOk) {
    if (status == IoStatus::kChecksumMismatch) {
      ++context_.metrics.damaged_message_count;
      context_.log_damaged_block({request.header.volume_id, request.first_block},
                                 "in a write request, which its sender repeats");
    }
    return finish_request(request, status);
  }
  // Not in route_request: a backlog would be counted again at each change of its slice.
  if (context_.metrics.sampler.count_request()) sample_request(request);
  if (hot_ranges_.count_hot_keys() != 0 && hot_ranges_.is_hot(get_request_range(request.header))) {
    request.reply.is_range_hot = 1;
  }
  route_request(request);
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
  if (context_.scheduler.finish_batch()) context_.request_batch();
  context_.combiner.finish_batch();
  if (!unnotified_hosts_.empty()) send_map_notices();
}

bool RequestRouter::charge_credits(Channel& channel, const ReplyTarget& reply,
                                   const IoRequest& header) {
  auto entry = requesters_.find(channel.get_id());
  if (entry == requesters_.end()) {
    const bool is_host = channel.get_peer().kind == PeerKind::kHost;
    // A request then waits behind the hosts' backlog once, and not again at each hop.
    if (is_host) channel.lower_priority();
    entry = requesters_.emplace(channel.get_id(), Requester{&channel, 0, 0, is_host}).first;
  }
  Requester& requester = entry.value();
  if (!requester.is_host) return true;
  if (channel.get_unsent_size() > kMaxUnsentReplyBytes || (header.flags & kIoLeader) != 0) {
    return false;
  }
  if (reply.cost == 0) return true;
  if (requester.cost >= kMaxConnectionCost) return false;
  ++requester.request_count;
  requester.cost += reply.cost;
  CreditTable& credits = context_.scheduler.get_credits();
  credits.add_request(reply.cost);
  credits.record_volume(header.volume_id);
  bool needs_reply = CreditTable::exceeds_initial_credit(header) &&
                     find_volume(header.volume_id) != nullptr &&
                     credits.update_flow(reply, header, requester.cost);
  if ((header.flags & kIoNeedsConnectionCredit) != 0) {
    credits.update_connection(reply.channel_id);
    needs_reply |= requester.cost >= requester.connection_credit &&
                   credits.get_connection_credit(reply.channel_id, requester.cost) > requester.cost;
  }
  if (needs_reply && is_rule_enabled("pending_replies")) {
    record_probe("controller.pending_reply");
    channel.send(MessageType::kIoReply, make_reply(requester, reply, IoStatus::kPending));
  }
  return true;
}

IoReply RequestRouter::make_reply(Requester& requester, const ReplyTarget& target,
                                  IoStatus status) {
  IoReply reply{.tag = target.tag,
                .status = status,
                .logical_time = logical_time_,
                .is_range_hot = static_cast<uint32_t>(target.is_range_hot),
                .shard_time = recent_writes_.read_clock()};
  if (!requester.is_host) return reply;
  const CreditTable& credits = context_.scheduler.get_credits();
  reply.credit = credits.get_credit(target, requester.cost);
  reply.connection_credit = credits.get_connection_credit(target.channel_id, requester.cost);
  requester.connection_credit = reply.connection_credit;
  return reply;
}

size_t RequestRouter::get_held_bytes(const Channel& channel) const {
  const auto entry = requesters_.find(channel.get_id());
  if (entry == requesters_.end()) return 0;
  // The reply to a partial read carries a whole block.
  return entry->second.cost + size_t{entry->second.request_count} * kBlockSize;
}

IoStatus RequestRouter::validate_request(const Request& request) const {
  if (!is_well_formed(request)) return IoStatus::kInvalid;
  if (request.header.operation == IoOperation::kWrite && !has_valid_checksums(request)) {
    return IoStatus::kChecksumMismatch;
  }
  return IoStatus::kOk;
}

void RequestRouter::route_request(Request& request) {
  request.read_sequence = 0;
  request.fetch.state = Fetch::State::kNone;
  request.space_verdict = nullptr;
  // Another epoch may have another clock. The writers of a hot range must race to get combined.
  if (request.header.refusal_time != 0 &&
      (context_.get_map().get_slice(request.key).epoch > request.map_version ||
       request.reply.is_range_hot != 0)) {
    request.header.refusal_time = 0;
  }
  if (SliceHome* home = context_.slices.find_home(request.key)) {
    if (!request.is_read_only() && !request.is_part() &&
        request.header.request_id - request.header.watermark >
            context_.cache.get_max_request_distance() &&
        is_rule_enabled("limit_completion_records")) [[unlikely]] {
      record_probe("controller.completion_limit_reached");
      return finish_request(request, IoStatus::kRetry);
    }
    home->submit_request(request);
  } else if ((request.header.flags & kIoCombine) == 0 ||
             !context_.combiner.try_add_request(request)) {
    forward_request(request);
  }
}

void RequestRouter::forward_request(Request& request) {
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
  PeerLink& link = context_.get_peer_link(home->shard);
  if (link.get_request_bytes() > max_forwarded_bytes_) return IoStatus::kRetry;
  ++header.hop_count;
  std::byte* output = link.send_request(MessageType::kIoRequest, header, request.payload.size(),
                                        std::move(callback));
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

inline void RequestRouter::record_host_reply(Requester& requester, const ReplyTarget& target,
                                             IoStatus status) {
  --requester.request_count;
  requester.cost -= target.cost;
  context_.scheduler.get_credits().remove_requests(target.cost);
  ShardMetrics& metrics = context_.metrics;
  const uint32_t latency = measure_microseconds(context_.reactor, target.arrival_microseconds);
  metrics.requests.record_request(target.is_write != 0, latency);
  if (target.sample_weight != 0) [[unlikely]] {
    metrics.sampler.push_latency(
        {target.volume_id, static_cast<uint32_t>(target.sample_weight), latency});
  }
  if (requester.old_request_count != 0 &&
      get_microseconds(context_.reactor) - latency <= cutoff_microseconds_) [[unlikely]] {
    --requester.old_request_count;
  }
  if (status == IoStatus::kOk) [[likely]] {
    return;
  }
  if (status == IoStatus::kNoSpace) ++metrics.no_space_request_count;
  if (status == IoStatus::kDataLost) ++metrics.lost_data_request_count;
}

// Needs no list of requests: it counts those that are unanswered at a cutoff, and advances the
// cutoff once all of them are answered.
void RequestRouter::handle_tick() {
  context_.scheduler.get_credits().set_congested(
      std::ranges::any_of(context_.peer_links, [](const auto& entry) {
        return entry.second->get_unacknowledged_count() > kCongestedBlockCount &&
               entry.second->get_silent_tick_count() < kMaxCongestedTickCount;
      }));
  context_.scheduler.set_any_space_low(
      context_.is_space_low() || std::ranges::any_of(context_.peer_links, [](const auto& entry) {
        return entry.second->is_space_low();
      }));
  const Timestamp now = context_.reactor.get_time();
  hot_ranges_.handle_tick(now);
  if (now < next_stall_check_time_) return;
  next_stall_check_time_ = now + kStallCheckInterval;
  uint64_t old_count = 0;
  for (const auto& [id, requester] : requesters_) {
    // The latency of a request wraps around after 35 minutes.
    old_count += std::min(requester.old_request_count, requester.request_count);
  }
  const bool is_stalled = now - std::chrono::microseconds(cutoff_microseconds_) >= kMinStallTime;
  context_.metrics.stalled_request_count = is_stalled ? old_count : 0;
  if (old_count != 0) return;
  cutoff_microseconds_ = get_microseconds(context_.reactor);
  for (auto entry = requesters_.begin(); entry != requesters_.end(); ++entry) {
    entry.value().old_request_count = entry->second.request_count;
  }
}

std::byte* RequestRouter::send_reply(const ReplyTarget& target, IoStatus status, size_t body_size) {
  const auto entry = requesters_.find(target.channel_id);
  if (entry == requesters_.end()) return nullptr;
  Requester& requester = entry.value();
  requester.needs_map_notice = false;
  if (requester.is_host && target.cost != 0) record_host_reply(requester, target, status);
  return store_value(requester.channel->append_reply(target.tag, sizeof(IoReply) + body_size),
                     make_reply(requester, target, status));
}

void RequestRouter::send_blocks(const ReplyTarget& target, std::span<const uint32_t> checksums,
                                std::span<const ByteSpan> blocks) {
  const size_t size = checksums.size_bytes() + blocks.size() * kBlockSize;
  if (std::byte* output = send_reply(target, IoStatus::kOk, size)) {
    requesters_.at(target.channel_id)
        .channel->store_blocks(store_bytes(output, std::as_bytes(checksums)), blocks);
  }
}

void RequestRouter::finish_request(Request& request, IoStatus status) {
  send_reply(request.reply, status);
  release_request(request);
}

void RequestRouter::release_request(Request& request) {
  request.queue_hook.unlink();
  request.age_hook.unlink();
  request.fetch_hook.unlink();
  context_.intent_budget.cancel_reservation(request);
  recycle_buffer(request.payload_storage);
  recycle_buffer(request.fetch.reply);
  requests_.release(request);
}

void RequestRouter::handle_close(Channel& channel) {
  const auto entry = requesters_.find(channel.get_id());
  if (entry == requesters_.end()) return;
  context_.scheduler.get_credits().remove_requests(entry->second.cost);
  requesters_.erase(entry);
  context_.has_lost_requester = true;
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
             entry.has_unreported_write,
             entry.writers};
  };
  map.volumes->for_each_change(find_table(previous, &ClusterMap::volumes), update_volume);
  if (previous == nullptr || previous->sessions != map.sessions) {
    recent_writes_.record_session_change();
  }
  if (previous == nullptr || previous->nodes != map.nodes) {
    context_.intent_budget.handle_map(map);
    max_forwarded_bytes_ =
        kShardBudget / std::max<size_t>(map.list_up_nodes(NodeRole::kController).size(), 1);
  }
  access_.handle_map(map, previous);
  if (previous == nullptr || previous->sessions != map.sessions) {
    // A recovered cache may know sessions that a map before its admission does not list yet.
    context_.cache.completions.erase_sessions([&](SessionId id) {
      return get_opening_version(id) <= map.version && !access_.is_session_open(id);
    });
  }
}

void RequestRouter::announce_map_to_hosts() {
  unnotified_hosts_.clear();
  for (auto entry = requesters_.begin(); entry != requesters_.end(); ++entry) {
    entry.value().needs_map_notice = true;
    if (entry->second.is_host) unnotified_hosts_.push_back(entry->first);
  }
  // Each shard starts with other hosts.
  if (unnotified_hosts_.empty()) return;
  const uint64_t rotation = context_.reactor.generate_random() % unnotified_hosts_.size();
  std::ranges::rotate(unnotified_hosts_,
                      unnotified_hosts_.begin() + static_cast<ptrdiff_t>(rotation));
}

// Any reply announces the map too, so a busy shard sends few notices.
void RequestRouter::send_map_notices() {
  for (size_t count = 0; count < kMapNoticesPerBatch && !unnotified_hosts_.empty();) {
    const auto entry = requesters_.find(unnotified_hosts_.back());
    unnotified_hosts_.pop_back();
    if (entry == requesters_.end() || !entry->second.needs_map_notice) continue;
    context_.messenger.announce_map(*entry->second.channel);
    ++count;
  }
  if (!unnotified_hosts_.empty()) context_.request_batch();
}

}  // namespace symblock
