// A queue in which each volume's sum of get_queue_cost is proportional to its weight (self-clocked
// fair queueing). The items of one volume stay in order.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>

#include "base/intrusive_list.hpp"
#include "map/volume_limits.hpp"

namespace symblock {

// `Item` has a ListHook `queue_hook`, and overloads of get_queue_volume and get_queue_cost.
template <typename Item>
class FairQueue {
 public:
  [[nodiscard]] bool empty() const { return finish_times_.empty(); }
  [[nodiscard]] bool has_volume(VolumeId volume_id) const { return queues_.contains(volume_id); }
  [[nodiscard]] size_t get_volume_count() const { return queues_.size(); }
  [[nodiscard]] Item& front() const { return finish_times_.begin()->second->items.front(); }

  [[nodiscard]] bool has_matching_item(VolumeId volume_id, auto&& is_matching) const {
    const auto entry = queues_.find(volume_id);
    return entry != queues_.end() && std::ranges::any_of(entry->second.items, is_matching);
  }

  void push(Item& item, uint32_t weight = kDefaultVolumeWeight) {
    Queue& queue = queues_[get_queue_volume(item)];
    queue.weight = weight;
    queue.items.push_back(item);
    if (&queue.items.front() != &item) return;
    finish_times_.emplace(virtual_time_ + queue.get_service_time(), &queue);
  }

  Item& pop() {
    auto entry = finish_times_.extract(finish_times_.begin());
    virtual_time_ = entry.key();
    Queue& queue = *entry.mapped();
    Item& item = queue.items.front();
    queue.items.pop_front();
    if (queue.items.empty()) {
      queues_.erase(get_queue_volume(item));
      if (queues_.empty()) virtual_time_ = 0;
    } else {
      entry.key() += queue.get_service_time();
      finish_times_.insert(std::move(entry));
    }
    return item;
  }

  // Calls `visit(Item&)` for each item. `visit` may unlink that item.
  void for_each_item(auto&& visit) {
    for (auto& [volume_id, queue] : queues_) {
      auto& items = queue.items;
      for (auto position = items.begin(); position != items.end();) visit(*position++);
    }
    std::erase_if(finish_times_, [](const auto& entry) { return entry.second->items.empty(); });
    std::erase_if(queues_, [](const auto& entry) { return entry.second.items.empty(); });
  }

 private:
  struct Queue {
    // Of the first item, in virtual time.
    [[nodiscard]] uint64_t get_service_time() const {
      return uint64_t{get_queue_cost(items.front())} * kMaxVolumeWeight / weight;
    }

    IntrusiveList<Item, &Item::queue_hook> items;
    uint32_t weight = kDefaultVolumeWeight;
  };

  uint64_t virtual_time_ = 0;
  std::map<VolumeId, Queue> queues_;
  std::multimap<uint64_t, Queue*> finish_times_;  // Of each queue's first item.
};

}  // namespace symblock
