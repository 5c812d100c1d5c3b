// Scripts that show a known issue.
#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {

// Fails if `script` passes, or if its failure does not contain `expected_text`.
inline void expect_known_failure(const std::string& expected_text,
                                 const std::function<void(Scenario&)>& script,
                                 const ClusterOptions& options) {
  const std::string failure = run_script(script, options, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failure, ""), expected_text);
}

}  // namespace symblock::simulation
