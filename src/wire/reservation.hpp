// A shard's memory for one request, which a host obtains before it sends the request (again).
#pragma once

#include <cstdint>

#include "wire/io_messages.hpp"

namespace symblock {

// A shard buffers a request with a larger body only if it has memory for it.
inline constexpr uint32_t kMaxUnreservedBodySize = 4 * kBlockSize;
// A write with a larger body is longer than this.
inline constexpr uint32_t kMaxUnreservedLength = kMaxUnreservedBodySize - kBlockSize;
// A longer write always asks for a reservation, which takes little time beside its transfer.
inline constexpr uint32_t kMaxSpeculativeLength = kMaxFlowCredit;

// Each class has its own limit and queue, so a request never waits for the memory of one that may
// in turn be waiting for it.
enum class MemoryClass : uint8_t {
  kNone,  // Only replies: to pings, and to requests that were not admitted.
  kFlush,
  kPart,
  kForwarded,
  kSmallWrite,
  kBulkWrite,
  kSmallRead,
  kBulkRead,
};
inline constexpr size_t kMemoryClassCount = 8;

// The body of a kReserved reply, and of a kCancelReservation, which returns it unused.
struct Reservation {
  uint32_t size = 0;
  MemoryClass memory_class{};
  uint8_t has_waited = 0;  // If so, the host's next writes ask for their reservations too.
  uint16_t padding = 0;
};
static_assert(sizeof(Reservation) == 8);

}  // namespace symblock
