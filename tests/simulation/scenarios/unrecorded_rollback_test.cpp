// Every copy is rolled back to a moment after its last recorded sequence number.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

// Expected to fail: nothing outside the two files shows that the second write existed.
TEST(UnrecordedRollback, ReturnsNoOldData) {
  ClusterOptions options = make_scenario_options();
  options.control.sequence_record_interval = std::chrono::hours(1);
  const auto script = [](Scenario& scenario) {
    scenario.use_new_volume(WritePolicy::kWriteThrough);
    const RequestPointer old_write = scenario.submit(0, RequestType::kWrite);
    scenario.wait_for(old_write);
    std::vector<std::pair<SimulatedNode*, SimulatedNode::StorageSnapshot>> snapshots;
    for (SimulatedNode* node : {&scenario.get_replica(0), &scenario.get_replica(1)}) {
      snapshots.emplace_back(node, node->take_storage_snapshot());
    }
    scenario.write(0);
    for (SimulatedNode& node : scenario.get_nodes()) node.kill();
    for (const auto& [node, snapshot] : snapshots) {
      for (size_t index = 0; index < snapshot.disks.size(); ++index) {
        node->roll_back_file(snapshot, index);
      }
    }
    scenario.start_all();
    const RequestPointer read = scenario.submit(1, RequestType::kRead);
    scenario.wait_until("the read completes", [&] { return read->is_complete; });
    if (read->error == 0 && read->data == old_write->data)
      throw SimulationFailure("a read returned old data");
  };
  const std::string failure = run_script(script, options, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failure, ""), "a read returned old data");
}

}  // namespace
}  // namespace symblock::simulation
