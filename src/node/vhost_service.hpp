#pragma once

#include "node/thread_group.hpp"
#include "vhost/socket_directory.hpp"
#include "vhost/vhost_worker.hpp"

namespace symblock {

// The vhost-user-blk server of an agent: a worker on each of the agent's threads, and one more
// thread for the sockets. Call the functions in their order here.
class VhostService {
 public:
  VhostService(const ThreadGroup& threads, FileDescriptor directory)
      : threads_(threads), directory_(std::move(directory)), workers_(threads.size()) {}

  // Call it on each thread.
  void add_worker(size_t thread_index, ClusterAccess& cluster, RequestMetrics& metrics);
  Result<void> create_sockets(MapStore& store, const std::string& host_name);
  void remove_sockets();
  // Call it on each thread, in the task that has destroyed the worker's ClusterAccess.
  void remove_worker(size_t thread_index) { workers_[thread_index].reset(); }

 private:
  void pass_to_worker(FileDescriptor socket, vhost::SocketTarget target);

  const ThreadGroup& threads_;
  const FileDescriptor directory_;
  std::vector<std::unique_ptr<vhost::VhostWorker>> workers_;
  std::unique_ptr<ReactorThread> socket_thread_;
  std::unique_ptr<vhost::SocketDirectory> sockets_;
};

}  // namespace symblock
