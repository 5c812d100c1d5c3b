// The cache image: a file in a controller's data directory with the part of its cache that a
// shutdown could not destage. docs/stored-formats.md has the format.
#pragma once

#include <filesystem>
#include <thread>

#include "config/cluster_config.hpp"
#include "map/map_store.hpp"
#include "node/cache_mapping.hpp"

namespace symblock {

std::filesystem::path get_cache_image_path(const std::filesystem::path& data_directory);

// Returns false only if `map`, which may be null, shows that no slice depends on the cache of that
// process.
bool may_need_cache(const ClusterMap* map, std::string_view node_name, uint64_t incarnation);

// Allocates the space of two images, unless the configuration turns that off.
Result<void> preallocate_cache_images(const ClusterConfig& config,
                                      const ControllerConfig& controller);

// Writes the image atomically and durably, unless the cache is empty. No shard may be running.
Result<void> save_cache_image(const ClusterConfig& config, const ControllerConfig& controller,
                              MutableByteSpan memory);

// Fills an unformatted cache from the image, if there is one. Fails if the image is damaged, or is
// that of another cache.
Result<void> restore_cache_image(const ControllerConfig& controller, CacheMapping& cache);

// Also deletes the storage ID file, which a controller needs only while it has an image.
Result<void> remove_cache_image(const std::filesystem::path& data_directory,
                                const std::filesystem::path& storage_id_path);

// The thread deletes the image once that process is admitted, and none of its copies is older.
std::jthread start_cache_image_removal(const ControllerConfig& controller,
                                       const std::filesystem::path& storage_id_path,
                                       const MapStore& store, uint64_t incarnation);

}  // namespace symblock
