// Reads the audit log for clients, one range at a time, so that they cannot occupy the database's
// threads and delay a change of the map.
#pragma once

#include <deque>
#include <span>

#include "control/map_database.hpp"

namespace symblock {

class AuditReader {
 public:
  explicit AuditReader(MapDatabase& database) : database_(database) {}

  // `range` has a first and an end ID. A refusal calls `callback` at once.
  void read_entries(std::span<const uint64_t> range, MapDatabase::AuditCallback callback);

 private:
  struct PendingRead {
    uint64_t first_id = 0;
    uint64_t end_id = 0;
    MapDatabase::AuditCallback callback;
  };

  void start_read();

  MapDatabase& database_;
  std::deque<PendingRead> reads_;  // The first is in progress.
};

}  // namespace symblock
