// The ranges that replies have marked as hot, and the shards that combine their requests.
#pragma once

#include <boost/container/flat_map.hpp>
#include <optional>
#include <vector>

#include "io/reactor.hpp"
#include "map/cluster_map.hpp"
#include "wire/request_range.hpp"

namespace symblock {

class HotRangeTable {
 public:
  // More shards would each combine fewer requests, and together send more to the home.
  static constexpr size_t kMaxCombinerCount = 16;
  static constexpr size_t kMaxRangeCount = 64;

  // Hosts with different values of `rotation` start at different shards.
  explicit HotRangeTable(uint64_t rotation) : rotation_(rotation) {}

  [[nodiscard]] bool empty() const { return entries_.empty(); }
  void record_reply(const RequestRange& range, bool is_hot);
  // Until `expiry_time`, the writes to `range` compete with other processes'.
  void record_race(const RequestRange& range, Timestamp expiry_time);
  [[nodiscard]] bool is_racing(const RequestRange& range, Timestamp now) const;
  // Returns the shards in turn, or nothing if `range` is not hot. `home` is its home in `map`.
  std::optional<ShardId> choose_combiner(const RequestRange& range, const ClusterMap& map,
                                         ShardId home);

 private:
  struct Entry {
    MapVersion map_version = 0;  // Of `combiners`.
    std::vector<ShardId> combiners;
    uint64_t request_count = 0;
  };

  boost::container::flat_map<RequestRange, Entry> entries_;
  // A range's races usually precede the reply that marks it as hot.
  boost::container::flat_map<RequestRange, Timestamp> race_expiry_times_;
  uint64_t rotation_;
};

}  // namespace symblock
