#include "pool/chunked_map.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace symblock::pool {
namespace {

constexpr int kKeyCount = 1000;

void expect_equal(const ChunkedMap<int, int>& map, const std::map<int, int>& expected) {
  std::vector<std::pair<int, int>> elements;
  for (const auto& element : map) elements.push_back(element);
  ASSERT_EQ(elements, decltype(elements)(expected.begin(), expected.end()));
  EXPECT_EQ(map.empty(), expected.empty());
  for (int key = -1; key <= kKeyCount; ++key) {
    const auto bound = expected.lower_bound(key);
    ASSERT_EQ(map.lower_bound(key) == map.end(), bound == expected.end()) << key;
    ASSERT_TRUE(bound == expected.end() || map.lower_bound(key)->first == bound->first) << key;
    ASSERT_EQ(map.find_value(key) != nullptr, expected.contains(key)) << key;
  }
}

TEST(ChunkedMap, MatchesAStandardMapWhileItGrowsAndEmpties) {
  std::mt19937 random(1);
  ChunkedMap<int, int> map;
  std::map<int, int> expected;
  for (int key = kKeyCount / 2; key < kKeyCount; key += 2) {
    map.try_emplace(key).first = expected[key] = 1;
  }
  for (const double insertion_probability : {0.9, 0.1, 0.0, 1.0, 0.02, 0.5, 0.0}) {
    for (int count = 0; count <= 15 * kKeyCount; ++count) {
      if (count % 100 == 0) {
        ASSERT_NO_FATAL_FAILURE(expect_equal(map, expected));
      }
      const int key = std::uniform_int_distribution(0, kKeyCount - 1)(random);
      if (std::bernoulli_distribution(insertion_probability)(random)) {
        const auto [value, is_new] = map.try_emplace(key);
        ASSERT_EQ(is_new, !expected.contains(key));
        ASSERT_EQ(++value, ++expected[key]);
      } else if (expected.erase(key) != 0) {
        map.erase(key);
      }
    }
  }
  EXPECT_TRUE(map.empty());
}

}  // namespace
}  // namespace symblock::pool
