// Running the etcd program. It gets an empty environment, because it would take flags from ETCD_*
// variables, and send its peer traffic through HTTP_PROXY.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/result.hpp"

namespace symblock {

using CommandLine = std::vector<std::string>;

// Replaces this process. Returns only on failure.
Result<void> execute_etcd_command(CommandLine command);

// Returns the minor version of the installed etcd 3. Fails for an unsupported version.
Result<int> query_etcd_minor_version();

// A child process that is killed when this object or the calling thread ends. If it cannot be
// started, it counts as having exited.
class EtcdProcess {
 public:
  // `output_descriptor` becomes the child's standard output.
  EtcdProcess(CommandLine command, int output_descriptor);
  EtcdProcess(const EtcdProcess&) = delete;
  EtcdProcess& operator=(const EtcdProcess&) = delete;
  ~EtcdProcess();

  [[nodiscard]] bool has_exited();

 private:
  pid_t pid_ = -1;
};

}  // namespace symblock
