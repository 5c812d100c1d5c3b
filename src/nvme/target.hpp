// An NVMe/TCP target on one reactor: its connections, and the associations that they form.
//
// It serves discovery and admin commands, and refuses every I/O command. No node runs it: a host
// repeats a write on another path at once, so writes first need a fence (journal/nvme-target.md).
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>

#include "nvme/association.hpp"
#include "nvme/queue.hpp"

namespace symblock::nvme {

struct TargetOptions {
  uint64_t cluster_id = 0;
  // No other target of the cluster may use these IDs. Each association has one.
  uint16_t first_controller_id = 1;
  uint16_t controller_id_count = 256;
  // Returns nothing if the host with that NQN may not connect from that address.
  std::function<std::optional<HostView>(const std::string& host_nqn, const std::string& address)>
      find_host;
  // For a connection without a successful Connect command, or after a fatal error.
  Duration connect_timeout = std::chrono::seconds(10);
  uint32_t max_unconnected_count = 256;
  // If the host sets none, as for a single discovery.
  Duration default_keep_alive_timeout = std::chrono::minutes(2);
};

class Target final : private Queue::Handler {
 public:
  Target(Reactor& reactor, TargetOptions options);

  void accept_connection(std::unique_ptr<Connection> connection);
  // Calls find_host for each association. Notifies its host of changes, or disconnects it.
  void refresh_views();

 private:
  struct QueueEntry {
    QueueEntry(std::unique_ptr<Connection> connection, Handler& handler)
        : queue(std::move(connection), handler) {}

    Queue queue;
    std::optional<Timestamp> close_time;  // Set while it is in no association.
  };

  struct AssociationEntry {
    Association association;
    std::string host_nqn;
    std::array<uint8_t, 16> host_id{};
    Timestamp keep_alive_time{};
    std::array<Queue*, 1 + kMaxIoQueueCount> queues{};  // By ID. The admin queue is never null.
  };

  void handle_command(Queue& queue, const Command& command, ByteSpan data) override;
  void handle_queue_end(Queue& queue) override;

  // Each returns the error, or nothing if it has accepted the queue.
  std::optional<Response> connect_queue(Queue& queue, const Command& command, ByteSpan data);
  std::optional<Response> connect_admin_queue(Queue& queue, const Command& command,
                                              const nvmf_connect_data& data);
  std::optional<Response> connect_io_queue(Queue& queue, const Command& command,
                                           const nvmf_connect_data& data);
  std::optional<uint16_t> allocate_controller_id();
  void check_timeouts();

  static void send_notice(AssociationEntry& entry);
  static void close_io_queues(AssociationEntry& entry);

  Reactor& reactor_;
  const TargetOptions options_;
  std::list<QueueEntry> queues_;
  std::map<uint16_t, AssociationEntry> associations_;  // By controller ID.
  uint16_t next_controller_index_ = 0;
  uint32_t unconnected_count_ = 0;
  std::unique_ptr<Registration> timer_;
};

}  // namespace symblock::nvme
