#include "simulation/cluster/simulated_host.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace symblock::simulation {

RequestPointer make_request(RequestType type, const Volume& volume, uint64_t offset,
                            uint64_t length) {
  auto request = std::make_shared<HostRequest>();
  request->type = type;
  request->volume = {volume.id, volume.size};
  request->offset = offset;
  request->length = length;
  if (type != RequestType::kTrim) {
    request->data.assign(type == RequestType::kQueryAllocation ? length / kBlockSize + 2 : length,
                         std::byte{0xa5});
    request->buffer = request->data.data();
  }
  return request;
}

class SimulatedHost::Instance final : public CompletionHandler {
 public:
  explicit Instance(SimulatedHost& host)
      : process(host.environment_.world, host.name_),
        reactor(process.add_reactor()),
        store(MapStore::kDefaultHistoryLength, host.environment_.find_shared_map),
        admin_client(reactor, store, make_identity(host),
                     {.endpoints = host.environment_.controller_endpoints,
                      .attempt_timeout = 2 * kFailureTimeout,
                      .retry_interval = 20ms}),
        host_(host) {
    if (host.unclosed_sessions_.empty()) {
      open_session();
    } else {
      close_previous_sessions();
    }
  }

  void fetch_map() {
    if (std::exchange(is_fetching_, true)) return;
    submit_admin_request({.operation = AdminOperation::kFetchMap},
                         [this](const AdminReply&) { is_fetching_ = false; });
  }

  void handle_completion(BlockRequest& block_request, int error) override {
    auto& pending_requests = host_.pending_requests_;
    const auto entry = std::ranges::find(pending_requests, &block_request, &RequestPointer::get);
    SYMBLOCK_CHECK(entry != pending_requests.end());
    const RequestPointer request = std::move(*entry);
    pending_requests.erase(entry);
    request->is_complete = true;
    request->error = error;
    host_.checker_.end_request(*request);
    if (request->callback) request->callback(*request);
  }

  Process process;
  SimulatedReactor& reactor;
  MapStore store;
  AdminClient admin_client;
  std::unique_ptr<Client> client;

 private:
  static Identity make_identity(const SimulatedHost& host) {
    return {.cluster_id = kClusterId,
            .kind = PeerKind::kHost,
            .name = host.name_,
            .credential = host.credential_};
  }

  void submit_admin_request(AdminRequest request, std::function<void(const AdminReply&)> callback) {
    admin_client.submit(std::move(request), AdminClient::kNoTimeout,
                        [this, callback = std::move(callback)](const Result<AdminReply>& reply) {
                          if (reply) return callback(*reply);
                          // The operation was refused, for example while the database is behind.
                          spdlog::info("admin request failed: {}", reply.error().message);
                          restart_host();
                        });
  }

  void restart_host() {
    host_.environment_.world.schedule(kFailureTimeout,
                                      [&host = host_, reactor = reactor.shared_from_this()] {
                                        if (reactor->is_stopped()) return;
                                        host.kill();
                                        host.start();
                                      });
  }

  void close_previous_sessions() {
    std::vector<size_t> history_indexes;
    history_indexes.reserve(host_.unclosed_sessions_.size());
    for (const SessionId session_id : host_.unclosed_sessions_) {
      history_indexes.push_back(host_.checker_.begin_session_close(session_id));
    }
    submit_admin_request(
        {.operation = AdminOperation::kCloseSessions, .ids = host_.unclosed_sessions_},
        [this, history_indexes](const AdminReply&) {
          for (const size_t index : history_indexes) host_.checker_.end_session_close(index);
          host_.unclosed_sessions_.clear();
          open_session();
        });
  }

  void open_session() {
    submit_admin_request({.operation = AdminOperation::kOpenSessions,
                          .name = host_.name_,
                          .count = 1,
                          .library_id = host_.library_id_},
                         [this](const AdminReply& reply) {
                           host_.unclosed_sessions_.push_back(reply.first_id);
                           client = std::make_unique<Client>(reactor, store, make_identity(host_),
                                                             reply.first_id,
                                                             host_.environment_.options.client);
                           if (host_.environment_.options.has_datagram_traps) client->connect_all();
                         });
  }

  SimulatedHost& host_;
  bool is_fetching_ = false;
};

SimulatedHost::SimulatedHost(Environment& environment, PromiseChecker& checker, std::string name)
    : environment_(environment), checker_(checker), name_(std::move(name)) {}

SimulatedHost::~SimulatedHost() { kill(); }

void SimulatedHost::start() {
  if (is_running()) return;
  spdlog::info("start {}", name_);
  instance_ = std::make_unique<Instance>(*this);
}

void SimulatedHost::kill() {
  if (!is_running()) return;
  spdlog::info("kill {}", name_);
  instance_->process.kill();
  instance_.reset();
  pending_requests_.clear();
}

bool SimulatedHost::is_ready() const { return is_running() && instance_->client != nullptr; }

bool SimulatedHost::open_volume(const Volume& volume) {
  return is_ready() && (volume.id < get_map()->settings.next_volume_id ||
                        request_map_version(get_map()->version + 1));
}

bool SimulatedHost::request_map_version(MapVersion version) {
  if (!is_ready()) return false;
  if (get_map()->version >= version) return true;
  instance_->fetch_map();
  return false;
}

void SimulatedHost::submit(const RequestPointer& request) {
  request->handler = instance_.get();
  request->session_id = get_session_id();
  request->host_map_version = get_map()->version;
  if (request->volume.open_version == 0) request->volume.open_version = get_map()->version;
  // No front end opens a closed volume, so the user still has an old handle.
  if (request->volume.cut_version == 0 && !request->is_part_of_rollback &&
      checker_.was_volume_closed(request->volume.id, request->volume.open_version)) {
    request->volume.open_version = 1;
  }
  pending_requests_.push_back(request);
  instance_->reactor.post([this, request] {
    checker_.begin_request(*request);
    if (const auto result = instance_->client->submit(*request); !result) {
      instance_->handle_completion(*request, result.error().code);
    }
  });
}

Client& SimulatedHost::get_client() { return *instance_->client; }
void SimulatedHost::post_task(std::function<void()> task) {
  instance_->reactor.post(std::move(task));
}
Process& SimulatedHost::get_process() { return instance_->process; }
AdminClient& SimulatedHost::get_admin_client() { return instance_->admin_client; }
SessionId SimulatedHost::get_session_id() const { return instance_->client->get_session_id(); }
MapPointer SimulatedHost::get_map() const { return instance_->store.get_map(); }

}  // namespace symblock::simulation
