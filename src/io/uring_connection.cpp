// Stream sockets: one multishot receive, and at most one send in flight, because concurrent sends
// on a socket may interleave. A large message bypasses the ring and its buffers: it is sent from
// its source and received at its destination, by calls that do not block
// (journal/direct-transfers.md).
#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <cerrno>

#include "base/resource_shortage.hpp"
#include "io/congestion_control.hpp"
#include "io/endpoint_text.hpp"
#include "io/sockets.hpp"
#include "io/uring_loop.hpp"

namespace symblock {
namespace {

// Copying fewer bytes costs less than the system call that saves the copy.
constexpr size_t kMinDirectSize = size_t{32} * 1024;
// A socket's direct receives of a batch end at the first size. They also end when those of all
// sockets reach the second, or the third if it has low priority.
constexpr size_t kMaxDirectSocketSize = size_t{2} << 20;
constexpr size_t kMaxDirectBatchSize = size_t{32} << 20;
constexpr size_t kMaxLowPriorityBatchSize = size_t{4} << 20;
// A socket returns to multishot receives after this many inputs without a large message.
constexpr uint8_t kDirectInputCount = 32;

// An operation that has started on a kernel worker reports its cancellation as EINTR.
bool is_cancellation(int result) { return result == -ECANCELED || result == -EINTR; }

class StreamSocket final : public UringSocket, private CompletionTarget, private TurnQueue::Member {
 public:
  StreamSocket(UringLoop& loop, FileDescriptor socket)
      : loop_(loop),
        socket_(std::move(socket)),
        is_connected_(socket_.is_open()),
        output_(loop.get_chunk_pool()) {}

  void start_connecting(const Endpoint& endpoint);
  void shut_down();
  void transfer_to(UringLoop& target, Reactor::AcceptCallback callback);
  size_t measure_undelivered_input();
  [[nodiscard]] bool poll_input_end() const {
    pollfd entry{.fd = socket_.get(), .events = POLLRDHUP, .revents = 0};
    return poll(&entry, 1, 0) != 0;
  }
  void start_peer_check() { check_position_ = sent_size_ + output_.size(); }
  [[nodiscard]] PeerState poll_peer_check() const;

  std::byte* append_output(size_t size) {
    if (output_error_ != 0) output_.consume(output_.size());
    loop_.schedule_socket(*this);
    return output_.append(size);
  }
  void store_output(std::byte* destination, std::span<const ByteSpan> parts);
  [[nodiscard]] size_t get_unsent_size() const { return output_.size(); }
  void set_input_paused(bool is_paused) {
    if (std::exchange(is_input_paused_, is_paused) != is_paused) loop_.schedule_socket(*this);
  }
  void lower_priority() { has_low_priority_ = true; }
  void set_handler(StreamHandler& handler) {
    handler_ = &handler;
    loop_.schedule_socket(*this);
  }
  [[nodiscard]] Endpoint get_remote_endpoint() const {
    return connection_attempt_ ? connection_attempt_->endpoint : get_peer_endpoint(socket_);
  }
  [[nodiscard]] UringLoop& get_loop() const { return loop_; }

  void add_operations() override;
  [[nodiscard]] bool has_operations() const override {
    return is_opening_ || is_connecting_ || is_receiving_ || is_sending_ || is_polling_;
  }
  void handle_completion(unsigned tag, int result, uint32_t flags) override;

 private:
  enum OperationTag : unsigned { kConnectTag, kSendTag, kPollTag };

  struct ConnectionAttempt {
    Endpoint endpoint;
    SocketAddress address;
  };

  struct Transfer {
    UringLoop& target;
    Reactor::AcceptCallback callback;
    FileDescriptor socket;
  };

  void handle_turn() override { loop_.schedule_socket(*this); }
  void open_socket();
  // On a broken socket, the receive runs to the end of the stream, which reports the close.
  [[nodiscard]] bool needs_input() const {
    return handler_ != nullptr && (!is_input_paused_ || is_broken_);
  }
  [[nodiscard]] bool can_send() const {
    return is_connected_ && !is_sending_ && output_error_ == 0 && !is_corked();
  }
  void start_receiving();
  void deliver_input(ByteSpan bytes);
  void receive_directly(MutableByteSpan spare_buffer);
  void complete_connect(int result);
  void fail_connect(int error);
  void complete_receive(int result, uint32_t flags);
  void record_send(int result);
  void complete_send(int result);
  void complete_poll(int result, uint32_t flags);
  void report_close(int error);
  void finish_transfer();

  UringLoop& loop_;
  StreamHandler* handler_ = nullptr;  // Null after the last callback.
  FileDescriptor socket_;
  uint64_t sent_size_ = 0;       // Of all completed sends.
  uint64_t check_position_ = 0;  // The size of all output before the last start_peer_check.
  int output_error_ = 0;
  uint8_t direct_input_count_ = 0;  // Counts down from the last large message.
  bool is_connected_;
  bool is_input_paused_ = false;
  bool has_low_priority_ = false;
  bool has_unread_input_ = false;  // The last receive filled its buffer.
  bool is_broken_ = false;         // A send has failed, or the peer has hung up in both directions.
  bool is_retired_ = false;
  bool is_opening_ = false;
  bool is_connecting_ = false;
  bool is_receiving_ = false;
  bool is_multishot_ = false;  // Of the last receive.
  bool is_sending_ = false;
  bool is_polling_ = false;
  OutputQueue output_;
  CongestionMonitor congestion_monitor_;
  std::unique_ptr<ConnectionAttempt> connection_attempt_;
  std::shared_ptr<Transfer> transfer_;
};

void StreamSocket::start_connecting(const Endpoint& endpoint) {
  connection_attempt_ = std::make_unique<ConnectionAttempt>(ConnectionAttempt{endpoint});
  is_opening_ = true;
  loop_.post([this] { open_socket(); });  // A failure must not be reported inside this call.
}

void StreamSocket::open_socket() {
  is_opening_ = false;
  if (is_retired_) return;
  ConnectionAttempt& attempt = *connection_attempt_;
  auto socket = make_socket_address(attempt.endpoint).and_then([&](const SocketAddress& address) {
    attempt.address = address;
    return create_socket(address, loop_.get_options().socket_buffer_size);
  });
  if (!socket) return fail_connect(socket.error().code);
  socket_ = std::move(*socket);
  loop_.schedule_socket(*this);
}

void StreamSocket::shut_down() {
  handler_ = nullptr;
  is_retired_ = true;
  leave_queue();
  // The descriptor closes once the operations have ended, but the peer is told now.
  if (socket_.is_open()) shutdown(socket_.get(), SHUT_RDWR);
}

void StreamSocket::transfer_to(UringLoop& target, Reactor::AcceptCallback callback) {
  transfer_ = std::make_shared<Transfer>(Transfer{target, std::move(callback), std::move(socket_)});
  shut_down();
  if (!is_receiving_) finish_transfer();
}

// Until its receive has ended, this loop could take input that is meant for the target.
void StreamSocket::finish_transfer() {
  UringLoop& target = transfer_->target;
  target.post([transfer = std::move(transfer_)] {
    transfer->callback(transfer->target.adopt_socket(std::move(transfer->socket)));
  });
}

// Receives are deferred to this thread's calls of io_uring_enter, so no byte moves from the socket
// to the ring between the two measurements.
size_t StreamSocket::measure_undelivered_input() {
  const size_t ring_size = loop_.get_ring().count_undispatched_bytes(*this);
  int socket_size = 0;
  if (is_connected_) SYMBLOCK_CHECK(ioctl(socket_.get(), FIONREAD, &socket_size) == 0);
  return ring_size + socket_size;
}

// A closed TCP socket answers new data with a reset, and never acknowledges it.
PeerState StreamSocket::poll_peer_check() const {
  int unacknowledged_size = 0;
  SYMBLOCK_CHECK(ioctl(socket_.get(), SIOCOUTQ, &unacknowledged_size) == 0);
  const bool is_confirmed =
      sent_size_ > check_position_ + unacknowledged_size || get_remote_endpoint().port == 0;
  pollfd entry{.fd = socket_.get(), .events = POLLRDHUP, .revents = 0};
  if (poll(&entry, 1, 0) < 0) return PeerState::kUnconfirmed;
  if ((entry.revents & (POLLHUP | POLLERR)) != 0) return PeerState::kClosed;
  if (!is_confirmed) return PeerState::kUnconfirmed;
  return entry.revents != 0 ? PeerState::kHalfClosed : PeerState::kOpen;
}

void StreamSocket::start_receiving() {
  if (!needs_input() || is_waiting() || std::exchange(is_receiving_, true)) return;
  is_multishot_ = direct_input_count_ == 0 && (!has_low_priority_ || has_unread_input_ ||
                                               !loop_.get_turn_queue().is_backlogged());
  loop_.get_ring().add_receive(*this, socket_.get(), is_multishot_);
}

void StreamSocket::deliver_input(ByteSpan bytes) {
  if (handler_ != nullptr) handler_->handle_input(bytes);
  if (direct_input_count_ != 0) --direct_input_count_;
  if (has_unread_input_ && handler_ != nullptr &&
      handler_->get_input_destination().size() >= kMinDirectSize) {
    direct_input_count_ = kDirectInputCount;
    loop_.schedule_socket(*this);
  }
}

// The calls do not block, so the kernel never refers to the handler's memory after a callback.
void StreamSocket::receive_directly(MutableByteSpan spare_buffer) {
  size_t& batch_size = loop_.get_direct_input_size();
  const size_t limit = std::min(batch_size + kMaxDirectSocketSize,
                                has_low_priority_ ? kMaxLowPriorityBatchSize : kMaxDirectBatchSize);
  while (has_unread_input_ && needs_input() && batch_size < limit) {
    MutableByteSpan buffer = handler_->get_input_destination();
    if (buffer.size() < spare_buffer.size()) buffer = spare_buffer;
    const ssize_t result = recv(socket_.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (result < 0 && errno != EAGAIN) return report_close(errno);
    has_unread_input_ = std::cmp_equal(result, buffer.size());
    if (result <= 0) return;  // The next receive finds the end of the stream again.
    batch_size += result;
    deliver_input(buffer.first(result));
  }
}

void StreamSocket::store_output(std::byte* destination, std::span<const ByteSpan> parts) {
  size_t size = 0;
  for (const ByteSpan part : parts) size += part.size();
  size_t sent_size = 0;  // Of `parts`.
  if (size >= kMinDirectSize && can_send() && output_.is_end(destination + size)) {
    const ssize_t result =
        sendmsg(socket_.get(), &output_.prepare_message(parts, size), MSG_NOSIGNAL | MSG_DONTWAIT);
    if (result >= 0 || errno != EAGAIN) record_send(result < 0 ? -errno : static_cast<int>(result));
    sent_size = size - std::min(size, output_.size());
  }
  for (const ByteSpan part : parts) {
    const size_t skipped_size = std::min(sent_size, part.size());
    sent_size -= skipped_size;
    destination = store_bytes(destination + skipped_size, part.subspan(skipped_size));
  }
}

void StreamSocket::add_operations() {
  if (handler_ != nullptr) handler_->finish_output();
  Ring& ring = loop_.get_ring();
  const bool needs_poll = handler_ != nullptr && !needs_input();
  if (is_receiving_ &&
      (!needs_input() || is_waiting() || (is_multishot_ && direct_input_count_ != 0))) {
    ring.cancel_operation(*this, kReceiveTag);
  }
  if (is_polling_ && !needs_poll) ring.cancel_operation(*this, kPollTag);
  if (is_retired_) {
    if (is_connecting_) ring.cancel_operation(*this, kConnectTag);
    if (is_sending_) ring.cancel_operation(*this, kSendTag);
    return;
  }
  if (!is_connected_) {
    if (!socket_.is_open() || std::exchange(is_connecting_, true)) return;
    const SocketAddress& address = connection_attempt_->address;
    io_uring_prep_connect(ring.add_operation(this, kConnectTag), socket_.get(), address.get(),
                          address.size);
    return;
  }
  start_receiving();
  if (needs_poll && !std::exchange(is_polling_, true)) {
    // Multishot, because io_uring also reports a half-close, which must not end the poll.
    io_uring_prep_poll_multishot(ring.add_operation(this, kPollTag), socket_.get(), POLLHUP);
  }
  if (output_.empty() || !can_send()) return;
  is_sending_ = true;
  io_uring_sqe* entry = ring.add_operation(this, kSendTag);
  if (const ByteSpan bytes = output_.get_first_bytes(); bytes.size() == output_.size()) {
    io_uring_prep_send(entry, socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  } else {
    io_uring_prep_sendmsg(entry, socket_.get(), &output_.prepare_message(), MSG_NOSIGNAL);
  }
}

void StreamSocket::handle_completion(unsigned tag, int result, uint32_t flags) {
  if (tag == kReceiveTag) return complete_receive(result, flags);
  if (tag == kSendTag) return complete_send(result);
  if (tag == kPollTag) return complete_poll(result, flags);
  complete_connect(result);
}

void StreamSocket::complete_connect(int result) {
  is_connecting_ = false;
  if (result < 0) return fail_connect(-result);
  is_connected_ = true;
  loop_.schedule_socket(*this);
}

void StreamSocket::fail_connect(int error) {
  socket_ = FileDescriptor();
  report_resource_shortage(error,
                           "connect to " + format_endpoint_text(connection_attempt_->endpoint));
  report_close(error);
}

void StreamSocket::complete_receive(int result, uint32_t flags) {
  if ((flags & IORING_CQE_F_MORE) == 0) {
    is_receiving_ = false;
    loop_.schedule_socket(*this);
    if (transfer_) finish_transfer();
  }
  Ring& ring = loop_.get_ring();
  if (result > 0) {
    loop_.record_input();
    has_unread_input_ = static_cast<uint32_t>(result) == loop_.get_options().receive_buffer_size;
    if (has_low_priority_ && handler_ != nullptr) {
      loop_.get_turn_queue().record_input(*this, result, has_unread_input_, loop_.get_time());
      if (is_waiting()) loop_.schedule_socket(*this);
    }
    const MutableByteSpan bytes = ring.get_received_bytes(flags, result);
    deliver_input(bytes);
    if (direct_input_count_ != 0 && !is_receiving_) receive_directly(bytes);
  } else if (result == -ENOBUFS) {
    start_receiving();  // At once, which keeps the order that the ReceiveScheduler chose.
  } else if (!is_cancellation(result) && (result < 0 || needs_input())) {
    // A paused connection finds the end of the stream again with its next receive.
    const int end_error = is_broken_ && !output_.empty() ? EPIPE : output_error_;
    report_close(result < 0 ? -result : end_error);
  }
  if ((flags & IORING_CQE_F_BUFFER) != 0) ring.release_receive_buffer(flags);
}

void StreamSocket::record_send(int result) {
  if (result >= 0) {
    output_.consume(result);
    sent_size_ += result;
    congestion_monitor_.record_send(socket_, result, loop_.get_time());
  } else if (!is_cancellation(result)) {
    output_error_ = -result;
    is_broken_ = true;
    if (handler_ != nullptr) handler_->finish_output();
    output_.consume(output_.size());
    shutdown(socket_.get(), SHUT_RDWR);
  }
}

void StreamSocket::complete_send(int result) {
  is_sending_ = false;
  record_send(result);
  if (!output_.empty() || output_error_ != 0) {
    loop_.schedule_socket(*this);
  } else if (handler_ != nullptr) {
    handler_->handle_drain();
  }
}

void StreamSocket::complete_poll(int result, uint32_t flags) {
  is_polling_ = (flags & IORING_CQE_F_MORE) != 0;
  is_broken_ |= result > 0 && (result & (POLLHUP | POLLERR)) != 0;
  loop_.schedule_socket(*this);
}

void StreamSocket::report_close(int error) {
  if (StreamHandler* handler = std::exchange(handler_, nullptr)) handler->handle_close(error);
}

class UringConnection final : public Connection {
 public:
  explicit UringConnection(std::unique_ptr<StreamSocket> socket) : socket_(std::move(socket)) {}
  ~UringConnection() override {
    socket_->shut_down();
    UringLoop& loop = socket_->get_loop();
    loop.retire_socket(std::move(socket_));
  }

  std::byte* append_output(size_t size) override { return socket_->append_output(size); }
  void store_output(std::byte* destination, std::span<const ByteSpan> parts) override {
    socket_->store_output(destination, parts);
  }
  [[nodiscard]] size_t get_unsent_size() const override { return socket_->get_unsent_size(); }
  size_t measure_undelivered_input() override { return socket_->measure_undelivered_input(); }
  bool poll_input_end() override { return socket_->poll_input_end(); }
  void start_peer_check() override { socket_->start_peer_check(); }
  PeerState poll_peer_check() override { return socket_->poll_peer_check(); }
  void set_input_paused(bool is_paused) override { socket_->set_input_paused(is_paused); }
  void lower_priority() override { socket_->lower_priority(); }
  void set_handler(StreamHandler& handler) override { socket_->set_handler(handler); }
  void transfer_to(Reactor& target, AcceptCallback callback) override {
    socket_->transfer_to(dynamic_cast<UringLoop&>(target), std::move(callback));
  }
  [[nodiscard]] Endpoint get_remote_endpoint() const override {
    return socket_->get_remote_endpoint();
  }

 private:
  std::unique_ptr<StreamSocket> socket_;
};

}  // namespace

std::unique_ptr<Connection> UringLoop::connect(const Endpoint& endpoint, StreamHandler& handler) {
  auto socket = std::make_unique<StreamSocket>(*this, FileDescriptor());
  socket->set_handler(handler);
  socket->start_connecting(endpoint);
  return std::make_unique<UringConnection>(std::move(socket));
}

std::unique_ptr<Connection> UringLoop::adopt_socket(FileDescriptor socket) {
  return std::make_unique<UringConnection>(
      std::make_unique<StreamSocket>(*this, std::move(socket)));
}

}  // namespace symblock
