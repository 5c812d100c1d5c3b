#include "io/datagram_input.hpp"

#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "io/buffer_mapping.hpp"
#include "io/sockets.hpp"

namespace symblock {
namespace {

// Limits a batch to about 2 ms of requests, so that a backlog does not delay mirroring or timers.
constexpr uint32_t kMaxDatagramCount = 128;
constexpr uint32_t kMaxPrioritizedCount = 2 * kMaxDatagramCount;
constexpr uint32_t kDatagramBufferSize = 64 * 1024;  // UDP GRO joins datagrams up to this size.
// A host gets only replies. Those that it left in its sockets would time out, and be sent again.
constexpr uint32_t kMaxHostRoundCount = 16;
// A sweep also reads the sockets that expect no input, and polls those that stay empty.
constexpr Duration kSweepInterval = std::chrono::milliseconds(2);
constexpr uint8_t kMaxIdleSweepCount = 8;
// Beyond this count, an empty socket is polled at once, which bounds the empty reads per batch.
constexpr size_t kMaxUnpolledCount = 64;

}  // namespace

class DatagramInput::Batch {
 public:
  Batch(BufferMapping mapping, uint32_t capacity)
      : mapping_(std::move(mapping)), entries_(capacity), messages_(capacity) {
    for (uint32_t index = 0; index < capacity; ++index) {
      entries_[index].bytes = {mapping_.get_buffer(index), kDatagramBufferSize};
      reset_message(index);
    }
  }

  [[nodiscard]] bool is_full() const { return count_ == entries_.size(); }

  bool read_socket(Socket& socket) {
    // glibc's wrapper is a cancellation point, which takes two atomic operations.
    const long count = syscall(SYS_recvmmsg, socket.descriptor.get(), &messages_[count_],
                               entries_.size() - count_, MSG_DONTWAIT, nullptr);
    for (long index = 0; index < count; ++index) entries_[count_++].socket = &socket;
    return count > 0;
  }

  void prefetch_datagrams() const {
    for (const PrefetchStage stage : {PrefetchStage::kEntries, PrefetchStage::kObjects}) {
      for (uint32_t index = 0; index < count_; ++index) {
        DatagramHandler* handler = entries_[index].socket->handler;
        if (handler != nullptr) handler->prefetch_datagram(get_bytes(index), stage);
      }
    }
  }

  void dispatch_datagrams() {
    for (uint32_t index = 0; index < count_; ++index) {
      const Entry& entry = entries_[index];
      const DatagramAddress source = decode_address(entry.name);
      ByteSpan bytes = get_bytes(index);
      // The kernel may have joined several datagrams of one sender (UDP GRO).
      const size_t segment_size = messages_[index].msg_hdr.msg_controllen == 0
                                      ? bytes.size()
                                      : load_value<int>(entry.control.data() + CMSG_LEN(0));
      while (!bytes.empty() && entry.socket->handler != nullptr) {
        const size_t size = std::min(segment_size, bytes.size());
        entry.socket->handler->handle_datagram(source, bytes.first(size));
        bytes = bytes.subspan(size);
      }
      reset_message(index);
    }
    count_ = 0;
  }

 private:
  struct Entry {
    Socket* socket = nullptr;
    iovec bytes{};
    IpSocketAddress name{};
    alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(int))> control{};  // Only UDP_GRO.
  };

  [[nodiscard]] ByteSpan get_bytes(uint32_t index) const {
    return {mapping_.get_buffer(index), messages_[index].msg_len};
  }

  void reset_message(uint32_t index) {
    Entry& entry = entries_[index];
    messages_[index].msg_hdr = {.msg_name = &entry.name,
                                .msg_namelen = sizeof entry.name,
                                .msg_iov = &entry.bytes,
                                .msg_iovlen = 1,
                                .msg_control = entry.control.data(),
                                .msg_controllen = entry.control.size()};
  }

  BufferMapping mapping_;
  std::vector<Entry> entries_;
  std::vector<mmsghdr> messages_;
  uint32_t count_ = 0;
};

DatagramInput::Socket::Socket(DatagramInput& owner, FileDescriptor socket,
                              DatagramHandler& socket_handler, bool has_priority)
    : input(&owner),
      descriptor(std::move(socket)),
      handler(&socket_handler),
      is_prioritized(has_priority) {}

void DatagramInput::Socket::handle_completion(unsigned /*tag*/, int /*result*/,
                                              uint32_t /*flags*/) {
  is_polled = false;
  if (handler == nullptr) return;
  input->add_socket(*this);
  input->read_socket(*this);
}

DatagramInput::DatagramInput(Ring& ring) : ring_(ring) {}

DatagramInput::~DatagramInput() = default;

Result<void> DatagramInput::allocate_buffers(bool is_prioritized) {
  std::unique_ptr<Batch>& batch = batches_[is_prioritized ? 1 : 0];
  if (batch) return {};
  const uint32_t capacity = is_prioritized ? kMaxPrioritizedCount : kMaxDatagramCount;
  return BufferMapping::create(/*header_size=*/0, capacity, kDatagramBufferSize)
      .map([&](BufferMapping mapping) {
        batch = std::make_unique<Batch>(std::move(mapping), capacity);
      });
}

void DatagramInput::add_socket(Socket& socket) {
  socket.idle_sweep_count = 0;
  unpolled_sockets_.push_back(&socket);
}

void DatagramInput::remove_socket(Socket& socket) {
  socket.handler = nullptr;
  std::erase(unpolled_sockets_, &socket);
}

bool DatagramInput::read_socket(Socket& socket) {
  Batch& batch = *batches_[socket.is_prioritized ? 1 : 0];
  if (batch.is_full() || !batch.read_socket(socket)) return false;
  socket.idle_sweep_count = 0;
  has_datagrams_ = true;
  return true;
}

void DatagramInput::poll_socket(Socket& socket) {
  socket.is_polled = true;
  io_uring_prep_poll_add(ring_.add_operation(&socket), socket.descriptor.get(), POLLIN);
}

bool DatagramInput::receive_datagrams(Timestamp time) {
  const bool is_sweep = time >= next_sweep_time_;
  if (is_sweep) next_sweep_time_ = time + kSweepInterval;
  size_t unpolled_count = unpolled_sockets_.size();
  Socket* filling_socket = nullptr;
  for (Socket* socket : unpolled_sockets_) {
    const Batch& batch = *batches_[socket->is_prioritized ? 1 : 0];
    if (batch.is_full() || !(socket->is_input_expected || is_sweep)) continue;
    if (read_socket(*socket)) {
      if (batch.is_full()) filling_socket = socket;
    } else if (unpolled_count > kMaxUnpolledCount ||
               (is_sweep && ++socket->idle_sweep_count == kMaxIdleSweepCount)) {
      poll_socket(*socket);
      --unpolled_count;
    }
  }
  // The sockets take turns under a backlog.
  if (filling_socket != nullptr) {
    std::ranges::rotate(unpolled_sockets_,
                        std::ranges::find(unpolled_sockets_, filling_socket) + 1);
  }
  if (unpolled_count != unpolled_sockets_.size()) {
    std::erase_if(unpolled_sockets_, [](const Socket* socket) { return socket->is_polled; });
  }
  return has_datagrams_;
}

void DatagramInput::poll_sockets() {
  for (Socket* socket : unpolled_sockets_) poll_socket(*socket);
  unpolled_sockets_.clear();
}

bool DatagramInput::dispatch_datagrams(Timestamp time) {
  has_backlog_ = false;
  if (!has_datagrams_) return false;
  const auto& [batch, prioritized_batch] = batches_;
  uint32_t round_count = prioritized_batch ? 1 : kMaxHostRoundCount;
  do {
    has_datagrams_ = false;
    has_backlog_ = batch->is_full() || (prioritized_batch && prioritized_batch->is_full());
    batch->prefetch_datagrams();
    if (prioritized_batch) prioritized_batch->dispatch_datagrams();
    batch->dispatch_datagrams();
  } while (has_backlog_ && --round_count != 0 && receive_datagrams(time));
  return true;
}

}  // namespace symblock
