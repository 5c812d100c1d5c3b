#include "map/loss_transitions.hpp"

#include <algorithm>
#include <vector>

#include "map/catalog_transitions.hpp"
#include "map/data_loss.hpp"

namespace symblock {
namespace {

// Bounds the pause of a control loop. A volume is expected to have a block in any given base slice
// within as many extents as there are base slices.
constexpr size_t kMaxExaminedRangeCount = size_t{1} << 22;

// Searches volumes for lost blocks, examining at most kMaxExaminedRangeCount ranges in total.
class LostBlockSearch {
 public:
  explicit LostBlockSearch(const ClusterMap& map) : map_(map) {
    for (const auto& base : map.base_slices) include_losses(base_losses_.emplace_back(), *base);
  }

  bool may_have_lost_block(const Volume& volume) {
    const LossVersions ignored_losses = get_ignored_losses(volume);
    for (uint64_t block = 0; block * kBlockSize < volume.size;) {
      if (++examined_count_ > kMaxExaminedRangeCount) return true;
      const RoutingKey key = get_routing_key(volume.id, block);
      if (!is_range_lost(base_losses_[map_.get_base_index(key)], ignored_losses)) {
        block += kBlocksPerExtent;
      } else if (is_range_lost(get_range_losses(map_, key), ignored_losses)) {
        return true;
      } else {
        block += count_blocks_in_slice(map_.get_slice(key), key);
      }
    }
    return false;
  }

 private:
  const ClusterMap& map_;
  std::vector<LossVersions> base_losses_;
  size_t examined_count_ = 0;
};

// The smallest volumes come first, because they are the cheapest and the most likely to be exempt.
void exempt_volumes(MapEditor& editor, std::vector<Volume> volumes) {
  std::ranges::stable_sort(volumes, {}, &Volume::size);
  LostBlockSearch search(editor.get_map());
  for (Volume& volume : volumes) {
    if (search.may_have_lost_block(volume)) continue;
    volume.exempt_loss_version = editor.get_map().version;
    editor.put_volume(volume);
  }
}

void record_accepted_pool_loss(const ClusterMap& map, Volume& volume) {
  const MapVersion ignored_version = get_ignored_losses(volume).pool;
  if (map.newest_losses.pool <= ignored_version) return;
  AcceptedPoolLosses& losses = volume.accepted_pool_losses;
  if (losses.volume_size == 0) losses.after_version = ignored_version;
  losses.volume_size = volume.size;
}

}  // namespace

void exempt_unaffected_volumes(MapEditor& editor) {
  const ClusterMap& map = editor.get_map();
  LossVersions losses = map.newest_losses;
  for (const size_t index : map.list_changed_bases(&editor.get_predecessor())) {
    include_losses(losses, *map.base_slices[index]);
  }
  const bool has_new_loss = losses != map.newest_losses;
  if (!has_new_loss && map.volumes == editor.get_predecessor().volumes) return;
  std::vector<Volume> candidates;
  for (const auto& [id, volume] : *map.volumes) {
    if ((has_new_loss || volume.recovery_version == map.version) &&
        is_range_lost(losses, get_ignored_losses(volume))) {
      candidates.push_back(volume);
    }
  }
  if (!candidates.empty()) exempt_volumes(editor, std::move(candidates));
}

Result<void> accept_loss(MapEditor& editor, std::span<const std::string> names,
                         MapVersion known_version) {
  const ClusterMap& map = editor.get_map();
  // A loss that is recorded later in this version is not one that the operator saw.
  known_version = std::min(known_version, map.version - 1);
  return get_volumes(map, names).map([&](std::vector<Volume> volumes) {
    for (Volume& volume : volumes) {
      if (!has_unaccepted_loss(map, volume)) continue;
      record_accepted_pool_loss(map, volume);
      volume.accepted_loss_version = std::max(volume.accepted_loss_version, known_version);
      volume.recovery_version = map.version;
      // The homes' earlier reports have left out the volume, because it was lost.
      if (volume.mark == DirtyMark::kClearing) volume.clearing_version = map.version;
      editor.put_volume(volume);
    }
  });
}

}  // namespace symblock
