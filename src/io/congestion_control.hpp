// Chooses a TCP connection's congestion control (journal/datagram-transport.md).
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/file_descriptor.hpp"
#include "base/types.hpp"

namespace symblock {

// Selects Reno, which every kernel has. BBR, the default on some, paces its sends and adds a third
// to the median latency (journal/request-path.md).
void select_initial_congestion_control(const FileDescriptor& socket);

// On a path that loses or reorders packets, Reno's window stays too small for the load. A
// connection that its window keeps limiting changes to BBR, which ignores random loss.
class CongestionMonitor {
 public:
  void record_send(const FileDescriptor& socket, size_t size, Timestamp time);

 private:
  size_t unchecked_size_ = 0;
  Timestamp next_check_time_{};
  uint32_t limited_count_ = 0;  // Of consecutive checks.
};

}  // namespace symblock
