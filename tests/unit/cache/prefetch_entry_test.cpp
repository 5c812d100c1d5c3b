#include "base/prefetch_entry.hpp"

#include <gtest/gtest.h>

#include <cstdint>
#include <functional>

namespace symblock {
namespace {

// Another layout in a new version of the library would silently make the prefetches useless.
TEST(PrefetchEntryTest, FindsTheBucketOfEachKeyWithoutCollision) {
  tsl::robin_map<uint64_t, uint64_t, std::identity> table;
  EXPECT_EQ(find_first_bucket(table, uint64_t{1}), nullptr);
  for (uint64_t key = 1000; key < 1100; ++key) {
    const auto* entry = &*table.emplace(key, 0).first;
    EXPECT_EQ(&find_first_bucket(table, key)->value(), entry);
  }
}

}  // namespace
}  // namespace symblock
