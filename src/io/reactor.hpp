// The only source of I/O, time and randomness for the protocol cores. io_uring implements it in the
// product and the simulator implements it in tests.
//
// A reactor and the objects that it returns belong to one thread. No callback runs inside the call
// that registered it. Destroying a returned object cancels its callbacks, and is allowed inside
// one.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "base/types.hpp"
#include "io/datagram_socket.hpp"

namespace symblock {

// A TCP endpoint, or the Unix socket at the path `host` if `port` is 0.
struct Endpoint {
  std::string host;
  uint16_t port = 0;

  friend auto operator<=>(const Endpoint&, const Endpoint&) = default;
};

class StreamHandler {
 public:
  virtual ~StreamHandler() = default;
  // `bytes` is the next part of the stream, cut anywhere, and is valid during the call.
  virtual void handle_input(ByteSpan bytes) = 0;
  // Returns the memory to which handle_input would copy the next bytes. The connection may receive
  // them there, and then calls handle_input with a prefix of it at once.
  virtual MutableByteSpan get_input_destination() { return {}; }
  // The last callback. `error` is an errno value, such as ECONNREFUSED, or 0 at end of stream.
  virtual void handle_close(int error) = 0;
  // The last chance to change the bytes of the last append_output. Must not call the connection.
  virtual void finish_output() {}
  // All output has been passed to the kernel.
  virtual void handle_drain() {}
};

class Reactor;

// kHalfClosed means that the peer still receives, but has ended its own output.
enum class PeerState : uint8_t { kUnconfirmed, kOpen, kHalfClosed, kClosed };

// A byte stream. Destroying it closes the stream and discards unsent output.
class Connection {
 public:
  using AcceptCallback = std::function<void(std::unique_ptr<Connection>)>;

  virtual ~Connection() = default;
  // Appends `size` uninitialized bytes to the output, which is sent at the end of the batch. The
  // pointer is valid until the next append_output, or until finish_output or handle_close returns.
  virtual std::byte* append_output(size_t size) = 0;
  // Copies `parts` to `destination`. If they end the output, the connection may instead send all of
  // it now, without finish_output or handle_drain. That invalidates the pointer of append_output.
  virtual void store_output(std::byte* destination, std::span<const ByteSpan> parts) {
    for (const ByteSpan part : parts) destination = store_bytes(destination, part);
  }
  [[nodiscard]] virtual size_t get_unsent_size() const = 0;
  // Returns the number of bytes that this machine has received and not yet passed to handle_input.
  virtual size_t measure_undelivered_input() = 0;
  // Whether this machine has received the end of the input, which may follow undelivered bytes.
  virtual bool poll_input_end() = 0;
  // poll_peer_check returns a state that the peer's end had after the last start_peer_check. Over a
  // network, that is kUnconfirmed until the peer's machine has answered output from after the
  // start.
  virtual void start_peer_check() = 0;
  virtual PeerState poll_peer_check() = 0;
  // Input that was already received may still be delivered after pausing. So is the rest of the
  // input once the connection is reset or fully closed, and then handle_close.
  virtual void set_input_paused(bool is_paused) = 0;
  // While many connections with low priority are busy, they take turns, so that their backlog does
  // not delay the other connections.
  virtual void lower_priority() {}
  // An accepted connection must get its handler inside the accept callback.
  virtual void set_handler(StreamHandler& handler) = 0;
  // Moves an accepted stream to `target`, which runs `callback` and outlives this reactor. Call it
  // in handle_input, before any output, while the peer awaits a reply. Then destroy this object.
  virtual void transfer_to(Reactor& target, AcceptCallback callback) = 0;
  [[nodiscard]] virtual Endpoint get_remote_endpoint() const = 0;
};

// Keeps a listener, timer or hook active until it is destroyed.
class Registration {
 public:
  virtual ~Registration() = default;
};

// A timer that fires once per set_deadline. Setting and cancelling it make no system call.
class Alarm {
 public:
  virtual ~Alarm() = default;
  // Replaces any earlier deadline. `deadline` is after Reactor::get_time.
  virtual void set_deadline(Timestamp deadline) = 0;
  virtual void cancel() = 0;
};

class Reactor {
 public:
  using Task = std::function<void()>;
  using AcceptCallback = Connection::AcceptCallback;

  virtual ~Reactor() = default;

  // Returns the time at which the current batch of events began.
  [[nodiscard]] virtual Timestamp get_time() const = 0;
  // Returns nanoseconds since the Unix epoch. It may jump, and differs between machines.
  [[nodiscard]] virtual uint64_t get_wall_time() const = 0;
  // Returns how long connections with low priority wait for their turn at present.
  [[nodiscard]] virtual Duration get_input_delay() const { return {}; }
  // Polls for a short time instead of sleeping, because a host waits for the next event.
  virtual void expect_input() {}
  // Not for secrets.
  virtual uint64_t generate_random() = 0;

  // Output may be appended at once. A failure to connect is reported through handle_close.
  virtual std::unique_ptr<Connection> connect(const Endpoint& endpoint, StreamHandler& handler) = 0;
  virtual Result<std::unique_ptr<Registration>> listen(const Endpoint& endpoint,
                                                       AcceptCallback callback) = 0;

  // `endpoint` has a port.
  virtual Result<DatagramAddress> make_datagram_address(const Endpoint& endpoint) = 0;
  // The system's limits may reduce `buffer_size`, especially if `address` has no port.
  virtual Result<std::unique_ptr<DatagramSocket>> open_datagram_socket(
      const DatagramAddress& address, size_t buffer_size, DatagramHandler& handler) = 0;

  [[nodiscard]] virtual std::unique_ptr<Alarm> create_alarm(Task task) = 0;
  // Runs `task` every `interval`. Missed intervals are skipped.
  [[nodiscard]] virtual std::unique_ptr<Registration> add_timer(Duration interval, Task task) = 0;
  // Runs `task` after each batch of events and before the batch's output is sent.
  [[nodiscard]] virtual std::unique_ptr<Registration> add_batch_hook(Task task) = 0;
  // Runs `task` on the reactor's thread, in posting order. The only thread-safe method. The caller
  // keeps whatever `task` refers to alive until it has run or the reactor has stopped.
  virtual void post(Task task) = 0;
};

}  // namespace symblock
