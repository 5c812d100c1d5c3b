// A queue in which every volume gets the same sum of get_queue_cost (self-clocked fair queueing).
// The items of one volume stay in order.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>

#include "controller/request/request.hpp"

namespace symblock {

inline VolumeId get_queue_volume(const Request& request) { return request.header.volume_id; }
inline uint32_t get_queue_cost(const Request& request) { return request.block_count; }

template <typename Item>
class FairQueue {
 public:
  [[nodiscard]] bool empty() const { return finish_times_.empty(); }
  [[nodiscard]] bool has_volume(VolumeId volume_id) const { return queues_.contains(volume_id); }
  [[nodiscard]] Item& front() const { return finish_times_.begin()->second->front(); }

  [[nodiscard]] bool has_matching_item(VolumeId volume_id, auto&& is_matching) const {
    const auto entry = queues_.find(volume_id);
    return entry != queues_.end() && std::ranges::any_of(entry->second, is_matching);
  }

  void push(Item& item) {
    Queue& queue = queues_[get_queue_volume(item)];
    if (queue.empty()) finish_times_.emplace(virtual_time_ + get_queue_cost(item), &queue);
    queue.push_back(item);
  }

  Item& pop() {
    auto entry = finish_times_.extract(finish_times_.begin());
    virtual_time_ = entry.key();
    Queue& queue = *entry.mapped();
    Item& item = queue.front();
    queue.pop_front();
    if (queue.empty()) {
      queues_.erase(get_queue_volume(item));
    } else {
      entry.key() += get_queue_cost(queue.front());
      finish_times_.insert(std::move(entry));
    }
    return item;
  }

  // Calls `visit(Item&)` for each item. `visit` may unlink that item.
  void for_each_item(auto&& visit) {
    for (auto& [volume_id, queue] : queues_) {
      for (auto position = queue.begin(); position != queue.end();) visit(*position++);
    }
    std::erase_if(finish_times_, [](const auto& entry) { return entry.second->empty(); });
    std::erase_if(queues_, [](const auto& entry) { return entry.second.empty(); });
  }

 private:
  using Queue = IntrusiveList<Item, &Item::queue_hook>;

  uint64_t virtual_time_ = 0;
  std::map<VolumeId, Queue> queues_;
  std::multimap<uint64_t, Queue*> finish_times_;  // Of each queue's first item.
};

}  // namespace symblock
