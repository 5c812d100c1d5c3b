// A node's durable copy of the newest map that it has seen, with which it detects an etcd that has
// rolled back.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <filesystem>
#include <mutex>
#include <thread>

#include "base/result.hpp"
#include "base/wait_indicator.hpp"
#include "map/map_store.hpp"

namespace symblock {

// Applies the directory's map, if it has one, to `store`. Fails for a map of another cluster.
Result<void> load_stored_map(const std::filesystem::path& data_directory, uint64_t cluster_id,
                             MapStore& store);

// Encodes and writes snapshots on its own thread, since that takes milliseconds.
// Destroying it writes the last one first.
class MapWriter {
 public:
  explicit MapWriter(std::filesystem::path data_directory);

  // Replaces a map that is still waiting. Thread-safe.
  void submit_map(MapPointer map);
  // A wait lasts until a map is stored, or the file system is found full.
  [[nodiscard]] const WaitIndicator& get_wait_indicator() const { return wait_indicator_; }

 private:
  void write_snapshots(const std::stop_token& stop_token);

  std::filesystem::path data_directory_;
  std::mutex mutex_;
  std::condition_variable_any map_condition_;
  MapPointer pending_map_;
  WaitIndicator wait_indicator_;
  std::jthread thread_;
};

}  // namespace symblock
