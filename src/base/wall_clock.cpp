#include "base/wall_clock.hpp"

#include <fmt/chrono.h>

#include "base/types.hpp"

namespace symblock {

uint64_t read_wall_clock() {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

std::string format_wall_time(uint64_t time) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(static_cast<std::time_t>(time / std::nano::den)));
}

}  // namespace symblock
