// The ranges that replies have marked as hot, and the shards that combine their requests.
#pragma once

#include <boost/container/flat_map.hpp>
#include <optional>
#include <vector>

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
  uint64_t rotation_;
};

}  // namespace symblock
