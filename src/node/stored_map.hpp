// A node's durable copy of the newest map that it has seen, with which it detects an etcd that has
// rolled back.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <mutex>
#include <thread>

#include "base/result.hpp"
#include "base/wait_indicator.hpp"
#include "map/map_store.hpp"
#include "node/stored_file.hpp"

namespace symblock {

// Applies the directory's map, if it has one, to `store`. Fails for a map of another cluster.
Result<void> load_stored_map(const std::filesystem::path& data_directory, uint64_t cluster_id,
                             MapStore& store);

// Returns the map that link_used_map has last kept, or null.
Result<MapPointer> load_used_map(const std::filesystem::path& data_directory);
// Keeps the directory's snapshot as a hard link, which outlasts the deletion of the map's files.
Result<void> link_used_map(const std::filesystem::path& data_directory);

// Committed deltas that follow the map of a store.
struct MapExtension {
  ByteVector deltas;
  MapVersion version = 0;  // Of the last delta.
};

// Encodes and writes snapshots on its own thread, since that takes milliseconds.
// Destroying it writes the last one first.
class MapWriter {
 public:
  explicit MapWriter(std::filesystem::path data_directory);

  // `callback` runs on the writer's thread after each stored snapshot. Set it before any
  // submission.
  void set_snapshot_callback(std::function<void(const ClusterMap&)> callback);

  // Replaces a map that is still waiting. With the `store` of `map`, which outlives the writer, a
  // large map that has changed little since its last snapshot is stored as deltas. Thread-safe.
  void submit_map(MapPointer map, const MapStore* store = nullptr);
  // Stores `extension` without a new snapshot, together with the deltas that `store` has since the
  // last one. A failure is not retried. `store` outlives the writer. Thread-safe.
  void submit_extension(const MapStore& store, MapExtension extension);
  // Returns whether `version`, which `store` has, is durable. If not, it submits the store's newest
  // version as an extension, unless an earlier call has covered `version`. Thread-safe.
  bool try_store_version(const MapStore& store, MapVersion version);
  // The newest version that this writer has made durable. Thread-safe.
  [[nodiscard]] MapVersion get_stored_version() const { return stored_version_; }
  // A wait lasts until a map is stored, or the file system is found full.
  [[nodiscard]] const WaitIndicator& get_wait_indicator() const { return wait_indicator_; }

 private:
  struct PendingExtension {
    const MapStore* store = nullptr;
    MapExtension extension;
  };

  void write_files(const std::stop_token& stop_token);
  void write_extension(const PendingExtension& pending);
  // Returns false if `version` needs a snapshot instead.
  bool try_write_deltas(const MapStore& store, MapVersion version);
  bool write_snapshot(const ClusterMap& map);
  void reserve_log_space(size_t snapshot_size);
  // Runs `write` as a wait, logs its error and returns the error's code, or 0.
  int run_write(const std::function<Result<void>()>& write);

  std::filesystem::path data_directory_;
  std::function<void(const ClusterMap&)> snapshot_callback_;
  std::mutex mutex_;
  std::condition_variable_any map_condition_;
  MapPointer pending_map_;
  const MapStore* pending_store_ = nullptr;  // Of pending_map_.
  PendingExtension pending_extension_;
  MapVersion snapshot_version_ = 0;
  size_t snapshot_size_ = 0;
  std::atomic<MapVersion> stored_version_ = 0;
  std::atomic<MapVersion> requested_version_ = 0;  // By try_store_version.
  int previous_error_ = 0;
  bool has_reserve_ = true;  // False after a failure that has been logged.
  WaitIndicator wait_indicator_;
  std::jthread thread_;
};

}  // namespace symblock
