#include "control/volume_expiry.hpp"

#include <utility>
#include <vector>

#include "base/test_hooks.hpp"
#include "map/deleted_volumes.hpp"

namespace symblock {
namespace {

// Every 10 minutes by default. A process waits that long for its first check too, by which time a
// machine that has booted with a wrong clock has corrected it.
constexpr int kChecksPerRetention = 144;

}  // namespace

void VolumeExpiry::handle_tick() {
  const Timestamp now = context_.get_running_time();
  if (context_.node.role != NodeRole::kController || is_proposing_ || now < next_check_time_)
    return;
  const Duration retention = context_.options.deleted_volume_retention;
  const bool is_first_tick =
      std::exchange(next_check_time_, now + retention / kChecksPerRetention) == Timestamp();
  if (is_first_tick || context_.can_rely_on_planner()) return;
  const MapPointer map = context_.get_map();
  const uint64_t wall_time = context_.reactor.get_wall_time();
  std::vector<VolumeId> ids;
  for (const Volume* volume : list_deleted_volumes(*map)) {
    if (volume->deletion_time + retention.count() <= wall_time) ids.push_back(volume->id);
  }
  if (ids.empty()) return;
  record_probe("control.deleted_volume_expired");
  is_proposing_ = true;
  context_.proposer.propose(
      make_purge_transition(std::move(ids), map->version, "the retention has ended", wall_time),
      Urgency::kBatched, [this](const Result<void>&) { is_proposing_ = false; });
}

}  // namespace symblock
