#include "pool/tombstone_limiter.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "pool/shard_context.hpp"

namespace symblock::pool {
namespace {

// Tombstones as a share of the file.
constexpr uint64_t kFloorRequestPercent = 1;
constexpr uint64_t kFullShardLimitPercent = 3;
constexpr uint64_t kLimitPercent = 10;
// Above the limit, one write passes per interval. A lock holds its slice's floor back, and its
// intent may wait for any trim.
constexpr Duration kAdmissionInterval = std::chrono::milliseconds(100);

}  // namespace

WriteVersion TombstoneLimiter::combine_floors(RoutingKey slice_key, WriteVersion floor) {
  const ClusterMap& map = context_.get_map();
  const BaseSlice& base = map.get_base_slice(slice_key);
  if (base.slices.size() == 1 || !is_rule_enabled("pool.combine_floors")) {
    slice_floors_.erase(map.get_base_index(slice_key));
    return floor;
  }
  const auto get_epoch = [&](const Slice& slice) { return std::max(slice.epoch, base.pool_epoch); };
  auto& floors = slice_floors_[map.get_base_index(slice_key)];
  const Slice& sending_slice = map.get_slice(slice_key);
  floors[sending_slice.first_key] = {get_epoch(sending_slice), floor};
  for (const Slice& slice : base.slices) {
    const SliceFloor& entry = floors[slice.first_key];
    if (entry.epoch != get_epoch(slice)) return 0;
    floor = std::min(floor, entry.floor);
  }
  return floor;
}

bool TombstoneLimiter::admit_trims(WriteVersion first_record_version,
                                   WriteVersion last_trim_version) {
  const PoolStore& store = context_.store;
  if (store.get_tombstone_percent() >= (store.is_full() ? kFullShardLimitPercent : kLimitPercent) &&
      is_rule_enabled("pool.limit_tombstones")) {
    // A waiting record keeps its slice's floor below itself, so it must be newer than the
    // tombstones.
    const Node& node = *context_.get_map().find_node(context_.get_shard_id().node);
    if (first_record_version >
        std::max(deletion_version_, get_first_write_version(node.start_version))) {
      const Timestamp now = context_.scheduler.get_time();
      if (now < next_admission_time_) return false;
      next_admission_time_ = now + kAdmissionInterval;
    }
  }
  deletion_version_ = std::max(deletion_version_, last_trim_version);
  return true;
}

bool TombstoneLimiter::needs_floors() const {
  return context_.store.get_tombstone_percent() >= kFloorRequestPercent &&
         is_rule_enabled("pool.limit_tombstones");
}

}  // namespace symblock::pool
