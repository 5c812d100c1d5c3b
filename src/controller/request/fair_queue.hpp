// A queue of requests in which every volume gets the same number of blocks (self-clocked fair
// queueing). The requests of one volume stay in order.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>

#include "controller/request/request.hpp"

namespace symblock {

class FairQueue {
 public:
  [[nodiscard]] bool empty() const { return finish_times_.empty(); }
  [[nodiscard]] bool has_volume(VolumeId volume_id) const { return queues_.contains(volume_id); }
  [[nodiscard]] Request& front() const { return finish_times_.begin()->second->front(); }

  [[nodiscard]] bool has_matching_request(VolumeId volume_id, auto&& is_matching) const {
    const auto entry = queues_.find(volume_id);
    return entry != queues_.end() && std::ranges::any_of(entry->second, is_matching);
  }

  void push(Request& request) {
    RequestQueue& queue = queues_[request.header.volume_id];
    if (queue.empty()) finish_times_.emplace(virtual_time_ + request.block_count, &queue);
    queue.push_back(request);
  }

  Request& pop() {
    auto entry = finish_times_.extract(finish_times_.begin());
    virtual_time_ = entry.key();
    RequestQueue& queue = *entry.mapped();
    Request& request = queue.front();
    queue.pop_front();
    if (queue.empty()) {
      queues_.erase(request.header.volume_id);
    } else {
      entry.key() += queue.front().block_count;
      finish_times_.insert(std::move(entry));
    }
    return request;
  }

  // Calls `visit(Request&)` for each request. `visit` may unlink that request.
  void for_each_request(auto&& visit) {
    for (auto& [volume_id, queue] : queues_) {
      for (auto position = queue.begin(); position != queue.end();) visit(*position++);
    }
    std::erase_if(finish_times_, [](const auto& entry) { return entry.second->empty(); });
    std::erase_if(queues_, [](const auto& entry) { return entry.second.empty(); });
  }

 private:
  uint64_t virtual_time_ = 0;  // In blocks.
  std::map<VolumeId, RequestQueue> queues_;
  std::multimap<uint64_t, RequestQueue*> finish_times_;  // Of each queue's first request.
};

}  // namespace symblock
