#include "node/cpu_placement.hpp"

#include <fmt/format.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <fstream>

#include "base/machine_resources.hpp"
#include "map/failure_domains.hpp"

namespace symblock {
namespace {

cpu_set_t get_affinity() {
  cpu_set_t mask;
  SYMBLOCK_CHECK(sched_getaffinity(0, sizeof mask, &mask) == 0);
  return mask;
}

bool is_first_thread_of_core(int cpu) {
  int first_cpu = cpu;
  std::ifstream(fmt::format("/sys/devices/system/cpu/cpu{}/topology/thread_siblings_list", cpu)) >>
      first_cpu;
  return first_cpu == cpu;
}

}  // namespace

std::vector<int> choose_shard_cpus(const ClusterConfig& config, const std::string& address) {
  uint32_t shard_count = 0;
  for (const ControllerConfig& controller : config.controllers) {
    if (is_same_address(controller.control_endpoint.host, address)) {
      shard_count += controller.shard_count;
    }
  }
  if (!config.pins_shards || choose_thread_count(1, UINT32_MAX) < 2 * shard_count) return {};
  const cpu_set_t mask = get_affinity();
  std::vector<int> cpus;
  for (int cpu = CPU_SETSIZE - 1; cpu >= 0; --cpu) {
    if (CPU_ISSET(cpu, &mask)) cpus.push_back(cpu);
  }
  // Linux gives the interrupts of a disk with one queue to the highest CPU, and most others to the
  // lowest ones.
  std::ranges::rotate(cpus, cpus.begin() + 1);
  std::ranges::stable_partition(cpus, is_first_thread_of_core);
  cpus.resize(shard_count);
  return cpus;
}

void avoid_cpus(const std::vector<int>& cpus) {
  if (cpus.empty()) return;
  cpu_set_t mask = get_affinity();
  for (const int cpu : cpus) CPU_CLR(cpu, &mask);
  sched_setaffinity(0, sizeof mask, &mask);
}

// A claim is an abstract socket name, which needs no directory and ends with its process.
FileDescriptor claim_cpu(const std::vector<int>& cpus) {
  FileDescriptor claim(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  for (const int cpu : cpus) {
    sockaddr_un name{.sun_family = AF_UNIX};
    fmt::format_to(&name.sun_path[1], "symblock-cpu-{}", cpu);
    if (bind(claim.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) != 0) continue;
    cpu_set_t mask{};
    CPU_SET(cpu, &mask);
    sched_setaffinity(0, sizeof mask, &mask);
    return claim;
  }
  cpu_set_t mask = get_affinity();
  for (const int cpu : cpus) CPU_SET(cpu, &mask);
  sched_setaffinity(0, sizeof mask, &mask);
  return {};
}

}  // namespace symblock
