// Files that hold a key: the cluster's key file, and client files.
#pragma once

#include <filesystem>
#include <functional>

#include "base/result.hpp"
#include "security/credential.hpp"

namespace symblock {

class TableReader;

// Reads a TOML file and returns the value of its `key`, which no error quotes. `visitor` reads the
// other keys. Fails if others have any access to the file, or if its group can write it.
Result<Secret> read_private_file(const std::filesystem::path& path,
                                 const std::function<void(TableReader&)>& visitor);

// Fails if the file belongs to another cluster.
Result<Secret> load_cluster_key(const std::filesystem::path& path, uint64_t cluster_id);
// Replaces the file atomically, with mode 0600.
Result<void> save_cluster_key(const std::filesystem::path& path, uint64_t cluster_id,
                              const Secret& key);

}  // namespace symblock
