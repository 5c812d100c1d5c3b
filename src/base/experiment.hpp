// Switches that a driver changes in all processes at once, by writing to a shared file.
#pragma once
#include <fcntl.h>
#include <sys/mman.h>

namespace symblock {
inline volatile int* const kExperiment = [] {
  static int zeros[4096]{};
  const int file = open("/dev/shm/symblock-experiment", O_RDWR | O_CLOEXEC);
  return file < 0 ? zeros : static_cast<int*>(mmap(nullptr, 16384, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
}();
}  // namespace symblock
