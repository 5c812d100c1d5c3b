// Endpoints as users write them: "10.0.0.1:7000", "[::1]:7000" or "unix:/run/symblock/nbd.sock".
#pragma once

#include <string>
#include <string_view>

#include "base/result.hpp"
#include "io/reactor.hpp"

namespace symblock {

Result<Endpoint> parse_endpoint(std::string_view text);
std::string format_endpoint_text(const Endpoint& endpoint);

// Whether `text` is a numeric IPv4 or IPv6 address. Host names are not accepted, so that a
// takeover never waits for a resolver.
bool is_ip_address(const std::string& text);

}  // namespace symblock
