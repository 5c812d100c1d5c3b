// One front end's socket, from its first message until its last request has finished. It is a
// writer of hold and confirm, whose proof is that the socket is still open.
//
// QEMU blocks while it awaits a reply, and before version 9.1 it never reconnects after a close
// during its setup. So a connection is set up even if its volume is refused or the cluster is
// unreachable, and only its requests wait.
#pragma once

#include <boost/intrusive/list.hpp>

#include "vhost/queue_executor.hpp"
#include "vhost/volume_opener.hpp"

namespace symblock::vhost {

class VhostConnection;

// What the connections of one thread share.
struct WorkerContext {
  Reactor& reactor;
  DescriptorWatcher watch_descriptor;
  MapStore& store;
  const FrontEndOptions& options;
  ClusterAccess& cluster;
  RequestPool& pool;
  RequestMetrics& metrics;
  // Each leads to one call of resume: without sleeping, or after the next batch of events.
  std::function<void(VhostConnection&)> schedule_connection;
  std::function<void(VhostConnection&)> defer_connection;
  std::function<void(std::string text)> log_problem;
};

// It is linked while a call of resume is due.
class VhostConnection final : public boost::intrusive::list_base_hook<
                                  boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  VhostConnection(const WorkerContext& context, FileDescriptor socket, SocketTarget target);

  // Does whatever has become possible.
  void resume();
  // Call it once per FrontEndOptions::check_interval.
  void handle_tick();

  [[nodiscard]] bool is_bound_to_session() const { return opener_.is_bound_to_session(); }
  // Whether the connection can be destroyed.
  [[nodiscard]] bool is_finished() const { return !transport_ && !is_bound_to_session(); }

 private:
  // Everything that ends with the socket.
  struct Transport {
    Transport(VhostConnection& connection, FileDescriptor descriptor);
    ~Transport();

    MessageSocket socket;
    Device device;
    std::unique_ptr<Registration> socket_watch;
    std::optional<Message> message;  // Received, and not handled yet.
  };

  void schedule();
  // Each of these fails if the connection must close.
  Result<void> serve_front_end();
  Result<void> open_volume();
  Result<void> probe_front_end();
  Result<void> handle_messages();
  // Returns whether the received message must wait for the volume.
  [[nodiscard]] Result<bool> is_message_blocked() const;

  void close(const Error& error);
  void log_problem(std::string_view text) const;

  const WorkerContext& context_;
  VolumeOpener opener_;
  AttachedVolume* volume_ = nullptr;  // Set while it is open, like executor_.
  std::optional<Transport> transport_;
  std::optional<QueueExecutor> executor_;
  bool has_socket_event_ = false;
  bool is_probe_due_ = false;  // Even if the writer needs none.
  Timestamp start_time_;
  Timestamp message_time_;  // When the newest message was received.
  std::string logged_wait_;
  AttachedVolume::CloseReason close_reason_ = AttachedVolume::CloseReason::kInterrupted;
};

}  // namespace symblock::vhost
