#pragma once

#include <algorithm>
#include <cstddef>

#include "base/bytes.hpp"
#include "io/byte_buffer.hpp"

namespace symblock {

// Cuts a byte stream into messages. Only a message that straddles two inputs is copied.
class MessageAssembler {
 public:
  // Calls `handle_message(ByteSpan) -> bool` for each message that `input` completes.
  //
  // `get_size(ByteSpan prefix) -> size_t` gets at least one byte from the start of the next message
  // and possibly bytes beyond its end. It returns the message's size, or the size of the header if
  // `prefix` is too short to tell, or 0 to reject the message. It may run repeatedly per message.
  //
  // Returns false as soon as a callback returns false or 0. The assembler is not accessed after
  // that, so the callback may have destroyed it, and it must not be used again.
  template <typename GetSize, typename HandleMessage>
  bool consume_input(ByteSpan input, const GetSize& get_size, const HandleMessage& handle_message) {
    while (!partial_message_.empty()) {
      const size_t size = get_size(partial_message_.get_bytes());
      if (size == 0) return false;
      if (size == partial_message_.size() || discarded_size_ != 0) {
        if (discarded_size_ != 0) {
          discarded_size_ -= partial_message_.size();
        } else if (!handle_message(partial_message_.get_bytes())) {
          return false;
        }
        partial_message_.clear();
        if (partial_message_.capacity() > kMaxRetainedCapacity) partial_message_ = {};
        break;
      }
      if (input.empty()) return true;
      input = input.subspan(append_partial(input, size));
    }
    while (!input.empty()) {
      if (discarded_size_ != 0) [[unlikely]] {
        const size_t size = std::min(discarded_size_, input.size());
        discarded_size_ -= size;
        input = input.subspan(size);
        continue;
      }
      const size_t size = get_size(input);
      if (size == 0) return false;
      if (discarded_size_ != 0) continue;
      if (size > input.size()) {
        append_partial(input, size);
        break;
      }
      if (!handle_message(input.first(size))) return false;
      input = input.subspan(size);
    }
    return true;
  }

  // For `get_size`. The message, which has `size` bytes, is neither buffered nor handled.
  void discard_message(size_t size) { discarded_size_ = size; }
  // Returns the bytes that an incomplete message lacks. The next input may be a prefix of them.
  [[nodiscard]] MutableByteSpan get_missing_bytes() {
    if (partial_message_.empty()) return {};
    return partial_message_.get_spare_bytes().first(message_size_ - partial_message_.size());
  }
  // For `handle_message`. Returns the buffer if `position` is in it, and otherwise an empty one.
  ByteBuffer take_buffer(const std::byte* position) {
    return is_within(position, partial_message_.get_bytes()) ? std::move(partial_message_)
                                                             : ByteBuffer();
  }
  [[nodiscard]] size_t get_buffer_size() const { return partial_message_.capacity(); }

  // Free for the callbacks, to do something only once per message.
  bool is_message_accepted = false;

 private:
  static constexpr size_t kMaxRetainedCapacity = size_t{16} * 1024;  // By an idle stream.

  // Returns the number of bytes taken from `input`.
  size_t append_partial(ByteSpan input, size_t message_size) {
    const size_t size = std::min(input.size(), message_size - partial_message_.size());
    message_size_ = message_size;
    partial_message_.reserve(message_size);
    partial_message_.append(input.first(size));
    return size;
  }

  ByteBuffer partial_message_;
  size_t discarded_size_ = 0;  // The rest of a discarded message.
  size_t message_size_ = 0;    // Of the partial message, or of its header while that is incomplete.
};

}  // namespace symblock
