// The requests of one home that wait for an event, grouped by their reason.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <queue>
#include <utility>

#include "controller/request/request.hpp"

namespace symblock {

// While a request must wait for a reason, so must every younger request with an equal reason.
struct WaitReason {
  enum class Kind : uint8_t {
    kLock,                 // The block is locked.
    kAnchor,               // An intent owns the block as its anchor.
    kIntentBudget,         // The volume may start no intent.
    kDirtyLimit,           // The pool could not take more dirty blocks of this shard.
    kOlderRequest,         // An older request waits that overlaps the range.
    kReplicas,             // The pool replicas of the block's extent cannot be written.
    kReplicasOrDirtyMark,  // The same, for a write that the volume's dirty mark would release.
  };

  Kind kind{};
  VolumeId volume_id = 0;
  uint64_t first_block = 0;
  uint32_t block_count = 0;

  friend auto operator<=>(const WaitReason&, const WaitReason&) = default;
};

class WaitQueues {
 public:
  [[nodiscard]] bool empty() const { return ungrouped_.empty() && groups_.empty(); }

  // It has every waiting part.
  [[nodiscard]] RequestsByAge& get_ungrouped_requests() { return ungrouped_; }

  void add_request(Request& request) { ungrouped_.insert(ungrouped_.end(), request); }
  void add_request(Request& request, const WaitReason& reason) { groups_[reason].insert(request); }

  // Calls `visit(RequestsByAge&)` for each queue.
  void for_each_queue(auto&& visit) {
    visit(ungrouped_);
    for (auto& [reason, queue] : groups_) visit(queue);
  }
  [[nodiscard]] bool has_matching_queue(auto&& is_matching) const {
    return is_matching(ungrouped_) || std::ranges::any_of(groups_, [&](const auto& entry) {
             return is_matching(entry.second);
           });
  }

  // Makes the next retry include every request.
  void clear_reasons() {
    for (auto& [reason, queue] : groups_) ungrouped_.merge(queue);
    groups_.clear();
  }

  // Removes requests, oldest first, and calls `execute(Request&)`, which may add them again. Once a
  // request has returned to its group, the rest of that group is skipped.
  void retry_requests(auto&& execute) {
    RequestsByAge ungrouped = std::exchange(ungrouped_, {});
    std::priority_queue<Candidate> candidates;
    const auto add_candidate = [&](RequestsByAge& queue) {
      if (!queue.empty()) candidates.push({&*queue.begin(), &queue});
    };
    add_candidate(ungrouped);
    for_each_queue(add_candidate);
    while (!candidates.empty()) {
      const auto [request, queue] = candidates.top();
      candidates.pop();
      // An older request has joined the group, so its reason still holds.
      if (request != &*queue->begin()) continue;
      queue->erase(queue->begin());
      execute(*request);
      if (!queue->empty() && request != &*queue->begin()) add_candidate(*queue);
    }
    std::erase_if(groups_, [](const auto& entry) { return entry.second.empty(); });
  }

 private:
  struct Candidate {
    Request* request;
    RequestsByAge* queue;

    bool operator<(const Candidate& other) const { return other.request->is_older_than(*request); }
  };

  RequestsByAge ungrouped_;
  std::map<WaitReason, RequestsByAge> groups_;
};

}  // namespace symblock
