#include "transport.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/mman.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <utility>

namespace symblock::ceiling {
namespace {

void check_ring_call(int result, const char* operation) {
  if (result < 0) errno = -result;
  check_system_call(result >= 0, operation);
}

}  // namespace

void check_system_call(bool condition, const char* operation) {
  if (condition) return;
  std::perror(operation);
  std::_Exit(1);
}

size_t Transport::add_connection(int descriptor) {
  const int enabled = 1;
  check_system_call(setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled) == 0,
                    "setsockopt");
  connections_.emplace_back().descriptor = descriptor;
  return connections_.size() - 1;
}

void Transport::start(bool is_busy_polling) {
  is_busy_polling_ = is_busy_polling;
  io_uring_params parameters{};
  parameters.flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN | IORING_SETUP_CQSIZE;
  parameters.cq_entries = 32768;
  check_ring_call(io_uring_queue_init_params(8192, &ring_, &parameters),
                  "io_uring_queue_init_params (check ulimit -l)");
  void* address = mmap(nullptr, kBufferCount * sizeof(io_uring_buf), PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  check_system_call(address != MAP_FAILED, "mmap");
  buffer_ring_ = static_cast<io_uring_buf*>(address);
  io_uring_buf_reg registration{};
  registration.ring_addr = reinterpret_cast<uint64_t>(address);
  registration.ring_entries = kBufferCount;
  check_ring_call(io_uring_register_buf_ring(&ring_, &registration, 0),
                  "io_uring_register_buf_ring");
  buffers_.resize(kBufferCount * kBufferSize);
  for (unsigned buffer_id = 0; buffer_id < kBufferCount; ++buffer_id) provide_buffer(buffer_id);
  for (size_t index = 0; index < connections_.size(); ++index) submit_receive(index);
}

void Transport::queue_message(size_t index, const Header& header, const std::byte* payload) {
  std::byte* message =
      connections_[index].queued_output.append(sizeof header + header.payload_size);
  store_bytes(store_value(message, header), {payload, header.payload_size});
  schedule_flush(index);
}

io_uring_sqe* Transport::get_submission_entry() {
  if (io_uring_sq_space_left(&ring_) == 0) io_uring_submit(&ring_);
  return io_uring_get_sqe(&ring_);
}

// Fills the entry directly: liburing 2.3's io_uring_buf_ring_add has the wrong layout in C++.
void Transport::provide_buffer(unsigned buffer_id) {
  buffer_ring_[buffer_tail_ % kBufferCount].addr =
      reinterpret_cast<uint64_t>(&buffers_[buffer_id * kBufferSize]);
  buffer_ring_[buffer_tail_ % kBufferCount].len = kBufferSize;
  buffer_ring_[buffer_tail_ % kBufferCount].bid = buffer_id;
  std::atomic_ref(buffer_ring_[0].resv).store(++buffer_tail_, std::memory_order_release);
}

void Transport::submit_receive(size_t index) {
  io_uring_sqe* entry = get_submission_entry();
  io_uring_prep_recv_multishot(entry, connections_[index].descriptor, nullptr, 0, 0);
  entry->flags |= IOSQE_BUFFER_SELECT;
  entry->buf_group = 0;
  entry->user_data = index << 1;
}

void Transport::submit_send(size_t index) {
  const Connection& connection = connections_[index];
  const ByteSpan bytes = connection.sending_output.get_bytes().subspan(connection.sent_size);
  io_uring_sqe* entry = get_submission_entry();
  io_uring_prep_send(entry, connection.descriptor, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  entry->user_data = (index << 1) | 1;
}

void Transport::submit_and_wait(Duration timeout) {
  for (const size_t index : flush_indexes_) {
    Connection& connection = connections_[index];
    connection.is_flush_scheduled = false;
    if (connection.is_sending || connection.queued_output.empty()) continue;
    connection.sending_output.clear();
    connection.sending_output.swap(connection.queued_output);
    connection.sent_size = 0;
    connection.is_sending = true;
    submit_send(index);
  }
  flush_indexes_.clear();
  if (is_busy_polling_) {
    io_uring_submit_and_get_events(&ring_);
  } else {
    __kernel_timespec time{0, timeout.count()};
    io_uring_cqe* entry = nullptr;
    io_uring_submit_and_wait_timeout(&ring_, &entry, 1, &time, nullptr);
  }
}

void Transport::schedule_flush(size_t index) {
  if (!std::exchange(connections_[index].is_flush_scheduled, true)) flush_indexes_.push_back(index);
}

void Transport::complete_send(size_t index, int result) {
  check_ring_call(result, "send");
  Connection& connection = connections_[index];
  connection.sent_size += result;
  if (connection.sent_size < connection.sending_output.size()) return submit_send(index);
  connection.is_sending = false;
  if (!connection.queued_output.empty()) schedule_flush(index);
}

}  // namespace symblock::ceiling
