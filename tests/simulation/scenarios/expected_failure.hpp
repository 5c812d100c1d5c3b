// Scripts that show a known issue.
#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {

// Fails if `script` passes with each of 8 seeds, or if its first failure does not contain
// `expected_text`.
inline void expect_known_failure(const std::string& expected_text,
                                 const std::function<void(Scenario&)>& script,
                                 const ClusterOptions& options) {
  std::string failure;
  for (uint64_t seed = 1; seed <= 8 && failure.empty(); ++seed) {
    failure = run_script(script, options, seed);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failure, ""), expected_text);
}

}  // namespace symblock::simulation
