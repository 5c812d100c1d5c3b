// The path between host 0 and one controller fails, and the controller stays up.
#include <gtest/gtest.h>

#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

constexpr uint64_t kBulkBlockCount = 20;

ClusterOptions make_path_options() {
  ClusterOptions options = make_scenario_options();
  options.max_controller_shard_count = 4;
  options.shard_cache_size = size_t{8} << 20;
  return options;
}

// Sends small and bulk requests to many shards, one at a time.
void require_single_stall(Scenario& scenario, RequestType type) {
  size_t stall_count = 0;
  for (uint64_t index = 0; index < 32; ++index) {
    const RequestPointer request = scenario.submit(0, type, index / 4 * kBlocksPerExtent,
                                                   index % 2 == 0 ? 1 : kBulkBlockCount);
    scenario.run_for(make_path_options().client.silence_timeout);
    if (!request->is_complete) ++stall_count;
    scenario.wait_for(request);
  }
  Scenario::require(stall_count == 1, fmt::format("1 stall, not {}", stall_count));
  scenario.finish_scenario();
}

TEST(HostPath, UnreachableControllerCostsOneTimeout) {
  const auto script = [](Scenario& scenario) {
    scenario.get_network().block(scenario.get_host(0).get_name(), scenario.get_home().get_host());
    require_single_stall(scenario, RequestType::kWrite);
  };
  run_scenario({}, script, make_path_options());
}

TEST(HostPath, LossOfLargePacketsCostsOneTimeout) {
  for (const RequestType type : {RequestType::kWrite, RequestType::kRead}) {
    const auto script = [type](Scenario& scenario) {
      const std::string host = scenario.get_host(0).get_name();
      const std::string home = scenario.get_home().get_host();
      const auto is_on_path = type == RequestType::kWrite
                                  ? match_frames(MessageType::kIoRequest, host, home)
                                  : match_frames(MessageType::kIoReply, home, host);
      scenario.add_trap(
          [=](const Frame& frame) { return is_on_path(frame) && frame.body.size() > 1500; });
      require_single_stall(scenario, type);
    };
    run_scenario({}, script, make_path_options());
  }
}

}  // namespace
}  // namespace symblock::simulation
