#include "controller/durability/pool_sequence_table.hpp"

#include <spdlog/spdlog.h>

#include <bit>
#include <utility>

#include "base/test_hooks.hpp"
#include "map/replica_verification.hpp"
#include "map/rollback.hpp"

namespace symblock {

PoolSequenceTable::PoolSequenceTable(CellTable& cells, ShardMetrics& metrics)
    : cells_(cells), metrics_(metrics) {
  for (const CellTable::Handle cell : cells_.list_cells(CellKind::kPoolSequence)) {
    const RecordHeader& record = cells_.get_cell(cell).record;
    const SequenceNumber number{static_cast<MapVersion>(record.first_block), record.version};
    Entry& entry = entries_[std::bit_cast<ShardId>(record.volume_id)];
    // A kill inside record_reply leaves two cells.
    if (number > entry.number && is_rule_enabled("load_pool_sequence_numbers")) {
      replace_cell(entry, cell, number);
    } else {
      cells_.release(cell);
    }
  }
}

void PoolSequenceTable::replace_cell(Entry& entry, CellTable::Handle cell, SequenceNumber number) {
  if (entry.cell != 0) cells_.release(entry.cell);
  entry.cell = cell;
  entry.number = number;
  entry.is_proposed = false;
}

void PoolSequenceTable::record_reply(ShardId shard, SequenceNumber number) {
  Entry& entry = entries_[shard];
  if (number <= entry.number || entry.is_rollback_pending) return;
  const RecordHeader record{.version = number.counter,
                            .volume_id = std::bit_cast<VolumeId>(shard),
                            .first_block = number.start_version};
  replace_cell(entry, cells_.store_record(CellKind::kPoolSequence, record), number);
}

void PoolSequenceTable::handle_map(const ClusterMap& map, ControlPort& control) {
  std::erase_if(entries_, [&](const auto& item) {
    if (map.find_node(item.first.node) != nullptr) return false;
    if (item.second.cell != 0) cells_.release(item.second.cell);
    return true;
  });
  has_pending_rollback_ = false;
  for (auto& [shard, entry] : entries_) {
    const Node& node = *map.find_node(shard.node);
    if (node.start_version == entry.number.start_version) {
      if (!node.is_up && !std::exchange(entry.is_proposed, true) &&
          is_rule_enabled("record_sequence_of_replies")) {
        control.report_slices({{.step = SliceStep::kSequenceNumber,
                                .pool_shard = shard,
                                .sequence_number = entry.number}});
      }
    } else if (std::exchange(entry.checked_start_version, node.start_version) !=
                   node.start_version ||
               entry.is_rollback_pending) {
      const bool is_proven =
          is_rollback_proven(map, shard, entry.number) && is_rule_enabled("compare_pool_replies");
      if (!std::exchange(entry.is_rollback_pending, is_proven) && is_proven) {
        spdlog::warn("shard {} of {} is older than its last reply: its data is distrusted",
                     shard.index, node.name);
        control.propose_urgently(make_rollback_transition(shard, entry.number));
      }
      has_pending_rollback_ |= is_proven;
    }
  }
  if (!has_pending_rollback_) metrics_.checked_map_version = map.version;
}

}  // namespace symblock
