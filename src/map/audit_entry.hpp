// The audit log is stored beside the map, by the transaction that commits each version. The map has
// only the number of entries, so hosts never receive them.
#pragma once

#include <cstdint>
#include <string>

#include "base/result.hpp"
#include "base/types.hpp"

namespace symblock {

// The database keeps at most this many of the newest entries.
inline constexpr uint64_t kMaxAuditEntryCount = 50000;
// The longest range of IDs that one request may read.
inline constexpr uint64_t kMaxAuditReadCount = 1000;

struct AuditEntry {
  uint64_t id = 0;    // Consecutive from 1, in the order of execution.
  uint64_t time = 0;  // In nanoseconds since the Unix epoch, by the executing controller's clock.
  MapVersion map_version = 0;
  std::string administrator_name;
  std::string request;  // As a command line.
  Error error;          // The code is 0 on success.
  // The administrator's refusals since its previous entry that exceeded the rate and have no entry.
  uint64_t omitted_refusal_count = 0;
};

}  // namespace symblock
