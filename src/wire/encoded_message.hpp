// Frames whose body is encoded with base/serialization.hpp.
#pragma once

#include "base/serialization.hpp"
#include "wire/messenger.hpp"

namespace symblock {

// The largest admin request, and its envelope.
inline constexpr size_t kMaxEncodedBodySize = (size_t{6} << 20) + 32;

template <typename Body>
void send_encoded(Channel& channel, MessageType type, const Body& body) {
  const ByteVector bytes = encode_value(body);
  store_bytes(channel.append_frame(type, bytes.size()), bytes);
}

// Calls `handler` with the decoded body. Returns false if the message is malformed.
template <typename Body, typename Handler>
bool handle_encoded(const Message& message, const Handler& handler) {
  if (message.body.size() > kMaxEncodedBodySize) return false;
  Result<Body> body = decode_value<Body>(message.body, "control message");
  if (body) handler(std::move(*body));
  return body.has_value();
}

}  // namespace symblock
