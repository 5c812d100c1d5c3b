// UDP sockets of a Reactor. Datagrams may be lost, duplicated, reordered, damaged or truncated.
#pragma once

#include <array>
#include <compare>
#include <cstdint>

#include "base/bytes.hpp"
#include "base/prefetch.hpp"

namespace symblock {

// As a local address, an `ip` of zeros is every interface, and a `port` of 0 is any free one.
struct DatagramAddress {
  std::array<std::byte, 16> ip{};
  uint16_t port = 0;
  bool is_ipv6 = false;

  friend auto operator<=>(const DatagramAddress&, const DatagramAddress&) = default;
};

class DatagramHandler {
 public:
  virtual ~DatagramHandler() = default;
  // `bytes` is valid during the call.
  virtual void handle_datagram(const DatagramAddress& source, ByteSpan bytes) = 0;
  // A hint that the batch has a datagram that starts with `bytes`. It must change no state.
  virtual void prefetch_datagram(ByteSpan /*bytes*/, PrefetchStage /*stage*/) {}
  // Follows the batch hooks, once per batch with a request_output. It may only append output to
  // sockets and connections, and set alarms.
  virtual void produce_output() = 0;
};

class DatagramSocket {
 public:
  virtual ~DatagramSocket() = default;
  // Appends a datagram of `size` uninitialized bytes, which is sent at the end of the batch. The
  // pointer is valid until the next call on any of the reactor's sockets. A datagram that exceeds
  // the MTU is lost, and so may the next one to the same destination be, unless it is larger.
  virtual std::byte* append_datagram(const DatagramAddress& destination, size_t size) = 0;
  virtual void request_output() = 0;
  // While this is false, a busy reactor may receive a datagram a few milliseconds late.
  virtual void set_input_expected(bool /*is_expected*/) {}
  // Lets datagrams whose byte at `offset` is at least `min_value` bypass a backlog of the others.
  // Requires a socket with a fixed port. A datagram's first byte should identify its flow.
  virtual void prioritize_datagrams(uint32_t /*offset*/, uint8_t /*min_value*/) {}
  // Returns the bytes that can wait to be received, including the kernel's overhead.
  [[nodiscard]] virtual size_t get_buffer_size() const = 0;
  // Whether the last batch may have left datagrams in the socket.
  [[nodiscard]] virtual bool has_backlog() const = 0;
};

}  // namespace symblock
