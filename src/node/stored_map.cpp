#include "node/stored_map.hpp"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>

#include "map/map_format.hpp"
#include "node/stored_file.hpp"

namespace symblock {
namespace {

constexpr StoredFileType kMapFile{.file_name = "map", .magic = "SYMBLMAP", .format_version = 1};
// The versions after that of kMapFile.
constexpr StoredFileType kLogFile{.file_name = "map-log", .magic = "SYMBLLOG", .format_version = 1};
constexpr StoredFileType kUsedMapFile{"used-map", kMapFile.magic, kMapFile.format_version};
constexpr Duration kRetryInterval = std::chrono::seconds(1);
// A reserve file holds a snapshot and the deltas that follow it, and lets the map grow.
constexpr size_t kReserveSnapshotCount = 3;
constexpr size_t kReserveUnit = size_t{1} << 20;
// A snapshot of this size takes longer to encode than to sync. It is replaced only once the deltas
// since then exceed 1/kSnapshotToLogRatio of it (journal/repair-of-many-slices.md).
constexpr size_t kMinLargeSnapshotSize = size_t{512} << 10;
constexpr size_t kSnapshotToLogRatio = 4;

bool is_space_error(int error) { return error == ENOSPC || error == EDQUOT || error == EFBIG; }

ByteSpan remove_padding(ByteSpan log) {
  ByteSpan rest = log;
  while (consume_map_change(rest)) {
  }
  const bool is_padding =
      std::ranges::all_of(rest, [](std::byte value) { return value == std::byte{0}; });
  return is_padding ? log.first(log.size() - rest.size()) : log;
}

}  // namespace

Result<void> load_stored_map(const std::filesystem::path& data_directory, uint64_t cluster_id,
                             MapStore& store) {
  const auto make_map_error = [&](const Error& error) {
    return make_error(error.code, "cannot use the map in data_dir {}: {}", data_directory.string(),
                      error.message);
  };
  const auto snapshot = load_stored_file(data_directory, kMapFile);
  if (!snapshot) return tl::unexpected(snapshot.error());
  if (const auto applied = store.apply_update(snapshot->value_or(ByteVector())); !applied) {
    return make_map_error(applied.error());
  }
  const auto log = load_stored_file(data_directory, kLogFile);
  if (!log) return tl::unexpected(log.error());
  // Deltas are stored before they are decoded. The node has never used one that does not apply.
  if (const auto applied = store.apply_update(remove_padding(log->value_or(ByteVector())));
      !applied) {
    if (!store.check_format_support()) return make_map_error(applied.error());
    spdlog::warn("ignoring the rest of {}: {}", (data_directory / kLogFile.file_name).string(),
                 applied.error().message);
  }
  const MapPointer map = store.get_map();
  if (map != nullptr && map->settings.cluster_id != cluster_id) {
    return make_error(EINVAL, "data_dir {} belongs to cluster {:016x}, but cluster_id is {:016x}",
                      data_directory.string(), map->settings.cluster_id, cluster_id);
  }
  return {};
}

Result<MapPointer> load_used_map(const std::filesystem::path& data_directory) {
  MapStore store;
  return load_stored_file(data_directory, kUsedMapFile)
      .and_then([&](const auto& bytes) { return store.apply_update(bytes.value_or(ByteVector())); })
      .map([&] { return store.get_map(); });
}

// The snapshot is durable, so after a power failure the link has this map or an earlier one.
Result<void> link_used_map(const std::filesystem::path& data_directory) {
  const std::filesystem::path temporary_path = data_directory / ".used-map.tmp";
  std::error_code error;
  remove(temporary_path, error);
  create_hard_link(data_directory / kMapFile.file_name, temporary_path, error);
  if (!error) rename(temporary_path, data_directory / kUsedMapFile.file_name, error);
  if (!error) return {};
  return make_error(error.value(), "cannot link {}: {}",
                    (data_directory / kUsedMapFile.file_name).string(), error.message());
}

MapWriter::MapWriter(std::filesystem::path data_directory)
    : data_directory_(std::move(data_directory)),
      thread_([this](const std::stop_token& stop_token) { write_files(stop_token); }) {}

void MapWriter::set_snapshot_callback(std::function<void(const ClusterMap&)> callback) {
  const std::scoped_lock lock(mutex_);
  snapshot_callback_ = std::move(callback);
}

void MapWriter::submit_map(MapPointer map, const MapStore* store) {
  // The snapshot would have this release's format, and the next start would not look for nodes of
  // an earlier release.
  if (map->format_version < kFirstClusterVersion) return;
  const std::scoped_lock lock(mutex_);
  pending_map_ = std::move(map);
  pending_store_ = store;
  map_condition_.notify_one();
}

void MapWriter::submit_extension(const MapStore& store, MapExtension extension) {
  const std::scoped_lock lock(mutex_);
  if (extension.version <= pending_extension_.extension.version) return;
  pending_extension_ = {&store, std::move(extension)};
  map_condition_.notify_one();
}

bool MapWriter::try_store_version(const MapStore& store, MapVersion version) {
  if (version <= stored_version_) return true;
  const MapPointer map = store.get_map();
  if (map == nullptr) return false;
  if (map->format_version < kFirstClusterVersion) return true;  // As in submit_map.
  if (version > requested_version_) {
    requested_version_ = map->version;
    submit_extension(store, {.version = map->version});
  }
  return false;
}

// A failure does not stop the node, because every other node stores the map too.
void MapWriter::write_files(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "map-writer");
  std::unique_lock lock(mutex_);
  const auto has_work = [this] { return pending_map_ || pending_extension_.store != nullptr; };
  while (map_condition_.wait(lock, stop_token, has_work)) {
    MapPointer map = std::exchange(pending_map_, nullptr);
    const MapStore* store = std::exchange(pending_store_, nullptr);
    const PendingExtension pending = std::exchange(pending_extension_, {});
    lock.unlock();
    if (pending.extension.version > stored_version_) write_extension(pending);
    if (map && store != nullptr && try_write_deltas(*store, map->version)) map.reset();
    if (map && write_snapshot(*map)) map.reset();
    lock.lock();
    if (!map) continue;
    map_condition_.wait_for(lock, stop_token, kRetryInterval, has_work);
    if (!pending_map_ && !stop_token.stop_requested()) pending_map_ = std::move(map);
  }
}

void MapWriter::write_extension(const PendingExtension& pending) {
  const auto encode_log = [&](MapVersion known_version) {
    ByteVector update = pending.store->encode_update(known_version);
    append_bytes(update, pending.extension.deltas);
    return update;
  };
  const int error = run_write([&] {
    auto saved = save_stored_file(data_directory_, kLogFile, encode_log(snapshot_version_));
    if (saved || !is_space_error(saved.error().code)) return saved;
    // Deltas accumulate while kMapFile cannot be replaced, so this log starts with a snapshot.
    return save_padded_file(data_directory_, kLogFile, encode_log(0));
  });
  if (error == 0) stored_version_ = pending.extension.version;
}

bool MapWriter::try_write_deltas(const MapStore& store, MapVersion version) {
  if (snapshot_size_ < kMinLargeSnapshotSize || !store.find_hash(snapshot_version_)) return false;
  const ByteVector deltas = store.encode_update(snapshot_version_);
  if (deltas.size() > snapshot_size_ / kSnapshotToLogRatio) return false;
  // An extension may have stored versions that `store` does not have yet.
  if (version <= stored_version_) return true;
  if (run_write([&] { return save_stored_file(data_directory_, kLogFile, deltas); }) != 0) {
    return false;
  }
  stored_version_ = version;
  return true;
}

bool MapWriter::write_snapshot(const ClusterMap& map) {
  const ByteVector snapshot = encode_map_snapshot(map);
  if (run_write([&] { return save_stored_file(data_directory_, kMapFile, snapshot); }) != 0) {
    return false;
  }
  snapshot_version_ = map.version;
  snapshot_size_ = snapshot.size();
  if (map.version >= stored_version_) {
    stored_version_ = map.version;
    std::error_code error;  // The versions of a remaining log are skipped when it is loaded.
    wait_indicator_.begin_wait();
    remove(data_directory_ / kLogFile.file_name, error);
    wait_indicator_.end_wait();
  }
  if (snapshot_callback_) {
    wait_indicator_.begin_wait();
    snapshot_callback_(map);
    wait_indicator_.end_wait();
  }
  reserve_log_space(snapshot.size());
  return true;
}

void MapWriter::reserve_log_space(size_t snapshot_size) {
  const size_t size = (kReserveSnapshotCount * snapshot_size / kReserveUnit + 1) * kReserveUnit;
  wait_indicator_.begin_wait();
  const auto reserved = reserve_stored_file(data_directory_, kLogFile, size);
  wait_indicator_.end_wait();
  if (std::exchange(has_reserve_, reserved.has_value()) && !reserved) {
    spdlog::warn("cannot reserve space for the map: {}", reserved.error().message);
  }
}

int MapWriter::run_write(const std::function<Result<void>()>& write) {
  if (wait_indicator_.get_wait_id() == 0) wait_indicator_.begin_wait();
  const auto saved = write();
  const int error = saved ? 0 : saved.error().code;
  if (error == 0 || is_space_error(error)) wait_indicator_.end_wait();
  if (std::exchange(previous_error_, error) != error && !saved) {
    spdlog::error("cannot store the map: {}", saved.error().message);
  }
  return error;
}

}  // namespace symblock
