// Temporary: switches designs every 50 ms, and attributes the CPU time to them.
#pragma once

#include <array>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>

#include "base/hash.hpp"

namespace symblock {

inline uint64_t experiment_flags = 0x1f;
inline bool is_experiment_on(int index) { return (experiment_flags >> index & 1) != 0; }

// 1: holds records for 50 us while a barrier is unacknowledged. 2: until it is acknowledged.
// 3: holds acknowledgements for 50 us. 4: both 1 and 3. 5: as 1, for confirmations alone.
// 6: sends each acknowledgement at once and by itself.
inline uint64_t get_hold_mode() { return experiment_flags >> 5; }
// How long the output that is appended next may wait.
inline thread_local int experiment_hold_microseconds = 0;
inline thread_local uint64_t experiment_send_count = 0;
inline thread_local void* experiment_socket = nullptr;
inline thread_local void (*experiment_flush)() = [] {};

// Appends a line per phase to the file $EXPERIMENT_LOG. $EXPERIMENT_MASK selects the random flags.
inline void advance_experiment(uint64_t nanoseconds, uint64_t operation_count, uint64_t latency_sum,
                               uint64_t handler_cycles, uint64_t barrier_count) {
  static const char* path = std::getenv("EXPERIMENT_LOG");
  if (path == nullptr) return;
  static const uint64_t mask = std::strtoull(std::getenv("EXPERIMENT_MASK"), nullptr, 0);
  static const uint64_t fixed = std::strtoull(std::getenv("EXPERIMENT_FLAGS"), nullptr, 0);
  static FILE* file = std::fopen(path, "a");
  static uint64_t phase = 0;
  static std::array<uint64_t, 5> last{};
  if (nanoseconds / 50000000 == phase) return;
  std::fprintf(file, "%lu %lu %lu %lu %lu %lu %lu\n", phase, experiment_flags,
               nanoseconds - last[0], operation_count - last[1], latency_sum - last[2],
               handler_cycles - last[3], barrier_count - last[4]);
  std::fflush(file);
  last = {nanoseconds, operation_count, latency_sum, handler_cycles, barrier_count};
  phase = nanoseconds / 50000000;
  experiment_flags = (fixed & ~mask) | (IntegerHash()(IntegerHash()(phase)) & mask);
}

}  // namespace symblock
