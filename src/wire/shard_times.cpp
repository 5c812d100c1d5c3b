#include "wire/shard_times.hpp"

#include <algorithm>
#include <span>
#include <utility>

#include "base/hash.hpp"

namespace symblock {
namespace {

// Times that differ by more, which is over a year, are of different clocks. A host stores such a
// time when a write is forwarded to another home than the one in its map.
constexpr ShardTime kMaxTimeDifference = ShardTime{1} << 55;

}  // namespace

void ShardTimes::adopt_nodes(const ClusterMap& map) {
  const ShardTimes previous = std::exchange(*this, {});
  uint64_t hash = 0;
  for (const auto& [id, node] : *map.nodes) {
    if (node.role != NodeRole::kController) continue;
    const auto first_index = static_cast<uint32_t>(times_.size());
    controllers_.push_back({id, node.start_version, first_index, node.shard_count});
    const Controller* old_entry = previous.find_controller(id);
    const bool has_same_clocks =
        old_entry != nullptr && old_entry->start_version == node.start_version;
    for (uint32_t index = 0; index < node.shard_count; ++index) {
      times_.push_back(has_same_clocks ? previous.get_time({id, index}) : 0);
    }
    hash = IntegerHash()(hash + (uint64_t{id} << 32 | node.start_version));
  }
  header_.layout_hash = static_cast<uint32_t>(hash);
}

const ShardTimes::Controller* ShardTimes::find_controller(NodeId id) const {
  const auto entry = std::ranges::lower_bound(controllers_, id, {}, &Controller::id);
  return entry != controllers_.end() && entry->id == id ? &*entry : nullptr;
}

size_t ShardTimes::find_index(ShardId shard) const {
  const Controller* controller = find_controller(shard.node);
  return controller != nullptr && shard.index < controller->shard_count
             ? controller->first_index + shard.index
             : SIZE_MAX;
}

void ShardTimes::encode_times(std::byte* output) {
  const size_t count = count_encoded_times();
  store_bytes(store_value(output, header_),
              std::as_bytes(std::span(times_.data() + header_.first_index, count)));
  const size_t end_index = header_.first_index + count;
  header_.first_index = end_index == times_.size() ? 0 : std::min(end_index, times_.size() - count);
}

bool ShardTimes::merge_times(ByteSpan input) {
  if (input.empty()) return true;
  const auto header = consume_value<ShardTimesHeader>(input);
  if (!header || input.size() % sizeof(ShardTime) != 0) return false;
  if (header->layout_hash != header_.layout_hash) return true;
  const size_t count = input.size() / sizeof(ShardTime);
  // Two layouts may have the same hash. That is harmless, because a home detects another's time.
  if (header->first_index + count > times_.size()) return true;
  for (size_t index = 0; index < count; ++index) {
    const auto time = load_value<ShardTime>(input.data() + index * sizeof(ShardTime));
    ShardTime& known_time = times_[header->first_index + index];
    known_time = time != 0 && known_time - time > kMaxTimeDifference ? time : known_time;
  }
  return true;
}

}  // namespace symblock
