// The ceiling's own minimal transport. It does not use UringReactor, so that it stays a fixed
// reference when the product's I/O strategy changes.
#pragma once

#include <liburing.h>

#include <cstdint>
#include <vector>

#include "base/bytes.hpp"
#include "base/types.hpp"
#include "io/message_assembler.hpp"

namespace symblock::ceiling {

enum class MessageKind : uint32_t { kWrite, kRead, kMirror, kMirrorAck, kReply };

struct Header {
  MessageKind kind;
  MessageKind request_kind;
  uint32_t payload_size;
  uint32_t connection_index;
  int64_t intended_send_ns;
};

// Exits with the text of errno unless `condition` holds.
void check_system_call(bool condition, const char* operation);

// One thread's io_uring and connections. Nothing is released before the process exits.
class Transport {
 public:
  // Returns the connection's index.
  size_t add_connection(int descriptor);
  [[nodiscard]] size_t get_connection_count() const { return connections_.size(); }
  // Called on the thread that polls, after all connections have been added.
  void start(bool is_busy_polling);
  void queue_message(size_t index, const Header& header, const std::byte* payload);

  // Sends the queued output, waits up to `timeout`, and calls
  // `handle_message(connection_index, header, payload)` for each message.
  void poll_messages(Duration timeout, const auto& handle_message) {
    submit_and_wait(timeout);
    unsigned head = 0;
    unsigned completion_count = 0;
    const io_uring_cqe* entry = nullptr;
    io_uring_for_each_cqe(&ring_, head, entry) {
      ++completion_count;
      const size_t index = entry->user_data >> 1;
      if ((entry->user_data & 1) != 0) {
        complete_send(index, entry->res);
        continue;
      }
      if (entry->res > 0) {
        const unsigned buffer_id = entry->flags >> IORING_CQE_BUFFER_SHIFT;
        connections_[index].assembler.consume_input(
            ByteSpan(buffers_).subspan(buffer_id * kBufferSize, entry->res), get_message_size,
            [&](ByteSpan message) {
              handle_message(index, load_value<Header>(message.data()),
                             message.data() + sizeof(Header));
              return true;
            });
        provide_buffer(buffer_id);
      }
      if ((entry->flags & IORING_CQE_F_MORE) == 0) submit_receive(index);
    }
    io_uring_cq_advance(&ring_, completion_count);
  }

 private:
  static constexpr unsigned kBufferCount = 1024;
  static constexpr size_t kBufferSize = size_t{32} * 1024;

  struct Connection {
    int descriptor = -1;
    bool is_flush_scheduled = false;
    bool is_sending = false;
    size_t sent_size = 0;
    MessageAssembler assembler;
    ByteBuffer queued_output;
    ByteBuffer sending_output;
  };

  static size_t get_message_size(ByteSpan prefix) {
    if (prefix.size() < sizeof(Header)) return sizeof(Header);
    return sizeof(Header) + load_value<Header>(prefix.data()).payload_size;
  }
  io_uring_sqe* get_submission_entry();
  void provide_buffer(unsigned buffer_id);
  void submit_receive(size_t index);
  void submit_send(size_t index);
  void submit_and_wait(Duration timeout);
  void schedule_flush(size_t index);
  void complete_send(size_t index, int result);

  bool is_busy_polling_ = false;
  io_uring ring_{};
  io_uring_buf* buffer_ring_ = nullptr;
  uint16_t buffer_tail_ = 0;
  ByteVector buffers_;
  std::vector<Connection> connections_;
  std::vector<size_t> flush_indexes_;
};

}  // namespace symblock::ceiling
