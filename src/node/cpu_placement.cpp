#include "node/cpu_placement.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "base/machine_resources.hpp"
#include "map/failure_domains.hpp"

namespace symblock {
namespace {

bool is_first_thread_of_core(int cpu) {
  int first_cpu = cpu;
  std::ifstream(fmt::format("/sys/devices/system/cpu/cpu{}/topology/thread_siblings_list", cpu)) >>
      first_cpu;
  return first_cpu == cpu;
}

}  // namespace

// Only the initial namespace has the machine-wide network settings.
bool has_private_network() {
  std::error_code error;
  return !std::filesystem::exists("/proc/sys/net/core/netdev_max_backlog", error);
}

std::vector<int> choose_shard_cpus(const ClusterConfig& config, const std::string& address,
                                   bool is_network_private) {
  uint32_t shard_count = 0;
  for (const ControllerConfig& controller : config.controllers) {
    if (is_same_address(controller.control_endpoint.host, address)) {
      shard_count += controller.shard_count;
    } else if (is_network_private) {
      return {};
    }
  }
  const uint32_t cpu_count = choose_thread_count(1, UINT32_MAX);
  if (!config.pins_shards.value_or(cpu_count >= 2 * shard_count) || cpu_count <= shard_count) {
    return {};
  }
  std::vector<int> cpus = list_allowed_cpus();
  std::ranges::reverse(cpus);
  // Linux gives the interrupts of a disk with one queue to the highest CPU, and most others to the
  // lowest ones.
  std::ranges::rotate(cpus, cpus.begin() + 1);
  std::ranges::stable_partition(cpus, is_first_thread_of_core);
  cpus.resize(shard_count);
  return cpus;
}

}  // namespace symblock
