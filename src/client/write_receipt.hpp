// What is known about a write or a trim, in memory that outlasts the process that sends it.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/types.hpp"

namespace symblock {

struct WriteReceipt {
  // The values of `state` that are no request ID.
  static constexpr uint64_t kUnapplied = 0;  // It has no ID yet, or its home has dropped it.
  // The home may have a completion record without the data. An earlier attempt may still be applied
  // while the session is open.
  static constexpr uint64_t kCancelling = UINT64_MAX - 2;
  static constexpr uint64_t kFailed = UINT64_MAX - 1;
  static constexpr uint64_t kApplied = UINT64_MAX;

  // Each change is a single store, so a crash leaves a consistent state.
  std::atomic<SessionId> session_id;  // With 0, `state` is unused.
  std::atomic<uint64_t> state;

  void store_session_id(SessionId id) { session_id.store(id, std::memory_order_release); }
  void store_state(uint64_t value) { state.store(value, std::memory_order_release); }
  static bool is_request_id(uint64_t value) { return value != kUnapplied && value < kCancelling; }
};
static_assert(sizeof(WriteReceipt) == 16);

}  // namespace symblock
