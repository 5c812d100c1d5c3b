// Keeps a delayed write of a library process that has ended from replacing its successor's.
#pragma once

#include <span>

#include "map/map_editor.hpp"

namespace symblock {

// Sets the barrier_version of the new library session `id`, and of every other library session that
// may write one of its volumes, except `own_ids`. Nobody needs to know which of those processes
// have ended: a running one repeats its refused writes with the new map.
void raise_session_barriers(MapEditor& editor, SessionId id, std::span<const SessionId> own_ids);
// The same after a writable grant to `host_id`, whose open queues may precede it.
void raise_barriers_of_other_writers(MapEditor& editor, HostId host_id);

}  // namespace symblock
