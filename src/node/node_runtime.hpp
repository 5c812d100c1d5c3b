// What the processes of controllers and pool nodes have in common.
#pragma once

#include <memory>
#include <vector>

#include "base/file_descriptor.hpp"
#include "config/cluster_config.hpp"
#include "control/control_loop.hpp"
#include "metrics/metrics_server.hpp"
#include "node/ecc_memory.hpp"
#include "node/stored_map.hpp"
#include "node/thread_group.hpp"
#include "wire/messenger.hpp"

namespace symblock {

class EtcdMapDatabase;
class WriteAheadDatabase;

// Use it in this order: create, construct the shards on get_shard_threads, serve_until_terminated.
// Destroy the shards first.
class NodeRuntime {
 public:
  // Sets up the process, starts the threads, locks the data directory and the machine's ID, and
  // loads the stored map. `config` and `node` outlive the runtime.
  static Result<std::unique_ptr<NodeRuntime>> create(const ClusterConfig& config,
                                                     const NodeConfig& node, NodeRole role,
                                                     const std::filesystem::path& storage_id_path);
  ~NodeRuntime();

  // Asks for admission, and returns when the process is to stop. Call it once every shard has
  // recovered and listens. `storage_id` names the cache or the disk. `start_scrub` runs on the
  // control thread, and only during this call.
  Result<void> serve_until_terminated(const NodeStorage& storage,
                                      std::function<void()> start_scrub = {});

  // Makes serve_until_terminated report the deletion of the file, and delete it if the controller
  // is removed from the cluster.
  void set_cache_path(std::filesystem::path path) { cache_path_ = std::move(path); }

  // Adds NBD counters to the metrics that serve_until_terminated serves.
  void set_nbd_metrics(std::vector<const RequestMetrics*> threads) {
    nbd_metrics_ = std::move(threads);
  }
  void set_nvme_metrics(std::vector<const RequestMetrics*> threads) {
    nvme_metrics_ = std::move(threads);
  }

  [[nodiscard]] ControlPort& get_control_port() { return *control_loop_; }
  [[nodiscard]] const ThreadGroup& get_shard_threads() const { return shard_threads_; }
  // One per shard of a controller.
  [[nodiscard]] const ThreadGroup& get_copy_threads() const { return copy_threads_; }
  [[nodiscard]] MapWriter& get_map_writer() { return map_writer_; }
  [[nodiscard]] MapStore& get_map_store() { return store_; }
  [[nodiscard]] MapConfirmation& get_map_confirmation() { return map_confirmation_; }
  [[nodiscard]] ShardMetrics& get_metrics(uint32_t shard_index) { return metrics_[shard_index]; }
  [[nodiscard]] Identity get_identity(uint32_t shard_index) const;
  [[nodiscard]] Endpoint get_endpoint(uint32_t shard_index) const;

 private:
  NodeRuntime(const ClusterConfig& config, const NodeConfig& node, NodeRole role);
  Result<void> start_threads(NodeRole role);
  // Reports a disk that stalls before the control loop runs.
  void start_open_timer(const std::filesystem::path& data_directory);
  void stop_open_timer();
  void create_control_loop();
  MetricSources make_metric_sources();
  void add_process_metrics(NodeMetrics& metrics);

  const ClusterConfig& config_;
  Node node_;
  std::optional<Endpoint> metrics_endpoint_;
  std::vector<const RequestMetrics*> nbd_metrics_;
  std::vector<const RequestMetrics*> nvme_metrics_;
  std::filesystem::path cache_path_;
  bool is_cache_file_deleted_ = false;
  std::optional<bool> has_ecc_memory_ = detect_ecc_memory();
  FileDescriptor directory_lock_;
  FileDescriptor machine_lock_;
  MapStore store_;
  MapConfirmation map_confirmation_;
  MapWriter map_writer_;
  bool has_served_ = false;
  std::vector<ShardMetrics> metrics_;
  ThreadGroup copy_threads_;  // They outlive the shards' threads, which post to them.
  ThreadGroup shard_threads_;
  std::unique_ptr<ReactorThread> control_thread_;
  std::unique_ptr<Registration> open_timer_;
  std::function<void()> start_scrub_;
  std::unique_ptr<EtcdMapDatabase> database_;
  std::unique_ptr<WriteAheadDatabase> write_ahead_database_;
  std::unique_ptr<ControlLoop> control_loop_;
};

}  // namespace symblock
