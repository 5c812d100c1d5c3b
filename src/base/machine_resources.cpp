#include "base/machine_resources.hpp"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

#include "base/result.hpp"

namespace symblock {
namespace {

// Returns the number that follows the word `key` in the file, or 0.
uint64_t read_keyed_number(const std::filesystem::path& path, std::string_view key) {
  std::ifstream file(path);
  std::string word;
  while (file >> word && word != key) {
  }
  uint64_t number = 0;
  file >> number;
  return number;
}

// Returns the directories of this process's cgroup and of its ancestors, whose limits all apply.
std::vector<std::filesystem::path> list_cgroup_directories() {
  constexpr std::string_view kUnifiedPrefix = "0::/";
  std::vector<std::filesystem::path> directories{"/sys/fs/cgroup"};
  std::ifstream file("/proc/self/cgroup");
  for (std::string line; std::getline(file, line);) {
    if (!line.starts_with(kUnifiedPrefix)) continue;
    for (const auto& name : std::filesystem::path(line.substr(kUnifiedPrefix.size()))) {
      directories.push_back(directories.back() / name);
    }
  }
  return directories;
}

}  // namespace

uint32_t choose_thread_count(uint32_t cores_per_thread, uint32_t max_count) {
  cpu_set_t cores;
  SYMBLOCK_CHECK(sched_getaffinity(0, sizeof cores, &cores) == 0);
  uint64_t core_count = CPU_COUNT(&cores);
  for (const std::filesystem::path& directory : list_cgroup_directories()) {
    uint64_t quota = 0;
    uint64_t period = 0;
    // A file without a limit starts with "max".
    if (std::ifstream(directory / "cpu.max") >> quota >> period) {
      core_count = std::min(core_count, quota / period);
    }
  }
  return std::clamp<uint32_t>(core_count / cores_per_thread, 1, max_count);
}

uint64_t get_available_memory() {
  uint64_t available_size = read_keyed_number("/proc/meminfo", "MemAvailable:") << 10;
  for (const std::filesystem::path& directory : list_cgroup_directories()) {
    uint64_t limit = 0;
    if (!(std::ifstream(directory / "memory.max") >> limit)) continue;
    uint64_t used_size = 0;
    std::ifstream(directory / "memory.current") >> used_size;
    // The page cache can be reclaimed. These counts exclude shared memory.
    const uint64_t max_size = limit + read_keyed_number(directory / "memory.stat", "active_file") +
                              read_keyed_number(directory / "memory.stat", "inactive_file");
    available_size = std::min(available_size, max_size - std::min(max_size, used_size));
  }
  return available_size;
}

uint64_t get_memory_limit() {
  uint64_t size = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  for (const std::filesystem::path& directory : list_cgroup_directories()) {
    uint64_t limit = 0;
    if (std::ifstream(directory / "memory.max") >> limit) size = std::min(size, limit);
  }
  return size;
}

uint64_t raise_open_file_limit() {
  rlimit limit{};
  SYMBLOCK_CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_max;
}

}  // namespace symblock
