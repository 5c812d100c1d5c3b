#pragma once

#include "wire/frame_checksums.hpp"

namespace symblock {

// Returns a frame with valid checksums. `body` may be shorter than header.body_size.
inline ByteVector encode_frame(const FrameHeader& header, ByteSpan body = {}) {
  ByteVector frame(get_frame_header_size(header.type));
  store_value(frame.data(), header);
  append_bytes(frame, body);
  if (has_frame_checksums(header.type)) store_frame_checksums(frame, ChecksumScope());
  return frame;
}

}  // namespace symblock
