// A host process with one session. Like the agent, it closes its previous sessions before it
// serves.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "admin/admin_client.hpp"
#include "simulation/cluster/promise_checker.hpp"

namespace symblock::simulation {

using RequestPointer = std::shared_ptr<HostRequest>;

RequestPointer make_request(RequestType type, const Volume& volume, uint64_t offset,
                            uint64_t length);

class SimulatedHost {
 public:
  SimulatedHost(Environment& environment, PromiseChecker& checker, std::string name);
  ~SimulatedHost();

  // Each does nothing if the host is already in that state.
  void start();
  void kill();
  // For the next start. The default is the administrator's.
  void set_credential(const Credential& credential) { credential_ = credential; }
  // From the next start on, its session is a library's.
  void enable_library_mode(WriterId library_id) { library_id_ = library_id; }

  [[nodiscard]] bool is_running() const { return instance_ != nullptr; }
  // Whether it has opened its session.
  [[nodiscard]] bool is_ready() const;
  // Whether it is ready and its map has listed the volume. Otherwise it fetches the map.
  bool open_volume(const Volume& volume);
  // Whether it is ready and has the map `version`. Otherwise it fetches the map.
  bool request_map_version(MapVersion version);
  [[nodiscard]] const std::string& get_name() const { return name_; }

  // These require a running host.
  Process& get_process();
  AdminClient& get_admin_client();
  // These require a host that is ready.
  [[nodiscard]] SessionId get_session_id() const;
  [[nodiscard]] MapPointer get_map() const;
  Client& get_client();
  // Runs `task` in the host's event loop.
  void post_task(std::function<void()> task);
  // The request never completes if the host is killed first.
  void submit(const RequestPointer& request);

  // Submitted and not complete, in submission order.
  [[nodiscard]] const std::vector<RequestPointer>& get_pending_requests() const {
    return pending_requests_;
  }

 private:
  class Instance;

  Environment& environment_;
  PromiseChecker& checker_;
  std::string name_;
  Credential credential_ = derive_administrator_credential(kNodeCredential);
  WriterId library_id_ = 0;
  std::vector<SessionId> unclosed_sessions_;
  std::vector<RequestPointer> pending_requests_;
  std::unique_ptr<Instance> instance_;
};

}  // namespace symblock::simulation
