// Finds out whether this machine's memory corrects errors.
#pragma once

#include <filesystem>
#include <optional>

namespace symblock {

// Whether the kernel's EDAC subsystem has a memory controller. Returns nothing in a virtual machine
// without one, which cannot see its host's. `root` contains proc and sys.
std::optional<bool> detect_ecc_memory(const std::filesystem::path& root = "/");

}  // namespace symblock
