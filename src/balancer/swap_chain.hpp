// Passes load between distant shards without copying: each shard on a path of partners swaps about
// as much load to its successor as it gets from its predecessor (chained declustering).
#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "balancer/load_table.hpp"

namespace symblock {

struct SwapChain {
  std::vector<MovableSlice*> slices;
  LoadChanges changes;
};

class SwapChainFinder {
 public:
  struct Policy {
    std::function<bool(const MovableSlice&)> can_swap;
    std::function<double(const SwapChain&)> compute_score;
  };

  // The slices of `table` must be ordered busiest first, and keep their addresses.
  SwapChainFinder(LoadTable& table, Policy policy);

  // Returns the chain with the highest positive score that takes about `share` of operations from
  // the shard at `index`, or brings them to it if `share` is negative. It is empty if none exists.
  [[nodiscard]] SwapChain find_chain(size_t index, double share) const;

 private:
  // Adds swaps of slices on `shards` that total about `share`. Returns false if there are too few.
  bool extend_chain(SwapChain& chain, ShardPair shards, double share) const;

  const SliceLayout& layout_;
  Policy policy_;
  std::map<std::pair<size_t, size_t>, std::vector<MovableSlice*>> slices_;  // By home and mirror.
};

}  // namespace symblock
