#include "controller/space_check.hpp"

#include "base/test_hooks.hpp"
#include "controller/range_pieces.hpp"
#include "controller/shard_context.hpp"
#include "controller/slice_home.hpp"

namespace symblock {

SpaceVerdict check_pool_space(HomeContext& home, Request& request) {
  if (!home.shard.pool.is_full(request.key) || !is_rule_enabled("check_pool_space")) {
    return SpaceVerdict::kFits;
  }
  if (request.space_verdict && *request.space_verdict != SpaceVerdict::kFailed) {
    return *request.space_verdict;
  }
  if (home.is_pool_backing_off()) return SpaceVerdict::kPending;
  PoolSpaceRequest check{.volume_id = request.header.volume_id, .first_block = request.first_block};
  for (uint32_t index = 0; index < request.block_count; ++index) {
    // The pool has kept space for the dirty blocks, through its dirty block limit.
    const Slot* slot = home.shard.cache.arena.find({check.volume_id, check.first_block + index});
    if (slot == nullptr || slot->state != SlotState::kDirty) check.blocks.set(index);
  }
  const auto verdict = std::make_shared<SpaceVerdict>(SpaceVerdict::kPending);
  const auto handle_reply = [&home, verdict](PoolStatus status, ByteSpan) {
    if (status == PoolStatus::kOk || status == PoolStatus::kNoSpace) {
      *verdict = status == PoolStatus::kOk ? SpaceVerdict::kFits : SpaceVerdict::kNoSpace;
    } else {
      *verdict = SpaceVerdict::kFailed;
      home.start_pool_backoff();
    }
  };
  if (home.shard.pool.send_space_check(request.key, check, home.bind_callback(handle_reply))) {
    record_probe("controller.space_checked");
    request.space_verdict = verdict;
  }
  return SpaceVerdict::kPending;
}

bool has_full_replica(ShardContext& shard, const BlockRange& range) {
  bool is_full = false;
  for (const RangePiece& piece : list_range_pieces(shard.get_map(), range)) {
    shard.pool.request_space_reports(piece.key);
    is_full = is_full || shard.pool.is_full(piece.key);
  }
  return is_full;
}

}  // namespace symblock
