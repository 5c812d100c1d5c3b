#include "client/operation.hpp"

#include <algorithm>
#include <cstring>

#include "base/checksum.hpp"
#include "client/flush_tracker.hpp"
#include "client/volume_limiter.hpp"
#include "wire/messenger.hpp"

namespace symblock {
namespace {

uint64_t limit_to_boundary(uint64_t offset, uint64_t length, uint32_t alignment) {
  return std::min(length, alignment - offset % alignment);
}

// A trim that is too long to be atomic is normally cut so that no piece needs an intent.
void plan_trim(const BlockRequest& request, uint64_t remaining_length, ClientOperation& operation) {
  uint64_t length = remaining_length;
  if (request.progress.has_large_parts) {
    length = std::min(length, kMaxRequestSize - operation.offset % kExtentSize);
  } else if (request.length > kMaxRequestSize) {
    const bool is_edge = operation.offset % kBlockSize != 0 || length < kBlockSize;
    length = is_edge
                 ? limit_to_boundary(operation.offset, length, kBlockSize)
                 : limit_to_boundary(operation.offset, length - length % kBlockSize, kExtentSize);
  }
  operation.type = IoOperation::kTrim;
  operation.length = static_cast<uint32_t>(length);
}

BlockIntegrity decode_blocks(const ClientOperation& operation, const std::byte* payload) {
  const uint32_t block_count = count_touched_blocks(operation.offset, operation.length);
  const std::byte* blocks = payload + block_count * sizeof(uint32_t);
  for (size_t index = 0; index < block_count; ++index) {
    const BlockIntegrity integrity =
        verify_block({blocks + index * kBlockSize, kBlockSize},
                     load_value<uint32_t>(payload + index * sizeof(uint32_t)));
    if (integrity != BlockIntegrity::kIntact) return integrity;
  }
  const BlockRequest& request = *operation.request;
  std::memcpy(request.buffer + (operation.offset - request.offset),
              blocks + operation.offset % kBlockSize, operation.length);
  return BlockIntegrity::kIntact;
}

void decode_bitmap(const ClientOperation& operation, const std::byte* payload) {
  const auto bitmap = load_value<BlockBitmap>(payload);
  const BlockRequest& request = *operation.request;
  const uint64_t first_bit = operation.offset / kBlockSize - request.offset / kBlockSize;
  const uint32_t block_count = count_touched_blocks(operation.offset, operation.length);
  for (uint32_t index = 0; index < block_count; ++index) {
    std::byte& target = request.buffer[(first_bit + index) / 8];
    const std::byte mask = std::byte{1} << ((first_bit + index) % 8);
    target = bitmap.test(index) ? target | mask : target & ~mask;
  }
}

TokenExchange& get_token_exchange(const ClientOperation& operation) {
  return static_cast<TokenExchange&>(*operation.request);
}

}  // namespace

void plan_operation(BlockRequest& request, uint64_t position, ClientOperation& operation) {
  operation.request = &request;
  operation.is_lookup = request.lookup_session_id != 0;
  operation.offset = request.offset + position;
  const uint64_t remaining_length = request.length - position;
  switch (request.type) {
    case RequestType::kWrite:
      operation.type = operation.is_lookup ? IoOperation::kTrim : IoOperation::kWrite;
      operation.length = static_cast<uint32_t>(remaining_length);
      break;
    case RequestType::kTrim:
      plan_trim(request, remaining_length, operation);
      break;
    case RequestType::kFlush:
      operation.type = IoOperation::kFlush;
      break;
    case RequestType::kRead:
    case RequestType::kQueryAllocation:
      operation.type =
          request.type == RequestType::kRead ? IoOperation::kRead : IoOperation::kQueryAllocation;
      operation.length =
          static_cast<uint32_t>(limit_to_boundary(operation.offset, remaining_length, kExtentSize));
      break;
  }
}

size_t get_request_payload_size(const ClientOperation& operation) {
  if (operation.flush_scope != nullptr) return operation.flush_scope->payload.size();
  if (operation.type == IoOperation::kAcquireTokens) return sizeof(TokenRequest);
  if (operation.type != IoOperation::kWrite) return 0;
  return count_touched_blocks(operation.offset, operation.length) * sizeof(uint32_t) +
         operation.length;
}

void encode_request_payload(const ClientOperation& operation, Channel& channel,
                            std::byte* payload) {
  if (operation.flush_scope != nullptr) store_bytes(payload, operation.flush_scope->payload);
  if (operation.type == IoOperation::kAcquireTokens) {
    store_value(payload, get_token_exchange(operation).request);
  }
  if (operation.type != IoOperation::kWrite) return;
  const ByteSpan data(operation.request->buffer, operation.length);
  for (uint64_t position = 0; position < data.size();) {
    const uint64_t size =
        limit_to_boundary(operation.offset + position, data.size() - position, kBlockSize);
    payload = store_value(payload, compute_checksum(data.subspan(position, size)));
    position += size;
  }
  channel.store_blocks(payload, {&data, 1});
}

size_t get_reply_payload_size(const ClientOperation& operation) {
  if (operation.type == IoOperation::kAcquireTokens) return sizeof(TokenGrant);
  return get_reply_payload_size(operation.type, operation.offset, operation.length);
}

BlockIntegrity decode_reply_payload(const ClientOperation& operation, const std::byte* payload) {
  if (operation.type == IoOperation::kRead) return decode_blocks(operation, payload);
  if (operation.type == IoOperation::kQueryAllocation) decode_bitmap(operation, payload);
  if (operation.type == IoOperation::kAcquireTokens) {
    get_token_exchange(operation).grant = load_value<TokenGrant>(payload);
  }
  return BlockIntegrity::kIntact;
}

}  // namespace symblock
