// Divides a range of blocks at the boundaries of extents and slices.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "cache/block_range.hpp"
#include "map/cluster_map.hpp"

namespace symblock {

// Consecutive blocks of one slice, whose routing keys are consecutive too.
struct RangePiece {
  RoutingKey key = 0;  // Of first_block.
  uint64_t first_block = 0;
  uint64_t block_count = 0;
};

inline auto list_range_pieces(const ClusterMap& map, const BlockRange& range) {
  boost::container::small_vector<RangePiece, 2> pieces;
  for (uint64_t block = range.first_block; block < range.get_end_block();
       block += pieces.back().block_count) {
    const RoutingKey key = get_routing_key(range.volume_id, block);
    pieces.push_back({key, block,
                      std::min<uint64_t>(count_blocks_in_slice(map.get_slice(key), key),
                                         range.get_end_block() - block)});
  }
  return pieces;
}

}  // namespace symblock
