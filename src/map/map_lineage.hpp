// A version vector in the map, which shows whether a snapshot descends from an older version.
//
// A process follows one history. So a map descends from every version that a proposer made up to
// the one that the map lists for it.
#pragma once

#include "map/map_editor.hpp"
#include "map/map_store.hpp"

namespace symblock {

inline constexpr size_t kMaxProposerCount = 1024;
inline constexpr MapVersion kSkippedVersionCount = MapVersion{1} << 20;

// Names the process with `incarnation` as the proposer of the edited version.
void record_proposer(MapEditor& editor, uint64_t incarnation);

// Advances the version by kSkippedVersionCount, from `used_version` if that is higher, and advances
// every counter of IDs. The lost successors of the store's map may have left writes in the pool,
// and keys and IDs in hosts, none of which must recur. `incarnation` is random.
Result<void> skip_lost_versions(MapStore& store, MapVersion used_version, uint64_t incarnation);
// Whether skip_lost_versions has passed over `version` in the history of `map`.
bool is_version_skipped(const ClusterMap& map, MapVersion version);

// Returns zeros if the map lists none.
Proposer get_newest_proposer(const ClusterMap& map);
// False if `map` does not descend from the version that `proposer` has made.
bool may_descend_from(const ClusterMap& map, const Proposer& proposer);

// Fails with EPROTO if `newer` does not descend from `older`. Passes without evidence if
// kMaxProposerCount processes have proposed since `older`, or if an earlier release made `older`.
Result<void> check_descent(const ClusterMap& older, const ClusterMap& newer);

}  // namespace symblock
