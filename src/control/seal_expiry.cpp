#include "control/seal_expiry.hpp"

#include <algorithm>
#include <utility>
#include <vector>

#include "map/volume_seals.hpp"

namespace symblock {
namespace {

constexpr Duration kCheckInterval = std::chrono::seconds(1);

}  // namespace

void SealExpiry::handle_tick() {
  const Timestamp now = context_.get_running_time();
  if (context_.node.role != NodeRole::kController || is_proposing_ || now < next_check_time_)
    return;
  next_check_time_ = now + kCheckInterval;
  auto previous_deadlines = std::exchange(deadlines_, {});
  if (context_.can_rely_on_planner()) return;
  std::vector<VolumeId> expired_ids;
  MapVersion expired_version = 0;
  for (const auto& [id, volume] : *context_.get_map()->volumes) {
    if (volume.seal_version == 0) continue;
    const auto entry =
        previous_deadlines.try_emplace(volume.seal_version, now + kSealTimeout).first;
    deadlines_.insert(*entry);
    if (now < entry->second) continue;
    expired_ids.push_back(id);
    expired_version = std::max(expired_version, volume.seal_version);
  }
  if (expired_ids.empty()) return;
  is_proposing_ = true;
  const auto transition = [expired_ids, expired_version](MapEditor& editor) {
    unseal_volumes(editor, expired_ids, expired_version);
    return Result<void>();
  };
  context_.proposer.propose(transition, Urgency::kBatched,
                            [this](const Result<void>&) { is_proposing_ = false; });
}

}  // namespace symblock
