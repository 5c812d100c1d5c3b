#include "controller/durability/flush_coordinator.hpp"

#include <algorithm>
#include <bit>
#include <set>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/intent/range_pieces.hpp"
#include "controller/shard_context.hpp"
#include "map/data_loss.hpp"
#include "map/interim_homes.hpp"
#include "map/write_damage.hpp"
#include "wire/flush_listing.hpp"

namespace symblock {
namespace {

constexpr uint16_t kValidFlushFlags =
    kIoFua | kIoNeedsCredit | kIoNeedsConnectionCredit | kIoHasBacklog | kIoBarrier;

KeyRanges get_first_block_range(VolumeId volume_id) {
  const RoutingKey key = get_routing_key(volume_id, 0);
  return {{key, key}};
}

// Whether an interim home of `plan` cannot answer for the volume.
bool is_withheld(VolumeId volume_id, const FlushPlan& plan) {
  if (plan.interim_version == 0 || !is_rule_enabled("flush_awaits_absent_copy")) return false;
  const Volume* volume = plan.map->find_volume(volume_id);
  return volume != nullptr && needs_retained_copy(plan.interim_version, *volume);
}

}  // namespace

std::optional<FlushListing> decode_flush_listing(VolumeId volume_id, ByteSpan payload) {
  const auto header = consume_value<FlushListingHeader>(payload);
  if (!header || payload.size() > kMaxFlushedExtentCount * sizeof(FlushedRange))
    return std::nullopt;
  FlushListing listing{header->base_version, header->is_candidate != 0};
  while (const auto range = consume_value<FlushedRange>(payload)) {
    const auto [first_block, last_block] = *range;
    if (first_block > last_block || last_block >= kMaxVolumeSize / kBlockSize ||
        first_block / kBlocksPerExtent != last_block / kBlocksPerExtent) {
      return std::nullopt;
    }
    const RoutingKey key = get_routing_key(volume_id, first_block);
    listing.ranges.emplace_back(key, key + (last_block - first_block));
  }
  return payload.empty() ? std::optional(std::move(listing)) : std::nullopt;
}

FlushCoordinator::FlushCoordinator(ShardContext& context)
    : context_(context),
      sender_(context, [this](const ShardFlushReply& reply) { handle_reply(reply); }) {}

void FlushCoordinator::handle_request(const ReplyTarget& reply, const IoRequest& header,
                                      ByteSpan payload, MapVersion map_version) {
  const FlushRequest request{.reply = reply,
                             .session_id = header.session_id,
                             .volume_id = header.volume_id,
                             .map_version = map_version,
                             .open_version = header.open_version,
                             .submit_version = static_cast<MapVersion>(header.watermark),
                             .is_barrier = (header.flags & kIoBarrier) != 0,
                             .listing = decode_flush_listing(header.volume_id, payload)};
  IoStatus status = check_access(request);
  if ((header.flags & ~kValidFlushFlags) != 0 || header.offset != 0 || header.length != 0 ||
      (!payload.empty() && !request.listing)) {
    status = IoStatus::kInvalid;
  } else if (request.is_barrier && map_version < header.open_version) {
    status = IoStatus::kRetry;  // A barrier must cover the writes from before its open_version.
  } else if (status == IoStatus::kOk && request.listing) {
    // A host fetches no map for a successful reply, so its base_version would never advance.
    const Volume& volume = *context_.get_map().find_volume(request.volume_id);
    if (is_sole_writer(volume, request.session_id) && map_version < get_min_base_version(volume)) {
      status = IoStatus::kRetry;
    }
  }
  if (status == IoStatus::kOk) return start_flush(request);
  context_.router.send_reply(reply, status);
}

void FlushCoordinator::start_flush(const FlushRequest& request) {
  const uint64_t tag = next_tag_++;
  PendingFlush& flush = flushes_[tag] = {.request = request, .action = FlushAction::kDestage};
  if (request.blocks) {
    // The write's payload is in the caches by now, and its flush may wait long for a pool node.
    if (is_rule_enabled("charge_fua_flush_as_flush")) {
      context_.admission.set_memory_class(flush.request.reply, MemoryClass::kFlush);
    }
    if (request.is_excluded_write) {
      record_probe("controller.excluded_write_flushed");
      excluded_write_tags_.insert(tag);
      context_.sole_writers.request_revocation(request.volume_id);
    }
    KeyRanges ranges;
    for (const RangePiece& piece : list_range_pieces(context_.get_map(), *request.blocks)) {
      ranges.emplace_back(piece.key, piece.key + piece.block_count - 1);
    }
    flush.plan = planner_.plan_ranges(std::move(ranges), /*needs_witnesses=*/true);
  } else if (request.is_barrier) {
    flush.action = FlushAction::kBarrier;
    flush.plan = planner_.plan_all_ranges(/*needs_witnesses=*/false);
  } else if (is_battery_backed(request)) {
    // This shard may have missed the end of that policy, so one slice confirms it, as for a read.
    flush.action = FlushAction::kConfirm;
    flush.plan =
        planner_.plan_ranges(get_first_block_range(request.volume_id), /*needs_witnesses=*/true);
  } else {
    plan_volume_flush(flush);
  }
  send_requests(tag, flush);
}

void FlushCoordinator::plan_volume_flush(PendingFlush& flush) {
  const FlushRequest& request = flush.request;
  flush.is_partial = may_be_partial(request);
  if (!flush.is_partial) {
    flush.is_candidate = request.listing && request.listing->is_candidate;
    flush.plan = planner_.plan_all_ranges(/*needs_witnesses=*/true);
    return;
  }
  record_probe("controller.partial_flush");
  KeyRanges ranges = request.listing->ranges;
  // This shard may have missed a revocation. Any slice's home or witness has not.
  if (ranges.empty() && is_rule_enabled("partial_flush_asks_a_home")) {
    ranges = get_first_block_range(request.volume_id);
  }
  flush.plan = planner_.plan_ranges(std::move(ranges), /*needs_witnesses=*/true);
}

bool FlushCoordinator::may_be_partial(const FlushRequest& request) const {
  if (!request.listing) return false;
  const Volume* volume = context_.get_map().find_volume(request.volume_id);
  return volume != nullptr && is_sole_writer(*volume, request.session_id) &&
         (request.listing->base_version >= get_min_base_version(*volume) ||
          !is_rule_enabled("full_flush_precedes_partial"));
}

// A witness confirms an epoch as it does for a read: it replies, with its map, after the flush has
// arrived. It need not reply to the home, so the request that flushes its own homes suffices.
void FlushCoordinator::send_requests(uint64_t tag, PendingFlush& flush) {
  const FlushPlan& plan = *flush.plan;
  const VolumeId volume_id = flush.request.volume_id;
  const SessionId candidate_id = flush.is_candidate ? flush.request.session_id : 0;
  const bool uses_groups = flush.action == FlushAction::kDestage && !flush.is_candidate &&
                           !plan.shard_groups.empty() && is_rule_enabled("list_clean_shards");
  const auto send_request = [&](ShardId shard, FlushAction action) {
    ++flush.awaited_reply_count;
    sender_.add_request(
        shard,
        {.tag = tag, .volume_id = volume_id, .action = action, .candidate_id = candidate_id});
  };
  const auto is_in_group = [&](ShardId shard) {
    return uses_groups && shard.index < kShardMaskBitCount &&
           plan.shard_groups.contains(shard.node);
  };
  for (const ShardId shard : plan.homes) {
    if (!is_in_group(shard)) send_request(shard, flush.action);
  }
  for (const ShardId shard : plan.witnesses) {
    if (!is_in_group(shard)) send_request(shard, FlushAction::kConfirm);
  }
  for (const auto& [node, mask] : plan.shard_groups) {
    if (!uses_groups) break;
    const uint32_t index = context_.get_shard_id().index % plan.map->find_node(node)->shard_count;
    send_request({node, index}, FlushAction::kListCleanShards);
  }
  if (flush.awaited_reply_count != 0) return;
  if (plan.blocked_ranges.empty()) return advance_flush(tag);
  record_probe("controller.flush_deferred");
  blocked_tags_.push_back(tag);
}

// A witness gets a kDestage too, after which its node can list it as clean.
void FlushCoordinator::send_group_requests(PendingFlush& flush, const ShardFlushReply& reply) {
  const auto group = flush.plan->shard_groups.find(reply.listed_node);
  if (group == flush.plan->shard_groups.end()) return;
  for (ShardMask mask = group->second & ~reply.clean_shard_mask; mask != 0; mask &= mask - 1) {
    ++flush.awaited_reply_count;
    sender_.add_request({group->first, static_cast<uint32_t>(std::countr_zero(mask))},
                        {reply.tag, flush.request.volume_id, FlushAction::kDestage});
  }
}

void FlushCoordinator::handle_reply(const ShardFlushReply& reply) {
  PendingFlush& flush = flushes_.at(reply.tag);
  if (reply.listed_node != 0) send_group_requests(flush, reply);
  flush.is_candidate &= reply.has_other_writer == 0;
  if (reply.status == IoStatus::kRetry) {
    flush.has_missing_reply = true;
  } else if (reply.status != IoStatus::kOk && flush.request.is_excluded_write) {
    flush.has_missing_reply = flush.awaits_map = true;
  } else if (reply.status != IoStatus::kOk) {
    context_.router.send_reply(std::exchange(flush.request.reply, {}), reply.status);
  }
  if (--flush.awaited_reply_count == 0) advance_flush(reply.tag);
}

void FlushCoordinator::advance_flush(uint64_t tag) {
  record_probe("controller.flush_step");
  PendingFlush& flush = flushes_.at(tag);
  if (context_.admission.is_connected(flush.request.reply)) {
    if (std::exchange(flush.awaits_map, false)) return blocked_tags_.push_back(tag);
    const bool was_withheld = is_withheld(flush.request.volume_id, *flush.plan);
    FlushPlanPointer plan = std::exchange(flush.has_missing_reply, false) || was_withheld
                                ? planner_.plan_repetition(flush.plan)
                                : planner_.plan_remainder(flush.plan);
    if ((flush.action == FlushAction::kConfirm && !is_battery_backed(flush.request)) ||
        (flush.is_partial && !may_be_partial(flush.request) &&
         is_rule_enabled("revoked_flush_becomes_full"))) {
      flush.action = FlushAction::kDestage;
      flush.is_partial = false;
      plan = planner_.plan_all_ranges(/*needs_witnesses=*/true);
    }
    // A battery-backed flush asks only one home, and a slice without one may have lost both caches.
    bool awaits_offline_slice = was_withheld && plan->map == flush.plan->map;
    if (!plan && flush.action == FlushAction::kConfirm) {
      const FlushPlanPointer full_plan = planner_.plan_all_ranges(/*needs_witnesses=*/false);
      awaits_offline_slice =
          !full_plan->blocked_ranges.empty() || is_withheld(flush.request.volume_id, *full_plan);
    }
    if ((plan || awaits_offline_slice) && check_flush(flush.request) == IoStatus::kOk) {
      if (awaits_offline_slice) return blocked_tags_.push_back(tag);
      if (plan->map != flush.plan->map) record_probe("controller.flush_across_map_versions");
      flush.plan = std::move(plan);
      return send_requests(tag, flush);
    }
    if (flush.is_candidate) {
      context_.sole_writers.request_grant(flush.request.volume_id, flush.request.session_id);
    }
    finish_flush(flush.request);
  }
  erase_flush(tag);
}

void FlushCoordinator::adopt_map() { planner_.adopt_map(context_.messenger.get_map()); }

void FlushCoordinator::handle_map() {
  std::erase_if(reporting_flushes_, [this](const FlushRequest& request) {
    const Volume* volume = context_.get_map().find_volume(request.volume_id);
    if (volume != nullptr && volume->damage_version <= request.map_version) {
      return !context_.admission.is_connected(request.reply);
    }
    context_.router.send_reply(request.reply, IoStatus::kDataLost);
    return true;
  });
  if (is_rule_enabled("release_excluded_writes")) release_excluded_writes();
  for (const uint64_t tag : std::exchange(blocked_tags_, {})) advance_flush(tag);
}

void FlushCoordinator::release_excluded_writes() {
  for (const uint64_t tag : excluded_write_tags_) {
    FlushRequest& request = flushes_.at(tag).request;
    if (context_.sole_writers.is_excluded(request.volume_id, request.session_id)) continue;
    context_.router.send_reply(std::exchange(request.reply, {}), check_flush(request));
  }
}

void FlushCoordinator::erase_flush(uint64_t tag) {
  flushes_.erase(tag);
  excluded_write_tags_.erase(tag);
}

void FlushCoordinator::handle_tick() {
  if (context_.has_lost_requester) {
    std::erase_if(blocked_tags_, [this](uint64_t tag) {
      if (context_.admission.is_connected(flushes_.at(tag).request.reply)) return false;
      erase_flush(tag);
      return true;
    });
  }
  if (!context_.get_map().settings.is_stopping) return;
  std::set<const FlushPlan*> visited_plans;
  for (const uint64_t tag : blocked_tags_) {
    const FlushPlan& plan = *flushes_.at(tag).plan;
    if (!visited_plans.insert(&plan).second) continue;
    for (const auto& range : plan.blocked_ranges) context_.pool.confirm_sole_replica(range.first);
  }
}

bool FlushCoordinator::is_battery_backed(const FlushRequest& request) const {
  const Volume* volume = context_.get_map().find_live_volume(request.volume_id);
  // A rollback reopens its volume after a flush, and a later loss of caches must not undo it.
  return volume != nullptr && volume->policy == WritePolicy::kBatteryBacked &&
         (volume->rollback_version == 0 || !is_rule_enabled("closed_volume_flush_destages"));
}

IoStatus FlushCoordinator::check_access(const FlushRequest& request) const {
  const IoStatus status = context_.router.get_access_table().check_request(
      request.session_id, request.volume_id, false, request.map_version);
  if (status != IoStatus::kOk) return status;
  const Volume* volume = context_.get_map().find_live_volume(request.volume_id);
  if (volume == nullptr) return IoStatus::kNoVolume;
  return !request.is_barrier && is_opened_before_recovery(*volume, request.open_version) &&
                 is_rule_enabled("flush_fails_after_loss")
             ? IoStatus::kDataLost
             : IoStatus::kOk;
}

IoStatus FlushCoordinator::check_flush(const FlushRequest& request) const {
  const IoStatus status = check_access(request);
  if (status != IoStatus::kOk || request.is_barrier) return status;
  const ClusterMap& map = context_.get_map();
  const Volume& volume = *map.find_volume(request.volume_id);
  if (!request.blocks && volume.damage_version > request.submit_version &&
      is_rule_enabled("retried_flush_reports_damage")) {
    return IoStatus::kDataLost;
  }
  const bool is_lost =
      request.blocks ? has_lost_block(map, *request.blocks) : has_unaccepted_loss(map, volume);
  return is_lost && is_rule_enabled("flush_fails_after_loss") ? IoStatus::kDataLost : IoStatus::kOk;
}

void FlushCoordinator::verify_blocks(const FlushRequest& request, bool reads_all_blocks) {
  const ClusterMap& map = context_.get_map();
  const Volume* volume = map.find_volume(request.volume_id);
  if (volume == nullptr) {
    context_.router.send_reply(request.reply, IoStatus::kNoVolume);
    return;
  }
  auto pieces = list_range_pieces(map, *request.blocks);
  if (!reads_all_blocks) {
    const uint64_t last_block = request.blocks->first_block + request.blocks->block_count - 1;
    pieces = list_range_pieces(map, {volume->id, request.blocks->first_block, 1});
    pieces.push_back(list_range_pieces(map, {volume->id, last_block, 1}).front());
  }
  const auto flush = std::make_shared<PendingFlush>(
      PendingFlush{.request = request, .awaited_reply_count = pieces.size()});
  const auto handle_read_reply = [this, flush](const IoReply& reply, ByteSpan) {
    if (--flush->awaited_reply_count == 0 || reply.status != IoStatus::kOk) {
      context_.router.send_reply(std::exchange(flush->request.reply, {}), reply.status);
    }
  };
  for (const RangePiece& piece : pieces) {
    IoRequest header{.session_id = request.session_id, .volume_id = volume->id};
    header.operation = IoOperation::kRead;
    header.open_version = request.open_version;
    header.offset = piece.first_block * kBlockSize;
    header.length = std::min(piece.block_count * kBlockSize, volume->size - header.offset);
    const auto& home = map.get_slice(piece.key).home;
    if (!home ||
        context_.get_peer_link(home->shard)
                .send_request(MessageType::kIoRequest, header, 0, handle_read_reply) == nullptr) {
      handle_read_reply({.status = IoStatus::kRetry}, {});
    }
  }
}

void FlushCoordinator::finish_flush(const FlushRequest& request) {
  const ClusterMap& map = context_.get_map();
  const Volume* volume = map.find_volume(request.volume_id);
  const IoStatus status = check_flush(request);
  if (!request.is_barrier && !request.is_excluded_write) ++context_.metrics.flush_count;
  // The map does not say which blocks were damaged.
  if (status == IoStatus::kOk && request.blocks && volume != nullptr &&
      (volume->damage_version != 0 || request.is_edge_unchecked)) {
    return verify_blocks(request, /*reads_all_blocks=*/volume->damage_version != 0);
  }
  if (volume == nullptr || !volume->has_unreported_damage || request.blocks || request.is_barrier ||
      (status != IoStatus::kOk && status != IoStatus::kDataLost)) {
    context_.router.send_reply(request.reply, status);
    return;
  }
  context_.control.propose_urgently(make_damage_transition(volume->id, map.version, true));
  reporting_flushes_.emplace_back(request).map_version = map.version;
}

}  // namespace symblock
