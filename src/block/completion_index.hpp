// Finds completion records by routing key. Every write adds and removes one, and queries are rare,
// so the entries are in unordered arrays, one per range of keys (journal/completion-records.md).
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/prefetch.hpp"
#include "base/types.hpp"
#include "block/routing.hpp"

namespace symblock {

class CompletionIndex {
 public:
  using EntryId = uint32_t;

  struct Entry {
    RoutingKey routing_key = 0;
    SessionId session_id = 0;  // 0 in a free entry.
    uint64_t request_id = 0;   // In a free entry, the index of the next free one.

    friend auto operator<=>(const Entry&, const Entry&) = default;
  };

  EntryId add_entry(const Entry& entry) {
    const size_t partition_index = entry.routing_key >> kKeyShift;
    auto& [entries, free_index] = partitions_[partition_index];
    const size_t index = free_index;
    if (index == entries.size()) entries.push_back({.request_id = index + 1});
    free_index = std::exchange(entries[index], entry).request_id;
    return static_cast<EntryId>(index * kPartitionCount + partition_index);
  }

  void prefetch_entry(EntryId id) const {
    prefetch_object(&partitions_[id % kPartitionCount].entries[id / kPartitionCount]);
  }

  void remove_entry(EntryId id) {
    auto& [entries, free_index] = partitions_[id % kPartitionCount];
    const size_t index = id / kPartitionCount;
    entries[index] = {.request_id = std::exchange(free_index, index)};
  }

  // Returns the entries whose routing key lies in [first_key, last_key], in ascending order.
  [[nodiscard]] std::vector<Entry> find_entries(RoutingKey first_key, RoutingKey last_key) const {
    std::vector<Entry> entries;
    for (size_t index = first_key >> kKeyShift; index <= last_key >> kKeyShift; ++index) {
      for (const Entry& entry : partitions_[index].entries) {
        if (entry.routing_key - first_key <= last_key - first_key && entry.session_id != 0) {
          entries.push_back(entry);
        }
      }
    }
    std::ranges::sort(entries);
    return entries;
  }

 private:
  static constexpr int kKeyShift = 58;
  static constexpr size_t kPartitionCount = size_t{1} << (64 - kKeyShift);

  struct Partition {
    std::vector<Entry> entries;
    size_t free_index = 0;  // entries.size() if none is free.
  };

  std::array<Partition, kPartitionCount> partitions_;
};

}  // namespace symblock
