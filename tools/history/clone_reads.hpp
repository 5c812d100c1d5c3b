// Reduces clones to volumes that start as zeros.
#pragma once

#include "history/history.hpp"

namespace symblock::history {

// Returns `history` with two changes for the sectors that a read of a clone has inherited. The read
// shows a new durable write of the clone from its creation, and a new read of the parent snapshot
// shows their contents. Zeros count as inherited unless a trim or a loss may explain them. Existing
// operations keep their indexes.
History expand_clone_reads(const History& history);

}  // namespace symblock::history
