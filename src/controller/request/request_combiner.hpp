// Answers equal requests for a hot range with one request to its home (journal/hot-blocks.md).
#pragma once

#include <map>
#include <memory>
#include <utility>

#include "controller/request/request.hpp"
#include "io/reactor.hpp"
#include "wire/request_range.hpp"

namespace symblock {

struct ShardContext;

// The newest request of a group, the leader, is forwarded. The others, its followers, have arrived
// before it is sent and are answered after it, so they take effect at the same moment: reads return
// the same data, and writes are overwritten by the leader before any read.
class RequestCombiner {
 public:
  explicit RequestCombiner(ShardContext& context);

  // Takes a request with kIoCombine whose home is another shard. Returns false if the caller must
  // forward it instead.
  bool try_add_request(Request& request);
  void finish_batch() {
    if (!groups_.empty()) send_due_groups();
  }

 private:
  struct Group {
    RequestQueue waiting_requests;
    RequestQueue followers;  // Of the leader that is in flight.
    uint32_t waiting_count = 0;
    bool is_in_flight = false;
    Timestamp next_send_time{};
  };

  void send_due_groups();
  void send_leader(Group& group);
  void answer_followers(Group& group, const IoReply& reply, ByteSpan body);
  [[nodiscard]] bool is_permitted(const Request& request) const;

  // The home is part of the key, so that no new request waits for a former home.
  std::map<std::pair<RequestRange, ShardId>, Group> groups_;
  ShardContext& context_;
  std::unique_ptr<Alarm> alarm_;
};

}  // namespace symblock
