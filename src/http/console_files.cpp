#include "http/console_files.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

namespace symblock {
namespace {

constexpr std::string_view kConsoleDirectory = "/console/";
// Trusted Types make the browser refuse every assignment of a string as HTML.
constexpr const char* kContentSecurityPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
    "require-trusted-types-for 'script'; trusted-types 'none'";

std::optional<HttpResponse> find_web_file(const HttpRequest& request, std::string_view path) {
  static const std::map<std::string_view, std::string_view> files{
#include "web_files.inc"
  };
  static const std::map<std::string_view, const char*> content_types{
      {".css", "text/css; charset=utf-8"},
      {".html", "text/html; charset=utf-8"},
      {".js", "text/javascript; charset=utf-8"},
      {".svg", "image/svg+xml"}};
  const auto file = files.find(path);
  if (request.method != "GET" || file == files.end()) return std::nullopt;
  return HttpResponse{.body = std::string(file->second),
                      .headers = {{"Content-Type", content_types.at(path.substr(path.rfind('.')))},
                                  {"Content-Security-Policy", kContentSecurityPolicy},
                                  {"Referrer-Policy", "no-referrer"}}};
}

}  // namespace

std::optional<HttpResponse> find_login_file(const HttpRequest& request) {
  const std::string_view path = request.get_path();
  if (path == "/") return find_web_file(request, "/login/index.html");
  return path.starts_with("/login/") ? find_web_file(request, path) : std::nullopt;
}

std::optional<HttpResponse> find_console_file(const HttpRequest& request) {
  const std::string_view path = request.get_path();
  return path.starts_with(kConsoleDirectory) ? find_web_file(request, path) : std::nullopt;
}

std::string get_console_cookie_token(const HttpRequest& request) {
  if (!request.get_path().starts_with(kConsoleDirectory)) return {};
  for (absl::string_view cookie : absl::StrSplit(request.cookie, ';')) {
    cookie = absl::StripAsciiWhitespace(cookie);
    if (absl::ConsumePrefix(&cookie, "symblock_token=")) return std::string(cookie);
  }
  return {};
}

}  // namespace symblock
