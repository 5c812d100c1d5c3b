#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>
#include <ranges>

#include "base/persistent_map.hpp"
#include "base/persistent_vector.hpp"

namespace symblock {
namespace {

using Table = PersistentMap<uint64_t, uint64_t>;
using Model = std::map<uint64_t, uint64_t>;

static_assert(std::ranges::forward_range<Table>);
static_assert(std::ranges::forward_range<PersistentVector<int>>);

void apply_changes(const Table& table, const Table* previous, Model& model) {
  table.for_each_change(previous, [&](uint64_t key, const uint64_t* value) {
    if (value != nullptr) {
      model[key] = *value;
    } else {
      EXPECT_EQ(model.erase(key), 1);
    }
  });
}

void edit_random_key(std::mt19937_64& random, uint64_t insert_percent, Table& table, Model& model) {
  const uint64_t key = random() % 500;
  if (random() % 100 < insert_percent) {
    table.insert_or_assign(key, model[key] = random());
    EXPECT_THAT(table.find_value(key), testing::Pointee(model[key]));
  } else {
    table.erase(key);
    model.erase(key);
    EXPECT_FALSE(table.contains(key));
  }
  EXPECT_EQ(table.size(), model.size());
}

TEST(PersistentMapTest, MatchesStandardMapAndLeavesCopiesUnchanged) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  Table table;
  Model model;
  for (int version = 0; version < 2000; ++version) {
    const Table previous = table;
    Model previous_model = model;
    // The map grows and empties twice.
    const uint64_t insert_percent = version % 1000 < 300 ? 80 : 0;
    for (uint64_t count = random() % 20; count > 0; --count) {
      edit_random_key(random, insert_percent, table, model);
    }
    ASSERT_TRUE(std::ranges::equal(table, model));
    ASSERT_TRUE(std::ranges::equal(previous, previous_model));
    apply_changes(table, &previous, previous_model);
    ASSERT_EQ(previous_model, model);
  }
  EXPECT_TRUE(table.empty());
}

TEST(PersistentMapTest, ListsChangesBetweenUnrelatedMaps) {
  Table first;
  Table second;
  for (uint64_t index = 0; index < 300; ++index) {
    first.insert_or_assign(2 * index, 1);
    second.insert_or_assign(3 * index, 2);
  }
  Model model;
  apply_changes(first, nullptr, model);
  EXPECT_TRUE(std::ranges::equal(first, model));
  apply_changes(second, &first, model);
  EXPECT_TRUE(std::ranges::equal(second, model));
}

TEST(PersistentMapTest, OneChangeVisitsOneChunk) {
  Table table;
  for (uint64_t key = 0; key < 25000; ++key) table.insert_or_assign(key, key);
  const Table previous = table;
  table.insert_or_assign(12345, 0);
  Model visited;
  apply_changes(table, &previous, visited);
  EXPECT_TRUE(visited.contains(12345));
  EXPECT_LE(visited.size(), Table::kMaxChunkSize);
  EXPECT_EQ(table.find_value(0), previous.find_value(0));
}

TEST(PersistentVectorTest, ListsChangesAndLeavesCopiesUnchanged) {
  PersistentVector<int> values;
  for (int value = 0; value < 200; ++value) values.push_back(value);
  const PersistentVector<int> previous = values;
  EXPECT_TRUE(values == previous);
  values.edit_value(63) = values.edit_value(64) = values.edit_value(199) = -1;
  values.push_back(0);
  EXPECT_FALSE(values == previous);
  EXPECT_TRUE(std::ranges::equal(previous, std::views::iota(0, 200)));
  EXPECT_THAT(values.list_changes(&previous), testing::ElementsAre(63, 64, 199, 200));
  EXPECT_EQ(values.list_changes(nullptr).size(), 201);
  EXPECT_EQ(&values[128], &previous[128]);
}

}  // namespace
}  // namespace symblock
