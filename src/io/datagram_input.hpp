// The datagrams that one batch receives. A busy loop reads its sockets with recvmmsg, and has no
// operation waiting on them, so a sender's kernel wakes nothing. The ring polls a socket only while
// the loop sleeps or the socket is idle (journal/datagram-input.md).
#pragma once

#include <sys/socket.h>

#include <array>
#include <memory>
#include <vector>

#include "base/file_descriptor.hpp"
#include "io/completion_target.hpp"
#include "io/datagram_socket.hpp"
#include "io/ring.hpp"

namespace symblock {

class DatagramInput {
 public:
  // Stays alive until it has been removed, its poll has ended, and the batch has been dispatched.
  struct Socket final : CompletionTarget {
    Socket(DatagramInput& owner, FileDescriptor socket, DatagramHandler& socket_handler,
           bool has_priority);
    void handle_completion(unsigned tag, int result, uint32_t flags) override;

    DatagramInput* input;
    FileDescriptor descriptor;
    DatagramHandler* handler;  // Null once the socket is removed.
    bool is_prioritized;
    bool is_input_expected = true;
    bool is_polled = false;
    uint8_t idle_sweep_count = 0;
  };

  explicit DatagramInput(Ring& ring);
  ~DatagramInput();

  // Must precede add_socket for a socket with that priority. Has no effect the second time.
  Result<void> allocate_buffers(bool is_prioritized);
  void add_socket(Socket& socket);
  // The caller cancels the socket's poll.
  void remove_socket(Socket& socket);

  // Returns whether the batch has datagrams.
  bool receive_datagrams(Timestamp time);
  // Lets the ring wake the loop for any datagram.
  void poll_sockets();
  // Returns whether there were any.
  bool dispatch_datagrams(Timestamp time);
  // Whether the last dispatched batch may have left datagrams in a socket.
  [[nodiscard]] bool has_backlog() const { return has_backlog_; }

 private:
  class Batch;

  // Returns whether the socket had a datagram.
  bool read_socket(Socket& socket);
  void poll_socket(Socket& socket);

  Ring& ring_;
  std::vector<Socket*> unpolled_sockets_;
  // By is_prioritized. With shared buffers, a backlog of requests would delay prioritized datagrams
  // by many batches (journal/takeover-overload.md).
  std::array<std::unique_ptr<Batch>, 2> batches_;
  bool has_datagrams_ = false;
  bool has_backlog_ = false;
  Timestamp next_sweep_time_{};
};

}  // namespace symblock
