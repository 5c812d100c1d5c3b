#include "map/map_lineage.hpp"

#include <algorithm>
#include <cerrno>

#include "base/test_hooks.hpp"

namespace symblock {
namespace {

// More than a cluster can use while its nodes have not saved the map.
constexpr MapVersion kSkippedVersionCount = 4096;
constexpr VolumeId kSkippedVolumeCount = VolumeId{1} << 20;

Proposer get_oldest_proposer(const ClusterMap& map) {
  return std::ranges::min(std::views::values(*map.proposers), {}, &Proposer::version);
}

}  // namespace

void record_proposer(MapEditor& editor, uint64_t incarnation) {
  const ClusterMap& map = editor.get_map();
  if (map.settings.history_id == 0) editor.edit_settings().history_id = incarnation;
  editor.put_proposer({incarnation, map.version});
  if (map.proposers->size() > kMaxProposerCount) editor.erase_proposer(get_oldest_proposer(map).id);
}

Result<void> skip_lost_versions(MapStore& store, uint64_t incarnation) {
  for (MapVersion count = 0; count < kSkippedVersionCount; ++count) {
    MapEditor editor(store.get_map());
    if (count == 0) editor.edit_settings().next_volume_id += kSkippedVolumeCount;
    record_proposer(editor, incarnation);
    if (auto applied = store.apply_update(editor.encode_delta()); !applied) return applied;
  }
  return {};
}

Proposer get_newest_proposer(const ClusterMap& map) {
  if (map.proposers->empty()) return {};
  return std::ranges::max(std::views::values(*map.proposers), {}, &Proposer::version);
}

bool may_descend_from(const ClusterMap& map, const Proposer& proposer) {
  const Proposer* listed = map.proposers->find_value(proposer.id);
  return (listed != nullptr && listed->version >= proposer.version) ||
         (map.proposers->size() >= kMaxProposerCount &&
          proposer.version < get_oldest_proposer(map).version);
}

Result<void> check_descent(const ClusterMap& older, const ClusterMap& newer) {
  for (const auto& [id, proposer] : *older.proposers) {
    if (may_descend_from(newer, proposer) || !is_rule_enabled("map.history_check")) continue;
    record_probe("map.fork_detected");
    return make_error(EPROTO,
                      "the map history has forked: version {} does not descend from version {}",
                      newer.version, older.version);
  }
  return {};
}

}  // namespace symblock
