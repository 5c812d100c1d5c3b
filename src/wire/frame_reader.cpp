#include "wire/frame_reader.hpp"

#include <fmt/format.h>

#include <cerrno>

namespace symblock {
namespace {

// Exceeds the header and the block checksums of the largest write.
constexpr uint32_t kMaxPrefixSize =
    kBodyHeadSize + kMaxFrameBodySize / kBlockSize * sizeof(uint32_t);

}  // namespace

// The handler decides on the request's header whether the rest is buffered.
size_t FrameReader::get_large_request_size(ChannelState& channel, MessageAssembler& assembler,
                                           ByteSpan prefix) {
  static_assert(kMaxHandshakeBodySize <= kMaxUnreservedBodySize, "the channel is established");
  static_assert(sizeof(IoRequest) <= kBodyHeadSize && kBodyHeadSize <= kMaxUnreservedBodySize);
  const auto checksums = load_value<ChecksummedHeader>(prefix.data());
  const FrameHeader& header = checksums.frame;
  // Only protocol version 4 has larger scopes, which cannot be verified without the whole body.
  const bool has_prefix = checksums.scope.mode <= ChecksumMode::kMaskedPrefix &&
                          checksums.scope.value < std::min(header.body_size, kMaxPrefixSize);
  const size_t head_size =
      sizeof checksums + std::max<uint32_t>(kBodyHeadSize, has_prefix ? checksums.scope.value : 0);
  if (prefix.size() < head_size) return head_size;
  const bool is_intact = checksums.scope.mode == ChecksumMode::kHash
                             ? checksums.scope.value == compute_head_check(prefix)
                             : !has_prefix || is_frame_body_intact(prefix);
  if (!is_intact && needs_verification(header)) {
    close_for_damage(channel, "body");
    return 0;
  }
  const size_t size = sizeof(ChecksummedHeader) + header.body_size;
  assembler.is_message_accepted = handler_.accept_large_request(
      channel, header, load_value<IoRequest>(prefix.data() + sizeof(ChecksummedHeader)));
  if (!assembler.is_message_accepted) assembler.discard_message(size);
  return channel.is_closed() ? 0 : size;
}

void FrameReader::close_for_damage(ChannelState& channel, std::string_view part) {
  record_probe("messenger.damaged_frame");
  if (damaged_frame_count_ != nullptr) ++*damaged_frame_count_;
  channels_.close_for_violation(
      channel,
      fmt::format("the {} of a frame from {:?} does not match its checksum", part,
                  channel.get_peer().name),
      EBADMSG);
}

void FrameReader::close_for_forbidden_frame(ChannelState& channel, FrameHeader header) {
  channels_.close_for_violation(
      channel,
      fmt::format("host {:?} may not send a frame of type {} with {} bytes",
                  channel.get_peer().name, static_cast<int>(header.type), header.body_size));
}

void FrameReader::close_for_oversized_frame(ChannelState& channel, uint32_t body_size,
                                            uint32_t limit) {
  channels_.close_for_violation(
      channel, fmt::format("a frame of {} bytes exceeds the limit of {}{}", body_size, limit,
                           limit == kMaxFrameBodySize ? "" : "; is the peer a symblock process?"));
}

}  // namespace symblock
