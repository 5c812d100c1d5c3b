#pragma once

#include <memory>
#include <string>

#include "base/file_descriptor.hpp"
#include "config/cluster_config.hpp"
#include "nbd/nbd_server.hpp"
#include "node/thread_group.hpp"

namespace symblock {

class VhostService;

// An NBD server with its threads and its listener.
class NbdService {
 public:
  // `name` is the agent's or the controller's, and `incarnation` is 0 for an agent. `store`
  // and a controller's `confirmation` outlive the service.
  static Result<std::unique_ptr<NbdService>> start(const ClusterConfig& config,
                                                   const NbdConfig& nbd, const std::string& name,
                                                   uint64_t incarnation, MapStore& store,
                                                   const MapConfirmation* confirmation = nullptr);

  // Starts the agent of the host, or the administrator, whose client file `config` is.
  static Result<std::unique_ptr<NbdService>> start(const ClientConfig& config, const NbdConfig& nbd,
                                                   MapStore& store);
  ~NbdService();

  // Also serves vhost-user-blk, with the same threads and sessions. `directory` is from
  // vhost::SocketDirectory::lock_directory.
  Result<void> serve_vhost_user(FileDescriptor directory);
  // Returns one entry per thread.
  [[nodiscard]] std::vector<const RequestMetrics*> list_metrics();

 private:
  static Result<std::unique_ptr<NbdService>> start(FrontEndOptions options, const NbdConfig& nbd,
                                                   MapStore& store,
                                                   const UringOptions& reactor_options);
  NbdService(ThreadGroup threads, MapStore& store, FrontEndOptions options);
  Result<void> listen(const Endpoint& endpoint);

  NbdServer server_;
  ThreadGroup threads_;
  PerThread<NbdServer::Worker> workers_;
  PerThread<Registration> listeners_;  // Only the first thread has one.
  std::unique_ptr<VhostService> vhost_;
};

}  // namespace symblock
