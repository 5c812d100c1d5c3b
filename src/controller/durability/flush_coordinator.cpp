#include "controller/durability/flush_coordinator.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/intent/range_pieces.hpp"
#include "controller/shard_context.hpp"
#include "map/data_loss.hpp"
#include "map/write_damage.hpp"

namespace symblock {

void FlushCoordinator::start_flush(const FlushRequest& request) {
  const auto flush = std::make_shared<PendingFlush>(PendingFlush{request});
  if (const auto& blocks = request.blocks) {
    KeyRanges ranges;
    for (const RangePiece& piece : list_range_pieces(context_.get_map(), *blocks)) {
      ranges.emplace_back(piece.key, piece.key + piece.block_count - 1);
    }
    return send_requests(flush, group_ranges(ranges, 0));
  }
  send_requests(flush, get_all_ranges());
}

const FlushCoordinator::RangesByShard& FlushCoordinator::get_all_ranges() {
  const MapVersion version = context_.get_map().version;
  if (std::exchange(all_ranges_version_, version) != version) {
    all_ranges_ = group_ranges({{0, UINT64_MAX}}, 0);
  }
  return all_ranges_;
}

void FlushCoordinator::start_barrier(const ReplyTarget& reply, const IoRequest& header,
                                     MapVersion map_version) {
  const FlushRequest request{.reply = reply,
                             .session_id = header.session_id,
                             .volume_id = header.volume_id,
                             .map_version = map_version,
                             .is_barrier = true};
  // A barrier must cover the writes from before its open_version.
  const IoStatus status =
      map_version < header.open_version
          ? IoStatus::kRetry
          : check_flush(request, context_.get_map().find_volume(header.volume_id));
  if (status == IoStatus::kOk) return start_flush(request);
  context_.router.send_reply(reply, status);
}

FlushCoordinator::RangesByShard FlushCoordinator::group_ranges(const KeyRanges& ranges,
                                                               MapVersion covered_version) const {
  RangesByShard ranges_by_shard;
  for (auto [first_key, last_key] : ranges) {
    for (bool is_last = false; !is_last;) {
      const Slice& slice = context_.get_map().get_slice(first_key);
      if (slice.epoch > covered_version || !slice.home) {
        auto& shard_ranges = ranges_by_shard[slice.home ? slice.home->shard : ShardId{}];
        if (!shard_ranges) shard_ranges = std::make_shared<KeyRanges>();
        shard_ranges->emplace_back(first_key, std::min(last_key, slice.last_key));
      }
      is_last = slice.last_key >= last_key;
      first_key = slice.last_key + 1;
    }
  }
  return ranges_by_shard;
}

void FlushCoordinator::send_requests(const FlushPointer& flush,
                                     const RangesByShard& ranges_by_shard) {
  const IoRequest header{.session_id = flush->request.session_id,
                         .volume_id = flush->request.volume_id,
                         .operation = IoOperation::kFlush,
                         .flags = flush->request.is_barrier ? kIoBarrier : uint16_t{0}};
  for (const auto& [shard, ranges] : ranges_by_shard) {
    const auto handle_shard_reply = [this, flush, sent_ranges = ranges,
                                     version = context_.get_map().version](const IoReply& reply,
                                                                           ByteSpan) {
      handle_reply(flush, *sent_ranges, version, reply.status);
    };
    if (shard.node != 0 &&
        context_.get_peer_link(shard).send_request(MessageType::kShardFlush, header, 0,
                                                   handle_shard_reply) != nullptr) {
      ++flush->awaited_reply_count;
    } else if (is_rule_enabled("flush_awaits_offline_ranges")) {
      defer_ranges(flush, *ranges);
    }
  }
  finish_if_covered(*flush);
}

void FlushCoordinator::finish_if_covered(const PendingFlush& flush) {
  if (flush.awaited_reply_count == 0 && flush.deferred_ranges.empty()) finish_flush(flush.request);
}

// This shard has adopted the reply's map. A slice with the same epoch in it had the same home
// throughout.
void FlushCoordinator::handle_reply(const FlushPointer& flush, const KeyRanges& ranges,
                                    MapVersion sent_version, IoStatus status) {
  --flush->awaited_reply_count;
  if (!context_.admission.is_connected(flush->request.reply)) return;
  if (status == IoStatus::kRetry) {
    defer_ranges(flush, ranges);
  } else if (status != IoStatus::kOk) {
    context_.router.send_reply(std::exchange(flush->request.reply, {}), status);
  } else if (context_.get_map().version != sent_version &&
             is_rule_enabled("flush_follows_slices")) {
    record_probe("controller.flush_across_map_versions");
    send_requests(flush, group_ranges(ranges, sent_version));
  } else {
    finish_if_covered(*flush);
  }
}

void FlushCoordinator::defer_ranges(const FlushPointer& flush, const KeyRanges& ranges) {
  record_probe("controller.flush_deferred");
  if (flush->deferred_ranges.empty()) deferred_flushes_.push_back(flush);
  flush->deferred_ranges.insert(flush->deferred_ranges.end(), ranges.begin(), ranges.end());
}

void FlushCoordinator::retry_flushes() {
  context_.flusher.answer_barriers();
  for (const FlushRequest& request : std::exchange(offline_flushes_, {})) {
    if (!context_.admission.is_connected(request.reply)) continue;
    const Volume* volume = context_.get_map().find_volume(request.volume_id);
    if (volume != nullptr && volume->policy != WritePolicy::kBatteryBacked) {
      start_flush(request);
    } else {
      finish_flush(request);
    }
  }
  std::erase_if(reporting_flushes_, [this](const FlushRequest& request) {
    const Volume* volume = context_.get_map().find_volume(request.volume_id);
    if (volume != nullptr && volume->damage_version <= request.map_version) {
      return !context_.admission.is_connected(request.reply);
    }
    context_.router.send_reply(request.reply, IoStatus::kDataLost);
    return true;
  });
  for (const FlushPointer& flush : std::exchange(deferred_flushes_, {})) {
    const Volume* volume = context_.get_map().find_volume(flush->request.volume_id);
    if (const IoStatus status = check_flush(flush->request, volume); status != IoStatus::kOk) {
      context_.router.send_reply(std::exchange(flush->request.reply, {}), status);
    } else if (context_.admission.is_connected(flush->request.reply)) {
      send_requests(flush, group_ranges(std::exchange(flush->deferred_ranges, {}), 0));
    }
  }
}

IoStatus FlushCoordinator::check_flush(const FlushRequest& request, const Volume* volume) const {
  const IoStatus status = context_.router.get_access_table().check_request(
      request.session_id, request.volume_id, false, request.map_version);
  if (status != IoStatus::kOk) return status;
  if (volume == nullptr) return IoStatus::kNoVolume;
  if (request.is_barrier) return IoStatus::kOk;
  if (!request.blocks && volume->damage_version > request.submit_version &&
      is_rule_enabled("retried_flush_reports_damage")) {
    return IoStatus::kDataLost;
  }
  if (!is_rule_enabled("flush_fails_after_loss")) return IoStatus::kOk;
  const bool is_lost = request.blocks ? has_lost_block(context_.get_map(), *request.blocks)
                                      : has_unaccepted_loss(context_.get_map(), *volume);
  return is_lost || is_opened_before_recovery(*volume, request.open_version) ? IoStatus::kDataLost
                                                                             : IoStatus::kOk;
}

void FlushCoordinator::verify_blocks(const FlushRequest& request, const Volume& volume) {
  const ClusterMap& map = context_.get_map();
  const auto pieces = list_range_pieces(map, *request.blocks);
  const auto flush = std::make_shared<PendingFlush>(PendingFlush{request, pieces.size()});
  const auto handle_read_reply = [this, flush](const IoReply& reply, ByteSpan) {
    if (--flush->awaited_reply_count == 0 || reply.status != IoStatus::kOk) {
      context_.router.send_reply(std::exchange(flush->request.reply, {}), reply.status);
    }
  };
  for (const RangePiece& piece : pieces) {
    IoRequest header{.session_id = request.session_id, .volume_id = volume.id};
    header.operation = IoOperation::kRead;
    header.open_version = request.open_version;
    header.offset = piece.first_block * kBlockSize;
    header.length = std::min(piece.block_count * kBlockSize, volume.size - header.offset);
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
  const IoStatus status = check_flush(request, volume);
  // A battery-backed flush asks no home, and a slice without one may have lost both caches.
  if (status == IoStatus::kOk && volume != nullptr &&
      volume->policy == WritePolicy::kBatteryBacked && !request.blocks && !request.is_barrier &&
      get_all_ranges().contains(ShardId{}) && is_rule_enabled("flush_awaits_offline_ranges")) {
    return offline_flushes_.push_back(request);
  }
  if (!request.is_barrier) ++context_.metrics.flush_count;
  // The map does not say which blocks were damaged.
  if (status == IoStatus::kOk && request.blocks && volume != nullptr &&
      volume->damage_version != 0) {
    return verify_blocks(request, *volume);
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
