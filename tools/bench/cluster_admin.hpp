// The main thread's access to the controllers' admin interface.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>

#include "admin/admin_client.hpp"
#include "config/client_config.hpp"
#include "io/uring_reactor.hpp"

namespace symblock::bench {

class ClusterAdmin {
 public:
  // `timeout` bounds each request.
  ClusterAdmin(std::unique_ptr<UringReactor> reactor, const ClientConfig& config, Duration timeout)
      : reactor_(std::move(reactor)),
        identity_(make_client_identity(config)),
        client_(*reactor_, store_, identity_, {.endpoints = config.controller_endpoints}),
        timeout_(timeout) {}

  // `callback` runs inside poll or send_request.
  void submit_request(AdminRequest request, AdminClient::Callback callback) {
    client_.submit(std::move(request), timeout_, std::move(callback));
  }

  Result<AdminReply> send_request(AdminRequest request) {
    return wait_for_reply(std::move(request), timeout_);
  }

  // Fetches the map. A cluster that is not running is reported without waiting for a long timeout.
  Result<void> connect() {
    constexpr Duration kMaxConnectTime = std::chrono::seconds(10);
    return wait_for_reply({.operation = AdminOperation::kFetchMap},
                          std::min(timeout_, kMaxConnectTime))
        .map([](const AdminReply&) {});
  }

  void poll(Duration timeout) { reactor_->run_once(timeout); }

  [[nodiscard]] MapStore& get_store() { return store_; }
  [[nodiscard]] const Identity& get_identity() const { return identity_; }

 private:
  Result<AdminReply> wait_for_reply(AdminRequest request, Duration timeout) {
    std::optional<Result<AdminReply>> result;
    client_.submit(std::move(request), timeout,
                   [&](Result<AdminReply> reply) { result = std::move(reply); });
    while (!result) poll(timeout);
    return std::move(*result);
  }

  std::unique_ptr<UringReactor> reactor_;
  MapStore store_{MapSupport{.is_read_only = true}};
  Identity identity_;
  AdminClient client_;
  Duration timeout_;
};

}  // namespace symblock::bench
