#pragma once

#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <atomic>
#include <climits>
#include <thread>
#include <vector>

#include "io/sockets.hpp"

namespace symblock {

// A TCP proxy that makes a server slow.
class DelayingProxy {
 public:
  DelayingProxy(const Endpoint& endpoint, const Endpoint& server)
      : listener_(create_listening_socket(endpoint, 0).value()),
        server_address_(make_socket_address(server).value()),
        thread_([this](const std::stop_token& stop_token) { accept_connections(stop_token); }) {}

  std::atomic<Duration> connect_delay{};  // Before a connection's first byte.
  std::atomic<Duration> request_delay{};  // Before each piece that the client sends.
  // A piece of at least this size waits until the size is raised.
  std::atomic<ssize_t> min_held_size{SSIZE_MAX};
  std::atomic<bool> has_held_piece{false};
  std::atomic<size_t> connection_count{0};

 private:
  static constexpr int kPollTimeoutMs = 20;

  void accept_connections(const std::stop_token& stop_token) {
    std::vector<std::jthread> relays;
    while (!stop_token.stop_requested()) {
      pollfd event{.fd = listener_.get(), .events = POLLIN};
      if (poll(&event, 1, kPollTimeoutMs) != 1) continue;
      FileDescriptor client(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
      ++connection_count;
      relays.emplace_back(
          [this, &stop_token, client = std::move(client)] { relay_bytes(client, stop_token); });
    }
  }

  void relay_bytes(const FileDescriptor& client, const std::stop_token& stop_token) {
    std::this_thread::sleep_for(connect_delay.load());
    const FileDescriptor server = create_socket(server_address_, 0).value();
    bool is_open = connect(server.get(), server_address_.get(), server_address_.size) == 0;
    std::array<pollfd, 2> events{
        {{.fd = client.get(), .events = POLLIN}, {.fd = server.get(), .events = POLLIN}}};
    std::array<char, 16384> buffer{};
    while (is_open && !stop_token.stop_requested()) {
      if (poll(events.data(), events.size(), kPollTimeoutMs) <= 0) continue;
      const size_t index = events[0].revents != 0 ? 0 : 1;
      if (index == 0) std::this_thread::sleep_for(request_delay.load());
      const ssize_t size = read(events[index].fd, buffer.data(), buffer.size());
      while (size >= min_held_size && !stop_token.stop_requested()) {
        has_held_piece = true;
        std::this_thread::sleep_for(std::chrono::milliseconds(kPollTimeoutMs));
      }
      is_open = size > 0 && send(events[1 - index].fd, buffer.data(), size, MSG_NOSIGNAL) == size;
    }
    shutdown(client.get(), SHUT_RDWR);
  }

  FileDescriptor listener_;
  SocketAddress server_address_;
  std::jthread thread_;
};

}  // namespace symblock
