// Holds a host's write in the network, and ends its process.
#pragma once

#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {

inline FrameTrap& add_write_trap(Scenario& scenario, size_t host_index = 0) {
  const auto is_request =
      match_frames(MessageType::kIoRequest, scenario.get_host(host_index).get_name());
  return scenario.add_trap([is_request](const Frame& frame) {
    return is_request(frame) &&
           load_value<IoRequest>(frame.body.data()).operation == IoOperation::kWrite;
  });
}

// The history records it as a close of host 0's session: none of its writes follows that.
inline void record_process_end(Scenario& scenario) {
  PromiseChecker& checker = scenario.get_checker();
  checker.end_session_close(checker.begin_session_close(scenario.get_host(0).get_session_id()));
}

// A host then sends no further attempt of a write that a trap holds.
inline ClusterOptions make_slow_write_options() {
  ClusterOptions options = make_scenario_options();
  options.client.silence_timeout = 100s;
  return options;
}

}  // namespace symblock::simulation
