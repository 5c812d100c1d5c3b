// Controllers whose memory is restored from a snapshot, or damaged outside the cache.
#include <gtest/gtest.h>

#include <cerrno>

#include "map/catalog_transitions.hpp"
#include "simulation/scenarios/expected_failure.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

// Expected to fail: the snapshot restores a cache's change time too, and the database has no record
// of the second write yet.
TEST(ControllerMemory, RestoredSnapshotReturnsNoOldData) {
  const auto script = [](Duration snapshot_age, Scenario& scenario) {
    const RequestPointer old_write = scenario.submit(0, RequestType::kWrite);
    scenario.wait_for(old_write);
    std::vector<std::pair<SimulatedNode*, SimulatedNode::StorageSnapshot>> snapshots;
    for (SimulatedNode* node : {&scenario.get_home(), &scenario.get_mirror()}) {
      snapshots.emplace_back(node, node->take_storage_snapshot());
    }
    scenario.write(0);
    scenario.run_for(snapshot_age);
    for (SimulatedNode& node : scenario.get_nodes()) node.kill();
    for (const auto& [node, snapshot] : snapshots) node->roll_back_file(snapshot);
    scenario.start_all();
    const RequestPointer read = scenario.submit(1, RequestType::kRead);
    scenario.wait_until("the read completes", [&] { return read->is_complete; });
    if (read->error == 0 && read->data == old_write->data)
      throw SimulationFailure("a read returned old data");
    scenario.wait_for(read, EIO);
  };
  ClusterOptions options = make_scenario_options();
  options.control.sequence_record_interval = 10s;
  EXPECT_EQ(run_script(std::bind_front(script, 11s), options, 1), "");
  expect_known_failure("a read returned old data", std::bind_front(script, 0s), options);
}

// Expected to fail: a decoded map has no checksum, so the controller commits the damaged entry with
// its next change. One bit makes the volume battery-backed, which ends the durability of flushes.
TEST(ControllerMemory, FlippedBitInTheMapChangesNoPolicy) {
  const auto script = [](uint8_t flipped_bits, Scenario& scenario) {
    const Volume& volume = scenario.volume;
    SimulatedNode& home = scenario.get_home();
    scenario.wait_for_quiescence();
    const MapPointer home_map = home.get_map();
    auto& policy = const_cast<WritePolicy&>(home_map->find_volume(volume.id)->policy);
    policy = static_cast<WritePolicy>(static_cast<uint8_t>(policy) ^ flipped_bits);
    home.get_control_port().propose([volume](MapEditor& editor) {
      return resize_volume(editor, volume.name, 2 * volume.size);
    });
    scenario.run_for(10 * kFailureTimeout);
    const Volume stored_volume = *scenario.get_map()->find_volume(volume.id);
    Scenario::require(stored_volume.policy == volume.policy, "an unchanged policy");
    Scenario::require(flipped_bits != 0 || stored_volume.size != volume.size, "a new size");
  };
  EXPECT_EQ(run_script(std::bind_front(script, 0), make_scenario_options(), 1), "");
  expect_known_failure("an unchanged policy", std::bind_front(script, 2), make_scenario_options());
}

}  // namespace
}  // namespace symblock::simulation
