#include "node/vhost_service.hpp"

namespace symblock {
namespace {

vhost::DescriptorWatcher make_descriptor_watcher(UringReactor& reactor) {
  return std::bind_front(&UringReactor::watch_descriptor, &reactor);
}

}  // namespace

void VhostService::add_worker(size_t thread_index, ClusterAccess& cluster,
                              RequestMetrics& metrics) {
  UringReactor& reactor = threads_[thread_index]->get_reactor();
  workers_[thread_index] = std::make_unique<vhost::VhostWorker>(
      reactor, make_descriptor_watcher(reactor), cluster, metrics);
}

Result<void> VhostService::create_sockets(MapStore& store, const std::string& host_name) {
  auto thread = ReactorThread::start("vhost-sockets", kControlReactorOptions);
  if (!thread) return tl::unexpected(thread.error());
  socket_thread_ = std::move(*thread);
  socket_thread_->run_and_wait([&] {
    UringReactor& reactor = socket_thread_->get_reactor();
    sockets_ = std::make_unique<vhost::SocketDirectory>(
        reactor, make_descriptor_watcher(reactor), directory_, store, host_name,
        std::bind_front(&VhostService::pass_to_worker, this));
  });
  return {};
}

void VhostService::remove_sockets() {
  if (socket_thread_ != nullptr) socket_thread_->run_and_wait([this] { sockets_.reset(); });
}

void VhostService::pass_to_worker(FileDescriptor socket, vhost::SocketTarget target) {
  const size_t index = target.volume_id % workers_.size();
  // A task must be copyable.
  threads_[index]->get_reactor().post(
      [this, index, target = std::move(target),
       shared_socket = std::make_shared<FileDescriptor>(std::move(socket))] {
        workers_[index]->accept(std::move(*shared_socket), target);
      });
}

}  // namespace symblock
