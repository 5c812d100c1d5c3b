// Makes kBlock a hot range, whose requests other shards combine.
#pragma once

#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {

// A group waits for several round trips, and for less than the hosts' silence timeout.
inline ClusterOptions make_hot_range_options(uint32_t controller_count) {
  ClusterOptions options = make_scenario_options();
  options.controller_count = controller_count;
  options.controller.hot_range_rate = 40;
  options.controller.combining_interval = kShortDelay;
  return options;
}

// Afterward, each host's next request of `type` goes to a combining shard.
inline void make_range_hot(Scenario& scenario, RequestType type) {
  const Timestamp end_time = scenario.get_world().get_time() + 300ms;
  while (scenario.get_world().get_time() < end_time) {
    for (size_t index = 0; index < scenario.get_hosts().size(); ++index) {
      scenario.submit(index, type);
    }
    scenario.wait_for_requests();
    scenario.run_for(kShortDelay);
  }
}

// Host 1 sends requests of `type` until `request` completes, so that it is rarely a leader.
inline void send_leaders_until_complete(Scenario& scenario, RequestType type,
                                        const RequestPointer& request) {
  for (Duration time{0}; !request->is_complete; time += 1ms) {
    Scenario::require(time < kLivenessTimeout, "that the request completes");
    scenario.submit(1, type);
    scenario.run_for(1ms);
  }
}

}  // namespace symblock::simulation
