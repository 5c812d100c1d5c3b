// vhost-user messages with their file descriptors, on a Unix socket. Nothing here blocks.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/bytes.hpp"
#include "base/file_descriptor.hpp"
#include "base/result.hpp"
#include "vhost/protocol.hpp"

namespace symblock::vhost {

struct Message {
  MessageHeader header;
  ByteVector payload;
  std::vector<FileDescriptor> descriptors;

  // Fails unless the payload has exactly that size.
  template <PackedValue Value>
  [[nodiscard]] Result<Value> decode_payload() const {
    if (payload.size() == sizeof(Value)) return load_value<Value>(payload.data());
    return make_error(EPROTO, "the payload has {} bytes instead of {}", payload.size(),
                      sizeof(Value));
  }
};

class MessageSocket {
 public:
  explicit MessageSocket(FileDescriptor socket) : socket_(std::move(socket)) {}

  // Returns nothing until a message is complete. Fails with ECONNRESET at the end of the stream.
  Result<std::optional<Message>> receive_message();
  // Fails if the socket's buffer is full, because the peer then reads no replies.
  Result<void> send_message(MessageCode code, uint32_t flags, ByteSpan payload,
                            std::span<const int> descriptors = {}) const;
  // Whether the peer had closed either direction at some moment during this call.
  [[nodiscard]] bool is_closed_by_peer() const;
  [[nodiscard]] int get_descriptor() const { return socket_.get(); }

 private:
  // Returns the number of bytes, which is 0 if none is available.
  Result<size_t> receive_bytes(MutableByteSpan destination);

  FileDescriptor socket_;
  Message message_;
  size_t received_size_ = 0;  // Of message_'s header and payload.
};

}  // namespace symblock::vhost
