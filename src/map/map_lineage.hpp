// A version vector in the map, which shows whether a snapshot descends from an older version.
//
// A process follows one history. So a map descends from every version that a proposer made up to
// the one that the map lists for it.
#pragma once

#include "map/map_editor.hpp"
#include "map/map_store.hpp"

namespace symblock {

inline constexpr size_t kMaxProposerCount = 1024;

// Names the process with `incarnation` as the proposer of the edited version.
void record_proposer(MapEditor& editor, uint64_t incarnation);

// Appends versions that change nothing, and skips volume IDs. Successors of the store's map that
// are lost may have left writes in the pool, whose versions, sessions and volumes must not recur.
Result<void> skip_lost_versions(MapStore& store, uint64_t incarnation);

// Returns zeros if the map lists none.
Proposer get_newest_proposer(const ClusterMap& map);
// False if `map` does not descend from the version that `proposer` has made.
bool may_descend_from(const ClusterMap& map, const Proposer& proposer);

// Fails with EPROTO if `newer` does not descend from `older`. Passes without evidence if
// kMaxProposerCount processes have proposed since `older`, or if an earlier release made `older`.
Result<void> check_descent(const ClusterMap& older, const ClusterMap& newer);

}  // namespace symblock
