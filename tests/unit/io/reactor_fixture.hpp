// Helpers for tests that run a UringReactor on the test's own thread, over loopback.
#pragma once

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <chrono>
#include <functional>
#include <memory>
#include <random>
#include <vector>

#include "base/file_descriptor.hpp"
#include "io/uring_reactor.hpp"

namespace symblock {

inline ByteVector make_random_bytes(size_t size, uint32_t seed) {
  std::minstd_rand random(seed + 1);
  ByteVector bytes(size);
  for (std::byte& value : bytes) value = static_cast<std::byte>(random() >> 8);
  return bytes;
}

class ReactorFixture : public testing::Test {
 protected:
  explicit ReactorFixture(const UringOptions& options = {.receive_buffer_count = 16})
      : reactor(UringReactor::create(options).value()) {}

  // Returns an endpoint that only this test can listen on: a bound socket keeps other tests from
  // getting the port, and refuses connections meanwhile.
  Endpoint reserve_endpoint() {
    const int descriptor = reservations_.emplace_back(socket(AF_INET, SOCK_STREAM, 0)).get();
    sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
    socklen_t size = sizeof address;
    const int enabled = 1;
    EXPECT_EQ(bind(descriptor, reinterpret_cast<sockaddr*>(&address), size), 0);
    EXPECT_EQ(setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled), 0);
    EXPECT_EQ(getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size), 0);
    return {"127.0.0.1", ntohs(address.sin_port)};
  }

  // Returns false after a timeout that only a hang reaches.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition) const {
    const Timestamp deadline = reactor->get_time() + std::chrono::seconds(60);
    while (!condition()) {
      if (reactor->get_time() > deadline) return false;
      reactor->run_once(std::chrono::milliseconds(1));
    }
    return true;
  }

  void run_for(Duration duration) const {
    const Timestamp deadline = reactor->get_time() + duration;
    EXPECT_TRUE(run_until([&] { return reactor->get_time() >= deadline; }));
  }

  std::unique_ptr<UringReactor> reactor;

 private:
  std::vector<FileDescriptor> reservations_;
};

}  // namespace symblock
