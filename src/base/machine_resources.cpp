#include "base/machine_resources.hpp"

#include <sched.h>
#include <sys/resource.h>

#include <algorithm>
#include <fstream>
#include <string>

#include "base/result.hpp"

namespace symblock {

uint32_t choose_thread_count(uint32_t cores_per_thread, uint32_t max_count) {
  cpu_set_t cores;
  SYMBLOCK_CHECK(sched_getaffinity(0, sizeof cores, &cores) == 0);
  return std::clamp<uint32_t>(CPU_COUNT(&cores) / cores_per_thread, 1, max_count);
}

uint64_t get_available_memory() {
  std::ifstream memory_information("/proc/meminfo");
  std::string word;
  while (memory_information >> word && word != "MemAvailable:") {
  }
  uint64_t kibibyte_count = 0;
  memory_information >> kibibyte_count;
  return kibibyte_count << 10;
}

uint64_t raise_open_file_limit() {
  rlimit limit{};
  SYMBLOCK_CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_max;
}

}  // namespace symblock
