#include "node/ecc_memory.hpp"

#include <fstream>
#include <string>

namespace symblock {

std::optional<bool> detect_ecc_memory(const std::filesystem::path& root) {
  std::error_code error;
  if (exists(root / "sys/devices/system/edac/mc/mc0", error)) return true;
  std::ifstream cpu_info(root / "proc/cpuinfo");
  for (std::string word; cpu_info >> word;) {
    if (word == "hypervisor") return std::nullopt;
  }
  return false;
}

}  // namespace symblock
