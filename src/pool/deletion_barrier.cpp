#include "pool/deletion_barrier.hpp"

#include <algorithm>

namespace symblock::pool {
namespace {

constexpr Duration kPollInterval = std::chrono::microseconds(500);

// Whether `map` lacks a volume or a snapshot of `previous`.
bool has_deletion(const ClusterMap& previous, const ClusterMap& map) {
  bool has_deleted_entry = false;
  map.volumes->for_each_change(&*previous.volumes, [&](VolumeId /*id*/, const Volume* volume) {
    has_deleted_entry |= volume == nullptr;
  });
  map.volume_cuts->for_each_change(&*previous.volume_cuts, [&](VolumeId id, const auto* /*cuts*/) {
    has_deleted_entry |=
        !std::ranges::includes(map.get_cuts(id), previous.get_cuts(id), {},
                               &SnapshotCut::cut_version, &SnapshotCut::cut_version);
  });
  return has_deleted_entry;
}

}  // namespace

void DeletionBarrier::handle_map(MapPointer map) {
  const MapPointer previous = std::exchange(map_, std::move(map));
  if (previous != nullptr && has_deletion(*previous, *map_) &&
      !context_.control.try_save_map(map_->version)) {
    context_.scheduler.add_task(hold_log_until_saved(map_->version));
  }
}

// The index drops the blocks in memory. Only a later group stores that, or reuses their slots.
Task<> DeletionBarrier::hold_log_until_saved(MapVersion version) {
  const auto is_saved = [this, version] { return context_.control.try_save_map(version); };
  context_.store.get_log().add_hold();
  co_await context_.scheduler.poll_until(is_saved, kPollInterval);
  context_.store.get_log().release_hold();
}

}  // namespace symblock::pool
