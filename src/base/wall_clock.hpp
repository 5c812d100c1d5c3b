// Times that users see, in nanoseconds since the Unix epoch. The protocol cores use
// Reactor::get_wall_time instead of read_wall_clock.
#pragma once

#include <cstdint>
#include <string>

namespace symblock {

uint64_t read_wall_clock();
// Returns "2027-01-31T12:00:00Z".
std::string format_wall_time(uint64_t time);

}  // namespace symblock
