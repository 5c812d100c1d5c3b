#include "map/map_lineage.hpp"

#include <algorithm>
#include <cerrno>

#include "base/test_hooks.hpp"
#include "map/map_format.hpp"

namespace symblock {
namespace {

// The Proposer of skipped versions has these high bits in its ID, and the version before them in
// the low bits. Nodes of every cluster version keep such an entry.
constexpr uint64_t kSkipProposerTag = 0x534b4950;

// Skips about 1/1024 of the 2^`bit_count` IDs. `random_value` separates two reseeds from one map.
template <typename Id>
void skip_ids(Id& next_id, unsigned bit_count, uint64_t random_value) {
  const uint64_t half_count = uint64_t{1} << (bit_count - 11);
  next_id += static_cast<Id>(half_count + random_value % half_count);
}

void skip_all_ids(ClusterSettings& settings, uint64_t random_value) {
  skip_ids(settings.next_volume_id, kVolumeIdBits, random_value);
  skip_ids(settings.next_snapshot_id, 40, random_value);
  skip_ids(settings.next_administrator_id, std::bit_width(kMaxAdministratorId), random_value);
  for (uint32_t* next_id : {&settings.next_node_id, &settings.next_host_id,
                            &settings.next_schedule_id, &settings.next_namespace_id}) {
    skip_ids(*next_id, 31, random_value);
  }
  // Only this counter wraps around, and NVMe reserves these values.
  if (settings.next_namespace_id == 0 || settings.next_namespace_id == UINT32_MAX) {
    settings.next_namespace_id = 1;
  }
}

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

Result<void> skip_lost_versions(MapStore& store, MapVersion used_version, uint64_t incarnation) {
  ClusterMap map = *store.get_map();
  const uint64_t skip_proposer_id = kSkipProposerTag << 32 | map.version;
  map.version = std::max(map.version, used_version) + kSkippedVersionCount - 2;
  if (map.version + 2 >= kMaxMapVersion) {
    return make_error(EOVERFLOW, "cannot skip {} map versions, because the last one is {}",
                      kSkippedVersionCount, kMaxMapVersion);
  }
  skip_all_ids(map.settings, incarnation);
  if (auto applied = store.apply_update(encode_map_snapshot(map)); !applied) return applied;
  for (const uint64_t proposer_id : {skip_proposer_id, incarnation}) {
    MapEditor editor(store.get_map());
    record_proposer(editor, proposer_id);
    if (auto applied = store.apply_update(editor.encode_delta()); !applied) return applied;
  }
  return {};
}

bool is_version_skipped(const ClusterMap& map, MapVersion version) {
  return std::ranges::any_of(std::views::values(*map.proposers), [=](const Proposer& proposer) {
    return proposer.id >> 32 == kSkipProposerTag &&
           static_cast<MapVersion>(proposer.id) < version && version < proposer.version;
  });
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
