// The product's Reactor, and the calls that the owner of its thread makes. Needs Linux 6.1.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <vector>

#include "io/file.hpp"
#include "io/reactor.hpp"

namespace symblock {

// The defaults suit a shard. They take about 70 KiB of rings, which some kernels count as locked
// memory, and up to 37 MiB for receive buffers.
struct UringOptions {
  // A power of two, at most 16384, which also limits a batch.
  uint32_t receive_buffer_count = 1024;
  uint32_t receive_buffer_size = 32 * 1024;
  // While events keep arriving within this time, the thread polls instead of sleeping. It stops
  // polling when other threads compete for its core. 0 polls only after expect_input.
  Duration max_poll_time = std::chrono::milliseconds(1);
  // SO_SNDBUF and SO_RCVBUF. 0 keeps the kernel's automatic sizing.
  int socket_buffer_size = 0;
};

// For a control loop or a command, which handle few messages and should not occupy a core.
inline constexpr UringOptions kControlReactorOptions{.receive_buffer_count = 64,
                                                     .max_poll_time = Duration::zero()};

// Any thread may create a reactor and set up its objects. The first call of run or run_once binds
// it to the calling thread. Its objects are destroyed before it; once it has stopped, another
// thread may do that, except for a File with operations in flight.
//
// Timestamps are those of std::chrono::steady_clock. Outside a batch, get_time reads that clock.
// A Unix socket is created with mode 0600, replaces a stale one, and is removed with its listener.
class UringReactor : public Reactor {
 public:
  struct AcceptTarget {
    UringReactor* reactor = nullptr;
    AcceptCallback callback;
  };

  static Result<std::unique_ptr<UringReactor>> create(const UringOptions& options = {});

  // Handles events until stop is called.
  virtual void run_until_stopped() = 0;
  // Ends run_until_stopped after the tasks posted so far, even if it has not started. Thread-safe.
  virtual void stop() = 0;
  // Runs the batch hooks and sends pending output, waits up to `timeout` for events, handles one
  // batch, and sends its output. May return early. Not to be called from a callback.
  virtual void run_once(Duration timeout) = 0;

  // Returns the CPU time of the reactor's thread without idle polling, up to 10 ms late.
  // Thread-safe.
  [[nodiscard]] virtual Duration get_busy_time() const = 0;

  // As listen, but passes the connections to `targets` in turn. Each callback is posted to its own
  // reactor, so a target must outlive the listener and the tasks posted until its destruction.
  virtual Result<std::unique_ptr<Registration>> listen_round_robin(
      const Endpoint& endpoint, std::vector<AcceptTarget> targets) = 0;
  // The same, but all connections from one IP address go to one target.
  virtual Result<std::unique_ptr<Registration>> listen_by_address(
      const Endpoint& endpoint, std::vector<AcceptTarget> targets) = 0;

  // Runs `task` if `descriptor` is readable or closed, and after each later arrival, whether or not
  // anything was read. It may also run without a cause. Destroy the result before `descriptor`.
  [[nodiscard]] virtual std::unique_ptr<Registration> watch_descriptor(int descriptor,
                                                                       Task task) = 0;

  // Opens `path` for direct I/O. A missing file is created with mode 0600, and an empty one is
  // extended to `size`, sparsely and durably. Any other file keeps its size. The file is
  // locked until its last operation has ended, even if the process dies; fails with EWOULDBLOCK if
  // it is locked already.
  virtual Result<std::unique_ptr<File>> open_file(const std::filesystem::path& path,
                                                  uint64_t size) = 0;
};

}  // namespace symblock
