#include "controller/durability/flush_sender.hpp"

#include <utility>

#include "controller/durability/flush_frames.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"

namespace symblock {

void FlushSender::add_request(ShardId shard, const ShardFlushRequest& request) {
  record_probe("controller.flush_step");
  // An evicted process is not the shard that the map names.
  if (shard == context_.get_shard_id() && context_.get_map().find_node(shard.node)->incarnation ==
                                              context_.messenger.get_identity().incarnation) {
    return context_.flusher.handle_own_request(request);
  }
  unsent_requests_[shard].push_back(request);
}

void FlushSender::send_requests() {
  const ClusterMap& map = context_.get_map();
  RequestList failed_requests;
  std::erase_if(unsent_requests_, [&](const auto& entry) {
    const auto& [shard, requests] = entry;
    if (!is_shard_running(map, shard)) {
      failed_requests.insert(failed_requests.end(), requests.begin(), requests.end());
      return true;
    }
    return map.find_node(shard.node)->role == NodeRole::kPool ? send_to_pool(shard, requests)
                                                              : send_to_controller(shard, requests);
  });
  for (const ShardFlushRequest& request : failed_requests) {
    handle_reply_({request.tag, IoStatus::kRetry});
  }
  if (!failed_requests.empty()) context_.request_batch();
}

bool FlushSender::send_to_controller(ShardId shard, const RequestList& requests) {
  Channel* channel = context_.get_peer_link(shard).get_channel();
  if (channel == nullptr) return false;
  send_flush_entries(*channel, MessageType::kShardFlush, requests);
  auto& sent_requests = sent_requests_[shard];
  for (const ShardFlushRequest& request : requests) sent_requests.emplace(request.tag, request);
  return true;
}

bool FlushSender::send_to_pool(ShardId shard, const RequestList& requests) {
  if (!context_.pool.can_ping_shard(shard)) return false;
  context_.pool.send_shard_ping(shard, [this, shard, requests](PoolStatus status, ByteSpan) {
    for (const ShardFlushRequest& request : requests) {
      if (status == PoolStatus::kOk) {
        handle_reply_({request.tag, IoStatus::kOk});
      } else {
        add_request(shard, request);
      }
    }
  });
  return true;
}

bool FlushSender::handle_replies(ShardId shard, ByteSpan body) {
  auto& sent_requests = sent_requests_[shard];
  return handle_flush_entries<ShardFlushReply>(body, [&](const ShardFlushReply& reply) {
    if (sent_requests.erase(reply.tag) == 0) return false;
    handle_reply_(reply);
    return true;
  });
}

void FlushSender::handle_disconnect(ShardId shard) {
  const auto entry = sent_requests_.extract(shard);
  if (!entry) return;
  for (const auto& [tag, request] : entry.mapped()) add_request(shard, request);
}

bool FlushSender::is_waiting_for(ShardId shard) const {
  const auto entry = sent_requests_.find(shard);
  return entry != sent_requests_.end() && !entry->second.empty();
}

}  // namespace symblock
