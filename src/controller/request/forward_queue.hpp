// The requests that wait in a forwarder for its full link to one home (journal/slow-paths.md).
#pragma once

#include <set>

#include "controller/request/request.hpp"
#include "shard/fair_queue.hpp"
#include "wire/messenger.hpp"

namespace symblock {

// Each connection gets its turn, and a host has separate ones for small and for large requests.
// With more than one request of each, the wait would outlast the hosts' timeouts.
class ForwardQueue {
 public:
  [[nodiscard]] bool empty() const { return requests_.empty(); }

  // Returns false if another request of the connection is waiting.
  bool try_push(Request& request, uint32_t weight) {
    if (!channel_ids_.insert(request.reply.channel_id).second) return false;
    request.retain_payload();
    requests_.push(request, weight);
    return true;
  }

  Request& pop() {
    Request& request = requests_.pop();
    channel_ids_.erase(request.reply.channel_id);
    return request;
  }

  // Calls `visit(Request&)`, which may unlink that request or replace its `reply`.
  void for_each_request(auto&& visit) {
    requests_.for_each_item(visit);
    channel_ids_.clear();
    requests_.for_each_item(
        [this](const Request& request) { channel_ids_.insert(request.reply.channel_id); });
  }

 private:
  FairQueue<Request> requests_;
  std::set<ChannelId> channel_ids_;
};

}  // namespace symblock
