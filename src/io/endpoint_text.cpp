#include "io/endpoint_text.hpp"

#include <arpa/inet.h>

#include <cerrno>
#include <charconv>

namespace symblock {
namespace {

constexpr std::string_view kUnixPrefix = "unix:";

}  // namespace

bool is_ip_address(const std::string& text) {
  in6_addr address{};
  return text.find('\0') == std::string::npos && (inet_pton(AF_INET, text.c_str(), &address) == 1 ||
                                                  inet_pton(AF_INET6, text.c_str(), &address) == 1);
}

Result<Endpoint> parse_endpoint(std::string_view text) {
  if (text.starts_with(kUnixPrefix) && text != kUnixPrefix) {
    return Endpoint{.host = std::string(text.substr(kUnixPrefix.size()))};
  }
  const size_t colon_index = text.rfind(':');
  std::string_view host = text.substr(0, colon_index);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) host = host.substr(1, host.size() - 2);
  Endpoint endpoint{.host = std::string(host)};
  const std::string_view port = text.substr(colon_index + 1);
  const auto [port_end, error] = std::from_chars(port.begin(), port.end(), endpoint.port);
  if (error != std::errc{} || port_end != port.end() || endpoint.port == 0 ||
      !is_ip_address(endpoint.host) || has_brackets != (host.find(':') != std::string_view::npos)) {
    return make_error(EINVAL,
                      "invalid endpoint '{}': expected IPV4:PORT, [IPV6]:PORT or unix:PATH, with a "
                      "numeric address and a port from 1 to 65535",
                      text);
  }
  return endpoint;
}

std::string format_endpoint_text(const Endpoint& endpoint) {
  if (endpoint.port == 0) return fmt::format("{}{}", kUnixPrefix, endpoint.host);
  if (endpoint.host.find(':') != std::string::npos) {
    return fmt::format("[{}]:{}", endpoint.host, endpoint.port);
  }
  return fmt::format("{}:{}", endpoint.host, endpoint.port);
}

}  // namespace symblock
