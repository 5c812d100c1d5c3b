// Makes the death of this process visible to its peers at once. See journal/crash-detection.md.
//
// Linux closes a killed process's sockets only after it has unmapped the memory, and io_uring keeps
// them open for longer still. The guard is a child process that shares the address space and the
// descriptor table, so the killed process has nothing to release and exits immediately. The guard
// then shuts down the sockets, closes all descriptors, which releases the locks, and exits. The
// memory is unmapped last.
#pragma once

#include <cstdint>

#include "base/result.hpp"

namespace symblock {

class CrashHandler {
 public:
  // Runs in the guard, after every thread has died. It must not allocate memory or take a lock.
  virtual void handle_crash() = 0;

 protected:
  ~CrashHandler() = default;
};

// `handler` may be null. It runs after the sockets are shut down, and before the locks are
// released.
void set_crash_handler(CrashHandler* handler);

// Call it once per process. Listeners are shut down first, then the connections accepted on
// `control_port`, then all others.
Result<void> start_crash_guard(uint16_t control_port);

}  // namespace symblock
