// Passes requests between one application thread and a client that runs on a thread of its own, so
// that transfers and failovers proceed while the application does other work.
#pragma once

#include <boost/circular_buffer.hpp>

#include <condition_variable>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "base/file_descriptor.hpp"
#include "c_api/cluster_handle.hpp"
#include "client/client.hpp"
#include "symblock/symblock.h"

namespace symblock {

class RequestQueue final : private CompletionHandler {
 public:
  static constexpr uint32_t kMaxDepth = 65536;

  static Result<std::unique_ptr<RequestQueue>> open(ClusterHandle& cluster, uint32_t depth);
  RequestQueue(ClusterHandle& cluster, uint32_t depth, SessionId session_id,
               std::unique_ptr<ReactorThread> thread, FileDescriptor event);
  ~RequestQueue() override;

  // Abandons unfinished requests and closes the session. Only the destructor may follow.
  Result<void> close();

  Result<void> submit(const BlockRequest& request, void* user_data);
  // Waits for `request`, which does not count toward the depth.
  Result<void> execute(const BlockRequest& request);
  // A negative `timeout` is unlimited.
  size_t poll(std::span<symblock_completion> completions, std::chrono::milliseconds timeout);

  // The descriptor is kept up to date only after the first call, to save system calls otherwise.
  int get_descriptor();
  [[nodiscard]] const ClusterHandle& get_cluster() const { return cluster_; }

 private:
  struct Slot : BlockRequest {
    symblock_completion completion{};
  };

  // On the application's thread.
  void enqueue(Slot& slot, const BlockRequest& request);
  void stop_client();

  // On the client's thread.
  void start_requests();
  void handle_completion(BlockRequest& request, int error) override;
  void publish_completions();

  // Requires the mutex.
  void update_descriptor();

  ClusterHandle& cluster_;
  const SessionId session_id_;
  const FileDescriptor event_;
  std::vector<Slot> slots_;
  Slot blocking_slot_;
  std::vector<Slot*> unused_slots_;  // The application's.

  std::mutex mutex_;
  std::condition_variable completion_signal_;
  std::vector<Slot*> submitted_slots_;
  boost::circular_buffer<Slot*> completed_slots_;
  bool is_blocking_slot_complete_ = false;
  bool is_descriptor_used_ = false;
  bool is_descriptor_readable_ = false;

  // The client thread's.
  std::vector<Slot*> starting_slots_;
  std::vector<Slot*> unpublished_slots_;
  std::unique_ptr<Client> client_;
  std::unique_ptr<Registration> batch_hook_;
  std::unique_ptr<ReactorThread> thread_;
};

}  // namespace symblock
