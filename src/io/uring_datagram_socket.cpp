// Datagram sockets. One consists of as many kernel sockets as its buffer size requires.
#include <algorithm>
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

class SocketGroup final : public UringSocket {
 public:
  // The sockets after the first `normal_count` are for prioritized datagrams.
  SocketGroup(UringLoop& loop, std::vector<FileDescriptor> sockets, size_t normal_count,
              DatagramHandler& handler)
      : loop_(loop), handler_(&handler), send_descriptor_(sockets.front().get()) {
    sockets_.reserve(sockets.size());
    for (FileDescriptor& socket : sockets) {
      loop_.get_datagram_input().add_socket(sockets_.emplace_back(
          loop_.get_datagram_input(), std::move(socket), handler, sockets_.size() >= normal_count));
    }
  }

  [[nodiscard]] UringLoop& get_loop() const { return loop_; }
  void shut_down() {
    handler_ = nullptr;
    for (DatagramInput::Socket& socket : sockets_) loop_.get_datagram_input().remove_socket(socket);
  }
  void set_input_expected(bool is_expected) {
    for (DatagramInput::Socket& socket : sockets_) socket.is_input_expected = is_expected;
  }
  std::byte* append_datagram(const DatagramAddress& destination, size_t size) {
    return loop_.get_datagram_output().append_datagram(send_descriptor_, destination, size);
  }
  void request_output() {
    is_output_requested_ = true;
    loop_.schedule_socket(*this);
  }

  void prioritize_datagrams(uint32_t normal_count, uint32_t offset, uint8_t min_value) const {
    steer_datagrams(send_descriptor_, normal_count, sockets_.size() - normal_count, offset,
                    min_value);
  }

  void produce_output() override {
    if (std::exchange(is_output_requested_, false) && handler_ != nullptr) {
      handler_->produce_output();
    }
  }

  void add_operations() override {
    if (handler_ != nullptr) return;
    for (DatagramInput::Socket& socket : sockets_) {
      if (socket.is_polled) loop_.get_ring().cancel_operation(socket, /*tag=*/0);
    }
  }

  [[nodiscard]] bool has_operations() const override {
    return std::ranges::any_of(sockets_, &DatagramInput::Socket::is_polled);
  }

 private:
  UringLoop& loop_;
  DatagramHandler* handler_;  // Null once the socket is retired.
  int send_descriptor_;
  bool is_output_requested_ = false;
  std::vector<DatagramInput::Socket> sockets_;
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
  void set_input_expected(bool is_expected) override { group_->set_input_expected(is_expected); }
  void prioritize_datagrams(uint32_t offset, uint8_t min_value) override {
    group_->prioritize_datagrams(normal_count_, offset, min_value);
  }
  [[nodiscard]] size_t get_buffer_size() const override { return buffer_size_; }
  [[nodiscard]] bool has_backlog() const override {
    return group_->get_loop().get_datagram_input().has_backlog();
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
  Result<void> result = datagram_input_.allocate_buffers(/*is_prioritized=*/false);
  if (result && address.port != 0)
    result = datagram_input_.allocate_buffers(/*is_prioritized=*/true);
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
