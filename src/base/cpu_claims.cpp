#include "base/cpu_claims.hpp"

#include <fmt/format.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <string>

#include "base/result.hpp"

namespace symblock {
namespace {

// A claim is an abstract socket name, which needs no directory and ends with its process.
constexpr std::string_view kClaimPrefix = "symblock-cpu-";

std::vector<int> list_allowed_cpus_without(const std::vector<int>& excluded_cpus) {
  std::vector<int> cpus = list_allowed_cpus();
  std::erase_if(cpus, [&](int cpu) { return std::ranges::count(excluded_cpus, cpu) != 0; });
  return cpus;
}

}  // namespace

std::vector<int> list_allowed_cpus() {
  cpu_set_t mask;
  SYMBLOCK_CHECK(sched_getaffinity(0, sizeof mask, &mask) == 0);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &mask)) cpus.push_back(cpu);
  }
  return cpus;
}

void set_allowed_cpus(const std::vector<int>& cpus) {
  cpu_set_t mask{};
  for (const int cpu : cpus) CPU_SET(cpu, &mask);
  sched_setaffinity(0, sizeof mask, &mask);
}

void avoid_cpus(const std::vector<int>& cpus) {
  if (!cpus.empty()) set_allowed_cpus(list_allowed_cpus_without(cpus));
}

FileDescriptor claim_cpu(const std::vector<int>& cpus) {
  if (cpus.empty()) return {};
  FileDescriptor claim(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  for (const int cpu : cpus) {
    sockaddr_un name{.sun_family = AF_UNIX};
    fmt::format_to(&name.sun_path[1], "{}{}", kClaimPrefix, cpu);
    if (bind(claim.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) != 0) continue;
    set_allowed_cpus({cpu});
    return claim;
  }
  std::vector<int> all_cpus = list_allowed_cpus();
  all_cpus.insert(all_cpus.end(), cpus.begin(), cpus.end());
  set_allowed_cpus(all_cpus);
  return {};
}

void avoid_claimed_cpus(size_t min_count) {
  const std::string prefix = fmt::format("@{}", kClaimPrefix);
  std::vector<int> claimed_cpus;
  std::ifstream sockets("/proc/net/unix");
  for (std::string word; sockets >> word;) {
    if (!word.starts_with(prefix)) continue;
    claimed_cpus.push_back(static_cast<int>(std::strtol(&word[prefix.size()], nullptr, 10)));
  }
  const std::vector<int> cpus = list_allowed_cpus_without(claimed_cpus);
  if (!claimed_cpus.empty() && cpus.size() >= min_count) set_allowed_cpus(cpus);
}

}  // namespace symblock
