// Process-wide state of a node: logging, signals, readiness and termination.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.hpp"

namespace symblock {

// Configures logging for a process that will execute etcd. Call it before any thread starts.
Result<void> initialize_etcd_process(std::string_view member_name);

// Configures logging, raises the open-file limit, blocks the termination signals and starts the
// crash guard. Call it before any thread starts.
Result<void> initialize_process(std::string_view node_name, uint16_t control_port);

// Keeps the kernel from waiting for block I/O, which this process may have to serve, when it
// allocates memory. Warns if it lacks CAP_SYS_RESOURCE. Only threads that start later inherit it.
void register_as_io_flusher();

// Tells systemd, if it started the process, that the node has recovered its storage and listens on
// all its ports. Admission to the map follows as soon as etcd has a quorum.
void notify_ready();

// Makes wait_for_termination return `error`. Thread-safe.
void terminate_with_error(const Error& error);
// Makes wait_for_termination return. Thread-safe.
void request_termination();
// Returns after SIGTERM, SIGINT, request_termination or terminate_with_error. SIGHUP is only
// logged.
Result<void> wait_for_termination();

}  // namespace symblock
