// Deterministic hashing for in-memory tables. Not part of any stored format.
#pragma once

#include <cstddef>
#include <cstdint>

namespace symblock {

struct IntegerHash {
  size_t operator()(uint64_t value) const {
    const auto product = static_cast<__uint128_t>(value) * 0x9e3779b97f4a7c15U;
    return static_cast<size_t>(product >> 64) ^ static_cast<size_t>(product);
  }
};

}  // namespace symblock
