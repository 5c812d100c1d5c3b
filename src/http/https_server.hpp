// HTTP/1.1 over TLS on one thread, which never blocks. It bounds each request's size and time, and
// the number of connections.
#pragma once

#include <memory>

#include "base/result.hpp"
#include "http/http_message.hpp"
#include "io/reactor.hpp"
#include "security/certificates.hpp"

namespace symblock {

class HttpHandler {
 public:
  // Runs on the server's thread, so it must not block.
  virtual void handle_request(HttpRequest request, HttpResponder respond) = 0;
  // Returns once it holds no responder. No request follows.
  virtual void stop_handling() = 0;

 protected:
  ~HttpHandler() = default;
};

// `identity.certificate` may be a chain. `handler` outlives the registration.
Result<std::unique_ptr<Registration>> start_https_server(const Endpoint& endpoint,
                                                         const TlsIdentity& identity,
                                                         HttpHandler& handler);

}  // namespace symblock
