// Datagram sockets. One consists of as many kernel sockets as its buffer size requires.
#include <netinet/udp.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <utility>
#include <vector>

#include "io/sockets.hpp"
#include "io/uring_loop.hpp"

namespace symblock {
namespace {

constexpr size_t kMaxSocketCount = 32;
// A fixed port has one more socket, for prioritized datagrams, per this many.
constexpr size_t kPrioritySocketRatio = 4;

// What a multishot recvmsg puts before the payload.
struct ReceivePrefix {
  io_uring_recvmsg_out sizes{};
  IpSocketAddress name{};
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(int))> control{};  // Only UDP_GRO.
};

constexpr msghdr kReceiveLayout{
    .msg_namelen = offsetof(ReceivePrefix, control) - offsetof(ReceivePrefix, name),
    .msg_controllen = sizeof(ReceivePrefix::control)};

class SocketGroup final : public UringSocket {
 public:
  // The sockets after the first `normal_count` are for prioritized datagrams.
  SocketGroup(UringLoop& loop, std::vector<FileDescriptor> sockets, size_t normal_count,
              DatagramHandler& handler)
      : loop_(loop), handler_(&handler), send_descriptor_(sockets.front().get()) {
    receivers_.reserve(sockets.size());
    for (FileDescriptor& socket : sockets) {
      receivers_.emplace_back(
          *this, std::move(socket),
          receivers_.size() < normal_count ? kDatagramReceiveTag : kPriorityReceiveTag);
    }
    loop_.schedule_socket(*this);
  }

  [[nodiscard]] UringLoop& get_loop() const { return loop_; }
  void shut_down() { handler_ = nullptr; }
  std::byte* append_datagram(const DatagramAddress& destination, size_t size) {
    return loop_.get_datagram_output().append_datagram(send_descriptor_, destination, size);
  }
  void request_output() {
    is_output_requested_ = true;
    loop_.schedule_socket(*this);
  }

  void prioritize_datagrams(uint32_t normal_count, uint32_t offset, uint8_t min_value) const {
    steer_datagrams(send_descriptor_, normal_count, receivers_.size() - normal_count, offset,
                    min_value);
  }

  void produce_output() override {
    if (std::exchange(is_output_requested_, false) && handler_ != nullptr) {
      handler_->produce_output();
    }
  }

  void add_operations() override {
    if (handler_ != nullptr && receiving_count_ == receivers_.size()) return;
    for (Receiver& receiver : receivers_) {
      if (handler_ != nullptr) {
        start_receiving(receiver);
      } else if (receiver.is_receiving) {
        loop_.get_ring().cancel_operation(receiver, receiver.receive_tag);
      }
    }
  }

  [[nodiscard]] bool has_operations() const override { return receiving_count_ != 0; }

 private:
  struct Receiver final : CompletionTarget {
    Receiver(SocketGroup& owner, FileDescriptor descriptor, unsigned tag)
        : group(&owner), socket(std::move(descriptor)), receive_tag(tag) {}
    void handle_completion(unsigned /*tag*/, int result, uint32_t flags) override {
      group->complete_receive(*this, result, flags);
    }
    void prefetch_datagram(ByteSpan buffer, PrefetchStage stage) override {
      if (group->handler_ == nullptr || buffer.size() <= sizeof(ReceivePrefix)) return;
      group->handler_->prefetch_datagram(buffer.subspan(sizeof(ReceivePrefix)), stage);
    }

    SocketGroup* group;
    FileDescriptor socket;
    unsigned receive_tag;
    bool is_receiving = false;
  };

  void start_receiving(Receiver& receiver) {
    if (std::exchange(receiver.is_receiving, true)) return;
    ++receiving_count_;
    loop_.get_ring().add_datagram_receive(receiver, receiver.receive_tag, receiver.socket.get(),
                                          kReceiveLayout);
  }

  void complete_receive(Receiver& receiver, int result, uint32_t flags) {
    if ((flags & IORING_CQE_F_MORE) == 0) {
      receiver.is_receiving = false;
      --receiving_count_;
      loop_.schedule_socket(*this);
    }
    // At once, which keeps the order that the ReceiveScheduler chose.
    if (result == -ENOBUFS && handler_ != nullptr) start_receiving(receiver);
    if ((flags & IORING_CQE_F_BUFFER) == 0) return;
    ReceiveBuffers& buffers = loop_.get_ring().get_datagram_buffers(receiver.receive_tag);
    const uint16_t buffer_id = flags >> IORING_CQE_BUFFER_SHIFT;
    if (std::cmp_greater(result, sizeof(ReceivePrefix))) {
      const ByteSpan bytes = buffers.get_bytes(buffer_id, result);
      ReceivePrefix prefix;
      std::memcpy(&prefix, bytes.data(), sizeof prefix);
      deliver_datagrams(prefix, bytes.subspan(sizeof prefix));
    }
    buffers.release_buffer(buffer_id);
  }

  // The kernel may have joined several datagrams of one sender (UDP GRO).
  void deliver_datagrams(const ReceivePrefix& prefix, ByteSpan bytes) {
    loop_.record_input();
    const DatagramAddress source = decode_address(prefix.name);
    const size_t segment_size = prefix.sizes.controllen == 0
                                    ? bytes.size()
                                    : load_value<int>(prefix.control.data() + CMSG_LEN(0));
    while (!bytes.empty() && handler_ != nullptr) {
      const size_t size = std::min(segment_size, bytes.size());
      handler_->handle_datagram(source, bytes.first(size));
      bytes = bytes.subspan(size);
    }
  }

  UringLoop& loop_;
  DatagramHandler* handler_;  // Null once the socket is retired.
  int send_descriptor_;
  bool is_output_requested_ = false;
  size_t receiving_count_ = 0;
  std::vector<Receiver> receivers_;
};

class UringDatagramSocket final : public DatagramSocket {
 public:
  UringDatagramSocket(std::unique_ptr<SocketGroup> group, size_t buffer_size, size_t normal_count)
      : group_(std::move(group)), buffer_size_(buffer_size), normal_count_(normal_count) {}
  ~UringDatagramSocket() override {
    group_->shut_down();
    UringLoop& loop = group_->get_loop();
    loop.retire_socket(std::move(group_));
  }

  std::byte* append_datagram(const DatagramAddress& destination, size_t size) override {
    return group_->append_datagram(destination, size);
  }
  void request_output() override { group_->request_output(); }
  void prioritize_datagrams(uint32_t offset, uint8_t min_value) override {
    group_->prioritize_datagrams(normal_count_, offset, min_value);
  }
  [[nodiscard]] size_t get_buffer_size() const override { return buffer_size_; }
  [[nodiscard]] bool has_backlog() const override {
    return group_->get_loop().get_ring().has_unread_datagrams();
  }

 private:
  std::unique_ptr<SocketGroup> group_;
  size_t buffer_size_;
  size_t normal_count_;  // The kernel sockets that buffer_size_ includes.
};

}  // namespace

Result<DatagramAddress> UringLoop::make_datagram_address(const Endpoint& endpoint) {
  return make_socket_address(endpoint).map([](const SocketAddress& address) {
    IpSocketAddress name{};
    std::memcpy(&name, &address.storage, sizeof name);
    return decode_address(name);
  });
}

Result<std::unique_ptr<DatagramSocket>> UringLoop::open_datagram_socket(
    const DatagramAddress& address, size_t buffer_size, DatagramHandler& handler) {
  Result<void> result = ring_->create_datagram_buffers(kDatagramReceiveTag);
  if (result && address.port != 0) result = ring_->create_datagram_buffers(kPriorityReceiveTag);
  if (!result) return tl::unexpected(result.error());
  const int limit = options_.socket_buffer_size;
  // The kernel doubles the requested size.
  const int requested_size = limit != 0 ? limit : static_cast<int>(buffer_size / 2);
  std::vector<FileDescriptor> sockets;
  size_t total_size = 0;
  size_t normal_count = 1;
  for (size_t socket_count = 1; sockets.size() < socket_count;) {
    auto socket = create_datagram_socket(address, requested_size);
    if (!socket) return tl::unexpected(socket.error());
    const size_t size = get_receive_buffer_size(*socket);
    if (address.port != 0) {
      normal_count = std::clamp<size_t>((buffer_size + size - 1) / size, 1, kMaxSocketCount);
      socket_count = normal_count + std::max<size_t>(normal_count / kPrioritySocketRatio, 1);
    }
    total_size = normal_count * size;
    sockets.push_back(std::move(*socket));
  }
  return std::make_unique<UringDatagramSocket>(
      std::make_unique<SocketGroup>(*this, std::move(sockets), normal_count, handler), total_size,
      normal_count);
}

}  // namespace symblock
