// Helpers for the scenarios of writes that span slices.
#pragma once

#include <functional>
#include <string>

#include "base/test_hooks.hpp"
#include "controller/replication/peer_messages.hpp"
#include "simulation/scenarios/scenario.hpp"
#include "wire/io_messages.hpp"

namespace symblock::simulation {

// An empty `source` or `destination` matches every host.
inline std::function<bool(const Frame&)> match_part_frames(PartOperation operation,
                                                           const std::string& source = {},
                                                           const std::string& destination = {}) {
  return [=](const Frame& frame) {
    return match_frames(MessageType::kPartRequest, source, destination)(frame) &&
           load_value<PartHeader>(frame.body.data() + sizeof(IoRequest)).operation == operation;
  };
}

inline std::function<bool(const Frame&)> match_part_at(PartOperation operation, uint64_t block) {
  return [=](const Frame& frame) {
    return match_part_frames(operation)(frame) &&
           load_value<IoRequest>(frame.body.data()).offset == block * kBlockSize;
  };
}

// Calls `run_tests` with writes that stage no part, like the intents that 0.1.0 and 0.2.0 leave.
inline void run_with_unstaged_writes(const std::function<void()>& run_tests) {
  missing_rule = "stage_parts";
  run_tests();
  missing_rule = {};
}

// Calls `run_tests` for both kinds of write, where only the unstaged kind depends on `rule`.
inline void run_with_both_write_kinds(std::string_view rule,
                                      const std::function<void(std::string_view)>& run_tests) {
  run_tests({});
  run_with_unstaged_writes([&] { run_tests(rule); });
}

}  // namespace symblock::simulation
