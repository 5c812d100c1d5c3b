#include "client/flush_tracker.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "wire/flush_listing.hpp"

namespace symblock {

void FlushTracker::add_extents(VolumeState& volume, uint64_t offset, uint32_t length) {
  ++write_number_;
  for (uint64_t index = offset / kExtentSize; index * kExtentSize < offset + length; ++index) {
    std::erase_if(volume.extents,
                  [&](const WrittenExtent& extent) { return extent.index == index; });
    if (volume.extents.size() < kMaxFlushedExtentCount) {
      volume.extents.push_back({index, write_number_});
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
  if (++volume.flush_count <= full_flush_count_ || is_full || volume.unlisted_write_number)
    return scope;
  const bool is_candidate = !volume.extents.empty() && time >= volume.next_candidate_time;
  if (is_candidate) volume.next_candidate_time = time + candidate_interval_;
  append_value(scope.payload, FlushListingHeader{volume.last_flush.second, is_candidate ? 1U : 0U});
  for (const WrittenExtent& extent : volume.extents) append_value(scope.payload, extent.index);
  if (!volume.extents.empty()) scope.last_block = volume.extents.back().index * kBlocksPerExtent;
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
