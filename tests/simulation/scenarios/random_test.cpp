// The quick set of random simulations.
#include <gtest/gtest.h>

#include "simulation/cluster/seed_runner.hpp"

namespace symblock::simulation {
namespace {

constexpr uint64_t kSeedsPerBatch = 20;

class SeedBatch : public testing::TestWithParam<int> {};

TEST_P(SeedBatch, KeepsThePromises) {
  const RunnerOptions options{.first = {.seed = 1 + GetParam() * kSeedsPerBatch},
                              .seed_count = kSeedsPerBatch};
  run_seeds(options, [](uint64_t seed, const SeedResult& result) {
    EXPECT_EQ(result.failure, "") << "seed " << seed;
    return true;
  });
}

INSTANTIATE_TEST_SUITE_P(Random, SeedBatch, testing::Range(0, 10));

TEST(Random, SeedReproducesItsRunExactly) {
  std::set<uint64_t> hashes;
  // Each of these runs in a new process, and is then repeated in this one.
  run_seeds({.seed_count = 5}, [&](uint64_t seed, const SeedResult& result) {
    const SeedResult repeated = run_seed({.seed = seed});
    EXPECT_EQ(repeated.event_hash, result.event_hash) << "seed " << seed;
    EXPECT_EQ(repeated.probe_counts, result.probe_counts) << "seed " << seed;
    hashes.insert(result.event_hash);
    return true;
  });
  EXPECT_EQ(hashes.size(), 5);
}

}  // namespace
}  // namespace symblock::simulation
