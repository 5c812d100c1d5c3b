// A host request, or a part of a write that spans slices, inside a shard.
#pragma once

#include <boost/intrusive/set.hpp>
#include <cstdint>
#include <memory>

#include "base/bytes.hpp"
#include "base/intrusive_list.hpp"
#include "base/test_hooks.hpp"
#include "cache/block_range.hpp"
#include "cache/shard_cache.hpp"
#include "controller/durability/space_ledger.hpp"
#include "controller/intent/control_blocks.hpp"
#include "controller/replication/peer_messages.hpp"
#include "io/byte_buffer.hpp"
#include "wire/io_messages.hpp"

namespace symblock {

struct ParentBlocks;

// A request's read of uncached blocks from the pool, and for a clone from its parent's home.
struct Fetch {
  enum class State : uint8_t { kNone, kInFlight, kDone };

  State state = State::kNone;
  uint64_t first_block = 0;
  uint32_t block_count = 0;
  // The blocks whose newest version was in the pool when the read was sent, and still is.
  BlockBitmap valid_blocks;
  ByteVector reply;
  bool has_damaged_block = false;  // One in `reply` is damaged on every replica.
  uint32_t failure_count = 0;
  uint64_t inheritance_tag = 0;  // For a clone: that of its InheritanceCache::Entry. Otherwise 0.
  // If not null, it has the contents of `inherited_blocks`, which `reply` lacks.
  std::shared_ptr<const ParentBlocks> parent_blocks;
  BlockBitmap inherited_blocks;
};

// The state of a write's kPoolCheckSpace. After kFailed the home asks again.
enum class SpaceVerdict : uint8_t { kPending, kFits, kNoSpace, kDeferred, kFailed };

class HeldWrite;

// The shard's other components need not know that class.
struct HeldWriteDeleter {
  void operator()(HeldWrite* write) const;
};

struct Request {
  using AgeHook =
      boost::intrusive::set_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  ListHook queue_hook;
  ListHook fetch_hook;
  ReplyTarget reply;
  IoRequest header;
  RoutingKey key = 0;
  uint64_t first_block = 0;
  uint32_t block_count = 0;
  MapVersion map_version = 0;                    // Of the frame.
  WritePolicy policy = WritePolicy::kWriteBack;  // Of a host request's volume, at its home.
  bool may_be_clone = true;                      // Likewise.
  uint64_t arrival_number = 0;                   // In this shard.
  uint64_t read_sequence = 0;  // Orders a slice's reads for confirmation. 0 until it has one.
  ByteSpan payload;            // In the received frame, or in payload_storage.
  PartHeader part;             // The operation is 0 for a host request.
  ByteBuffer payload_storage;
  Fetch fetch;
  std::shared_ptr<SpaceVerdict> space_verdict;  // Shared with the reply's callback.
  MapVersion space_check_version = 0;  // The map version at which the verdict was requested.
  std::unique_ptr<SpaceReservation> reservation;  // Only while it waits for pool or cache space.
  AgeHook age_hook;
  std::unique_ptr<HeldWrite, HeldWriteDeleter> hold;  // Null unless its home holds it.

  [[nodiscard]] bool is_queued() const { return queue_hook.is_linked() || age_hook.is_linked(); }
  [[nodiscard]] bool is_part() const { return part.operation != PartOperation{}; }
  [[nodiscard]] bool is_inherited() const { return (header.flags & kIoInherited) != 0; }
  [[nodiscard]] bool is_read_only() const { return !is_mutation(header.operation); }
  [[nodiscard]] bool is_aligned() const {
    return (header.offset | header.length) % kBlockSize == 0;
  }
  [[nodiscard]] bool is_within_slice(const Slice& slice) const {
    return block_count <= count_blocks_in_slice(slice, key);
  }
  [[nodiscard]] bool is_fua() const {
    return (header.flags & kIoFua) != 0 && policy != WritePolicy::kBatteryBacked &&
           is_rule_enabled("fua_awaits_pool");
  }
  [[nodiscard]] bool is_older_than(const Request& other) const {
    if (header.logical_time == other.header.logical_time || !is_rule_enabled("order_by_age")) {
      return arrival_number < other.arrival_number;
    }
    return header.logical_time < other.header.logical_time;
  }
  // A snapshot counts as another volume, which has no records and no locks.
  [[nodiscard]] VolumeId get_cached_volume_id() const {
    return make_snapshot_volume_id(header.volume_id, header.cut_version);
  }
  [[nodiscard]] BlockRange get_range() const {
    return {get_cached_volume_id(), first_block, block_count};
  }
  [[nodiscard]] IntentId get_intent_id() const {
    return {header.session_id, header.request_id, header.volume_id, part.anchor_block,
            part.intent_map_version};
  }
  [[nodiscard]] uint32_t get_checksum(uint32_t index) const {
    return load_value<uint32_t>(payload.data() + index * sizeof(uint32_t));
  }
  [[nodiscard]] ByteSpan get_data() const { return payload.last(header.length); }

  // Must be called before the request outlives the frame that carried it.
  void retain_payload() {
    if (payload.empty() || is_within(payload.data(), payload_storage.get_bytes())) return;
    payload_storage.clear();
    payload_storage.append(payload);
    payload = payload_storage.get_bytes();
  }
};

// For FairQueue.
inline VolumeId get_queue_volume(const Request& request) { return request.header.volume_id; }
inline uint32_t get_queue_cost(const Request& request) { return request.block_count; }

using RequestQueue = IntrusiveList<Request, &Request::queue_hook>;

struct AgeOrder {
  bool operator()(const Request& left, const Request& right) const {
    return left.is_older_than(right);
  }
};

// Oldest first. A tree, because requests that are sent again are older than most of a long queue.
using RequestsByAge = boost::intrusive::multiset<
    Request, boost::intrusive::member_hook<Request, Request::AgeHook, &Request::age_hook>,
    boost::intrusive::compare<AgeOrder>, boost::intrusive::constant_time_size<false>>;

// Returns the bytes of `data`, which starts at `offset` of a volume, in its index-th touched block.
inline ByteSpan get_block_fragment(ByteSpan data, uint64_t offset, uint32_t index) {
  const size_t head_size = offset % kBlockSize;
  const size_t begin = index == 0 ? 0 : size_t{index} * kBlockSize - head_size;
  const size_t end = std::min(data.size(), (size_t{index} + 1) * kBlockSize - head_size);
  return data.subspan(begin, end - begin);
}

}  // namespace symblock
