// Moves a shard's replicas to other nodes while its commits fail with ENOSPC (docs/pool.md).
#pragma once

#include <optional>

#include "pool/shard_context.hpp"

namespace symblock::pool {

class FileSystemMonitor {
 public:
  explicit FileSystemMonitor(ShardContext& context) : context_(context) {}

  void handle_tick();

 private:
  void record_errors();
  // Returns null if the map needs no change.
  Transition choose_transition();

  ShardContext& context_;
  uint64_t no_space_count_ = 0;  // At the last tick.
  // Of the current series of errors. Small commits may succeed between them.
  std::optional<Timestamp> first_error_time_;
  Timestamp last_error_time_{};
  std::optional<Timestamp> drain_time_;  // While the node is drained as full.
  int drain_count_ = 0;
  Timestamp next_proposal_time_{};
};

}  // namespace symblock::pool
