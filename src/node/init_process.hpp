// The duties of a PID namespace's first process, as in a container.
#pragma once

#include "base/result.hpp"

namespace symblock {

// Returns at once unless the caller has PID 1. The kernel ignores signals to that process that have
// no handler, SIGSTOP included, and kills the crash guard and the log relay when it exits. So it
// returns in a child, while the parent forwards signals and exits after all its descendants, with
// the child's status. Call it before any thread starts.
Result<void> fork_from_init_process();

}  // namespace symblock
