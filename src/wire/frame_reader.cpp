#include "wire/frame_reader.hpp"

#include <fmt/format.h>

#include <cerrno>

namespace symblock {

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
