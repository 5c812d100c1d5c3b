// The user at the other end of a loopback TCP connection.
#pragma once

#include "base/result.hpp"
#include "io/reactor.hpp"

namespace symblock {

// Fails unless root or this process's user owns the socket that connects `client` to the listener
// at `server`.
Result<void> check_loopback_user(const Endpoint& client, const Endpoint& server);

}  // namespace symblock
