#include "c_api/cluster_handle.hpp"

#include <unistd.h>

#include <future>
#include <utility>

namespace symblock {

Result<std::unique_ptr<ClusterHandle>> ClusterHandle::open(
    const std::filesystem::path& config_path) {
  const auto config = load_client_config(config_path);
  if (!config) return tl::unexpected(config.error());
  auto thread = ReactorThread::start("symblock-admin", kControlReactorOptions);
  if (!thread) return tl::unexpected(thread.error());
  auto cluster = std::make_unique<ClusterHandle>(*config, std::move(*thread));
  if (const auto map = cluster->fetch_map(); !map) return tl::unexpected(map.error());
  return cluster;
}

ClusterHandle::ClusterHandle(const ClientConfig& config, std::unique_ptr<ReactorThread> thread)
    : identity_(make_client_identity(config)),
      control_endpoints_(config.controller_endpoints),
      thread_(std::move(thread)) {
  thread_->run_and_wait([&] {
    library_id_ = thread_->get_reactor().generate_random() | 1;
    admin_client_ =
        std::make_unique<AdminClient>(thread_->get_reactor(), store_, identity_,
                                      AdminClientOptions{.endpoints = config.controller_endpoints});
    open_volume_reporter_ = std::make_unique<OpenVolumeReporter>(thread_->get_reactor(),
                                                                 *admin_client_, "", library_id_);
  });
}

ClusterHandle::~ClusterHandle() {
  thread_->run_and_wait([this] {
    open_volume_reporter_.reset();
    admin_client_.reset();
  });
}

Result<MapPointer> ClusterHandle::fetch_map() {
  return send_request({.operation = AdminOperation::kFetchMap})
      .map([this](const AdminReply& /*reply*/) { return store_.get_map(); });
}

SnapshotClient ClusterHandle::make_snapshot_client() {
  return {std::bind_front(&ClusterHandle::send_request, this), store_,
          std::string(identity_.get_host_name())};
}

Result<OpenVolumePointer> ClusterHandle::open_snapshot(const ClusterMap& map,
                                                       const VolumeSnapshot& snapshot) {
  const VolumeId id = snapshot.get_snapshot_volume_id();
  OpenVolumePointer open_volume = open_volume_reporter_->add_open_volume(id, map.version);
  // The periodic report would be too late for a deletion that follows at once.
  return send_request({.operation = AdminOperation::kReportOpenVolumes,
                       .ids = {id, id},
                       .library_id = library_id_,
                       .open_volumes = {*open_volume}})
      .and_then([&](const AdminReply& /*reply*/) {
        return make_snapshot_client().make_durable({&snapshot, 1});
      })
      .map([&] { return open_volume; });
}

Result<SessionId> ClusterHandle::open_session() {
  // The process ID keeps the name apart from the host agent's, which closes sessions by name.
  return send_request({.operation = AdminOperation::kOpenSessions,
                       .name = fmt::format("{}/{}", identity_.name, getpid()),
                       .count = 1,
                       .library_id = library_id_})
      .map([](const AdminReply& reply) { return reply.first_id; });
}

Result<void> ClusterHandle::close_session(SessionId id) {
  return send_request({.operation = AdminOperation::kCloseSessions, .ids = {id}})
      .map([](const AdminReply& /*reply*/) {});
}

Result<AdminReply> ClusterHandle::send_request(AdminRequest request, Duration timeout) {
  const auto promise = std::make_shared<std::promise<Result<AdminReply>>>();
  auto future = promise->get_future();
  thread_->get_reactor().post([this, promise, timeout, request = std::move(request)] {
    admin_client_->submit(request, timeout, [promise](Result<AdminReply> reply) {
      promise->set_value(std::move(reply));
    });
  });
  return future.get();
}

}  // namespace symblock
