#include "controller/home/request_executor.hpp"

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"
#include "map/data_loss.hpp"
#include "map/interim_homes.hpp"
#include "map/snapshot_table.hpp"
#include "wire/base_cut.hpp"

namespace symblock {
namespace {

// A read loads the block that is this far ahead of the one that it verifies.
constexpr uint32_t kPrefetchDistance = 2;

void prefetch_block(SlotArena& arena, const BlockAddress& address) {
  if (const Slot* slot = arena.find(address)) {
    const std::byte* block = arena.get_data(*slot).data();
    prefetch_range<2>(block, block + kBlockSize);
  }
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

// The pool has all of a durable snapshot, so no loss of caches affects it.
IoStatus check_snapshot_read(const HomeContext& home, const IoRequest& header) {
  const ClusterMap& map = home.shard.get_map();
  if (!has_valid_base_cut(header)) return IoStatus::kInvalid;
  const MapVersion base_cut_version = get_base_cut_version(header);
  if (!has_cuts(map.get_cuts(header.volume_id), header.cut_version, base_cut_version)) {
    return IoStatus::kNoVolume;
  }
  if (is_opened_before_undeletion(*map.find_volume(header.volume_id), header.open_version)) {
    return IoStatus::kDataLost;
  }
  // A volume with an unaccepted loss has no snapshot from after it.
  if (is_snapshot_range_lost(home.get_base_slice(), header.cut_version, base_cut_version) &&
      is_rule_enabled("fail_lost_snapshot_reads")) {
    return IoStatus::kDataLost;
  }
  return is_snapshot_durable(map, header.volume_id, header.cut_version) ||
                 !is_rule_enabled("read_only_durable_snapshots")
             ? IoStatus::kOk
             : IoStatus::kRetry;
}

// The clone's home has checked its host's access, and a clone's parent is always durable.
IoStatus check_inherited_read(const HomeContext& home, const Request& request) {
  const IoRequest& header = request.header;
  if (!request.is_within_slice(home.slice)) return IoStatus::kRetry;
  const SnapshotCuts cuts = home.shard.get_map().get_retained_cuts(header.volume_id);
  if (find_cut(cuts, header.cut_version) == nullptr) return IoStatus::kNoVolume;
  return is_snapshot_range_lost(home.get_base_slice(), header.cut_version) ? IoStatus::kDataLost
                                                                           : IoStatus::kOk;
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
  held_writes_.close(requests);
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
  // A waiting inherited read would hold up its sender's reads of other slices.
  if (request.part.is_speculative != 0 || request.is_inherited() ||
      (outcome != Outcome::kNeedsSpace && home_.shard.admission.must_return_part(request))) {
    return finish_request(request, IoStatus::kRetry);
  }
  request.retain_payload();
  if (outcome != Outcome::kNeedsEvent && reservation && reservation->is_acquired()) {
    request.reservation = std::move(reservation);
  }
  if (outcome == Outcome::kHeld) {
    held_writes_.suspend_request(request);
  } else if (outcome == Outcome::kNeedsSpace) {
    record_probe("controller.request_needs_space");
    blocked_requests_.insert(request);
    home_.block_on_space();
  } else {
    waiting_requests_.add_request(request);
    home_.request_full_run();
  }
  return outcome;
}

void RequestExecutor::run_requests() {
  initialize_other_home_time();
  while (Request* request = held_writes_.take_ready_request()) execute_request(*request);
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
  const auto drop_request = [&shard = home_.shard](Request& request) {
    if (shard.admission.is_connected(request.reply)) return;
    request.reservation = nullptr;
    shard.router.release_request(request);
  };
  const auto drop_requests = [&](RequestsByAge& queue) {
    for (auto entry = queue.begin(); entry != queue.end();) drop_request(*entry++);
  };
  const auto drop_held_request = [&](Request& request) {
    if (HeldWrites::is_suspended(request)) drop_request(request);
  };
  held_writes_.for_each_write(drop_held_request);
  held_writes_.for_each_part(drop_held_request);
  drop_requests(blocked_requests_);
  drop_requests(reserving_requests_);
  waiting_requests_.for_each_queue(drop_requests);
}

LogicalTime RequestExecutor::find_oldest_write_time() {
  LogicalTime time = intents_.find_oldest_write_time();
  const auto add_request = [&](const Request& request) {
    time = std::min(time, request.header.logical_time);
  };
  const auto add_queue = [&](const RequestsByAge& queue) {
    const auto oldest =
        std::ranges::find_if(queue, [&](const Request& request) { return needs_intent(request); });
    if (oldest != queue.end()) add_request(*oldest);
  };
  held_writes_.for_each_write(add_request);
  waiting_requests_.for_each_queue(add_queue);
  add_queue(blocked_requests_);
  add_queue(reserving_requests_);
  return time;
}

RequestExecutor::Outcome RequestExecutor::finish_request(Request& request, IoStatus status) {
  home_.shard.router.finish_request(request, status);
  return Outcome::kHandled;
}

IoStatus RequestExecutor::check_host_request(Request& request) const {
  const IoRequest& header = request.header;
  if (const IoStatus status = home_.shard.router.check_permission(request);
      status != IoStatus::kOk) {
    return status;
  }
  const auto* volume = home_.shard.router.find_volume(header.volume_id);
  if (volume == nullptr || volume->is_deleted) return IoStatus::kNoVolume;
  request.policy = volume->policy;
  request.may_be_clone = volume->is_clone;
  if (header.offset + header.length > volume->size) return IoStatus::kOutOfRange;
  if (request.is_read_only() && !request.is_within_slice(home_.slice)) return IoStatus::kRetry;
  if (header.cut_version != 0) [[unlikely]] {
    return check_snapshot_read(home_, header);
  }
  if (RequestRouter::has_stale_handle(request, *volume)) return IoStatus::kDataLost;
  if (is_range_lost(losses_, volume->ignored_losses) && is_rule_enabled("fail_lost_ranges")) {
    return IoStatus::kDataLost;
  }
  if (is_volume_withheld(home_.shard.get_map(), home_.slice, header.volume_id) &&
      is_rule_enabled("withhold_marked_volumes")) {
    return IoStatus::kRetry;
  }
  return RequestRouter::is_write_before_copy(request, *home_.slice.home) ? IoStatus::kRetry
                                                                         : IoStatus::kOk;
}

RequestExecutor::Outcome RequestExecutor::try_execute(Request& request) {
  if (request.is_inherited()) [[unlikely]] {
    return try_inherited_read(request);
  }
  if (const IoStatus status = request.is_part() ? check_part(request) : check_host_request(request);
      status != IoStatus::kOk) {
    return finish_request(request, status);
  }
  if (!home_.is_active()) return Outcome::kNeedsEvent;
  if (request.is_part()) {
    if (const auto outcome = try_part(request)) return *outcome;
  }
  if (request.is_read_only() && request.read_sequence == 0) return confirm_read(request);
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

// A snapshot never changes, so even a former home's answer needs no confirmation.
RequestExecutor::Outcome RequestExecutor::try_inherited_read(Request& request) {
  if (const IoStatus status = check_inherited_read(home_, request); status != IoStatus::kOk) {
    return finish_request(request, status);
  }
  if (!home_.is_active()) return Outcome::kNeedsEvent;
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
  bool has_dropped_block = false;
  for (uint32_t index = 0; index < request.block_count; ++index) {
    if (index + kPrefetchDistance < request.block_count) {
      prefetch_block(home_.shard.cache.arena, {request.get_cached_volume_id(),
                                               request.first_block + index + kPrefetchDistance});
    }
    if (const auto block = reader_.find_committed_block(request, request.first_block + index)) {
      // Unlike a data block, a payload block that was never written does not stand for zeros.
      if (request.is_part() && !block->is_stored && is_rule_enabled("require_payload")) {
        return finish_request(request, IoStatus::kDataLost);
      }
      BlockIntegrity integrity = BlockIntegrity::kIntact;
      if (block->slot != nullptr) {
        const bool is_clean = block->slot->state == SlotState::kClean;
        integrity = repairer_.check_slot(*block->slot);
        if (integrity == BlockIntegrity::kChecksumMismatch) [[unlikely]] {
          if (!is_clean || !is_rule_enabled("fetch_dropped_blocks")) return Outcome::kNeedsEvent;
          has_dropped_block = true;
          continue;
        }
      } else if (request.fetch.has_damaged_block) {
        integrity = verify_block(block->data, block->checksum);
      }
      if (integrity != BlockIntegrity::kIntact && !request.is_part() && !request.is_inherited() &&
          is_rule_enabled("fail_damaged_reads")) {
        return finish_request(request, IoStatus::kDataLost);
      }
      checksums.push_back(block->checksum);
      blocks.push_back(block->data);
      continue;
    }
    // The pool may hold a logged record before it commits.
    if (reader_.find_logged_record({request.get_cached_volume_id(), request.first_block + index}) !=
            nullptr &&
        is_rule_enabled("miss_awaits_pending_write")) {
      record_probe("controller.miss_awaits_write");
      return Outcome::kNeedsEvent;
    }
    first_missing = std::min(first_missing, index);
    last_missing = index;
  }
  // check_slot has released the damaged clean blocks, so the second pass counts them as missing.
  if (has_dropped_block) [[unlikely]] {
    return try_read(request);
  }
  if (first_missing != UINT32_MAX) {
    return start_fetch(request, request.first_block + first_missing,
                       last_missing - first_missing + 1);
  }
  home_.shard.router.send_blocks(request.reply, {checksums.data(), checksums.size()},
                                 {blocks.data(), blocks.size()});
  if (!request.is_part() && !request.is_inherited()) ++home_.shard.metrics.host_operation_count;
  if (request.header.restart_count != 0) home_.shard.router.clear_restarts(request);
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
  if (!request.is_inherited()) ++home_.shard.metrics.host_operation_count;
  if (request.header.restart_count != 0) home_.shard.router.clear_restarts(request);
  home_.shard.router.release_request(request);
  return Outcome::kHandled;
}

RequestExecutor::Outcome RequestExecutor::wait_in_group(Request& request, WaitReason::Kind kind,
                                                        uint64_t first_block,
                                                        uint32_t block_count) {
  if (is_rule_enabled("waiting_write_leaves_queue")) request.hold = nullptr;
  if (!is_rule_enabled("group_waiting_requests")) return Outcome::kNeedsEvent;
  request.retain_payload();
  waiting_requests_.add_request(request,
                                {kind, request.header.volume_id, first_block, block_count});
  home_.request_full_run();
  return Outcome::kHandled;
}

RequestExecutor::Outcome RequestExecutor::yield_request(Request& request) {
  return request.is_part() ? Outcome::kNeedsEvent
                           : wait_in_group(request, WaitReason::Kind::kOlderRequest,
                                           request.first_block, request.block_count);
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

}  // namespace symblock
