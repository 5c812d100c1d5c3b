#include "controller/home/request_executor.hpp"

#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>

#include "base/checksum.hpp"
#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/intent/range_pieces.hpp"
#include "controller/shard_context.hpp"
#include "map/data_loss.hpp"

namespace symblock {
namespace {

using enum WaitReason::Kind;

// A read loads the block that is this far ahead of the one that it verifies.
constexpr uint32_t kPrefetchDistance = 2;

void prefetch_block(SlotArena& arena, const BlockAddress& address) {
  if (const Slot* slot = arena.find(address)) {
    const std::byte* block = arena.get_data(*slot).data();
    prefetch_range<2>(block, block + kBlockSize);
  }
}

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

bool is_within_slice(const Request& request, const Slice& slice) {
  return request.block_count <= count_blocks_in_slice(slice, request.key);
}

// A record cannot both write and delete, so a trim needs one for each partly covered block.
bool needs_intent(const Request& request, const Slice& slice) {
  const bool has_edge_records = request.header.operation == IoOperation::kTrim &&
                                !request.is_aligned() && request.block_count > 1;
  return !request.is_read_only() &&
         (request.block_count > count_blocks_in_record(slice, request.key) || has_edge_records);
}

bool needs_disks(const Request& request) {
  return request.header.operation == IoOperation::kTrim || request.is_fua();
}

Request& take_oldest(RequestsByAge& requests) {
  Request& request = *requests.begin();
  requests.erase(requests.begin());
  return request;
}

// A write from before an accepted loss must not appear after a host that has attached again has
// read its blocks. A valid handle is never older than the acceptance.
bool has_record_before_recovery(HomeContext& home, const ReplicatedLog& log,
                                const Request& request) {
  if (get_map_version(home.cache.get_commit_version()) >= request.header.open_version ||
      request.is_part() || !is_rule_enabled("await_records_before_recovery")) {
    return false;
  }
  const MapVersion version =
      home.shard.router.find_volume(request.header.volume_id)->recovery_version;
  return log.has_uncommitted_record(request.get_range(), get_first_write_version(version));
}

// Turns a kReadStaged request into a read of auxiliary blocks. Returns false without its lock.
bool locate_staged_blocks(const LockTable& locks, Request& request) {
  if (is_auxiliary_block(request.first_block)) return true;
  const LockValue* lock = locks.find_lock(request.get_intent_id(), request.first_block);
  if (lock == nullptr) return false;
  const auto index = static_cast<uint32_t>(request.first_block - lock->first_block);
  request.first_block = make_auxiliary_block(lock->first_block, kFirstStagedIndex + index);
  request.block_count = std::min(request.block_count, lock->block_count - index);
  return true;
}

// A trim must lie within one block.
ByteSpan get_fragment(const Request& request, uint32_t index) {
  if (request.header.operation == IoOperation::kTrim) {
    return ByteSpan(kZeroBlock).first(request.header.length);
  }
  return get_block_fragment(request.get_data(), request.header.offset, index);
}

}  // namespace

RequestExecutor::RequestExecutor(HomeContext& home, BlockReader& reader, BlockRepairer& repairer,
                                 ReplicatedLog& log, LockTable& locks, IntentTable& intents)
    : home_(home),
      reader_(reader),
      repairer_(repairer),
      log_(log),
      locks_(locks),
      intents_(intents) {
  handle_map();
}

void RequestExecutor::close(RequestQueue& requests) {
  reader_.get_fetching_requests().clear_and_dispose([&](Request* request) {
    if (!request->is_queued()) requests.push_back(*request);
  });
  const auto move_requests = [&](RequestsByAge& queue) {
    for (Request& request : queue) {
      request.reservation = nullptr;
      requests.push_back(request);
    }
    queue.clear();
  };
  waiting_requests_.clear_reasons();
  waiting_requests_.for_each_queue(move_requests);
  move_requests(blocked_requests_);
  move_requests(reserving_requests_);
  requests.splice(requests.end(), unconfirmed_reads_);
}

void RequestExecutor::handle_map() {
  losses_ = get_range_losses(home_.get_base_slice(), home_.slice);
  waiting_requests_.clear_reasons();
}

void RequestExecutor::submit_request(Request& request) {
  ++request_count_;
  if (request.is_part()) {
    drop_superseded_parts(request);
  } else if (!request.is_read_only() && home_.has_mirror() &&
             request.header.request_id - request.header.watermark >
                 log_.get_mirror_link().get_max_request_distance() &&
             is_rule_enabled("limit_mirrored_completion_records")) [[unlikely]] {
    // The mirror's cache may be much smaller than this one, whose limit the router has applied.
    finish_request(request, IoStatus::kRetry);
    return;
  }
  if (request.header.operation == IoOperation::kWrite && !blocked_requests_.empty()) {
    request.retain_payload();
    blocked_requests_.insert(blocked_requests_.end(), request);
    return;
  }
  execute_request(request);
}

RequestExecutor::Outcome RequestExecutor::execute_request(Request& request) {
  reservation_ = std::move(request.reservation);
  const Outcome outcome = try_execute(request);
  auto reservation = std::move(reservation_);
  if (outcome == Outcome::kHandled) return outcome;
  request.retain_payload();
  if (outcome == Outcome::kNeedsSpace) {
    record_probe("controller.request_needs_space");
    if (reservation && reservation->is_acquired()) request.reservation = std::move(reservation);
    blocked_requests_.insert(request);
    home_.block_on_space();
  } else {
    waiting_requests_.add_request(request);
    home_.request_full_run();
  }
  return outcome;
}

void RequestExecutor::run_requests() {
  get_activation_time();
  if (!home_.is_blocked_on_space()) {
    while (!blocked_requests_.empty()) {
      if (execute_request(take_oldest(blocked_requests_)) == Outcome::kNeedsSpace) break;
    }
  }
  const uint64_t confirmed_sequence = log_.get_confirmed_read_sequence();
  while (!unconfirmed_reads_.empty() &&
         unconfirmed_reads_.front().read_sequence <= confirmed_sequence) {
    Request& request = unconfirmed_reads_.front();
    unconfirmed_reads_.pop_front();
    if (request.fetch.state != Fetch::State::kInFlight) execute_request(request);
  }
  // Last, because these may have yielded to the others.
  locks_.clear_new_unlock();
  if (!waiting_requests_.empty()) {
    waiting_requests_.retry_requests([this](Request& request) {
      record_probe("controller.request_retried");
      execute_request(request);
    });
  }
}

void RequestExecutor::drop_disconnected_requests() {
  const auto drop_requests = [&shard = home_.shard](RequestsByAge& queue) {
    for (auto entry = queue.begin(); entry != queue.end();) {
      Request& request = *entry++;
      if (shard.admission.is_connected(request.reply)) continue;
      request.reservation = nullptr;
      shard.router.release_request(request);
    }
  };
  drop_requests(blocked_requests_);
  drop_requests(reserving_requests_);
  waiting_requests_.for_each_queue(drop_requests);
}

RequestExecutor::Outcome RequestExecutor::finish_request(Request& request, IoStatus status) {
  home_.shard.router.finish_request(request, status);
  return Outcome::kHandled;
}

IoStatus RequestExecutor::check_part(const Request& request) const {
  const ClusterMap& map = home_.shard.get_map();
  const IntentId intent = request.get_intent_id();
  const PartOperation operation = request.part.operation;
  // These take no lock, so the homes of orphaned locks may send them.
  const bool uses_held_lock =
      request.part.write_span != 0 &&
      (operation == PartOperation::kCheckLock || operation == PartOperation::kReadStaged ||
       operation == PartOperation::kLockAndApply);
  // A loss in the pool ends an intent without a new epoch.
  if (!uses_held_lock && get_intent_outcome(map, intent) != IntentOutcome::kCompletes &&
      is_rule_enabled("refuse_lost_parts")) {
    return IoStatus::kRetry;
  }
  // The coordinator skips such a part once it has this reply's map.
  if (operation != PartOperation::kUnlock && operation != PartOperation::kReadPayload &&
      is_part_lost(map, intent, request.first_block) && is_rule_enabled("skip_lost_parts")) {
    return IoStatus::kRetry;
  }
  const Slice& anchor_slice = map.get_slice(get_routing_key(intent.volume_id, intent.anchor_block));
  const bool is_current = std::max(home_.slice.epoch, anchor_slice.epoch) <= request.map_version &&
                          home_.shard.admission.is_connected(request.reply);
  if (!is_current && is_rule_enabled("refuse_stale_parts")) return IoStatus::kRetry;
  return is_within_slice(request, home_.slice) || is_auxiliary_block(request.first_block)
             ? IoStatus::kOk
             : IoStatus::kRetry;
}

IoStatus RequestExecutor::check_host_request(Request& request) const {
  const IoRequest& header = request.header;
  if (const IoStatus status = home_.shard.router.check_permission(request);
      status != IoStatus::kOk) {
    return status;
  }
  const auto* volume = home_.shard.router.find_volume(header.volume_id);
  if (volume == nullptr) return IoStatus::kNoVolume;
  request.policy = volume->policy;
  if (header.offset + header.length > volume->size) return IoStatus::kOutOfRange;
  if (request.is_read_only() && !is_within_slice(request, home_.slice)) return IoStatus::kRetry;
  if (RequestRouter::has_stale_handle(request, *volume)) return IoStatus::kDataLost;
  if (is_range_lost(losses_, volume->ignored_losses) && is_rule_enabled("fail_lost_ranges")) {
    return IoStatus::kDataLost;
  }
  return RequestRouter::is_write_before_copy(request, *home_.slice.home) ? IoStatus::kRetry
                                                                         : IoStatus::kOk;
}

RequestExecutor::Outcome RequestExecutor::try_execute(Request& request) {
  if (const IoStatus status = request.is_part() ? check_part(request) : check_host_request(request);
      status != IoStatus::kOk) {
    return finish_request(request, status);
  }
  if (!home_.is_active()) return Outcome::kNeedsEvent;
  if (request.part.operation == PartOperation::kReadStaged &&
      !locate_staged_blocks(locks_, request)) {
    return finish_request(request, IoStatus::kDataLost);
  }
  if (request.is_read_only() && request.read_sequence == 0) return confirm_read(request);
  if (request.part.operation == PartOperation::kUnlock) return try_unlock(request);
  if (request.part.operation == PartOperation::kCheckLock ||
      (request.part.operation == PartOperation::kLockAndApply && request.part.write_span != 0 &&
       !locks_.is_part_locked(request))) {
    return report_lock(request);
  }
  if (request.part.operation == PartOperation::kCheckSpace) {
    const auto outcome = check_overwrite(request);
    return outcome ? *outcome : finish_request(request, IoStatus::kOk);
  }
  if (request.part.operation == PartOperation::kCheckEdge) return check_edge_block(request);
  if (!locks_.get_locks().empty()) {
    if (const LockValue* lock = locks_.find_foreign_lock(request))
      return wait_for_lock(request, *lock);
  }
  if (!request.is_read_only()) return try_write(request);
  if (log_.has_inherited_records() && log_.has_inherited_record(request.get_range()) &&
      is_rule_enabled("await_inherited")) {
    return Outcome::kNeedsEvent;
  }
  if (has_record_before_recovery(home_, log_, request)) return Outcome::kNeedsEvent;
  return request.header.operation == IoOperation::kRead ? try_read(request) : try_query(request);
}

RequestExecutor::Outcome RequestExecutor::confirm_read(Request& request) {
  if (home_.slice.has_pre_loss_copies && !request.is_part() &&
      is_rule_enabled("await_pre_loss_copies")) {
    return Outcome::kNeedsEvent;
  }
  request.read_sequence = log_.allocate_read_sequence();
  unconfirmed_reads_.push_back(request);
  reader_.prefetch_blocks(request);
  return Outcome::kHandled;
}

RequestExecutor::Outcome RequestExecutor::start_fetch(Request& request, uint64_t first_block,
                                                      uint32_t block_count) {
  return reader_.start_fetch(request, first_block, block_count) ? Outcome::kHandled
                                                                : Outcome::kNeedsEvent;
}

RequestExecutor::Outcome RequestExecutor::try_read(Request& request) {
  boost::container::static_vector<uint32_t, kBlocksPerExtent> checksums;
  boost::container::static_vector<ByteSpan, kBlocksPerExtent> blocks;
  uint32_t first_missing = UINT32_MAX;
  uint32_t last_missing = 0;
  for (uint32_t index = 0; index < request.block_count; ++index) {
    if (index + kPrefetchDistance < request.block_count) {
      prefetch_block(home_.shard.cache.arena,
                     {request.header.volume_id, request.first_block + index + kPrefetchDistance});
    }
    if (const auto block = reader_.find_committed_block(request, request.first_block + index)) {
      // Unlike a data block, a payload block that was never written does not stand for zeros.
      if (request.is_part() && !block->is_stored && is_rule_enabled("require_payload")) {
        return finish_request(request, IoStatus::kDataLost);
      }
      BlockIntegrity integrity = BlockIntegrity::kIntact;
      if (block->slot != nullptr) {
        integrity = repairer_.check_slot(*block->slot);
        if (integrity == BlockIntegrity::kChecksumMismatch) return Outcome::kNeedsEvent;
      } else if (request.fetch.has_damaged_block) {
        integrity = verify_block(block->data, block->checksum);
      }
      if (integrity != BlockIntegrity::kIntact && !request.is_part() &&
          is_rule_enabled("fail_damaged_reads")) {
        return finish_request(request, IoStatus::kDataLost);
      }
      checksums.push_back(block->checksum);
      blocks.push_back(block->data);
      continue;
    }
    // The pool may hold a logged record before it commits.
    if (reader_.find_logged_record({request.header.volume_id, request.first_block + index}) !=
            nullptr &&
        is_rule_enabled("miss_awaits_pending_write")) {
      record_probe("controller.miss_awaits_write");
      return Outcome::kNeedsEvent;
    }
    first_missing = std::min(first_missing, index);
    last_missing = index;
  }
  if (first_missing != UINT32_MAX) {
    return start_fetch(request, request.first_block + first_missing,
                       last_missing - first_missing + 1);
  }
  home_.shard.router.send_blocks(request.reply, {checksums.data(), checksums.size()},
                                 {blocks.data(), blocks.size()});
  if (!request.is_part()) ++home_.shard.metrics.host_operation_count;
  home_.shard.router.release_request(request);
  return Outcome::kHandled;
}

RequestExecutor::Outcome RequestExecutor::try_query(Request& request) {
  const Fetch& fetch = request.fetch;
  if (fetch.state != Fetch::State::kDone) {
    return start_fetch(request, request.first_block, request.block_count);
  }
  auto bitmap = load_value<BlockBitmap>(fetch.reply.data());
  for (uint32_t index = 0; index < request.block_count; ++index) {
    if (!fetch.valid_blocks.test(index)) bitmap.set(index);
  }
  if (std::byte* output =
          home_.shard.router.send_reply(request.reply, IoStatus::kOk, sizeof bitmap)) {
    store_value(output, bitmap);
  }
  ++home_.shard.metrics.host_operation_count;
  home_.shard.router.release_request(request);
  return Outcome::kHandled;
}

RequestExecutor::Outcome RequestExecutor::try_write(Request& request) {
  const IoRequest& header = request.header;
  // Before any wait, because an unmarked volume's write may wait for an offline pool replica.
  if (header.operation == IoOperation::kWrite && !request.is_fua() && !request.is_part()) {
    home_.shard.mark_reporter.record_write(*home_.shard.router.find_volume(header.volume_id));
  }
  if (request.is_part()) return append_request(request);
  if ((header.flags & kIoCancel) != 0) return try_duplicate(request);
  if (home_.shard.cache.is_duplicate(header.session_id, header.request_id) &&
      is_rule_enabled("refuse_duplicates")) {
    // It may have been applied before its followers arrived, and so does not overwrite them.
    if ((header.flags & kIoLeader) != 0 && is_rule_enabled("refuse_duplicate_leader")) {
      return finish_request(request, IoStatus::kRetry);
    }
    return try_duplicate(request);
  }
  const bool is_covered = is_write_covered(request);
  if (!is_covered && !is_sender_confirmed(request)) {
    return finish_request(request, IoStatus::kUnconfirmed);
  }
  if (header.operation == IoOperation::kWrite &&
      home_.space.requires_overwrite(request.block_count) && !needs_intent(request, home_.slice))
      [[unlikely]] {
    if (const auto outcome = check_overwrite(request)) return *outcome;
  }
  if (const auto first_block = find_unwritable_extent(request)) {
    // Beyond that it waits in its host, so that other volumes can still use the connection.
    if (home_.shard.admission.is_connection_half_full(request.reply) &&
        is_rule_enabled("return_waiting_requests")) {
      return finish_request(request, IoStatus::kRetry);
    }
    return wait_in_group(request, needs_disks(request) ? kReplicas : kReplicasOrDirtyMark,
                         *first_block);
  }
  if (is_covered) return append_covered_write(request);
  if (needs_intent(request, home_.slice)) return try_start_intent(request);
  return append_request(request);
}

ShardTime RequestExecutor::get_activation_time() {
  if (activation_time_ == 0) activation_time_ = home_.shard.router.get_recent_writes().read_clock();
  return activation_time_;
}

bool RequestExecutor::is_sender_confirmed(const Request& request) {
  RequestRouter& router = home_.shard.router;
  return router.get_recent_writes().is_sender_confirmed(
      router.find_volume(request.header.volume_id)->writers, request.header, get_activation_time());
}

// The covering write may be only in the caches, which is not enough for FUA or a trim.
bool RequestExecutor::is_write_covered(const Request& request) {
  if (request.header.refusal_time == 0 || needs_disks(request)) return false;
  RequestRouter& router = home_.shard.router;
  return router.get_recent_writes().is_write_covered(
      router.find_volume(request.header.volume_id)->writers, request.header, get_activation_time());
}

// Logs only the completion record. It commits after the covering write, or is dropped with it.
RequestExecutor::Outcome RequestExecutor::append_covered_write(Request& request) {
  if (!log_.has_space(0)) return Outcome::kNeedsSpace;
  record_probe("controller.write_covered");
  RequestRouter& router = home_.shard.router;
  router.get_recent_writes().record_covered_write(
      router.find_volume(request.header.volume_id)->writers, request.header);
  ++home_.shard.metrics.host_operation_count;
  return answer_after_commit(request, /*is_failed=*/false);
}

std::optional<RequestExecutor::Outcome> RequestExecutor::check_overwrite(Request& request) {
  const SpaceVerdict verdict = check_pool_space(home_, request);
  if (verdict == SpaceVerdict::kPending) return Outcome::kNeedsEvent;
  // It waits in its host, where it holds no lock, reservation or share of a connection.
  if (verdict == SpaceVerdict::kDeferred) return finish_request(request, IoStatus::kRetry);
  if (verdict == SpaceVerdict::kNoSpace) return finish_request(request, IoStatus::kNoSpace);
  return std::nullopt;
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
  if (request.is_part() && home_.space.is_overdrawn()) {
    home_.block_on_space();
    return Outcome::kNeedsEvent;
  }
  if (request.is_part() || (!reservation_ && home_.space.has_credit(request.block_count)))
      [[likely]] {
    home_.space.add_credit(-int64_t{request.block_count});
    return std::nullopt;
  }
  const SpacePlan plan = plan_pool_space(home_, request.get_range(), /*has_payload=*/false);
  if (const auto outcome = reserve_space(request, plan)) return outcome;
  // An overwrite has claimed less than it holds from now on.
  for (const auto& [account, space] : plan.claims) {
    account->credit -= static_cast<int64_t>(request.block_count - space.data_block_count);
  }
  return std::nullopt;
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
    if (!home_.shard.pool.can_write(piece.key)) {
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
        if (!repairer_.verify_slot(*slot)) return Outcome::kNeedsEvent;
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
  const bool needs_flush = request.is_fua() && is_rule_enabled("flush_fua_duplicate");
  log_.append_without_data(make_request_header(request, 0)).state = {
      .reply = request.reply, .flush_block_count = needs_flush ? request.block_count : 0};
  home_.shard.router.release_request(request);
  return Outcome::kHandled;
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
    if (edges.is_damaged[edge] && request.part.operation != PartOperation::kLockAndApply)
      return finish_request(request, IoStatus::kDataLost);
    store_bytes(edges.contents[edge].data(), block->data);
  }
  if (!is_missing[0] && !is_missing[1]) return std::nullopt;
  return start_fetch(request, request.first_block + indexes[is_missing[0] ? 0 : 1],
                     is_missing[0] && is_missing[1] ? request.block_count : 1);
}

RequestExecutor::Outcome RequestExecutor::check_edge_block(Request& request) {
  EdgeBlocks edges;
  const auto outcome = load_edge_blocks(request, edges);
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
  if (request.part.operation == PartOperation::kStage) {
    if (!locks_.is_part_locked(request) && !is_sender_confirmed(request)) {
      return finish_request(request, IoStatus::kUnconfirmed);
    }
    locks_.append_staged_part(request);
    return answer_after_commit(request, /*is_failed=*/false);
  }
  EdgeBlocks edges;
  if (!is_aligned) {
    if (const auto outcome = load_edge_blocks(request, edges)) return *outcome;
  }
  if (!is_trim) {
    if (const auto outcome = admit_write(request)) return *outcome;
  }
  request.fetch_hook.unlink();
  if (!request.is_part()) {
    ++home_.shard.metrics.host_operation_count;
  } else if (request.part.write_span == 0) {
    locks_.append_lock({request.get_intent_id(), request.first_block, request.block_count});
  }
  if (const auto* volume = home_.shard.router.find_volume(header.volume_id)) {
    home_.shard.router.get_recent_writes().record_write(volume->writers, request.get_range(),
                                                        header);
  }
  RecordHeader record = make_request_header(request, request.block_count);
  // A block that keeps any data was allocated before, so a trim allocates nothing.
  const bool is_deletion = is_trim && (is_aligned || edges.is_emptied_by(request));
  // If the replicas become unwritable, such a record commits to the caches, so that its volume's
  // later records can too. Its reply then waits for a flush.
  const bool may_flush_later =
      request.is_fua() && !is_trim && is_rule_enabled("cache_waiting_fua_write");
  const bool needs_pool = needs_disks(request) && !may_flush_later;
  record.flags = (is_deletion ? kRecordDeletes : 0) | (needs_pool ? kRecordNeedsPool : 0) |
                 (may_flush_later ? kRecordNeedsMark : 0);
  log_.append_record(record,
                     [&](uint32_t index, MutableByteSpan block) {
                       return edges.fill_block(request, index, block);
                     })
      .state = {.reply = request.reply,
                .is_self_contained = is_aligned && !request.is_part(),
                .has_damaged_edge = edges.is_damaged[0] || edges.is_damaged[1],
                .flush_block_count = may_flush_later ? request.block_count : 0};
  home_.space.update_accounts();
  home_.shard.router.release_request(request);
  return Outcome::kHandled;
}

RequestExecutor::Outcome RequestExecutor::wait_for_lock(Request& request, const LockValue& lock) {
  if (!request.is_part() && is_awaiting_acceptance(home_.shard.get_map(), lock)) {
    return finish_request(request, IoStatus::kDataLost);
  }
  // The lock's write would cause this refusal after the wait, which would then start again.
  if (request.header.refusal_count < kRacingRefusalCount &&
      home_.shard.get_map().get_writer_id(lock.intent.session_id) != request.header.writer_id &&
      (request.is_part() ? request.part.operation == PartOperation::kStage
                         : needs_intent(request, home_.slice))) {
    return finish_request(request, IoStatus::kUnconfirmed);
  }
  record_probe("controller.request_awaits_lock");
  if (request.is_part()) return Outcome::kNeedsEvent;
  // An intent outlasts its anchor's lock, so the whole group would otherwise move at each unlock.
  const IoRequest& header = request.header;
  if (needs_intent(request, home_.slice) &&
      !intents_.is_anchor_free({header.volume_id, request.first_block}) &&
      !home_.shard.cache.is_duplicate(header.session_id, header.request_id)) {
    return wait_in_group(request, kAnchor, request.first_block);
  }
  // All writes across one boundary contain the last block before it.
  const uint64_t end_block =
      std::min(request.get_range().get_end_block(), get_range(lock).get_end_block());
  return wait_in_group(request, kLock, end_block - 1);
}

RequestExecutor::Outcome RequestExecutor::wait_in_group(Request& request, WaitReason::Kind kind,
                                                        uint64_t first_block,
                                                        uint32_t block_count) {
  if (!is_rule_enabled("group_waiting_requests")) return Outcome::kNeedsEvent;
  request.retain_payload();
  waiting_requests_.add_request(request,
                                {kind, request.header.volume_id, first_block, block_count});
  home_.request_full_run();
  return Outcome::kHandled;
}

RequestExecutor::Outcome RequestExecutor::yield_request(Request& request) {
  return request.is_part()
             ? Outcome::kNeedsEvent
             : wait_in_group(request, kOlderRequest, request.first_block, request.block_count);
}

// Whether a request that takes a lock or deletes blocks must let an older one go first. A lock
// blocks that one, and a deletion invalidates its read from the pool.
bool RequestExecutor::must_yield(const Request& request) const {
  if (!is_rule_enabled("yield_to_older_requests")) return false;
  const auto has_priority = [&](const Request& other) {
    return other.is_older_than(request) && other.get_range().is_overlapping(request.get_range());
  };
  const auto is_fetching_with_priority = [&](const Request& other) {
    return other.fetch.state == Fetch::State::kInFlight && has_priority(other);
  };
  const auto has_older_overlap = [&](const RequestsByAge& queue) {
    return std::any_of(queue.begin(), queue.lower_bound(request), has_priority);
  };
  // A waiting request may depend on a lock that the part's write holds, so a part waits only until
  // the older ones have been tried again.
  return (request.is_part() ? locks_.has_new_unlock()
                            : waiting_requests_.has_matching_queue(has_older_overlap) ||
                                  has_older_overlap(reserving_requests_)) ||
         has_older_overlap(blocked_requests_) ||
         std::ranges::any_of(unconfirmed_reads_, has_priority) ||
         std::ranges::any_of(reader_.get_fetching_requests(), is_fetching_with_priority);
}

RequestExecutor::Outcome RequestExecutor::try_start_intent(Request& request) {
  const IoRequest& header = request.header;
  if (has_lost_block(home_.shard.get_map(), request.get_range())) {
    return finish_request(request, IoStatus::kDataLost);
  }
  if (!intents_.is_anchor_free({header.volume_id, request.first_block})) {
    return wait_in_group(request, kAnchor, request.first_block);
  }
  // Not kNeedsSpace, which would hold up the parts that other intents wait for.
  if (!home_.shard.intent_budget.try_reserve(request)) {
    home_.block_on_space();
    return wait_in_group(request, kIntentBudget);
  }
  if (must_yield(request)) return yield_request(request);
  if (!log_.has_space(1)) return Outcome::kNeedsSpace;
  SpacePlan plan;
  if (header.operation == IoOperation::kWrite) {
    plan = plan_pool_space(home_, request.get_range(), /*has_payload=*/true);
    if (const auto outcome = reserve_space(request, plan)) return *outcome;
  }
  intents_.start_intent(request, {std::move(reservation_), std::move(plan.overwrite_extents)});
  ++home_.shard.metrics.host_operation_count;
  return Outcome::kHandled;
}

RequestExecutor::Outcome RequestExecutor::try_unlock(Request& request) {
  if (!log_.has_space(0)) return Outcome::kNeedsEvent;
  locks_.release_locks(request);
  // The answer also waits for an unlock that an earlier attempt logged.
  return answer_after_commit(request, /*is_failed=*/false);
}

// The lock table includes uncommitted records, which a takeover may drop.
RequestExecutor::Outcome RequestExecutor::report_lock(Request& request) {
  if (!log_.has_space(0)) return Outcome::kNeedsEvent;
  return answer_after_commit(request, /*is_failed=*/!locks_.is_part_locked(request));
}

RequestExecutor::Outcome RequestExecutor::answer_after_commit(Request& request, bool is_failed) {
  log_.append_without_data(make_request_header(request, 0)).state = {.reply = request.reply,
                                                                     .has_damaged_edge = is_failed};
  home_.shard.router.release_request(request);
  return Outcome::kHandled;
}

// A coordinator repeats a part only after it has abandoned the previous attempt, which must then
// not run after the unlock.
void RequestExecutor::drop_superseded_parts(const Request& request) {
  const auto takes_lock = [](const PartHeader& part) {
    return part.operation ==
           (part.write_span == 0 ? PartOperation::kLockAndApply : PartOperation::kStage);
  };
  if (!takes_lock(request.part) && request.part.operation != PartOperation::kUnlock) return;
  const auto supersede = [&](Request& other) {
    if (takes_lock(other.part) && other.get_intent_id() == request.get_intent_id() &&
        other.map_version <= request.map_version &&
        home_.shard.admission.is_connected(request.reply)) {
      record_probe("controller.part_superseded");
      home_.shard.router.send_reply(std::exchange(other.reply, {}), IoStatus::kRetry);
    }
  };
  std::ranges::for_each(waiting_requests_.get_ungrouped_requests(), supersede);
  std::ranges::for_each(blocked_requests_, supersede);
  std::ranges::for_each(reader_.get_fetching_requests(), supersede);
}

}  // namespace symblock
