// Listening sockets, each with a bounded number of accepts in flight.
#include <spdlog/spdlog.h>

#include <cerrno>
#include <system_error>

#include "base/resource_shortage.hpp"
#include "io/endpoint_text.hpp"
#include "io/sockets.hpp"
#include "io/uring_loop.hpp"

namespace symblock {
namespace {

using SocketCallback = std::function<void(FileDescriptor)>;

constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(100);
// A multishot accept would take a descriptor for the whole backlog before any is refused.
constexpr size_t kMaxAcceptCount = 16;

class ListeningSocket final : public UringSocket, private CompletionTarget {
 public:
  ListeningSocket(UringLoop& loop, Endpoint endpoint, FileDescriptor socket,
                  SocketCallback callback)
      : loop_(loop),
        endpoint_(std::move(endpoint)),
        socket_(std::move(socket)),
        callback_(std::move(callback)) {
    loop_.schedule_socket(*this);
  }

  // Frees the address at once, although the descriptor closes later.
  void shut_down() {
    is_retired_ = true;
    retry_timer_.reset();
    if (endpoint_.port == 0) unlink(endpoint_.host.c_str());
    shutdown(socket_.get(), SHUT_RDWR);
  }

  void add_operations() override {
    if (is_retired_) {
      if (accept_count_ != 0) loop_.get_ring().cancel_operation(*this, 0);
      return;
    }
    for (; !retry_timer_ && accept_count_ < kMaxAcceptCount; ++accept_count_) {
      io_uring_prep_accept(loop_.get_ring().add_operation(this), socket_.get(), nullptr, nullptr,
                           SOCK_CLOEXEC);
    }
  }

  [[nodiscard]] bool has_operations() const override { return accept_count_ != 0; }

  void handle_completion(unsigned /*tag*/, int result, uint32_t /*flags*/) override {
    FileDescriptor accepted_socket(result);
    --accept_count_;
    loop_.schedule_socket(*this);
    if (is_retired_ || result == -ECONNABORTED || result == -ECANCELED) return;
    if (result < 0) return delay_accepting(-result);
    is_failing_ = false;
    callback_(std::move(accepted_socket));
  }

 private:
  // Without free descriptors, accept fails at once. Connections wait in the backlog meanwhile.
  void delay_accepting(int error) {
    if (is_resource_shortage(error)) {
      report_resource_shortage(error, "accept connections on " + format_endpoint_text(endpoint_));
    } else if (!std::exchange(is_failing_, true)) {
      spdlog::warn("cannot accept connections on {}: {}", format_endpoint_text(endpoint_),
                   std::generic_category().message(error));
    }
    retry_timer_ = loop_.add_timer(kAcceptRetryDelay, [this] {
      loop_.schedule_socket(*this);
      retry_timer_.reset();
    });
  }

  UringLoop& loop_;
  Endpoint endpoint_;
  FileDescriptor socket_;
  SocketCallback callback_;
  std::unique_ptr<Registration> retry_timer_;
  size_t accept_count_ = 0;
  bool is_failing_ = false;
  bool is_retired_ = false;
};

class Listener final : public Registration {
 public:
  Listener(UringLoop& loop, std::unique_ptr<ListeningSocket> socket)
      : loop_(loop), socket_(std::move(socket)) {}
  ~Listener() override {
    socket_->shut_down();
    loop_.retire_socket(std::move(socket_));
  }

 private:
  UringLoop& loop_;
  std::unique_ptr<ListeningSocket> socket_;
};

Result<std::unique_ptr<Registration>> create_listener(UringLoop& loop, const Endpoint& endpoint,
                                                      SocketCallback callback) {
  auto socket = create_listening_socket(endpoint, loop.get_options().socket_buffer_size);
  if (!socket) return tl::unexpected(socket.error());
  return std::make_unique<Listener>(
      loop,
      std::make_unique<ListeningSocket>(loop, endpoint, std::move(*socket), std::move(callback)));
}

void post_socket(const UringReactor::AcceptTarget& target, FileDescriptor socket) {
  // A task must be copyable.
  const auto shared_socket = std::make_shared<FileDescriptor>(std::move(socket));
  target.reactor->post([target, shared_socket] {
    target.callback(
        static_cast<UringLoop*>(target.reactor)->adopt_socket(std::move(*shared_socket)));
  });
}

}  // namespace

Result<std::unique_ptr<Registration>> UringLoop::listen(const Endpoint& endpoint,
                                                        AcceptCallback callback) {
  return create_listener(*this, endpoint,
                         [this, callback = std::move(callback)](FileDescriptor socket) {
                           callback(adopt_socket(std::move(socket)));
                         });
}

Result<std::unique_ptr<Registration>> UringLoop::listen_round_robin(
    const Endpoint& endpoint, std::vector<AcceptTarget> targets) {
  SYMBLOCK_CHECK(!targets.empty());
  return create_listener(
      *this, endpoint,
      [targets = std::move(targets), accepted_count = size_t{0}](FileDescriptor socket) mutable {
        post_socket(targets[accepted_count++ % targets.size()], std::move(socket));
      });
}

Result<std::unique_ptr<Registration>> UringLoop::listen_by_address(
    const Endpoint& endpoint, std::vector<AcceptTarget> targets) {
  SYMBLOCK_CHECK(!targets.empty());
  return create_listener(*this, endpoint, [targets = std::move(targets)](FileDescriptor socket) {
    const size_t hash = std::hash<std::string>()(get_peer_endpoint(socket).host);
    post_socket(targets[hash % targets.size()], std::move(socket));
  });
}

}  // namespace symblock
