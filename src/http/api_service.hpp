// Executes the API's requests on worker threads, because the operations of src/management block.
// It has no key of its own: a request's token is the key of its connection to a controller.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "config/client_config.hpp"
#include "http/https_server.hpp"
#include "management/cluster_connection.hpp"

namespace symblock {

class ApiService final : public HttpHandler {
 public:
  ApiService(uint64_t cluster_id, std::vector<Endpoint> controller_endpoints);
  ~ApiService() { stop_handling(); }

  void handle_request(HttpRequest request, HttpResponder respond) override;
  void stop_handling() override;

 private:
  class Worker;

  struct Job {
    HttpRequest request;
    Credential credential;
    HttpResponder respond;
  };

  void run_worker();

  const ClientConfig config_;  // Without a credential.
  // For all callers, since every role may read the whole map. It saves each new connection's
  // download.
  const std::shared_ptr<ConnectionGroup> group_ = std::make_shared<ConnectionGroup>();
  std::mutex mutex_;
  std::condition_variable job_condition_;
  std::deque<Job> jobs_;  // At most one for each connection of the server.
  size_t busy_worker_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::jthread> workers_;  // Started when they are needed.
};

}  // namespace symblock
