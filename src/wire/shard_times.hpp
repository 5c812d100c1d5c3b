// The newest known time of each controller shard's clock. Shards exchange these times in their
// acknowledgements and pass them on to hosts, whose writes carry them as evidence
// (journal/relayed-shard-times.md).
//
// Every value is one that a shard has read from its own clock, and a copy is never advanced. So it
// is a lower bound of that clock, whichever path it has taken and however long that took.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>

#include "base/bytes.hpp"
#include "map/cluster_map.hpp"
#include "wire/io_messages.hpp"

namespace symblock {

// May follow a MirrorAck, and the IoReply to a successful write, trim or flush of a host. It is
// followed by the times of consecutive shards, in the order of node ID and shard index.
struct ShardTimesHeader {
  uint32_t layout_hash = 0;  // Of the sender's controllers. Another one makes the times useless.
  uint32_t first_index = 0;
};
static_assert(sizeof(ShardTimesHeader) == 8);

class ShardTimes {
 public:
  // In a larger cluster, consecutive messages have consecutive ranges of shards.
  static constexpr size_t kMaxEncodedCount = 64;

  // Keeps the times of the controllers that have not restarted.
  void adopt_nodes(const ClusterMap& map);

  // Returns 0 if no time of `shard` is known.
  [[nodiscard]] ShardTime get_time(ShardId shard) const {
    const size_t index = find_index(shard);
    return index < times_.size() ? times_[index] : 0;
  }
  void set_time(ShardId shard, ShardTime time) {
    if (const size_t index = find_index(shard); index < times_.size()) times_[index] = time;
  }

  [[nodiscard]] size_t get_encoded_size() const {
    return sizeof(ShardTimesHeader) + count_encoded_times() * sizeof(ShardTime);
  }
  // Stores get_encoded_size bytes.
  void encode_times(std::byte* output);
  // Keeps the newer time of each shard. `input` is empty, or the output of another encode_times.
  // Returns false if it is malformed.
  [[nodiscard]] bool merge_times(ByteSpan input);

 private:
  struct Controller {
    NodeId id = 0;
    MapVersion start_version = 0;
    uint32_t first_index = 0;
    uint32_t shard_count = 0;
  };

  [[nodiscard]] const Controller* find_controller(NodeId id) const;
  // Returns SIZE_MAX for an unknown shard.
  [[nodiscard]] size_t find_index(ShardId shard) const;
  [[nodiscard]] size_t count_encoded_times() const {
    return std::min(times_.size(), kMaxEncodedCount);
  }

  boost::container::small_vector<Controller, 8> controllers_;  // By ascending ID.
  boost::container::small_vector<ShardTime, 16> times_;
  ShardTimesHeader header_;  // Of the next encode_times.
};

}  // namespace symblock
