#pragma once

#include <filesystem>

#include "base/result.hpp"

namespace symblock {

// Deletes the cache file of a controller that was removed from the cluster. Fails with ENOENT if
// there is no such file, and with EWOULDBLOCK if a controller still uses it.
Result<void> remove_unused_cache_file(const std::filesystem::path& path);

}  // namespace symblock
