// A decoded reply to a kReplicaCompare.
#pragma once

#include <map>

#include "pool/replica_messages.hpp"

namespace symblock::pool {

struct ListedGroup {
  std::map<ExtentKey, std::vector<BlockRun>> runs_by_extent;
  std::vector<HistoryEntry> history;  // Of its data extent.
  std::vector<RecordHeader> completions;
};

struct ComparePage {
  CompareReply header;
  ShutdownMarkers markers;
  std::map<ExtentKey, ListedGroup> groups;
  std::vector<RecordHeader> completions;

  [[nodiscard]] bool is_last() const { return header.next_key == kEndExtentKey; }
};

// Returns false if `input` is malformed.
bool decode_compare_page(ByteSpan input, ComparePage& page);

}  // namespace symblock::pool
