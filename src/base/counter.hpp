#pragma once

#include <atomic>
#include <cstdint>

namespace symblock {

// A value that one thread writes and any thread reads. An update is a plain load and store, without
// a lock prefix, and orders no other memory access.
class Counter {
 public:
  // NOLINTNEXTLINE(google-explicit-constructor): converts like the std::atomic that it wraps.
  operator uint64_t() const { return value_.load(std::memory_order_relaxed); }

  Counter& operator=(uint64_t value) {
    value_.store(value, std::memory_order_relaxed);
    return *this;
  }
  Counter& operator+=(uint64_t amount) { return *this = *this + amount; }
  Counter& operator++() { return *this += 1; }

 private:
  std::atomic<uint64_t> value_{0};
};

}  // namespace symblock
