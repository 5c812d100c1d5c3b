// A node's durable copy of the newest map that it has seen, with which it detects an etcd that has
// rolled back.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <filesystem>
#include <mutex>
#include <optional>
#include <thread>

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "map/map_store.hpp"

namespace symblock {

// Applies the directory's map, if it has one, to `store`. Fails for a map of another cluster.
Result<void> load_stored_map(const std::filesystem::path& data_directory, uint64_t cluster_id,
                             MapStore& store);

// Writes snapshots on its own thread. Destroying it writes the last one first.
class MapWriter {
 public:
  explicit MapWriter(std::filesystem::path data_directory);

  // Replaces a snapshot that is still waiting. Thread-safe.
  void submit_snapshot(ByteVector snapshot);

 private:
  void write_snapshots(const std::stop_token& stop_token);

  std::filesystem::path data_directory_;
  std::mutex mutex_;
  std::condition_variable_any snapshot_condition_;
  std::optional<ByteVector> pending_snapshot_;
  std::jthread thread_;
};

}  // namespace symblock
