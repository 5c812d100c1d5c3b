// One event loop of a pool node: the replicas of some base slices, in one log file.
#pragma once

#include <functional>
#include <memory>

#include "io/file.hpp"
#include "io/reactor.hpp"
#include "map/map_store.hpp"
#include "pool/pool_options.hpp"
#include "shard/control_port.hpp"
#include "wire/messenger.hpp"

namespace symblock {

class PoolShard {
 public:
  // `disk_id` is random and set when the file is formatted. A node's storage_id is the XOR of its
  // shards' disk IDs.
  using OpenCallback = std::function<void(Result<uint64_t> disk_id)>;

  // `file` is sparse, and its size is the shard's capacity. All references outlive the shard.
  PoolShard(Reactor& reactor, MapStore& store, ControlPort& control, ShardMetrics& metrics,
            Identity identity, std::unique_ptr<File> file, const PoolOptions& options);
  ~PoolShard();

  // Formats the file if it is empty, and otherwise recovers it. Fails for a corrupt log, and for
  // another format version, cluster, shard index or size. Open every shard before asking for
  // admission. The shard serves once a map admits `identity`. `callback` must not destroy it.
  void open(OpenCallback callback);
  Result<void> listen(const Endpoint& endpoint);

  // Verifies every stored block in the background, and repairs corrupt ones from other replicas.
  // ShardMetrics::pool_scrub_count advances at the end.
  void start_scrub();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace symblock
