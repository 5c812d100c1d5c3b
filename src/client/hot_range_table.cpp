#include "client/hot_range_table.hpp"

#include <algorithm>

#include "base/hash.hpp"
#include "block/routing.hpp"

namespace symblock {
namespace {

// Every host lists the same shards: one each of the controllers other than the home's.
std::vector<ShardId> list_combiners(const RequestRange& range, const ClusterMap& map,
                                    ShardId home) {
  const size_t hash = IntegerHash()(get_routing_key(range.volume_id, range.offset / kBlockSize));
  const std::vector<const Node*> nodes = map.list_up_nodes(NodeRole::kController);
  std::vector<ShardId> shards;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const Node& node = *nodes[(hash / 2 + index) % nodes.size()];
    if (node.id == home.node || node.is_draining || node.shard_count == 0) continue;
    shards.push_back({node.id, static_cast<uint32_t>(hash % node.shard_count)});
    if (shards.size() == HotRangeTable::kMaxCombinerCount) break;
  }
  return shards;
}

}  // namespace

void HotRangeTable::record_reply(const RequestRange& range, bool is_hot) {
  if (!is_hot) {
    entries_.erase(range);
  } else if (!entries_.contains(range)) {
    // No reply removes a range that is not requested any more. The others return at their next one.
    if (entries_.size() == kMaxRangeCount) entries_.clear();
    entries_.emplace(range, Entry{.request_count = rotation_});
  }
}

std::optional<ShardId> HotRangeTable::choose_combiner(const RequestRange& range,
                                                      const ClusterMap& map, ShardId home) {
  const auto position = entries_.find(range);
  if (position == entries_.end()) return std::nullopt;
  Entry& entry = position->second;
  if (std::exchange(entry.map_version, map.version) != map.version) {
    entry.combiners = list_combiners(range, map, home);
  }
  if (entry.combiners.empty()) return std::nullopt;
  // A run of requests to one shard lets a single deep queue fill that shard's group.
  return entry.combiners[entry.request_count++ / kFullGroupSize % entry.combiners.size()];
}

}  // namespace symblock
