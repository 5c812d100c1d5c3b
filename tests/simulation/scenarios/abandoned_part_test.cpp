// A coordinator's home restarts within its epoch, and so abandons a part that is on its way.
#include <gtest/gtest.h>

#include "simulation/scenarios/part_frames.hpp"

namespace symblock::simulation {
namespace {

// Resets the connection from the home of kBlock to its mirror.
void restart_home(Scenario& scenario) {
  FrameTrap& trap =
      scenario.add_trap(match_frames(MessageType::kMirrorBarrier, scenario.get_home().get_host(),
                                     scenario.get_mirror().get_host()));
  scenario.submit(1, RequestType::kRead, 0);
  scenario.wait_for_trap(trap);
  for (const StreamId id : trap.held_streams) scenario.get_network().reset_connection(id);
  scenario.release_trap(trap);
}

TEST(AbandonedPart, UnlockDoesNotOvertakeADeferredPart) {
  const auto script = [](Scenario& scenario) {
    scenario.get_network().get_options().socket_buffer_size = size_t{4} << 20;
    scenario.get_network().get_options().cut_probability = 0;
    const Volume first_volume = scenario.volume;
    SimulatedNode& coordinator = scenario.get_home();
    SimulatedNode& participant = scenario.get_home(kNextBlock);
    do {
      scenario.use_new_volume(WritePolicy::kWriteBack);
    } while (&scenario.get_home() != &coordinator ||
             &scenario.get_home(kNextBlock) != &participant);
    scenario.write(0, kBlock, 2);

    // The first part uses up the participant's batch, which then defers the second one.
    FrameTrap& trap = scenario.add_trap(
        match_part_frames(PartOperation::kStage, coordinator.get_host(), participant.get_host()));
    scenario.submit(0, RequestType::kWrite, kBlock, 1 + kBlocksPerExtent);
    scenario.wait_for_trap(trap);
    scenario.volume = first_volume;
    FrameTrap& second_part = scenario.add_trap(match_part_frames(PartOperation::kStage));
    const RequestPointer write =
        scenario.submit(0, RequestType::kWrite, kBlock, 1 + kBlocksPerExtent);
    scenario.wait_for_trap(second_part);

    // The write's next attempt gets another intent ID.
    scenario.run_admin_request({.operation = AdminOperation::kPauseBalancer});
    FrameTrap& unlock = scenario.add_trap(match_part_frames(PartOperation::kUnlock));
    restart_home(scenario);
    scenario.wait_for_trap(unlock);
    scenario.run_for(1ms);
    participant.get_process().set_paused(true);
    for (FrameTrap* held : {&trap, &second_part, &unlock}) scenario.release_trap(*held);
    scenario.run_for(2ms);
    participant.get_process().set_paused(false);
    scenario.wait_for(write);
    scenario.finish_scenario();
  };
  ClusterOptions options = make_scenario_options();
  options.shard_cache_size = size_t{32} << 20;
  run_scenario("unlock_follows_deferred_parts", script, options, RuleKind::kLiveness);
}

}  // namespace
}  // namespace symblock::simulation
