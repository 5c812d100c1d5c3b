// An NVMe/TCP target on one reactor: its connections, and the associations that they form.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>

#include "base/log_limiter.hpp"
#include "nvme/association.hpp"
#include "nvme/io_handler.hpp"

namespace symblock::nvme {

// Of one host NQN and address, and the enabled ones of one host.
inline constexpr int kMaxHostAssociationCount = 16;

struct TargetOptions {
  uint64_t cluster_id = 0;
  // No other target of the cluster may use these IDs. Each association has one.
  uint16_t first_controller_id = 1;
  uint16_t controller_id_count = 256;
  // Fails with EACCES if the host with that NQN may not connect from that address. After any other
  // error, the host may try again.
  std::function<Result<HostView>(const std::string& host_nqn, const std::string& address)>
      find_host;
  // Runs when a host enables a controller, and again after each batch while it returns null. The
  // handler stays valid until its `end`.
  std::function<IoHandler*(const HostView& view, IoHandler::Callbacks callbacks)> open_io;
  // Runs when a host starts a scan of its namespaces, whose sizes it then keeps. The scan waits
  // until the result is null or returns true, which means that the views are as new as the scan.
  std::function<std::function<bool()>()> request_confirmation = [] { return nullptr; };
  // For a connection that has not connected and authenticated or has had a fatal error, and for
  // open_io.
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
    std::optional<Timestamp> close_time;  // Set while it is not in service.
  };

  struct AssociationEntry {
    Association association;
    std::string host_nqn;
    std::array<uint8_t, 16> host_id{};
    Timestamp keep_alive_time{};
    std::array<Queue*, 1 + kMaxIoQueueCount> queues{};  // By ID. The admin queue is never null.
    // By queue ID. Null unless the host must authenticate.
    std::array<std::unique_ptr<Authenticator>, 1 + kMaxIoQueueCount> authenticators{};
    IoHandler* io = nullptr;                    // Set while an I/O controller is ready.
    std::optional<Timestamp> challenge_time{};  // Since then, a write has waited for a probe.
    bool is_aborted = false;                    // Each command gets an error without DNR.

    [[nodiscard]] bool is_authenticated(uint16_t queue_id) const {
      return authenticators[queue_id] == nullptr || authenticators[queue_id]->is_authenticated();
    }
  };

  // A Property Set command that enables an I/O controller, and waits for open_io.
  struct PendingEnable {
    Command command;
    Timestamp deadline{};
  };

  // An Identify command for the list of namespaces, with which each scan starts.
  struct PendingScan {
    Command command;
    std::function<bool()> is_confirmed;
  };

  void handle_command(Queue& queue, const Command& command, ByteSpan data) override;
  tl::expected<void, FatalError> handle_host_data(Queue& queue, const Pdu& pdu) override;
  void handle_drain(Queue& queue) override;
  void handle_queue_end(Queue& queue) override;
  void report_warning(const std::string& message) override;

  // Each returns the error, or nothing if it has accepted the queue.
  std::optional<Response> connect_queue(Queue& queue, const Command& command, ByteSpan data);
  std::optional<Response> connect_admin_queue(Queue& queue, const Command& command,
                                              const nvmf_connect_data& data);
  std::optional<Response> connect_io_queue(Queue& queue, const Command& command,
                                           const nvmf_connect_data& data);
  void accept_queue(AssociationEntry& entry, Queue& queue, const Command& command) const;
  uint16_t allocate_controller_id();

  // Moves the new queues that have connected, and drops those that have closed or expired.
  void promote_new_queues();
  // Returns null if the queue is in no association.
  AssociationEntry* find_association(const Queue& queue);
  void authenticate_queue(AssociationEntry& entry, Queue& queue, const Command& command,
                          ByteSpan data);
  void handle_admin_command(AssociationEntry& entry, const Command& command);
  void enable_controllers();
  void continue_scans();
  void check_timeouts();
  void check_association_timeouts(AssociationEntry& entry);

  static void execute_admin_command(AssociationEntry& entry, const Command& command);
  static void send_notice(AssociationEntry& entry);
  static void end_io(AssociationEntry& entry);
  // Ends the association so that its host connects again. It may destroy `entry`.
  static void abort_association(AssociationEntry& entry);

  Reactor& reactor_;
  const TargetOptions options_;
  std::list<QueueEntry> new_queues_;                    // Oldest first.
  std::list<QueueEntry> queues_;                        // Each has joined an association.
  std::map<uint16_t, AssociationEntry> associations_;   // By controller ID.
  std::map<uint16_t, PendingEnable> pending_enables_;   // By controller ID.
  std::multimap<uint16_t, PendingScan> pending_scans_;  // By controller ID.
  uint16_t next_controller_index_ = 0;
  uint32_t warning_count_ = 0;  // In the current interval of the limiter.
  LogLimiter warning_limiter_;
  std::unique_ptr<Registration> timer_;
  std::unique_ptr<Registration> batch_hook_;
};

}  // namespace symblock::nvme
