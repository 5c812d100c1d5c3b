#pragma once

#include <cstdint>
#include <random>

namespace symblock {

// Returns a random number other than 0.
inline uint64_t generate_identifier() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1, UINT64_MAX)(device);
}

}  // namespace symblock
