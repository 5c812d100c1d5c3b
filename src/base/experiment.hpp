// Temporary: selects between the designs that journal/datagram-transport.md compares.
#pragma once

#include <cstdlib>

namespace symblock {

inline long get_experiment(const char* name, long default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::strtol(text, nullptr, 10);
}

}  // namespace symblock
