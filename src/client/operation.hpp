// The operation: the part of a block request that one wire request carries.
#pragma once

#include <boost/intrusive/list.hpp>

#include <cstdint>

#include "base/bytes.hpp"
#include "block/record.hpp"
#include "client/block_request.hpp"
#include "wire/request_range.hpp"
#include "wire/write_lookup.hpp"

namespace symblock {

class Channel;
struct FlushScope;

// An operation that costs more credits uses a second connection to its shard, so that small ones
// wait neither for its credits nor for its bytes (journal/large-requests.md).
inline constexpr uint32_t kMaxSmallCost = 16 * kBlockSize;

using OperationHook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::normal_link>>;

struct ClientOperation : OperationHook {
  BlockRequest* request = nullptr;          // Null while the operation is unused.
  const FlushScope* flush_scope = nullptr;  // Of a flush that is no barrier.
  uint64_t offset = 0;
  uint64_t request_id = 0;  // Writes and trims only.
  uint32_t length = 0;
  IoOperation type{};
  uint8_t damaged_reply_count = 0;  // Replies with a block that is marked as damaged.
  uint8_t deferred_error = 0;       // The errno value of a failed write that is being cancelled.
  bool is_barrier = false;
  bool is_lookup = false;

  // Set only by Router.
  uint32_t attempt_count = 0;
  uint32_t unsent_attempt_count = 0;  // Those whose connection never had a socket.
  uint32_t forwarder_timeout_count = 0;
  uint16_t timeout_count = 0;        // As in IoRequest.
  uint16_t restart_count = 0;        // Likewise.
  MapVersion first_map_version = 0;  // Of the first attempt.
  MapVersion sent_map_version = 0;
  ShardId home;                  // As of the last routing.
  bool may_be_combined = false;  // Likewise.
  uint64_t sent_tick = 0;
  uint64_t retry_tick = 0;
  LogicalTime logical_time = 0;

  [[nodiscard]] bool is_mutation() const { return symblock::is_mutation(type); }
  [[nodiscard]] bool has_reply_payload() const {
    return type == IoOperation::kRead || type == IoOperation::kQueryAllocation ||
           type == IoOperation::kListExtents || type == IoOperation::kAcquireTokens;
  }
  [[nodiscard]] uint16_t get_flags() const {
    if (is_lookup) return kIoLookup | kIoCancel | (request->is_fua ? kIoFua : 0);
    if (deferred_error != 0) return kIoCancel;
    if (is_barrier) return kIoBarrier;
    // The extents that a trim skips must be empty on two disks.
    if (type == IoOperation::kListExtents) return request->type == RequestType::kTrim ? kIoFua : 0;
    if (may_be_combined) return kIoCombine;
    return is_mutation() && request->is_fua ? kIoFua : 0;
  }
  [[nodiscard]] RequestRange get_range() const {
    return {make_snapshot_volume_id(request->volume.id, request->volume.cut_version), offset,
            length, type};
  }
  [[nodiscard]] bool is_bulk() const { return get_request_cost(type, length) > kMaxSmallCost; }
};

using OperationList =
    boost::intrusive::list<ClientOperation, boost::intrusive::constant_time_size<false>>;

inline bool is_older(const ClientOperation& left, const ClientOperation& right) {
  return left.logical_time < right.logical_time;
}

// Sets the type and range of `operation` to the part of `request` that begins `position` bytes into
// it. A read or a query is cut at extents only: slices may change until it is sent.
void plan_operation(BlockRequest& request, uint64_t position, ClientOperation& operation);

// The payload that follows the IoRequest.
size_t get_request_payload_size(const ClientOperation& operation);
void encode_request_payload(const ClientOperation& operation, Channel& channel, std::byte* payload);

// The payload that follows a successful IoReply.
size_t get_reply_payload_size(const ClientOperation& operation);
// Stores the result in the request's buffer, unless a block fails its checksum.
[[nodiscard]] BlockIntegrity decode_reply_payload(const ClientOperation& operation,
                                                  const std::byte* payload);

}  // namespace symblock
