#include "nbd/command.hpp"

#include <algorithm>
#include <cerrno>
#include <utility>
#include <vector>

#include "base/byte_string.hpp"
#include "wire/io_messages.hpp"

namespace symblock::nbd {
namespace {

// A block status reply may cover less than was asked for. A client that takes only the first
// descriptor discards the rest of the work, so it gets a shorter query.
constexpr uint32_t kMaxExaminedExtentCount = 256;
constexpr uint32_t kMaxSingleDescriptorExtentCount = 32;

std::optional<uint16_t> find_allowed_flags(uint16_t command, const Export& target) {
  switch (command) {
    case kCommandRead:
      return kFlagFua | (target.has_structured_replies ? kFlagDontFragment : 0);
    case kCommandWrite:
    case kCommandFlush:
    case kCommandTrim:
      return kFlagFua;
    case kCommandWriteZeroes:
      return kFlagFua | kFlagNoHole | kFlagFastZero;
    case kCommandBlockStatus:
      return kFlagFua | kFlagRequestOne;
    default:
      return std::nullopt;
  }
}

uint32_t get_max_examined_extent_count(const RequestHeader& header) {
  const bool is_single = (header.flags & kFlagRequestOne) != 0;
  // An unaligned range of that many extents touches one more.
  return (is_single ? kMaxSingleDescriptorExtentCount : kMaxExaminedExtentCount) +
         (header.offset % kExtentSize != 0 ? 1 : 0);
}

bool is_bit_set(const std::byte* bitmap, uint64_t index) {
  return ((std::to_integer<int>(bitmap[index / 8]) >> (index % 8)) & 1) != 0;
}

// Returns the first index after `index` whose bit differs from its own, or `end_index`.
uint64_t find_run_end(const std::byte* bitmap, uint64_t index, uint64_t end_index) {
  const bool is_set = is_bit_set(bitmap, index);
  const uint64_t uniform_word = is_set ? UINT64_MAX : 0;
  do {
    ++index;
    while (index % 64 == 0 && index + 64 <= end_index &&
           load_value<uint64_t>(bitmap + index / 8) == uniform_word) {
      index += 64;
    }
  } while (index < end_index && is_bit_set(bitmap, index) == is_set);
  return index;
}

uint32_t translate_error(uint16_t command, int error) {
  switch (error) {
    case EINVAL:
      return kErrorInvalid;
    case ERANGE:
      return command == kCommandWrite || command == kCommandWriteZeroes ? kErrorNoSpace
                                                                        : kErrorInvalid;
    case EACCES:
    case EROFS:
      return kErrorPermission;
    case ENOSPC:
      return kErrorNoSpace;
    case EOVERFLOW:
      return kErrorOverflow;
    default:
      return kErrorIo;
  }
}

// Returns the address of the `length` bytes that follow `header`.
std::byte* append_header(ReplyOutput& output, const PackedValue auto& header, size_t length) {
  const ByteSpan bytes =
      ByteSpan(get_value_bytes(header)).subspan(std::exchange(output.sent_prefix_size, 0));
  std::byte* destination = output.connection.append_output(bytes.size() + length);
  return store_bytes(destination, bytes);
}

std::byte* append_simple_reply(ReplyOutput& output, const RequestHeader& header, uint32_t error,
                               size_t length) {
  return append_header(output, SimpleReply{kSimpleReplyMagic, error, header.cookie}, length);
}

std::byte* append_chunk(ReplyOutput& output, const RequestHeader& header, uint16_t type,
                        size_t length, uint16_t flags = kChunkDone) {
  return append_header(
      output, ChunkHeader{kChunkMagic, flags, type, header.cookie, static_cast<uint32_t>(length)},
      length);
}

void send_data_chunks(ReplyOutput& output, const RequestHeader& header, ByteSpan data) {
  for (uint64_t offset = header.offset; !data.empty(); offset += kMaxPayloadSize) {
    const ByteSpan part = data.first(std::min<size_t>(data.size(), kMaxPayloadSize));
    data = data.subspan(part.size());
    std::byte* payload = append_chunk(output, header, kChunkData, sizeof(Uint64) + part.size(),
                                      data.empty() ? kChunkDone : 0);
    output.connection.store_output(store_value(payload, Uint64(offset)), {&part, 1});
  }
}

void send_block_status(ReplyOutput& output, const Export& target, const Request& request) {
  const RequestHeader& header = request.header;
  const MetaContext& context = target.contexts[request.context_index];
  const uint32_t marked_state = context.base_cut_version != 0 ? kStateDirty : 0;
  const uint32_t unmarked_state = context.base_cut_version != 0 ? 0 : kStateHoleAndZero;
  std::vector<BlockDescriptor> descriptors;
  const uint64_t start = request.offset % kBlockSize;
  const uint64_t end = start + request.get_covered_length();
  for (uint64_t position = start; position < end;) {
    const uint64_t index = position / kBlockSize;
    const uint64_t run_end = std::min(
        end, find_run_end(request.buffer, index, (end + kBlockSize - 1) / kBlockSize) * kBlockSize);
    descriptors.push_back({static_cast<uint32_t>(run_end - position),
                           is_bit_set(request.buffer, index) ? marked_state : unmarked_state});
    if ((header.flags & kFlagRequestOne) != 0) break;
    position = run_end;
  }
  const ByteSpan bytes = std::as_bytes(std::span(descriptors));
  std::byte* payload =
      append_chunk(output, header, kChunkBlockStatus, sizeof(Uint32) + bytes.size(),
                   &context == &target.contexts.back() ? kChunkDone : 0);
  store_bytes(store_value(payload, Uint32(context.id)), bytes);
}

}  // namespace

bool send_prefix_byte(ReplyOutput& output, const Export& target) {
  const Request* request = output.next_request;
  const Uint64 cookie = request != nullptr ? request->header.cookie : Uint64(0);
  const auto send_byte = [&](const PackedValue auto& reply) {
    const size_t max_size = request != nullptr ? sizeof reply - 1 : sizeof reply.magic;
    if (output.sent_prefix_size >= max_size) return false;
    *output.connection.append_output(1) = get_value_bytes(reply)[output.sent_prefix_size++];
    return true;
  };
  return target.has_structured_replies
             ? send_byte(ChunkHeader{kChunkMagic, kChunkDone, kChunkNone, cookie, 0})
             : send_byte(SimpleReply{kSimpleReplyMagic, 0, cookie});
}

Result<void> check_command(const RequestHeader& header, const Export& target) {
  const uint16_t command = header.command;
  const uint32_t length = header.length;
  const std::optional<uint16_t> allowed_flags = find_allowed_flags(command, target);
  if (!allowed_flags) return make_error(EINVAL, "command {} is not supported", command);
  if ((header.flags & ~*allowed_flags) != 0) {
    return make_error(EINVAL, "flags {:#x} are not valid for command {}", header.flags.value(),
                      command);
  }
  if ((command == kCommandRead || command == kCommandWrite) && length > kMaxRequestSize) {
    return make_error(EINVAL, "length {} exceeds the maximum of {} bytes", length, kMaxRequestSize);
  }
  if ((header.flags & kFlagDontFragment) != 0 && length > kMaxPayloadSize) {
    return make_error(EOVERFLOW, "length {} exceeds the maximum of {} bytes with NBD_CMD_FLAG_DF",
                      length, kMaxPayloadSize);
  }
  if (target.is_read_only && is_mutation(command)) {
    return make_error(EACCES, "the export is read-only");
  }
  if (command == kCommandFlush && (header.offset != 0 || length != 0)) {
    return make_error(EINVAL, "a flush has offset {} and length {}, but both must be 0",
                      header.offset.value(), length);
  }
  if (command == kCommandBlockStatus && target.contexts.empty()) {
    return make_error(EINVAL, "block status requires the metadata context base:allocation");
  }
  return {};
}

uint32_t get_buffer_size(const RequestHeader& header, const Export& target) {
  if (header.command == kCommandRead || header.command == kCommandWrite) return header.length;
  if (header.command != kCommandBlockStatus) return 0;
  // The buffer holds the bitmap, but the longest reply must be accounted for too.
  const uint32_t block_count = count_touched_blocks(header.offset, header.length);
  const uint32_t descriptor_count =
      std::min(block_count, get_max_examined_extent_count(header) * (kBlocksPerExtent + 1) + 1);
  return std::max<uint32_t>(block_count / 8 + 1,
                            descriptor_count * sizeof(BlockDescriptor) * target.contexts.size());
}

void translate_command(const RequestHeader& header, BlockRequest& request) {
  request.offset = header.offset;
  request.length = header.length;
  request.is_fua = (header.flags & kFlagFua) != 0;
  switch (header.command) {
    case kCommandRead:
      request.type = RequestType::kRead;
      break;
    case kCommandWrite:
      request.type = RequestType::kWrite;
      break;
    case kCommandBlockStatus:
      request.type = RequestType::kQueryAllocation;
      request.max_examined_extent_count = get_max_examined_extent_count(header);
      break;
    case kCommandFlush:
      request.type = RequestType::kFlush;
      break;
    default:
      request.type = RequestType::kTrim;
      break;
  }
}

void send_result(ReplyOutput& output, const Export& target, const Request& request) {
  const RequestHeader& header = request.header;
  if (header.command == kCommandBlockStatus) return send_block_status(output, target, request);
  if (header.command != kCommandRead) {
    if (target.has_structured_replies && output.sent_prefix_size != 0) {
      append_chunk(output, header, kChunkNone, 0);
    } else {
      append_simple_reply(output, header, 0, 0);
    }
    return;
  }
  const ByteSpan data(request.buffer, request.length);
  if (target.has_structured_replies) return send_data_chunks(output, header, data);
  output.connection.store_output(append_simple_reply(output, header, 0, data.size()), {&data, 1});
}

void send_failure(ReplyOutput& output, const RequestHeader& header, const Export& target,
                  const Error& error) {
  const uint32_t code = translate_error(header.command, error.code);
  if (!target.has_structured_replies) {
    append_simple_reply(output, header, code, 0);
    return;
  }
  const ByteSpan message = as_byte_span(error.message);
  std::byte* payload =
      append_chunk(output, header, kChunkError, sizeof(ErrorChunk) + message.size());
  store_bytes(store_value(payload, ErrorChunk{code, static_cast<uint16_t>(message.size())}),
              message);
}

}  // namespace symblock::nbd
