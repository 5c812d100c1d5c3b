// The requests that an intent sends to the homes of its parts.
#include <algorithm>

#include "base/checksum.hpp"
#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/intent/intent.hpp"
#include "controller/intent/range_pieces.hpp"
#include "controller/shard_context.hpp"
#include "map/interim_homes.hpp"

namespace symblock {
namespace {

constexpr size_t kMaxPipelinedPartCount = 64;
// Bounds the data in transit, and what a failed speculation sends again.
constexpr uint32_t kMaxPipelinedLength = kExtentSize;

}  // namespace

bool Intent::is_blocked() const {
  const ClusterMap& map = home_.shard.get_map();
  const auto* volume = home_.shard.router.find_volume(value_.id.volume_id);
  const bool needs_pool =
      value_.is_trim != 0 || request_->is_fua() || (volume != nullptr && !volume->may_cache_writes);
  const auto is_piece_blocked = [&](const RangePiece& piece) {
    const Slice& slice = map.get_slice(piece.key);
    return !slice.home || is_volume_withheld(map, slice, value_.id.volume_id) ||
           ((needs_pool || !slice.mirror) && !home_.shard.pool.can_write_through(piece.key));
  };
  return std::ranges::any_of(list_range_pieces(map, get_write_range()), is_piece_blocked);
}

// A confirmed write keeps its payload, as a resumed intent does. No other write gets that far
// while its parts are blocked, so those payloads are at most what was admitted at the failure.
void Intent::release_blocked_write() {
  if (request_ == nullptr || !is_blocked()) return;
  record_probe("controller.blocked_intent_released");
  if (phase_ > Phase::kAwaitingConfirmation) {
    return home_.shard.admission.set_memory_class(request_->reply, MemoryClass::kNone);
  }
  refuse_request(IoStatus::kRetry);
  home_.schedule_full_run();
}

uint32_t Intent::choose_part_length(PartOperation operation, uint32_t position) const {
  const uint32_t remaining_length = value_.length - position;
  if (operation == PartOperation::kReadPayload) {
    return std::min(unstaged_length_ - position,
                    position < single_block_read_end_ ? kBlockSize : kExtentSize);
  }
  const uint64_t offset = value_.offset + position;
  const uint64_t first_block = offset / kBlockSize;
  const RoutingKey key = get_routing_key(value_.id.volume_id, first_block);
  const uint64_t max_block_count =
      count_blocks_in_record(home_.shard.get_map().get_slice(key), key);
  uint64_t end = std::min(offset + remaining_length, (first_block + max_block_count) * kBlockSize);
  if (operation == PartOperation::kCheckEdge || phase_ == Phase::kAwaitingFirstUnlock ||
      (operation == PartOperation::kReadStaged && position < single_block_read_end_)) {
    end = std::min(end, (first_block + 1) * kBlockSize);
  }
  if (operation == PartOperation::kLockAndApply) {
    // The blocks of a part are either all damaged or all intact.
    uint64_t end_block = first_block + 1;
    while (end_block * kBlockSize < end &&
           damaged_blocks_.contains(end_block) == damaged_blocks_.contains(first_block)) {
      ++end_block;
    }
    end = std::min(end, end_block * kBlockSize);
    // With at most one partly written block, a part can tell which block the pool found damaged.
    if (offset % kBlockSize != 0 && end % kBlockSize < end - offset) end -= end % kBlockSize;
    if (value_.is_trim != 0 && end > (first_block + 1) * kBlockSize) {
      end = offset % kBlockSize != 0 ? (first_block + 1) * kBlockSize : end - end % kBlockSize;
    }
  }
  return static_cast<uint32_t>(end - offset);
}

// A round trip per part would make overlapping writes across many slices wait for minutes.
bool Intent::can_pipeline(PartOperation operation) const {
  if (write_span_ == 0 || position_ < unstaged_length_ || !is_rule_enabled("pipeline_parts")) {
    return false;
  }
  if (operation == PartOperation::kConfirmLock || operation == PartOperation::kUnlock) return true;
  if (value_.is_trim == 0 && value_.length > kExtentSize &&
      !is_rule_enabled("pipeline_large_writes"))
    return false;
  return operation == PartOperation::kLockAndApply ||
         (operation == PartOperation::kStage && position_ != speculation_position_);
}

void Intent::send_parts(PartOperation operation) {
  const bool has_data = value_.is_trim == 0 && (operation == PartOperation::kStage ||
                                                operation == PartOperation::kLockAndApply);
  const auto can_add_part = [&](uint32_t position) {
    return position < value_.length &&
           (!has_data ||
            position + choose_part_length(operation, position) - position_ <= kMaxPipelinedLength);
  };
  const bool is_pipelined =
      can_pipeline(operation) && can_add_part(position_ + choose_part_length(operation, position_));
  const bool is_speculative = is_pipelined && operation == PartOperation::kStage;
  attempt_ = send_part(operation, position_, is_speculative);
  if (!attempt_ || !is_pipelined) return;
  has_speculated_ |= is_speculative;
  for (uint32_t position = position_ + attempt_->length;
       can_add_part(position) && later_attempts_.size() + 1 < kMaxPipelinedPartCount;
       position += later_attempts_.back()->length) {
    // A resumed intent has not loaded the data of a lost part.
    if (operation == PartOperation::kLockAndApply &&
        is_part_lost(home_.shard.get_map(), value_.id, (value_.offset + position) / kBlockSize)) {
      return;
    }
    auto attempt = send_part(operation, position, is_speculative);
    if (!attempt) return;
    later_attempts_.push_back(std::move(attempt));
  }
}

std::shared_ptr<Intent::Attempt> Intent::send_part(PartOperation operation, uint32_t position,
                                                   bool is_speculative) {
  ShardContext& context = home_.shard;
  const IntentId& id = value_.id;
  IoRequest header{.session_id = id.session_id,
                   .request_id = id.request_id,
                   .volume_id = id.volume_id,
                   .offset = value_.offset + position,
                   .operation = value_.is_trim != 0 ? IoOperation::kTrim : IoOperation::kWrite,
                   .flags = request_ != nullptr && request_->is_fua() ? kIoFua : uint16_t{0},
                   .logical_time = logical_time_,
                   .writer_id = request_ != nullptr ? request_->header.writer_id : 0};
  const bool is_payload_read = operation == PartOperation::kReadPayload;
  const uint64_t first_block = is_payload_read ? id.anchor_block : header.offset / kBlockSize;
  const RoutingKey key = get_routing_key(id.volume_id, first_block);
  const Slice& slice = context.get_map().get_slice(key);
  if (!slice.home) return nullptr;
  const uint32_t length = choose_part_length(operation, position);
  header.length = length;
  uint32_t block_count = count_touched_blocks(header.offset, length);
  if (is_payload_read) {
    header.operation = IoOperation::kRead;
    header.offset = position;
  } else if (operation == PartOperation::kReadStaged) {
    header.operation = IoOperation::kRead;
    header.length = block_count * kBlockSize;
  } else if (operation == PartOperation::kCheckEdge) {
    header.operation = IoOperation::kTrim;
  } else if (operation != PartOperation::kLockAndApply &&
             (operation != PartOperation::kStage || value_.is_trim != 0)) {
    header.operation = IoOperation::kTrim;
    header.offset = first_block * kBlockSize;
    header.length = block_count * kBlockSize;
  }
  ByteSpan data;
  if (header.operation == IoOperation::kWrite) {
    SYMBLOCK_CHECK(position + length <= get_payload().size());
    data = get_payload().subspan(position, length);
  } else {
    block_count = 0;
  }

  auto attempt = std::make_shared<Attempt>(
      Attempt{key, context.get_map().version, context.reactor.get_time(), length, is_speculative});
  const auto handle_reply = [attempt](const IoReply& reply, ByteSpan body) {
    attempt->status = reply.status;
    attempt->body.assign(body.begin(), body.end());
  };
  const bool is_damaged =
      damaged_blocks_.contains(first_block) && is_rule_enabled("mark_damaged_parts");
  const PartHeader part{id.anchor_block,
                        static_cast<MapVersion>(id.map_version),
                        operation,
                        static_cast<uint8_t>(is_damaged),
                        static_cast<uint8_t>(is_speculative),
                        write_span_,
                        record_map_version_};
  PeerLink& link = context.get_peer_link(slice.home->shard);
  std::byte* output = link.send_request(MessageType::kPartRequest, header,
                                        sizeof part + block_count * sizeof(uint32_t) + data.size(),
                                        home_.bind_callback(handle_reply));
  if (output == nullptr) return nullptr;
  output = store_value(output, part);
  for (uint32_t index = 0; index < block_count; ++index) {
    output = store_value(output, compute_checksum(get_block_fragment(data, header.offset, index)));
  }
  store_bytes(output, data);
  return attempt;
}

}  // namespace symblock
