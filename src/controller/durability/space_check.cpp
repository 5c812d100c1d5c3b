#include "controller/durability/space_check.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/intent/range_pieces.hpp"
#include "controller/shard_context.hpp"
#include "map/clone_parents.hpp"

namespace symblock {
namespace {

// Trims take no credit. They need no check while this many blocks are reservable, which hold the
// index pages of 30,000 of them.
constexpr uint64_t kUncheckedTrimBlockCount = uint64_t{1} << 20;

}  // namespace

IoStatus SpacePlan::check_claims() const {
  for (const auto& [account, space] : claims) {
    if (account->may_grant(space)) continue;
    if (account->expects_space()) return IoStatus::kRetry;
    account->needs_purge = account->can_purge() && is_rule_enabled("request_purge_for_payload");
    return account->needs_purge ? IoStatus::kRetry : IoStatus::kNoSpace;
  }
  return IoStatus::kOk;
}

SpacePlan plan_pool_space(HomeContext& home, const BlockRange& range, bool has_payload) {
  const ClusterMap& map = home.shard.get_map();
  SpacePlan plan;
  const auto get_claimed_space = [&claims = plan.claims](SpaceAccount* account) -> PoolSpace& {
    auto claim = std::ranges::lower_bound(
        claims, account->shard, {}, [](const SpaceClaim& other) { return other.account->shard; });
    if (claim == claims.end() || claim->account != account)
      claim = claims.insert(claim, SpaceClaim{account});
    return claim->space;
  };
  const auto for_each_replica = [&, pieces = list_range_pieces(map, range)](auto&& visit) {
    for (const RangePiece& piece : pieces) {
      for (SpaceAccount* account :
           home.shard.space_ledger.list_accounts(map.get_base_slice(piece.key))) {
        visit(piece, account);
      }
    }
  };
  for_each_replica([&](const RangePiece& piece, SpaceAccount* account) {
    get_claimed_space(account).data_block_count += piece.block_count;
    if (has_payload && is_rule_enabled("reserve_payloads")) {
      get_claimed_space(account).payload_block_count += piece.block_count;
    }
  });
  for_each_replica([&](const RangePiece& piece, SpaceAccount* account) {
    if (account->requires_overwrite(get_claimed_space(account))) {
      plan.overwrite_extents.insert(piece.first_block / kBlocksPerExtent);
    }
  });
  // An overwrite needs no space. It still claims one block, and so waits while too many are dirty,
  // because a replica that is being rebuilt may lack them all.
  for (auto& [account, space] : plan.claims) {
    if (account->requires_overwrite(space)) space.data_block_count = 1;
  }
  return plan;
}

std::set<uint64_t> list_checked_trim_extents(HomeContext& home, const BlockRange& range) {
  const ClusterMap& map = home.shard.get_map();
  const Ancestors ancestors = map.get_ancestors(range.volume_id);
  std::set<uint64_t> extents;
  if (ancestors.empty() || !is_rule_enabled("limit_clone_tombstones")) return extents;
  const auto needs_check = [](const SpaceAccount* account) {
    return account->requires_overwrite({kUncheckedTrimBlockCount});
  };
  for (const RangePiece& piece : list_range_pieces(map, range)) {
    const uint64_t extent = piece.first_block / kBlocksPerExtent;
    if (may_inherit_block(ancestors, extent * kBlocksPerExtent) &&
        std::ranges::any_of(home.shard.space_ledger.list_accounts(map.get_base_slice(piece.key)),
                            needs_check)) {
      extents.insert(extent);
    }
  }
  return extents;
}

SpaceVerdict check_pool_space(HomeContext& home, Request& request) {
  const SnapshotCuts cuts = home.shard.cache.get_cuts(request.header.volume_id);
  if (request.space_verdict && *request.space_verdict != SpaceVerdict::kFailed &&
      !(has_cut_after(cuts, request.space_check_version) &&
        is_rule_enabled("repeat_space_check_after_cut"))) {
    return *request.space_verdict;
  }
  const auto is_shared = [cuts](WriteVersion version) {
    return is_in_any_snapshot(version, cuts) && is_rule_enabled("shared_block_needs_space");
  };
  if (home.is_pool_backing_off()) return SpaceVerdict::kPending;
  PoolSpaceRequest check{.volume_id = request.header.volume_id, .first_block = request.first_block};
  if (std::ranges::any_of(home.space.get_accounts(), &SpaceAccount::expects_space)) {
    check.flags = kPoolExpectsSpace;
  }
  // Only a clone's whole blocks are checked for a trim. Another part's header is no trim.
  if (request.header.operation == IoOperation::kTrim && request.is_aligned() &&
      (!request.is_part() || request.part.operation == PartOperation::kCheckTrim)) {
    check.flags |= kPoolChecksTrim;
  }
  for (uint32_t index = 0; index < request.block_count; ++index) {
    // A dirty block has its space already, unless a snapshot keeps that.
    const Slot* slot = home.shard.cache.arena.find({check.volume_id, check.first_block + index});
    if (slot == nullptr || slot->state != SlotState::kDirty || is_shared(slot->version)) {
      check.blocks.set(index);
    }
  }
  // So has a logged block. After a takeover, its write may have been acknowledged.
  for (const LogRecord& record : home.cache.get_log()) {
    const BlockRange range = get_range(record.header);
    if (record.header.is_deletion() || !range.is_overlapping(request.get_range()) ||
        is_shared(record.header.version) || !is_rule_enabled("logged_block_has_space")) {
      continue;
    }
    const uint64_t end_block = std::min(range.get_end_block(), request.get_range().get_end_block());
    for (uint64_t block = std::max(range.first_block, check.first_block); block < end_block;
         ++block) {
      check.blocks.reset(static_cast<uint32_t>(block - check.first_block));
    }
  }
  const auto verdict = std::make_shared<SpaceVerdict>(SpaceVerdict::kPending);
  const auto handle_reply = [&home, verdict](PoolStatus status, ByteSpan) {
    if (status == PoolStatus::kOk || status == PoolStatus::kNoSpace) {
      *verdict = status == PoolStatus::kOk ? SpaceVerdict::kFits : SpaceVerdict::kNoSpace;
    } else if (status == PoolStatus::kDeferred) {
      *verdict = SpaceVerdict::kDeferred;
    } else {
      *verdict = SpaceVerdict::kFailed;
      home.start_pool_backoff();
    }
  };
  if (home.shard.pool.send_space_check(request.key, check, home.bind_callback(handle_reply))) {
    record_probe("controller.space_checked");
    request.space_verdict = verdict;
    request.space_check_version = home.shard.get_map().version;
  }
  return SpaceVerdict::kPending;
}

}  // namespace symblock
