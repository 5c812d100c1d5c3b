// Execution of reads, writes and trims at their slice's home.
#include <algorithm>
#include <array>

#include "base/checksum.hpp"
#include "base/test_hooks.hpp"
#include "controller/shard_context.hpp"
#include "controller/slice_home.hpp"
#include "map/data_loss.hpp"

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

Request& take_oldest(RequestsByAge& requests) {
  Request& request = *requests.begin();
  requests.erase(requests.begin());
  return request;
}

ByteSpan get_fragment(const Request& request, uint32_t index) {
  return get_block_fragment(request.get_data(), request.header.offset, index);
}

}  // namespace

void SliceHome::submit(Request& request) {
  ++request_count_;
  if (request.is_part()) drop_superseded_parts(request);
  if (slice_.is_recovering && waiting_requests_.empty() && is_destage_queued_) {
    context_.destage_scheduler.enqueue(*this, true);
  }
  if (request.header.operation == IoOperation::kWrite && !blocked_requests_.empty()) {
    request.retain_payload();
    blocked_requests_.insert(blocked_requests_.end(), request);
    return;
  }
  execute(request);
}

SliceHome::Outcome SliceHome::execute(Request& request) {
  const Outcome outcome = try_execute(request);
  if (outcome == Outcome::kHandled) return outcome;
  request.retain_payload();
  if (outcome == Outcome::kNeedsSpace) {
    record_probe("controller.request_needs_space");
    blocked_requests_.insert(request);
    block_on_space();
  } else {
    waiting_requests_.insert(waiting_requests_.end(), request);
    has_slow_work_ = true;
  }
  return outcome;
}

void SliceHome::run_requests() {
  if (!is_active_) return;
  if (!is_blocked_) {
    while (!blocked_requests_.empty()) {
      if (execute(take_oldest(blocked_requests_)) == Outcome::kNeedsSpace) break;
    }
  }
  const uint64_t confirmed_ticket = get_confirmed_ticket();
  while (!unconfirmed_reads_.empty() && unconfirmed_reads_.front().ticket <= confirmed_ticket) {
    Request& request = unconfirmed_reads_.front();
    unconfirmed_reads_.pop_front();
    if (request.fetch.state != Fetch::State::kInFlight) execute(request);
  }
  // Last, because these may have yielded to the others.
  has_new_unlock_ = false;
  if (!waiting_requests_.empty()) {
    RequestsByAge requests = std::exchange(waiting_requests_, {});
    while (!requests.empty()) execute(take_oldest(requests));
  }
}

void SliceHome::drop_disconnected_requests() {
  for (RequestsByAge* queue : {&blocked_requests_, &waiting_requests_}) {
    for (auto entry = queue->begin(); entry != queue->end();) {
      Request& request = *entry++;
      if (!context_.router.is_connected(request.reply)) context_.router.release(request);
    }
  }
}

SliceHome::Outcome SliceHome::finish(Request& request, IoStatus status) {
  context_.router.finish(request, status);
  return Outcome::kHandled;
}

IoStatus SliceHome::check_access(const Request& request) const {
  const IoRequest& header = request.header;
  const bool is_within_slice = request.block_count <= count_blocks_in_slice(slice_, request.key);
  if (request.is_part()) {
    const RoutingKey anchor_key = get_routing_key(header.volume_id, request.part.anchor_block);
    const bool is_current = slice_.epoch <= request.map_version &&
                            context_.get_map().get_slice(anchor_key).epoch <= request.map_version &&
                            context_.router.is_connected(request.reply);
    // A loss in the pool ends an intent without a new epoch.
    if (get_intent_outcome(context_.get_map(), request.get_intent_id()) !=
            IntentOutcome::kCompletes &&
        is_rule_enabled("refuse_lost_parts")) {
      return IoStatus::kRetry;
    }
    if (!is_current && is_rule_enabled("refuse_stale_parts")) return IoStatus::kRetry;
    if (request.part.operation == PartOperation::kLockAndApply &&
        get_intent_outcome(context_.get_map(), request.get_intent_id(), request.key) ==
            IntentOutcome::kAbandoned &&
        is_rule_enabled("skip_parts_before_loss")) {
      // The loss may have taken this part's lock, and hosts have used the range since.
      return IoStatus::kDataLost;
    }
    return is_within_slice || is_auxiliary_block(request.first_block) ? IoStatus::kOk
                                                                      : IoStatus::kRetry;
  }
  if (const IoStatus status = context_.router.check_permission(request); status != IoStatus::kOk) {
    return status;
  }
  const auto* volume = context_.router.find_volume(header.volume_id);
  if (volume == nullptr) return IoStatus::kNoVolume;
  if (header.offset + header.length > volume->size) return IoStatus::kOutOfRange;
  if (request.is_read_only() && !is_within_slice) return IoStatus::kRetry;
  if (RequestRouter::is_write_before_loss(request, *volume)) return IoStatus::kRetry;
  if (is_range_lost({slice_.loss_version, pool_loss_version_}, volume->ignored_losses) &&
      is_rule_enabled("fail_lost_ranges")) {
    return IoStatus::kDataLost;
  }
  return IoStatus::kOk;
}

SliceHome::Outcome SliceHome::try_execute(Request& request) {
  if (const IoStatus status = check_access(request); status != IoStatus::kOk) {
    return finish(request, status);
  }
  if (!is_active_) return Outcome::kNeedsEvent;
  if (request.is_read_only() && request.ticket == 0) {
    if (slice_.has_pre_loss_copies && !request.is_part() &&
        is_rule_enabled("await_pre_loss_copies")) {
      return Outcome::kNeedsEvent;
    }
    request.ticket = allocate_ticket();
    unconfirmed_reads_.push_back(request);
    prefetch_blocks(request);
    return Outcome::kHandled;
  }
  if (request.part.operation == PartOperation::kUnlock) return try_unlock(request);
  if (!locks_.empty()) {
    if (const LockValue* lock = find_foreign_lock(request)) return wait_for_lock(request, *lock);
  }
  if (!request.is_read_only()) return try_write(request);
  if (cache_.get_commit_version() < inherited_version_ && is_rule_enabled("await_inherited")) {
    const auto is_inherited_write = [&](const LogRecord& record) {
      return record.header.version <= inherited_version_ &&
             is_overlapping(record.header, request.header.volume_id, request.first_block,
                            request.block_count);
    };
    if (std::ranges::any_of(cache_.get_log(), is_inherited_write)) return Outcome::kNeedsEvent;
  }
  return request.header.operation == IoOperation::kRead ? try_read(request) : try_query(request);
}

SliceHome::Outcome SliceHome::try_read(Request& request) {
  boost::container::small_vector<BlockView, 16> blocks;
  uint32_t first_missing = UINT32_MAX;
  uint32_t last_missing = 0;
  for (uint32_t index = 0; index < request.block_count; ++index) {
    if (const auto block = find_committed_block(request, request.first_block + index)) {
      // Unlike a data block, a payload block that was never written does not stand for zeros.
      if (request.is_part() && !block->is_stored && is_rule_enabled("require_payload")) {
        return finish(request, IoStatus::kDataLost);
      }
      blocks.push_back(*block);
      continue;
    }
    // The pool may hold a logged record before it commits.
    if (find_logged_record(request.header.volume_id, request.first_block + index, 1) != nullptr &&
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
  const size_t size = blocks.size() * (sizeof(uint32_t) + kBlockSize);
  if (std::byte* output = context_.router.send_reply(request.reply, IoStatus::kOk, size)) {
    for (const BlockView& block : blocks) output = store_value(output, block.checksum);
    for (const BlockView& block : blocks) output = store_bytes(output, block.data);
  }
  if (!request.is_part()) ++context_.metrics.host_operation_count;
  context_.router.release(request);
  return Outcome::kHandled;
}

SliceHome::Outcome SliceHome::try_query(Request& request) {
  const Fetch& fetch = request.fetch;
  if (fetch.state != Fetch::State::kDone) {
    return start_fetch(request, request.first_block, request.block_count);
  }
  auto bitmap = load_value<BlockBitmap>(fetch.reply.data());
  for (uint32_t index = 0; index < request.block_count; ++index) {
    if (!fetch.valid_blocks.test(index)) bitmap.set(index);
  }
  if (std::byte* output = context_.router.send_reply(request.reply, IoStatus::kOk, sizeof bitmap)) {
    store_value(output, bitmap);
  }
  ++context_.metrics.host_operation_count;
  context_.router.release(request);
  return Outcome::kHandled;
}

SliceHome::Outcome SliceHome::try_write(Request& request) {
  const IoRequest& header = request.header;
  if (request.is_part()) return append_request(request);
  if (context_.cache.is_duplicate(header.session_id, header.request_id) &&
      is_rule_enabled("refuse_duplicates")) {
    return try_duplicate(request);
  }
  if (header.operation == IoOperation::kWrite && context_.pool.is_full(request.key)) {
    return finish(request, IoStatus::kNoSpace);
  }
  if (request.block_count > count_blocks_in_record(slice_, request.key)) {
    return try_start_intent(request);
  }
  return append_request(request);
}

// A duplicate is answered like a new write, by a record that follows the original. Without a mirror
// the original may have only one copy left, so the blocks' newest contents are written again.
SliceHome::Outcome SliceHome::try_duplicate(Request& request) {
  const VolumeId volume_id = request.header.volume_id;
  std::vector<const Slot*> slots;
  if (!has_mirror() && is_rule_enabled("rewrite_duplicate")) {
    const uint32_t block_count =
        std::min(request.block_count, count_blocks_in_slice(slice_, request.key));
    for (uint64_t block = request.first_block; block < request.first_block + block_count; ++block) {
      const Slot* slot = context_.cache.arena.find({volume_id, block});
      if (slot != nullptr && slot->state == SlotState::kDirty &&
          find_logged_record(volume_id, block, 1) == nullptr) {
        slots.push_back(slot);
      }
    }
  }
  if (!has_space(slots.size())) return Outcome::kNeedsSpace;
  record_probe(slots.empty() ? "controller.duplicate" : "controller.duplicate_rewritten");
  for (const Slot* slot : slots) {
    append_record(
        {.volume_id = volume_id, .first_block = slot->address.block_index, .block_count = 1},
        [&](uint32_t, MutableByteSpan block) {
          store_bytes(block.data(), view_slot(*slot).data);
          return slot->checksum;
        });
  }
  append_without_data(make_request_header(request, 0)).reply = request.reply;
  context_.router.release(request);
  return Outcome::kHandled;
}

// The previous contents of a write's first and last block, where it covers only a part of them.
// They are copied before the record is appended, since appending may evict them.
struct SliceHome::EdgeBlocks {  // NOLINT(*-member-init)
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
};

// Returns the request's outcome if it has failed or must wait for the pool.
std::optional<SliceHome::Outcome> SliceHome::load_edge_blocks(Request& request, EdgeBlocks& edges) {
  const std::array indexes{0U, request.block_count - 1};
  std::array<bool, 2> is_missing{};
  for (size_t edge = 0; edge < indexes.size(); ++edge) {
    if (get_fragment(request, indexes[edge]).size() == kBlockSize) continue;
    const auto block = find_newest_block(request, request.first_block + indexes[edge]);
    is_missing[edge] = !block;
    if (!block) continue;
    edges.is_damaged[edge] = compute_checksum(block->data) != block->checksum;
    if (edges.is_damaged[edge] && !request.is_part()) return finish(request, IoStatus::kDataLost);
    store_bytes(edges.contents[edge].data(), block->data);
  }
  if (!is_missing[0] && !is_missing[1]) return std::nullopt;
  return start_fetch(request, request.first_block + indexes[is_missing[0] ? 0 : 1],
                     is_missing[0] && is_missing[1] ? request.block_count : 1);
}

SliceHome::Outcome SliceHome::append_request(Request& request) {
  const IoRequest& header = request.header;
  const bool is_trim = header.operation == IoOperation::kTrim;
  if ((is_trim || request.is_part()) && must_yield(request)) return Outcome::kNeedsEvent;
  if (!has_space((is_trim ? 0 : request.block_count) + (request.is_part() ? 1 : 0))) {
    return Outcome::kNeedsSpace;
  }
  EdgeBlocks edges;
  if (!is_trim && (header.offset | header.length) % kBlockSize != 0) {
    if (const auto outcome = load_edge_blocks(request, edges)) return *outcome;
  }
  request.fetch_hook.unlink();
  if (request.is_part()) {
    append_lock({request.get_intent_id(), request.first_block, request.block_count});
  } else {
    ++context_.metrics.host_operation_count;
  }
  RecordHeader record = make_request_header(request, request.block_count);
  if (is_trim) record.flags = kRecordDeletes;
  append_record(record, [&](uint32_t index, MutableByteSpan block) {
    return edges.fill_block(request, index, block);
  }).reply = request.reply;
  context_.router.release(request);
  return Outcome::kHandled;
}

}  // namespace symblock
