// One event loop of a controller: the home of some slices and the mirror of others.
#pragma once

#include <memory>

#include "base/bytes.hpp"
#include "io/reactor.hpp"
#include "map/map_store.hpp"
#include "shard/control_port.hpp"
#include "wire/messenger.hpp"

namespace symblock {

// With a higher destage_threshold, writes would stop at 80% of the cache before destage starts.
inline constexpr double kMaxDestageThreshold = 0.79;

struct ControllerOptions {
  Duration max_dirty_age = std::chrono::seconds(30);
  // The share of the cache that may hold dirty data, mirrored data included, before destage runs
  // at full speed.
  double destage_threshold = 0.6;
  Duration failure_timeout = std::chrono::milliseconds(500);
  // Other shards combine the equal requests of a range that gets this many per second. Each sends
  // one request per combining_interval to the home (journal/hot-blocks.md).
  double hot_range_rate = 16000;
  Duration combining_interval = std::chrono::microseconds(500);
  // A mirror gets an empty request after this long without one, to measure its latency. 0 is never.
  Duration probe_interval = std::chrono::milliseconds(15);
  // After a move of a slice, its home reports no step of another one for this long.
  Duration min_move_interval = std::chrono::seconds(1);
  // A session becomes a volume's sole writer only if no other has written it for this long.
  Duration min_sole_writer_duration = std::chrono::seconds(5);
  // Writes wait for the next map version beyond this count. The rest of the counter's range is for
  // the writes in progress.
  uint64_t max_write_counter = uint64_t{3} << (kWriteCounterBits - 2);
  // A step of listing, cleaning or releasing a slice's blocks visits this many, at up to 0.5 us
  // each.
  size_t step_block_count = 512;
  uint32_t memory_divisor = 1;  // Of the limits of MemoryBudget, for simulations of small loads.
};

class CopyWorker;

class ControllerShard {
 public:
  // Recovers the contents of `cache_region`, which takes time in proportion to its size, so
  // construct every shard before asking for admission. The shard serves once a map admits
  // `identity`. All references outlive it.
  ControllerShard(Reactor& reactor, MapStore& store, ControlPort& control, ShardMetrics& metrics,
                  Identity identity, MutableByteSpan cache_region, CopyWorker& copy_worker,
                  const ControllerOptions& options);
  ~ControllerShard();

  Result<void> listen(const Endpoint& endpoint);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace symblock
