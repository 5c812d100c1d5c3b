// A shard's write counter restarts only with a new map version.
#include "simulation/scenarios/expected_failure.hpp"

namespace symblock::simulation {
namespace {

// Expected to fail. The default limit lasts for 20 hours at the peak load.
TEST(WriteCounter, WritesContinueDuringALongOutageOfTheDatabase) {
  constexpr uint64_t kMaxWriteCounter = 100;
  ClusterOptions options = make_scenario_options();
  options.controller.max_write_counter = kMaxWriteCounter;
  const auto script = [](Scenario& scenario) {
    scenario.get_network().set_isolated(MemoryDatabase::kHost, true);
    uint64_t write_count = 0;
    for (; write_count < 2 * kMaxWriteCounter; ++write_count) {
      const RequestPointer write = scenario.submit(0, RequestType::kWrite);
      if (!scenario.run_until([&] { return write->is_complete; }, 5s)) break;
    }
    Scenario::require(write_count > kMaxWriteCounter / 2, "writes below the limit");
    Scenario::require(write_count == 2 * kMaxWriteCounter, "writes beyond the limit");
  };
  expect_known_failure("writes beyond the limit", script, options);
}

}  // namespace
}  // namespace symblock::simulation
