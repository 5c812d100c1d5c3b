// Ties a cache file to one data directory, so that no other controller uses or deletes it.
#pragma once

#include <filesystem>

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "config/cluster_config.hpp"

namespace symblock {

// Returns the data directory that the cache file names, or an empty path.
std::filesystem::path read_cache_owner(const std::filesystem::path& cache_path);

// Fails if the file at cache_path belongs to another data directory that still exists, or if the
// controller's cache is still at its previous cache_path. Changes no file.
Result<void> check_cache_owner(const ControllerConfig& controller);

// Names data_dir in the cache's header, with which `memory` starts, and cache_path in data_dir.
Result<void> record_cache_owner(const ControllerConfig& controller, MutableByteSpan memory);

}  // namespace symblock
