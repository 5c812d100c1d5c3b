// A controller or a pool node: its storage, which outlives crashes, and its current process.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "cache/cache_history.hpp"
#include "map/rollback.hpp"
#include "shard/control_port.hpp"
#include "simulation/cluster/environment.hpp"
#include "simulation/engine/disk.hpp"

namespace symblock::simulation {

class SimulatedNode {
 public:
  struct StorageSnapshot {
    ByteVector cache;
    uint64_t cache_change_time = 0;
    std::vector<Disk> disks;
    ByteVector saved_map;
    SequenceRecord final_record;
    // Upper bounds of its sequence numbers. Empty unless the node was admitted.
    std::vector<SequenceNumber> max_sequence_numbers;
  };

  // `description` has the name, role, failure domain, control endpoint and shard count.
  SimulatedNode(Environment& environment, Node description);
  ~SimulatedNode();

  // Each does nothing if the node is already in that state.
  void start();
  void kill();
  // As SIGTERM: the process exits once it has handed over its work.
  void shut_down();
  // Also erases a controller's cache but not its image, and loses a pool node's unsynced writes.
  void cut_power();

  // These require a node that is not running.
  void erase_storage();
  void delete_cache_image() { cache_image_.clear(); }
  void roll_back_storage(const StorageSnapshot& snapshot);
  // Restores one pool shard's file or, as a snapshot of the machine does, the cache and its change
  // time.
  void roll_back_file(const StorageSnapshot& snapshot, size_t file_index = 0);
  // Gives the cache file a new change time.
  void touch_cache() { cache_change_time_ = ++last_change_time_; }

  // After a removal from the map, what the node has stored until then counts as destroyed.
  void abandon_storage(uint64_t removed_incarnation);

  [[nodiscard]] StorageSnapshot take_storage_snapshot() const;
  // Flips a bit in one stored block of a pool node.
  void corrupt_random_block();
  // Flips a bit in each version of the block at `address` that a pool node stores.
  void corrupt_stored_block(const BlockAddress& address);
  // Whether the storage has been erased or rolled back since `incarnation` of this node used it.
  [[nodiscard]] bool is_storage_destroyed(uint64_t incarnation) const;

  // Whether its last process was a controller that shut down with a cache that it would have saved.
  [[nodiscard]] bool needs_cache_image() const { return needs_cache_image_; }

  [[nodiscard]] bool is_running() const { return instance_ != nullptr; }
  [[nodiscard]] bool is_controller() const { return description_.role == NodeRole::kController; }
  // Whether `map` lists the running process as up.
  [[nodiscard]] bool is_admitted(const ClusterMap& map) const;
  [[nodiscard]] const std::string& get_name() const { return description_.name; }
  [[nodiscard]] const std::string& get_host() const { return description_.control_endpoint.host; }
  [[nodiscard]] uint64_t get_incarnation() const { return description_.incarnation; }
  [[nodiscard]] uint32_t get_shard_count() const { return description_.shard_count; }
  [[nodiscard]] MutableByteSpan get_cache() const;
  std::vector<Disk>& get_disks() { return disks_; }

  // These require a running node. Reactor i runs shard i, and the last one the control loop.
  Process& get_process();
  ControlPort& get_control_port();
  [[nodiscard]] MapPointer get_map() const;
  [[nodiscard]] std::span<const ShardMetrics> get_metrics() const;
  void start_scrub();
  // Delays the map changes that the shards propose, until it is called with false.
  void set_proposals_held(bool are_held);

 private:
  class Instance;
  struct CacheDeleter {
    size_t size;
    void operator()(std::byte* memory) const;
  };

  void allocate_cache();
  void restore_cache_image();
  // Ends the process of a controller that has shut down with `map`.
  void exit_controller(const MapPointer& map);

  Environment& environment_;
  Node description_;
  std::unique_ptr<std::byte, CacheDeleter> cache_;
  std::optional<CacheHistory> cache_history_;  // Of the last process.
  // It stays until the next shutdown, which is longer than the product keeps it.
  ByteVector cache_image_;
  uint64_t cache_change_time_ = 0;
  uint64_t last_change_time_ = 0;
  std::vector<Disk> disks_;
  ByteVector saved_map_;
  SequenceRecord final_record_;
  bool has_corrupt_blocks_ = false;
  bool needs_cache_image_ = false;
  std::vector<uint64_t> storage_incarnations_;  // Those that have used the current storage.
  std::unique_ptr<Instance> instance_;
};

}  // namespace symblock::simulation
