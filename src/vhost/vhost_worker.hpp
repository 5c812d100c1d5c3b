// One thread's share of the vhost-user-blk server.
#pragma once

#include <list>
#include <set>

#include "vhost/vhost_connection.hpp"

namespace symblock::vhost {

// It belongs to the reactor's thread. Destroy it after `cluster`, whose client refers to its
// requests, and in the same task.
class VhostWorker {
 public:
  VhostWorker(Reactor& reactor, DescriptorWatcher watcher, ClusterAccess& cluster,
              RequestMetrics& metrics);

  // All connections to one volume must go to one worker. It then sees the end of a guest's old
  // connection before the new one can use the same queues.
  void accept(FileDescriptor socket, SocketTarget target);

 private:
  using ConnectionList =
      boost::intrusive::list<VhostConnection, boost::intrusive::constant_time_size<false>>;

  void schedule_connection(VhostConnection& connection);
  void resume_connections();
  void handle_tick();

  RequestPool pool_;
  const WorkerContext context_;
  std::list<VhostConnection> connections_;
  ConnectionList due_connections_;
  bool is_wakeup_posted_ = false;
  std::set<std::string> problems_;  // Since the last tick.
  const std::shared_ptr<void> lifetime_ = std::make_shared<char>();
  std::unique_ptr<Registration> batch_hook_;
  std::unique_ptr<Registration> timer_;
};

}  // namespace symblock::vhost
