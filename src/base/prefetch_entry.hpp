// Prefetching for tsl::robin_map, which has no interface for it.
#pragma once

#include <tsl/robin_map.h>

#include <bit>
#include <utility>

#include "base/prefetch.hpp"

namespace symblock {

// Returns the bucket at which a lookup of `key` starts, or null if `table` is empty.
template <typename Key, typename Value, typename Hash>
const auto* find_first_bucket(const tsl::robin_map<Key, Value, Hash>& table, const Key& key) {
  using Bucket = tsl::detail_robin_hash::bucket_entry<std::pair<Key, Value>, false>;
  const auto* buckets = std::bit_cast<const Bucket*>(table.end()) - table.bucket_count();
  return table.empty() ? nullptr : buckets + (Hash()(key) & (table.bucket_count() - 1));
}

// Starts loading what a lookup of `key` reads into the CPU's cache.
template <typename Table>
void prefetch_entry(const Table& table, const typename Table::key_type& key) {
  prefetch_object(find_first_bucket(table, key));
}

}  // namespace symblock
