// The request executor's writes and trims: their admission, their order and their records.
#include <algorithm>
#include <array>

#include "base/checksum.hpp"
#include "base/test_hooks.hpp"
#include "controller/home/request_executor.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/intent/control_blocks.hpp"
#include "controller/intent/range_pieces.hpp"
#include "controller/shard_context.hpp"
#include "wire/write_lookup.hpp"

namespace symblock {
namespace {

RecordHeader make_request_header(const Request& request, uint32_t block_count) {
  const IoRequest& header = request.header;
  RecordHeader record{.volume_id = header.volume_id,
                      .first_block = request.first_block,
                      .block_count = block_count};
  if (!request.is_part()) {
    record.session_id = header.session_id;
    record.request_id = header.request_id;
    record.watermark = header.watermark;
  }
  return record;
}

bool needs_disks(const Request& request) {
  return request.header.operation == IoOperation::kTrim || request.is_fua();
}

// A trim must lie within one block.
ByteSpan get_fragment(const Request& request, uint32_t index) {
  if (request.header.operation == IoOperation::kTrim) {
    return ByteSpan(kZeroBlock).first(request.header.length);
  }
  return get_block_fragment(request.get_data(), request.header.offset, index);
}

// Whether the request's index-th block has no byte of the volume that the request leaves unchanged.
bool replaces_last_block(const ClusterMap& map, const Request& request, uint32_t index) {
  const IoRequest& header = request.header;
  const Volume* volume = map.find_volume(header.volume_id);
  return volume != nullptr && header.offset + header.length == volume->size &&
         index == request.block_count - 1 && (index != 0 || header.offset % kBlockSize == 0);
}

}  // namespace

RequestExecutor::Outcome RequestExecutor::try_write(Request& request) {
  const IoRequest& header = request.header;
  if (request.is_part()) return append_request(request);
  const auto& volume = *home_.shard.router.find_volume(header.volume_id);
  // Before any wait, because an unmarked volume's write may wait for an offline pool replica.
  if (header.operation == IoOperation::kWrite && !request.is_fua()) {
    home_.shard.mark_reporter.record_write(volume);
  }
  home_.shard.sole_writers.record_write(volume, header.session_id);
  const bool is_lookup = (header.flags & kIoLookup) != 0;
  if (is_lookup) [[unlikely]] {
    // The frame's map has closed that session, so the answer cannot change, and needs no witness.
    if (!home_.shard.cache.is_duplicate(get_lookup_session_id(header),
                                        get_lookup_request_id(header))) {
      return finish_request(request, IoStatus::kUnconfirmed);
    }
  } else if ((header.flags & kIoCancel) != 0) {
    return try_duplicate(request);
  }
  if (is_lookup || (home_.shard.cache.is_duplicate(header.session_id, header.request_id) &&
                    is_rule_enabled("refuse_duplicates"))) {
    // It may have been applied before its followers arrived, and so does not overwrite them.
    if ((header.flags & kIoLeader) != 0 && is_rule_enabled("refuse_duplicate_leader")) {
      return finish_request(request, IoStatus::kRetry);
    }
    // A resumed intent skips its lost parts, and still leaves a completion record.
    if (has_lost_block(home_.shard.get_map(), request.get_range()) &&
        is_rule_enabled("fail_duplicate_with_lost_part")) {
      return finish_request(request, IoStatus::kDataLost);
    }
    return try_duplicate(request);
  }
  if (request.hold && request.hold->has_failed()) {
    return finish_request(request, IoStatus::kUnconfirmed);
  }
  if (header.operation == IoOperation::kWrite &&
      home_.space.requires_overwrite(request.block_count) && !needs_intent(request)) [[unlikely]] {
    if (const auto outcome = check_overwrite(request)) return *outcome;
  }
  if (const auto first_block = find_unwritable_extent(request)) {
    // Beyond that it waits in its host, so that other volumes can still use the connection.
    if (home_.shard.admission.is_connection_half_full(request.reply) &&
        is_rule_enabled("return_waiting_requests")) {
      return finish_request(request, IoStatus::kRetry);
    }
    return wait_in_group(
        request,
        needs_disks(request) ? WaitReason::Kind::kReplicas : WaitReason::Kind::kReplicasOrDirtyMark,
        *first_block);
  }
  if (needs_intent(request)) return try_start_intent(request);
  return append_request(request);
}

void RequestExecutor::initialize_other_home_time() {
  if (other_home_time_ == 0) {
    other_home_time_ = home_.shard.router.get_recent_writes().advance_clock();
  }
}

bool RequestExecutor::has_conflict(const Request& request) {
  if (!is_rule_enabled("confirm_senders")) return false;
  const IoRequest& header = request.header;
  RequestRouter& router = home_.shard.router;
  initialize_other_home_time();
  return (header.flags & kIoHasOtherWriters) != 0 ||
         (header.shard_time < other_home_time_ && is_rule_enabled("activation_is_conflict")) ||
         router.get_recent_writes().has_conflict(router.find_volume(header.volume_id)->writers,
                                                 request.get_range(), header.writer_id,
                                                 header.shard_time);
}

// A held write is not checked again: later writes of its blocks are behind it, and those of a block
// with the same bucket would starve it.
std::optional<HeldWrites::RequestList> RequestExecutor::order_write(Request& request) {
  if (!request.hold) {
    const bool is_conflicting = has_conflict(request);
    if (!is_conflicting && (!held_writes_.has_overlap(request.get_range()) ||
                            !is_rule_enabled("queue_behind_held_writes"))) [[likely]] {
      return std::make_optional<HeldWrites::RequestList>();
    }
    // The writes ahead of it may have been submitted after its writer's end.
    held_writes_.add_write(request, is_conflicting || is_rule_enabled("challenge_queued_writes"));
  }
  return HeldWrites::list_covered_requests(request);
}

void RequestExecutor::record_write(const Request& request, const BlockRange& range) {
  RequestRouter& router = home_.shard.router;
  if (const auto* volume = router.find_volume(range.volume_id)) {
    router.get_recent_writes().record_write(volume->writers, range, request.header.writer_id);
  }
}

// It takes effect just before the write that was logged last, and so is not stored. Its completion
// record commits after that write's record, or is dropped with it.
void RequestExecutor::answer_covered_write(Request& request) {
  request.reservation = nullptr;
  const IoStatus status = log_.has_space(0) ? check_host_request(request) : IoStatus::kRetry;
  if (status != IoStatus::kOk) {
    finish_request(request, status);
    return;
  }
  record_probe("controller.write_covered");
  ++home_.shard.metrics.host_operation_count;
  append_completion(request, needs_disks(request) && is_rule_enabled("flush_covered_write"));
}

std::optional<RequestExecutor::Outcome> RequestExecutor::check_overwrite(Request& request) {
  const SpaceVerdict verdict = check_pool_space(home_, request);
  if (verdict == SpaceVerdict::kPending) return Outcome::kNeedsEvent;
  // It waits in its host, where it holds no lock, reservation or share of a connection.
  if (verdict == SpaceVerdict::kDeferred) return finish_request(request, IoStatus::kRetry);
  if (verdict != SpaceVerdict::kNoSpace) return std::nullopt;
  // A small shard that has finished a purge refuses a write that was checked for another's sake.
  const auto is_purging = [](const SpaceAccount* account) {
    return account->is_full() && account->can_purge();
  };
  return finish_request(request, std::ranges::any_of(home_.space.get_accounts(), is_purging)
                                     ? IoStatus::kRetry
                                     : IoStatus::kNoSpace);
}

std::optional<RequestExecutor::Outcome> RequestExecutor::reserve_space(Request& request,
                                                                       const SpacePlan& plan) {
  if (const IoStatus status = plan.check_claims(); status != IoStatus::kOk) {
    return finish_request(request, status);
  }
  if (!reservation_ || reservation_->get_claims() != plan.claims) {
    reservation_ = nullptr;  // The new one must not queue behind it.
    reservation_ = std::make_unique<SpaceReservation>(home_.shard.space_ledger, plan.claims);
  }
  if (!is_rule_enabled("limit_dirty_blocks")) reservation_->force_claims();
  if (reservation_->is_acquired()) return std::nullopt;
  // Not kNeedsSpace, which would hold up the parts that intents wait for.
  record_probe("controller.dirty_limit_reached");
  // The space may belong to an intent whose part is held behind this request.
  if (is_rule_enabled("waiting_write_leaves_queue")) request.hold = nullptr;
  reservation_->wait_for_claims([this, &request] {
    request.age_hook.unlink();
    waiting_requests_.add_request(request);
    home_.schedule_full_run();
  });
  request.retain_payload();
  request.reservation = std::move(reservation_);
  reserving_requests_.insert(request);
  return Outcome::kHandled;
}

std::optional<RequestExecutor::Outcome> RequestExecutor::admit_write(Request& request) {
  // A part cannot fail, and its coordinator has reserved its blocks. That reservation ends with the
  // intent, so the pool must keep up with what this shard takes over.
  if (request.is_part() && (home_.space.is_overdrawn() ||
                            home_.shard.write_throttle.should_delay_part(request, home_))) {
    home_.block_on_space();
    return Outcome::kNeedsEvent;
  }
  if (request.is_part() || (!reservation_ && home_.space.has_credit(request.block_count)))
      [[likely]] {
    return std::nullopt;
  }
  return reserve_space(request, plan_pool_space(home_, request.get_range(), /*has_payload=*/false));
}

void RequestExecutor::charge_write(const Request& request) {
  if (!reservation_) return home_.space.add_credit(-int64_t{request.block_count});
  // An overwrite has claimed less than it holds from now on.
  for (const auto& [account, space] : reservation_->get_claims()) {
    account->credit -= static_cast<int64_t>(request.block_count - space.data_block_count);
  }
}

// Until its replicas can be written, a request that needs them stays out of the log. There it would
// hold cache space, locks and an intent, which other volumes need. Returns the extent's first
// block.
std::optional<uint64_t> RequestExecutor::find_unwritable_extent(const Request& request) const {
  const IoRequest& header = request.header;
  if ((!needs_disks(request) &&
       home_.shard.router.find_volume(header.volume_id)->may_cache_writes) ||
      !is_rule_enabled("admit_only_with_pool")) {
    return std::nullopt;
  }
  for (const RangePiece& piece : list_range_pieces(home_.shard.get_map(), request.get_range())) {
    if (!home_.shard.pool.can_write_through(piece.key)) {
      return piece.first_block - piece.first_block % kBlocksPerExtent;
    }
  }
  return std::nullopt;
}

// A duplicate is answered like a new write, by a record that follows the original. Without a mirror
// the original may have only one copy left, so the blocks' newest contents are written again.
RequestExecutor::Outcome RequestExecutor::try_duplicate(Request& request) {
  const VolumeId volume_id = request.header.volume_id;
  std::vector<const Slot*> slots;
  if (!home_.has_mirror() && is_rule_enabled("rewrite_duplicate")) {
    const uint32_t block_count =
        std::min(request.block_count, count_blocks_in_slice(home_.slice, request.key));
    for (uint64_t block = request.first_block; block < request.first_block + block_count; ++block) {
      Slot* slot = home_.shard.cache.arena.find({volume_id, block});
      if (slot != nullptr && slot->state == SlotState::kDirty &&
          reader_.find_logged_record({volume_id, block}) == nullptr) {
        // Beside a version of a snapshot, a new one would need pool space. Either a destage or a
        // new mirror ends the wait.
        if (!repairer_.verify_slot(*slot) ||
            is_in_any_snapshot(slot->version, home_.shard.cache.get_cuts(volume_id))) {
          return Outcome::kNeedsEvent;
        }
        slots.push_back(slot);
      }
    }
  }
  if (!log_.has_space(slots.size())) return Outcome::kNeedsSpace;
  record_probe(slots.empty() ? "controller.duplicate" : "controller.duplicate_rewritten");
  for (const Slot* slot : slots) {
    log_.append_record(
        {.volume_id = volume_id, .first_block = slot->address.block_index, .block_count = 1},
        [&](uint32_t, MutableByteSpan block) {
          store_bytes(block.data(), home_.shard.cache.arena.get_data(*slot));
          return slot->checksum;
        });
  }
  // The original may have been committed to the caches, and an intent that is resumed does not know
  // of FUA.
  // A part cannot fail, so it may have stored its sectors in a damaged block.
  const bool is_edge_unchecked = !request.is_aligned() && request.block_count > 1 &&
                                 (request.header.flags & kIoCancel) == 0 &&
                                 is_rule_enabled("verify_duplicate_edges");
  append_completion(request, request.is_fua() && is_rule_enabled("flush_fua_duplicate"),
                    is_edge_unchecked);
  return Outcome::kHandled;
}

void RequestExecutor::append_completion(Request& request, bool needs_flush,
                                        bool is_edge_unchecked) {
  log_.append_without_data(make_request_header(request, 0)).state = {
      .reply = request.reply,
      .is_edge_unchecked = is_edge_unchecked,
      .needs_flush = needs_flush,
      .request_block_count = static_cast<uint16_t>(request.block_count)};
  home_.shard.router.release_request(request);
}

// The previous contents of a write's first and last block, where it covers only a part of them.
// They are copied before the record is appended, since appending may evict them.
struct RequestExecutor::EdgeBlocks {  // NOLINT(*-member-init)
  std::array<std::array<std::byte, kBlockSize>, 2> contents;
  std::array<bool, 2> is_damaged{};

  // Stores the write's index-th block in `block`, and returns its checksum.
  uint32_t fill_block(const Request& request, uint32_t index, MutableByteSpan block) const {
    const ByteSpan fragment = get_fragment(request, index);
    if (fragment.size() == kBlockSize) {
      store_bytes(block.data(), fragment);
      return request.part.is_damaged != 0 ? ~request.get_checksum(index)
                                          : request.get_checksum(index);
    }
    const size_t edge = index == 0 ? 0 : 1;
    store_bytes(block.data(), contents[edge]);
    store_bytes(block.data() + (index == 0 ? request.header.offset % kBlockSize : 0), fragment);
    return is_damaged[edge] || request.part.is_damaged != 0 ? ~compute_checksum(block)
                                                            : compute_checksum(block);
  }

  // Whether a trim within one block leaves only zeros in it.
  [[nodiscard]] bool is_emptied_by(const Request& trim) const {
    std::array<std::byte, kBlockSize> block;  // NOLINT(*-member-init)
    fill_block(trim, 0, block);
    return !is_damaged[0] &&
           std::ranges::all_of(block, [](std::byte value) { return value == std::byte{0}; });
  }
};

// Returns the request's outcome if it has failed or must wait for the pool.
std::optional<RequestExecutor::Outcome> RequestExecutor::load_edge_blocks(Request& request,
                                                                          EdgeBlocks& edges) {
  const std::array indexes{0U, request.block_count - 1};
  std::array<bool, 2> is_missing{};
  for (size_t edge = 0; edge < indexes.size(); ++edge) {
    if (get_fragment(request, indexes[edge]).size() == kBlockSize) continue;
    const auto block = reader_.find_newest_block(request, request.first_block + indexes[edge]);
    is_missing[edge] = !block;
    if (!block) continue;
    if (block->slot != nullptr && !repairer_.verify_slot(*block->slot)) return Outcome::kNeedsEvent;
    edges.is_damaged[edge] = compute_checksum(block->data) != block->checksum;
    if (edges.is_damaged[edge] &&
        replaces_last_block(home_.shard.get_map(), request, indexes[edge])) {
      edges.is_damaged[edge] = false;
      store_bytes(edges.contents[edge].data(), kZeroBlock);
      continue;
    }
    if (edges.is_damaged[edge] && request.part.operation != PartOperation::kLockAndApply)
      return finish_request(request, IoStatus::kDataLost);
    store_bytes(edges.contents[edge].data(), block->data);
  }
  if (!is_missing[0] && !is_missing[1]) return std::nullopt;
  return start_fetch(request, request.first_block + indexes[is_missing[0] ? 0 : 1],
                     is_missing[0] && is_missing[1] ? request.block_count : 1);
}

// A block that keeps any data was allocated before, but a snapshot or a parent may keep that
// version.
bool RequestExecutor::is_allocating_trim(const Request& trim, const EdgeBlocks& edges) const {
  return !trim.is_aligned() &&
         (!home_.shard.cache.get_cuts(trim.header.volume_id).empty() ||
          (reader_.may_inherit(trim, trim.first_block) &&
           is_rule_enabled("inherited_trim_needs_space"))) &&
         !edges.is_emptied_by(trim) && is_rule_enabled("partial_trim_needs_space");
}

RequestExecutor::Outcome RequestExecutor::check_edge_block(Request& request) {
  EdgeBlocks edges;
  auto outcome = load_edge_blocks(request, edges);
  if (!outcome && is_allocating_trim(request, edges) && home_.space.requires_overwrite(1)) {
    outcome = check_overwrite(request);
  }
  return outcome ? *outcome : finish_request(request, IoStatus::kOk);
}

RequestExecutor::Outcome RequestExecutor::append_request(Request& request) {
  const IoRequest& header = request.header;
  const bool is_trim = header.operation == IoOperation::kTrim;
  if ((is_trim || request.is_part()) && must_yield(request)) return yield_request(request);
  const bool is_aligned = request.is_aligned();
  const uint32_t data_block_count = is_trim && is_aligned ? 0 : request.block_count;
  if (!log_.has_space(data_block_count + (request.is_part() ? 1 : 0))) {
    return Outcome::kNeedsSpace;
  }
  if (request.part.operation == PartOperation::kStage) return stage_part(request);
  EdgeBlocks edges;
  if (!is_aligned) {
    if (const auto outcome = load_edge_blocks(request, edges)) return *outcome;
  }
  // Before its hold, so that it has passed the gate if another write covers it.
  if (!request.is_part() && !home_.shard.cut_gate.try_pass(home_, request)) [[unlikely]] {
    return Outcome::kNeedsEvent;
  }
  const bool needs_space = !is_trim || is_allocating_trim(request, edges);
  // try_write has checked a write, and its coordinator a part.
  if (is_trim && !request.is_part()) {
    const bool needs_check =
        is_aligned ? !list_checked_trim_extents(home_, request.get_range()).empty()
                   : (needs_space || reader_.may_inherit(request, request.first_block)) &&
                         home_.space.requires_overwrite(1);
    if (const auto outcome = needs_check ? check_overwrite(request) : std::nullopt) return *outcome;
  }
  if (needs_space) {
    if (const auto outcome = admit_write(request)) return *outcome;
  }
  const auto covered_requests =
      request.is_part() ? std::make_optional<HeldWrites::RequestList>() : order_write(request);
  if (!covered_requests) return Outcome::kHeld;
  if (needs_space) charge_write(request);
  request.fetch_hook.unlink();
  if (!request.is_part()) {
    ++home_.shard.metrics.host_operation_count;
    if (header.restart_count != 0) [[unlikely]] {
      home_.shard.router.clear_restarts(request);
    }
  } else if (request.part.write_span == 0) {
    locks_.append_lock({request.get_intent_id(), request.first_block, request.block_count});
  }
  // A staged part was recorded with its lock.
  if (request.part.write_span == 0) record_write(request, request.get_range());
  RecordHeader record = make_request_header(request, request.block_count);
  const bool is_deletion = is_trim && (is_aligned || edges.is_emptied_by(request));
  // If the replicas become unwritable, such a record commits to the caches, so that its volume's
  // later records can too. Its reply then waits for a flush.
  const bool may_flush_later =
      request.is_fua() && !is_trim && is_rule_enabled("cache_waiting_fua_write");
  const bool needs_pool = needs_disks(request) && !may_flush_later;
  record.flags = (is_deletion ? kRecordDeletes : 0) | (needs_pool ? kRecordNeedsPool : 0) |
                 (may_flush_later ? kRecordNeedsMark : 0);
  log_.append_record(
          record,
          [&](uint32_t index, MutableByteSpan block) {
            return edges.fill_block(request, index, block);
          },
          request.part.record_map_version)
      .state = {.reply = request.reply,
                .is_self_contained = is_aligned && !request.is_part(),
                .has_damaged_edge = edges.is_damaged[0] || edges.is_damaged[1],
                .needs_flush = may_flush_later,
                .request_block_count = static_cast<uint16_t>(request.block_count)};
  home_.space.update_accounts();
  for (Request* covered_request : *covered_requests) answer_covered_write(*covered_request);
  home_.shard.router.release_request(request);
  return Outcome::kHandled;
}

RequestExecutor::Outcome RequestExecutor::answer_after_commit(Request& request, bool is_failed) {
  log_.append_without_data(make_request_header(request, 0)).state = {.reply = request.reply,
                                                                     .has_damaged_edge = is_failed};
  home_.shard.router.release_request(request);
  return Outcome::kHandled;
}

}  // namespace symblock
