// TCP ports on the loopback address, for local clusters.
#pragma once

#include <cstdint>

namespace symblock {

inline constexpr const char* kLoopbackAddress = "127.0.0.1";

// Returns the first of `count` consecutive free ports outside the kernel's ephemeral range, or
// throws CommandError. One user's calls take ports in rotation, so a cluster's ports are not given
// to another one while it starts or while its nodes are stopped, until the whole range has been
// used once.
uint16_t allocate_ports(uint32_t count);

// Whether a server could listen on `port`.
bool is_port_free(uint16_t port);

}  // namespace symblock
