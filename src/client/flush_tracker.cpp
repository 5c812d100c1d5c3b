#include "client/flush_tracker.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"

namespace symblock {
namespace {

// A grant costs a message to every shard and a map version, which is more than rarer flushes
// would save (journal/database-workload.md).
constexpr Duration kMaxMeanFlushInterval = std::chrono::milliseconds(125);
constexpr size_t kControllersPerFlushWeight = 8;

}  // namespace

void FlushTracker::set_controller_count(size_t controller_count) {
  if (!is_rule_enabled("client.weigh_flushes_by_cluster_size")) return;
  flush_weight_ = std::max<uint32_t>(1, controller_count / kControllersPerFlushWeight);
}

void FlushTracker::add_extents(VolumeState& volume, uint64_t offset, uint32_t length) {
  ++write_number_;
  const uint64_t last_block = (offset + length - 1) / kBlockSize;
  for (uint64_t block = offset / kBlockSize; block <= last_block;) {
    const uint64_t index = block / kBlocksPerExtent;
    FlushedRange range{block, std::min(last_block, (index + 1) * kBlocksPerExtent - 1)};
    block = range.last_block + 1;
    const auto previous = std::ranges::find(volume.extents, index, [](const WrittenExtent& extent) {
      return extent.range.first_block / kBlocksPerExtent;
    });
    if (previous != volume.extents.end()) {
      range = {std::min(range.first_block, previous->range.first_block),
               std::max(range.last_block, previous->range.last_block)};
      volume.extents.erase(previous);
    }
    if (volume.extents.size() < kMaxFlushedExtentCount) {
      volume.extents.push_back({range, write_number_});
    } else if (is_rule_enabled("client.flush_unlisted_extents")) {
      volume.extents.clear();
      volume.unlisted_write_number = write_number_;
      return;
    }
  }
}

FlushScope FlushTracker::start_flush(VolumeId volume_id, Timestamp time, bool is_full) {
  const auto [entry, is_new] = volumes_.try_emplace(volume_id);
  VolumeState& volume = entry.value();
  if (is_new) volume.unlisted_write_number = write_number_;
  FlushScope scope{volume_id, write_number_};
  if (time >= volume.interval_end_time) {
    volume.interval_end_time = time + candidate_interval_;
    volume.interval_flush_count = 0;
    volume.has_interval_candidate = false;
  }
  volume.interval_flush_count += flush_weight_;
  volume.flush_count += flush_weight_;
  if (volume.flush_count <= full_flush_count_ || is_full || volume.unlisted_write_number)
    return scope;
  const bool is_candidate =
      !volume.extents.empty() &&
      volume.interval_flush_count > candidate_interval_ / kMaxMeanFlushInterval &&
      !std::exchange(volume.has_interval_candidate, true);
  append_value(scope.payload, FlushListingHeader{volume.last_flush.second, is_candidate ? 1U : 0U});
  for (const WrittenExtent& extent : volume.extents) append_value(scope.payload, extent.range);
  if (!volume.extents.empty()) scope.last_block = volume.extents.back().range.last_block;
  return scope;
}

void FlushTracker::finish_flush(const FlushScope& scope, MapVersion map_version) {
  VolumeState& volume = volumes_.at(scope.volume_id);
  const uint64_t write_number =
      is_rule_enabled("client.keep_extents_written_during_flush") ? scope.write_number : UINT64_MAX;
  std::erase_if(volume.extents,
                [&](const WrittenExtent& extent) { return extent.write_number <= write_number; });
  if (volume.unlisted_write_number <= write_number) volume.unlisted_write_number.reset();
  // Not the highest map version: a later flush with an older one may have been battery-backed.
  volume.last_flush = std::max(volume.last_flush, {scope.write_number, map_version});
}

}  // namespace symblock
