// The implementation of UringReactor, and its services to connections, listeners and files.
#pragma once

#include <atomic>
#include <memory>
#include <random>
#include <vector>

#include "base/file_descriptor.hpp"
#include "io/datagram_input.hpp"
#include "io/datagram_output.hpp"
#include "io/output_queue.hpp"
#include "io/polling_policy.hpp"
#include "io/ring.hpp"
#include "io/task_queues.hpp"
#include "io/turn_queue.hpp"
#include "io/uring_reactor.hpp"

namespace symblock {

// The part of a connection or listener that the kernel refers to. Its owner's handle passes it to
// UringLoop::retire_socket, so it outlives both its operations and a callback that destroys the
// handle.
class UringSocket {
 public:
  virtual ~UringSocket() = default;
  // Precedes add_operations of all sockets, and may append output to any of them.
  virtual void produce_output() {}
  // Adds the operations that the socket's state calls for. Runs no callback.
  virtual void add_operations() = 0;
  [[nodiscard]] virtual bool has_operations() const = 0;

 private:
  friend class UringLoop;

  bool is_scheduled_ = false;
};

class UringLoop final : public UringReactor, private CompletionTarget {
 public:
  UringLoop(const UringOptions& options, std::unique_ptr<Ring> ring, FileDescriptor event);
  ~UringLoop() override;

  [[nodiscard]] Timestamp get_time() const override;
  [[nodiscard]] uint64_t get_wall_time() const override;
  [[nodiscard]] Duration get_input_delay() const override { return turn_queue_.get_delay(); }
  void expect_input() override { polling_policy_.expect_input(get_time()); }
  uint64_t generate_random() override { return random_(); }
  [[nodiscard]] std::unique_ptr<Registration> add_timer(Duration interval, Task task) override;
  [[nodiscard]] std::unique_ptr<Registration> add_batch_hook(Task task) override;
  [[nodiscard]] std::unique_ptr<Alarm> create_alarm(Task task) override;
  void post(Task task) override;
  void run_until_stopped() override;
  void stop() override;
  void run_once(Duration timeout) override;
  [[nodiscard]] Duration get_busy_time() const override { return busy_time_; }

  // uring_connection.cpp
  std::unique_ptr<Connection> connect(const Endpoint& endpoint, StreamHandler& handler) override;
  std::unique_ptr<Connection> adopt_socket(FileDescriptor socket);

  // uring_listener.cpp
  Result<std::unique_ptr<Registration>> listen(const Endpoint& endpoint,
                                               AcceptCallback callback) override;
  Result<std::unique_ptr<Registration>> listen_by_address(
      const Endpoint& endpoint, std::vector<AcceptTarget> targets) override;
  Result<std::unique_ptr<Registration>> listen_round_robin(
      const Endpoint& endpoint, std::vector<AcceptTarget> targets) override;

  // uring_datagram_socket.cpp
  Result<DatagramAddress> make_datagram_address(const Endpoint& endpoint) override;
  Result<std::unique_ptr<DatagramSocket>> open_datagram_socket(const DatagramAddress& address,
                                                               size_t buffer_size,
                                                               DatagramHandler& handler) override;

  // uring_watch.cpp
  [[nodiscard]] std::unique_ptr<Registration> watch_descriptor(int descriptor, Task task) override;

  // uring_file.cpp
  Result<std::unique_ptr<File>> open_file(const std::filesystem::path& path,
                                          uint64_t size) override;

  [[nodiscard]] Ring& get_ring() const { return *ring_; }
  [[nodiscard]] const UringOptions& get_options() const { return options_; }
  [[nodiscard]] DatagramInput& get_datagram_input() { return datagram_input_; }
  [[nodiscard]] DatagramOutput& get_datagram_output() { return datagram_output_; }
  [[nodiscard]] ChunkPool& get_chunk_pool() { return chunk_pool_; }
  [[nodiscard]] TurnQueue& get_turn_queue() { return turn_queue_; }
  // The bytes that sockets have received without the ring in this batch.
  [[nodiscard]] size_t& get_direct_input_size() { return direct_input_size_; }
  // Marks the batch as one with input, which polling would have received sooner.
  void record_input() { has_input_ = true; }

  // Calls add_operations at the end of the batch.
  void schedule_socket(UringSocket& socket) {
    if (!std::exchange(socket.is_scheduled_, true)) scheduled_sockets_.push_back(&socket);
  }
  void retire_socket(std::unique_ptr<UringSocket> socket);

 private:
  class RunningScope;

  void handle_completion(unsigned tag, int result, uint32_t flags) override;
  [[nodiscard]] bool has_pending_work() const;
  void wait_for_events(Duration timeout);
  // Returns whether it found events, and advances `time` to when it stopped.
  bool poll_for_events(Timestamp& time, Timestamp deadline);
  void handle_batch();
  void finish_batch();
  void publish_busy_time();

  UringOptions options_;
  PostedTasks posted_tasks_;
  TimerQueue timers_;
  DatagramOutput datagram_output_;
  ChunkPool chunk_pool_;
  TurnQueue turn_queue_;
  std::vector<UringSocket*> scheduled_sockets_;
  std::vector<std::unique_ptr<UringSocket>> retired_sockets_;
  std::unique_ptr<Ring> ring_;  // Destroyed before the sockets' buffers.
  DatagramInput datagram_input_{*ring_};
  HookList hooks_;
  std::mt19937_64 random_;

  Timestamp batch_time_{};
  size_t direct_input_size_ = 0;
  bool is_running_ = false;
  bool is_stopped_ = false;
  bool has_input_ = false;
  bool is_event_polled_ = false;
  PollingPolicy polling_policy_;

  Duration idle_poll_time_{};
  Timestamp next_publication_time_{};
  std::atomic<Duration> busy_time_{};
};

}  // namespace symblock
