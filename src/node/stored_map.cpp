#include "node/stored_map.hpp"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <cerrno>

#include "map/map_format.hpp"
#include "node/stored_file.hpp"

namespace symblock {
namespace {

constexpr StoredFileType kMapFile{.file_name = "map", .magic = "SYMBLMAP", .format_version = 1};
constexpr Duration kRetryInterval = std::chrono::seconds(1);

}  // namespace

Result<void> load_stored_map(const std::filesystem::path& data_directory, uint64_t cluster_id,
                             MapStore& store) {
  const auto snapshot = load_stored_file(data_directory, kMapFile);
  if (!snapshot) return tl::unexpected(snapshot.error());
  if (!*snapshot) return {};
  if (const auto applied = store.apply_update(**snapshot); !applied) {
    return make_error(applied.error().code, "cannot use the map in data_dir {}: {}",
                      data_directory.string(), applied.error().message);
  }
  const MapPointer map = store.get_map();
  if (map != nullptr && map->settings.cluster_id != cluster_id) {
    return make_error(EINVAL, "data_dir {} belongs to cluster {:016x}, but cluster_id is {:016x}",
                      data_directory.string(), map->settings.cluster_id, cluster_id);
  }
  return {};
}

MapWriter::MapWriter(std::filesystem::path data_directory)
    : data_directory_(std::move(data_directory)),
      thread_([this](const std::stop_token& stop_token) { write_snapshots(stop_token); }) {}

void MapWriter::submit_map(MapPointer map) {
  // The snapshot would have this release's format, and the next start would not look for nodes of
  // an earlier release.
  if (map->format_version < kMapFormatVersion) return;
  const std::scoped_lock lock(mutex_);
  pending_map_ = std::move(map);
  map_condition_.notify_one();
}

// A failure does not stop the node, because every other node stores the map too.
void MapWriter::write_snapshots(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "map-writer");
  std::unique_lock lock(mutex_);
  const auto has_map = [this] { return pending_map_ != nullptr; };
  int previous_error = 0;
  while (map_condition_.wait(lock, stop_token, has_map)) {
    MapPointer map = std::exchange(pending_map_, nullptr);
    lock.unlock();
    const ByteVector snapshot = encode_map_snapshot(*map);
    if (wait_indicator_.get_wait_id() == 0) wait_indicator_.begin_wait();
    const auto saved = save_stored_file(data_directory_, kMapFile, snapshot);
    const int error = saved ? 0 : saved.error().code;
    if (error == 0 || error == ENOSPC || error == EDQUOT || error == EFBIG)
      wait_indicator_.end_wait();
    if (std::exchange(previous_error, error) != error && !saved) {
      spdlog::error("cannot store the map: {}", saved.error().message);
    }
    if (saved) map.reset();
    lock.lock();
    if (!saved && !map_condition_.wait_for(lock, stop_token, kRetryInterval, has_map) &&
        !stop_token.stop_requested()) {
      pending_map_ = std::move(map);
    }
  }
}

}  // namespace symblock
