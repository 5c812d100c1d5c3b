#pragma once

#include <memory>
#include <string>
#include <utility>

#include "admin/admin_client.hpp"
#include "frontend/front_end_options.hpp"

namespace symblock {

// What the parts of one front-end session share. It is destroyed with them when the session closes.
struct SessionContext {
  // Submits `request` as the session's host. `callback` is dropped if the context is destroyed.
  void submit_request(AdminRequest request, AdminClient::Callback callback) const {
    request.host_name = host_name;
    admin_client.submit(std::move(request), AdminClient::kNoTimeout,
                        [owner = std::weak_ptr(lifetime),
                         callback = std::move(callback)](Result<AdminReply> reply) {
                          if (!owner.expired()) callback(std::move(reply));
                        });
  }

  Reactor& reactor;
  MapStore& store;
  AdminClient& admin_client;
  const FrontEndOptions& options;
  Session session;
  std::string host_name;
  std::shared_ptr<void> lifetime = std::make_shared<char>();
};

}  // namespace symblock
