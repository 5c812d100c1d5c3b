// Checks that every sector of a volume is a linearizable register.
#pragma once

#include <vector>

#include "history/check_state.hpp"

namespace symblock::history {

// `accesses` are all those of one volume.
void check_registers(CheckState& state, std::vector<Access> accesses);

}  // namespace symblock::history
