#include "pool/packed_entries.hpp"

#include <gtest/gtest.h>

#include "simulation/engine/random.hpp"

namespace symblock::pool {
namespace {

TEST(PackedEntries, MatchesAVectorAtEveryWidth) {
  simulation::Random random(1);
  for (unsigned max_width = 1; max_width <= 64; ++max_width) {
    const auto draw_value = [&] {
      return random.draw_bits() >> (63 - random.draw_below(max_width));
    };
    PackedEntries entries;
    std::vector<BlockEntry> expected;
    while (expected.size() < kBlocksPerExtent) {
      const BlockEntry entry{draw_value(), static_cast<uint32_t>(draw_value())};
      const size_t position = random.draw_below(expected.size() + 1);
      if (position < expected.size() && random.draw_chance(0.5)) {
        entries.set_entry(position, entry);
        expected[position] = entry;
      } else {
        entries.insert_entry(position, entry);
        expected.insert(expected.begin() + static_cast<ptrdiff_t>(position), entry);
      }
      ASSERT_EQ(entries.list_entries(), expected) << "width " << max_width;
    }
  }
}

}  // namespace
}  // namespace symblock::pool
