#include "cli/size_options.hpp"

#include "cli/command.hpp"

namespace symblock {

void add_size_options(CLI::App& command, SizeSettings& settings, const SizeOptionNotes& notes) {
  accept_count(command.add_option("--shards", settings.shard_count,
                                  fmt::format("Shards per controller ({})", notes.shard_count)),
               kMaxThreadCount);
  accept_size(command.add_option("--cache-size", settings.cache_size,
                                 fmt::format("Cache per controller ({})", notes.cache_size)));
  accept_count(command.add_option("--pool-shards", settings.pool_shard_count,
                                  fmt::format("Shards per pool node ({})", notes.pool_shard_count)),
               kMaxThreadCount);
  accept_size(command.add_option("--pool-capacity", settings.pool_capacity,
                                 fmt::format("Capacity per pool node ({})", notes.pool_capacity)));
  command.add_option(
      "--pool-replicas", settings.pool_replica_count,
      fmt::format("Replicas of each block in the pool: 2 or 3 ({})", notes.pool_replica_count));
  command.add_option("--slices", settings.slice_count,
                     "Base slices (default: at least 4096, 16 per shard and 1 per 16M of cache)");
}

}  // namespace symblock
