#include "balancer/swap_chain.hpp"

#include <algorithm>
#include <cmath>

namespace symblock {
namespace {

// The shards that one search reaches: 8 in each direction of the ring.
constexpr size_t kMaxVisitedCount = 17;
// The swaps between two shards may differ from the chain's share by this fraction.
constexpr double kMaxShareError = 0.25;

}  // namespace

SwapChainFinder::SwapChainFinder(LoadTable& table, Policy policy)
    : layout_(table.get_layout()), policy_(std::move(policy)) {
  for (MovableSlice& slice : table.get_slices()) {
    slices_[{slice.shards.home, slice.shards.mirror}].push_back(&slice);
  }
}

SwapChain SwapChainFinder::find_chain(size_t index, double share) const {
  struct Path {
    size_t last_index = 0;
    SwapChain chain;
  };
  std::vector<Path> paths{{.last_index = index}};  // In breadth-first order.
  size_t best_index = 0;
  double best_score = 0;
  for (size_t path_index = 0; path_index < paths.size() && paths.size() < kMaxVisitedCount;
       ++path_index) {
    const size_t last = paths[path_index].last_index;
    for (const ShardUsage::Partner& partner : layout_.get_shards()[last].partners) {
      const size_t next = partner.index;
      if (std::ranges::count(paths, next, &Path::last_index) != 0) continue;
      SwapChain chain = paths[path_index].chain;
      const ShardPair shards = share > 0 ? ShardPair{last, next} : ShardPair{next, last};
      if (!extend_chain(chain, shards, std::abs(share))) continue;
      if (const double score = policy_.compute_score(chain); score > best_score) {
        best_score = score;
        best_index = paths.size();
      }
      paths.push_back({next, std::move(chain)});
    }
  }
  return std::move(paths[best_index].chain);
}

bool SwapChainFinder::extend_chain(SwapChain& chain, ShardPair shards, double share) const {
  const auto candidates = slices_.find({shards.home, shards.mirror});
  if (candidates == slices_.end()) return false;
  double total = 0;
  for (MovableSlice* slice : candidates->second) {
    const double operations = slice->home_load[kOperations];
    if (total + operations > share * (1 + kMaxShareError) || !policy_.can_swap(*slice)) continue;
    chain.slices.push_back(slice);
    add_move_changes(chain.changes, *slice, {shards.mirror, shards.home});
    total += operations;
    if (total >= share * (1 - kMaxShareError)) return true;
  }
  return false;
}

}  // namespace symblock
