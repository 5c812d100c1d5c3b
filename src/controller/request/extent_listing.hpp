// Finds the extents of a range that may hold data, with one request per shard instead of one per
// extent. A listing that meets any fault or change lists every extent, so it never waits for one.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "cache/shard_cache.hpp"
#include "wire/io_messages.hpp"

namespace symblock {

struct ShardContext;

// A host's listing visits every home of the cluster, so each shard runs only a few at once. That
// bounds the listings in one batch of any shard.
class ListingQueue {
 public:
  explicit ListingQueue(ShardContext& context) : context_(context) {}

  void add_request(const ReplyTarget& reply, const IoRequest& request);
  void start_listings();

 private:
  ShardContext& context_;
  std::deque<std::pair<ReplyTarget, IoRequest>> waiting_requests_;
  std::vector<std::weak_ptr<void>> running_listings_;  // Each expires with its last part.
};

// Answers a host's kListExtents, by asking every shard that has a home.
void list_volume_extents(ShardContext& context, const ReplyTarget& reply, const IoRequest& request);

// Answers kShardListExtents for the homes of this shard, from its cache and their pool replicas.
void list_shard_extents(ShardContext& context, const ReplyTarget& reply, const IoRequest& request);

}  // namespace symblock
