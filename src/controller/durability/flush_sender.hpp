// Delivers a coordinator's requests to the shards of its plans. The requests of one batch share one
// message per shard, and are repeated after a broken connection.
#pragma once

#include <tsl/robin_map.h>

#include <functional>
#include <map>
#include <vector>

#include "base/bytes.hpp"
#include "base/hash.hpp"
#include "controller/durability/flush_messages.hpp"

namespace symblock {

struct ShardContext;

class FlushSender {
 public:
  // Runs once per request, and never inside add_request. kRetry means that the shard is down.
  using ReplyHandler = std::function<void(const ShardFlushReply& reply)>;

  FlushSender(ShardContext& context, ReplyHandler handle_reply)
      : context_(context), handle_reply_(std::move(handle_reply)) {}

  // A pool shard takes only kConfirm. `shard` must have answered any earlier request with that tag.
  void add_request(ShardId shard, const ShardFlushRequest& request);
  // Runs at the end of each batch.
  void send_requests();

  // For the link to a controller shard.
  bool handle_replies(ShardId shard, ByteSpan body);
  void handle_disconnect(ShardId shard);
  [[nodiscard]] bool is_waiting_for(ShardId shard) const;

 private:
  using RequestList = std::vector<ShardFlushRequest>;

  // Returns false if `shard` cannot be reached now.
  bool send_to_controller(ShardId shard, const RequestList& requests);
  bool send_to_pool(ShardId shard, const RequestList& requests);

  ShardContext& context_;
  ReplyHandler handle_reply_;
  std::map<ShardId, RequestList> unsent_requests_;
  // By the controller shard, and then by the tag.
  std::map<ShardId, tsl::robin_map<uint64_t, ShardFlushRequest, IntegerHash>> sent_requests_;
};

}  // namespace symblock
