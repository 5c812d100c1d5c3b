// A file outside a node's data_dir that names what the directory must hold. A node whose disk is
// not mounted would otherwise join as an empty one, and the map would drop its copies.
#pragma once

#include <cstdint>
#include <filesystem>

#include "base/file_descriptor.hpp"
#include "config/cluster_config.hpp"

namespace symblock {

// Returns the default path of node `name`'s storage ID. A node that could read its cluster file
// finds this file too, whichever disks are mounted.
std::filesystem::path get_storage_id_path(const std::filesystem::path& cluster_directory,
                                          std::string_view name);

// Records `storage_id` in the file `path`, and refuses another ID later.
Result<void> check_storage_id(const std::filesystem::path& path, const PoolConfig& pool,
                              uint64_t storage_id);

// The same for the ID of the controller's data_dir, which is created if it has none.
Result<void> check_data_directory_id(const std::filesystem::path& path,
                                     const ControllerConfig& controller);

// The file of Node::machine_id. Unlike the storage ID file, it outlasts the replacement of a disk.
std::filesystem::path get_machine_id_path(std::filesystem::path storage_id_path);

struct MachineId {
  uint64_t value = 0;
  FileDescriptor lock;  // Keep it until the process has stopped serving.
};

// Creates the file `path` if it does not exist. If it cannot be read and locked, its part of the ID
// is new, and proves no earlier process's exit. The other part identifies the data_dir of
// `controller`, which the caller has locked. `controller` is null for a pool node, whose storage ID
// does that.
MachineId lock_machine_id(const std::filesystem::path& path, const ControllerConfig* controller);

}  // namespace symblock
