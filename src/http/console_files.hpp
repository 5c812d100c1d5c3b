// The web console's files: those below web/, and Chart.js.
#pragma once

#include <optional>
#include <string>

#include "http/http_message.hpp"

namespace symblock {

// For a GET of the login page or of a file below /login/. Only these need no token.
std::optional<HttpResponse> find_login_file(const HttpRequest& request);
// For a GET of a file below /console/.
std::optional<HttpResponse> find_console_file(const HttpRequest& request);

// A browser adds no Authorization header to the request for a module, so the login page puts the
// token in a cookie while it loads the console. Returns "" for any path outside /console/, so that
// a cookie authorizes no route of the API.
std::string get_console_cookie_token(const HttpRequest& request);

}  // namespace symblock
