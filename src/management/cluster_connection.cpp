#include "management/cluster_connection.hpp"

#include <absl/strings/escaping.h>

#include <cerrno>

#include "admin/admin_operations.hpp"
#include "admin/expected_objects.hpp"
#include "management/command_error.hpp"
#include "map/administrators.hpp"
#include "map/volume_access.hpp"

namespace symblock {
namespace {

constexpr Duration kDatabaseTimeout = std::chrono::seconds(3);

}  // namespace

std::shared_ptr<UringReactor> create_command_reactor() {
  return require_success(UringReactor::create(kControlReactorOptions));
}

ClusterConnection::ClusterConnection(const ClientConfig& config, NoticeHandler notice_handler,
                                     std::shared_ptr<ConnectionGroup> group,
                                     std::shared_ptr<UringReactor> reactor)
    : config_(config),
      notice_handler_(std::move(notice_handler)),
      reactor_(std::move(reactor)),
      group_(std::move(group)),
      client_(*reactor_, group_->store, make_client_identity(config),
              {.endpoints = config.controller_endpoints, .first_choice = group_->first_choice}) {}

void ClusterConnection::set_expected_objects(std::vector<ExpectedObject> objects) {
  expected_objects_ = std::move(objects);
  if (expected_objects_.empty()) return;
  // Before any guard, which would otherwise ask for a confirmation about the other object.
  require_success(check_expected_objects(*apply_change({.operation = AdminOperation::kFetchMap}),
                                         expected_objects_));
}

ClusterConnection::PendingReply ClusterConnection::submit_request(AdminRequest request,
                                                                  Duration timeout) {
  // These two complete a change, and select by ID.
  if (is_command(request) && request.operation != AdminOperation::kFinishRollback &&
      request.operation != AdminOperation::kDetachClients) {
    std::ranges::copy(expected_objects_, std::back_inserter(request.expected_objects));
  }
  auto reply = std::make_shared<std::optional<Result<AdminReply>>>();
  const bool is_status_request = request.operation == AdminOperation::kGetMetrics;
  client_.submit(std::move(request), timeout, [=, this](Result<AdminReply> result) {
    if (!result && result.error().code == ETIMEDOUT) {
      // A controller that starts answers nothing until etcd has admitted it.
      result.error().message +=
          get_map() == nullptr || is_status_request
              ? "; check that the controllers are running and that etcd has a quorum"
              : "; see 'symblock status'";
    }
    *reply = std::move(result);
  });
  return reply;
}

bool ClusterConnection::wait_for_reply(const PendingReply& reply, Duration timeout) {
  const Timestamp deadline = reactor_->get_time() + timeout;
  for (Timestamp now = reactor_->get_time(); !*reply && now < deadline;) {
    reactor_->run_once(deadline - now);
    now = reactor_->get_time();
  }
  return reply->has_value();
}

Result<AdminReply> ClusterConnection::send_request(AdminRequest request, Duration timeout) {
  const PendingReply reply = submit_request(std::move(request), timeout);
  while (!*reply) reactor_->run_once(timeout);
  return **reply;
}

// The store may know of a deletion that the controller has missed.
Result<void> ClusterConnection::verify_credential() {
  const Result<AdminReply> reply = send_request({.operation = AdminOperation::kRenewSessions});
  const AdministratorId id = make_client_identity(config_).get_administrator_id();
  if (get_map() != nullptr && id < get_map()->settings.next_administrator_id &&
      !check_admin_role(*get_map(), id, AdminRole::kViewer)) {
    return make_error(EACCES, "the administrator with ID {} was deleted", id);
  }
  return reply.map([](const AdminReply&) {});
}

MapPointer ClusterConnection::apply_change(AdminRequest request) {
  require_success(send_request(std::move(request)));
  return get_map();
}

MapPointer ClusterConnection::fetch_map() {
  const PendingReply reply =
      submit_request({.operation = AdminOperation::kFetchMap}, kAdminTimeout);
  while (!wait_for_reply(reply, kDatabaseTimeout)) {
    if (get_map() == nullptr) continue;
    report_warning(fmt::format("etcd has not confirmed map version {}, which may be stale",
                               get_map()->version));
    return get_map();
  }
  require_success(**reply);
  return get_map();
}

std::string ClusterConnection::get_host_name() const {
  return std::string(make_client_identity(config_).get_host_name());
}

void ClusterConnection::require_administrator() const {
  if (const std::string host_name = get_host_name(); !host_name.empty()) {
    throw_error(make_administrator_error(host_name));
  }
}

const Volume& require_volume(const ClusterMap& map, const std::string& name,
                             std::string_view host_name) {
  return *require_success(VolumeView(map, host_name).get_listed_volume(name));
}

const Host& require_host(const ClusterMap& map, const std::string& name,
                         std::string_view own_host_name) {
  const Host* host = map.find_host(name);
  if (host == nullptr || (!own_host_name.empty() && name != own_host_name)) {
    throw CommandError(ENOENT, "host {:?} does not exist", name);
  }
  return *host;
}

const Node& require_node(const ClusterMap& map, const std::string& name, NodeRole role) {
  const Node* node = map.find_node(name);
  if (node == nullptr || node->role != role) {
    throw CommandError(ENOENT, "{} '{}' does not exist",
                       role == NodeRole::kController ? "controller" : "pool node",
                       absl::CHexEscape(name));
  }
  return *node;
}

}  // namespace symblock
