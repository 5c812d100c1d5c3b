// The sequence number of each pool shard's last reply, which covers every write that it has
// acknowledged to this shard. The numbers are in the cache, so they outlast the process.
#pragma once

#include <map>

#include "cache/cell_table.hpp"
#include "shard/control_port.hpp"

namespace symblock {

class PoolSequenceTable {
 public:
  PoolSequenceTable(CellTable& cells, ShardMetrics& metrics);

  void record_reply(ShardId shard, SequenceNumber number);
  // Proposes the numbers of evicted nodes, and the rollbacks that the numbers prove.
  void handle_map(const ClusterMap& map, ControlPort& control);
  // Whether a pool shard's file is rolled back, and the map does not show that yet.
  [[nodiscard]] bool has_pending_rollback() const { return has_pending_rollback_; }

 private:
  struct Entry {
    SequenceNumber number;
    CellTable::Handle cell = 0;
    bool is_proposed = false;
    MapVersion checked_start_version = 0;  // Of the node's last process that was compared.
    bool is_rollback_pending = false;
  };

  void replace_cell(Entry& entry, CellTable::Handle cell, SequenceNumber number);

  CellTable& cells_;
  ShardMetrics& metrics_;
  std::map<ShardId, Entry> entries_;
  bool has_pending_rollback_ = false;
};

}  // namespace symblock
