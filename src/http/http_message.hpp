// A request and a response, independent of the library that transports them.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>

namespace symblock {

struct HttpRequest {
  std::string method;
  std::string target;  // The path and the query, still percent-encoded.
  std::string authorization;
  std::string cookie;
  std::string body;

  [[nodiscard]] std::string_view get_path() const {
    return std::string_view(target).substr(0, target.find('?'));
  }
};

struct HttpResponse {
  unsigned status = 200;
  std::string body;  // JSON, unless `headers` has a Content-Type.
  std::map<std::string, std::string> headers{};
};

// Any thread may call it, once.
using HttpResponder = std::function<void(HttpResponse)>;

// The body has the form of a command's error with --json.
HttpResponse make_error_response(unsigned status, std::string_view code, std::string_view message);

}  // namespace symblock
