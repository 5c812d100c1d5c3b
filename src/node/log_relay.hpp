#pragma once

#include "base/result.hpp"

namespace symblock {

// Replaces stderr by a pipe that a child process always drains, so that a program which this
// process executes never waits for its log. The child exits after the pipe's last writer. Call it
// before any thread starts.
Result<void> start_log_relay();

}  // namespace symblock
