// The replicas that a shard is to give up: those of failed nodes, and those that do not fit.
#pragma once

#include <set>

#include "map/cluster_map.hpp"

namespace symblock::pool {

struct ShardContext;

class SurplusReplicas {
 public:
  explicit SurplusReplicas(ShardContext& context) : context_(context) {}

  void handle_map(const ClusterMap* previous);
  void handle_tick();

  [[nodiscard]] bool has_replicas() const {
    return !partial_indexes_.empty() || permanent_share_ < 1;
  }
  [[nodiscard]] const std::set<uint32_t>& get_complete_indexes() const { return complete_indexes_; }
  // The blocks of volumes in the partial replicas.
  [[nodiscard]] uint64_t count_partial_blocks() const;
  // Returns how many of the `block_count` blocks of the other replicas balancing will leave.
  [[nodiscard]] uint64_t estimate_permanent_blocks(uint64_t block_count) const {
    return static_cast<uint64_t>(static_cast<double>(block_count) * permanent_share_);
  }

 private:
  // Drops unfinished third replicas once hosts' writes have filled the shard beyond any copy's
  // limit.
  void cancel_replacements();

  ShardContext& context_;
  Timestamp next_cancellation_time_{};
  // The base slices whose replica is partial, or is dropped and still has blocks.
  std::set<uint32_t> partial_indexes_;
  std::set<uint32_t> dropped_indexes_;   // The dropped ones among them.
  std::set<uint32_t> complete_indexes_;  // Those of the other replicas.
  double permanent_share_ = 1;
};

}  // namespace symblock::pool
