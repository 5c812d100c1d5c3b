// A blocking form of AdminClient, for commands.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "admin/admin_client.hpp"
#include "admin/open_volume_query.hpp"
#include "config/client_config.hpp"
#include "io/uring_reactor.hpp"
#include "management/notice.hpp"

namespace symblock {

// What the connections of one process share.
struct ConnectionGroup {
  MapStore store{MapSupport{.is_read_only = true}};
  // As in AdminClientOptions. One controller commits concurrent changes together, while those of
  // different controllers conflict in etcd.
  std::optional<uint64_t> first_choice;
};

// Connections to different clusters may share the result. Throws CommandError.
std::shared_ptr<UringReactor> create_command_reactor();

class ClusterConnection {
 public:
  // Empty until the request has an outcome.
  using PendingReply = std::shared_ptr<const std::optional<Result<AdminReply>>>;

  // In a shared `group`, having a map proves no key: call verify_credential first.
  ClusterConnection(const ClientConfig& config, NoticeHandler notice_handler,
                    std::shared_ptr<ConnectionGroup> group = std::make_shared<ConnectionGroup>(),
                    std::shared_ptr<UringReactor> reactor = create_command_reactor());

  // For the operations that use this connection.
  void report_progress(std::string_view text) { notice_handler_(NoticeKind::kProgress, text); }
  void report_warning(std::string_view text) { notice_handler_(NoticeKind::kWarning, text); }
  [[nodiscard]] const NoticeHandler& get_notice_handler() const { return notice_handler_; }

  // Until the next call, each command that selects objects by name also expects `objects`. Throws
  // CommandError if one has been replaced already.
  void set_expected_objects(std::vector<ExpectedObject> objects);

  // Requests make progress only inside the methods that wait.
  PendingReply submit_request(AdminRequest request, Duration timeout);
  // Returns whether `reply` arrived within `timeout`.
  bool wait_for_reply(const PendingReply& reply, Duration timeout);
  Result<AdminReply> send_request(AdminRequest request, Duration timeout = kAdminTimeout);
  [[nodiscard]] RequestSender get_request_sender() {
    return std::bind_front(&ClusterConnection::send_request, this);
  }

  // Needs no etcd. Fails with EACCES if the controllers refuse the key.
  Result<void> verify_credential();
  // As in AdminClient.
  void stay_connected() { client_.stay_connected(); }
  [[nodiscard]] bool has_pending_requests() const { return client_.has_pending_requests(); }

  // Throws CommandError unless the change is committed. Returns a map that includes it.
  MapPointer apply_change(AdminRequest request);
  // Returns a map that includes every completed change, or throws CommandError.
  MapPointer fetch_confirmed_map() {
    return apply_change({.operation = AdminOperation::kFetchMap});
  }
  // The same, but while etcd is unavailable, it reports a warning and returns one controller's map.
  // That may be of a controller that is cut off, so no change may be derived from it.
  MapPointer fetch_map();
  // Returns the newest map received so far, or null.
  [[nodiscard]] MapPointer get_map() const { return group_->store.get_map(); }
  [[nodiscard]] const ClientConfig& get_config() const { return config_; }
  // Returns the host whose client file is in use, or "" for an administrator's.
  [[nodiscard]] std::string get_host_name() const;
  // Throws CommandError if a host's client file is in use.
  void require_administrator() const;
  // For a Client that shares this connection's event loop and map.
  [[nodiscard]] UringReactor& get_reactor() const { return *reactor_; }
  [[nodiscard]] std::shared_ptr<UringReactor> share_reactor() const { return reactor_; }
  [[nodiscard]] MapStore& get_store() { return group_->store; }

 private:
  ClientConfig config_;
  NoticeHandler notice_handler_;
  std::shared_ptr<UringReactor> reactor_;
  std::shared_ptr<ConnectionGroup> group_;
  AdminClient client_;
  std::vector<ExpectedObject> expected_objects_;
};

// Each throws CommandError if `map` has no such entry, or if it is not granted to `host_name`.
const Volume& require_volume(const ClusterMap& map, const std::string& name,
                             std::string_view host_name = {});
const Host& require_host(const ClusterMap& map, const std::string& name,
                         std::string_view own_host_name);
const Node& require_node(const ClusterMap& map, const std::string& name, NodeRole role);

}  // namespace symblock
