// Waiting for a condition by polling it, and the signals that interrupt the launcher.
#pragma once

#include <functional>

#include "base/types.hpp"

namespace symblock {

// Returns whether `condition` became true within `timeout`.
bool wait_until(const std::function<bool()>& condition, Duration timeout);
// As wait_until, but throws CommandError if a blocked termination signal arrives.
bool wait_interruptibly(const std::function<bool()>& condition, Duration timeout);

// SIGINT, SIGTERM and SIGHUP then stay pending until they are consumed.
void block_termination_signals();
// Returns whether one was pending.
bool consume_termination_signal();

}  // namespace symblock
