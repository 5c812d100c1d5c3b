// The life cycle of admitted requests in a shard: routing, forwarding and the reply.
#pragma once

#include <tsl/robin_map.h>

#include "base/object_pool.hpp"
#include "controller/replication/peer_link.hpp"
#include "controller/request/access_table.hpp"
#include "controller/request/forward_queue.hpp"
#include "controller/request/hot_key_detector.hpp"
#include "controller/request/recent_writes.hpp"
#include "controller/request/request.hpp"
#include "controller/request/scheduler.hpp"
#include "controller/request/token_server.hpp"
#include "map/retained_sessions.hpp"
#include "wire/messenger.hpp"
#include "wire/request_range.hpp"
#include "wire/shard_times.hpp"

namespace symblock {

struct RequestArrival;
struct ShardContext;

class RequestRouter final : public ScheduledRequestHandler {
 public:
  // The fields of a volume that requests need.
  struct VolumeEntry {
    uint64_t size = 0;
    MapVersion recovery_version = 0;
    bool may_cache_writes = false;
    WritePolicy policy = WritePolicy::kWriteBack;
    LossVersions ignored_losses;
    bool needs_mark = false;
    bool is_clone = false;
    bool is_deleted = false;                    // Its started writes and its destage continue.
    mutable bool has_unreported_write = false;  // Belongs to MarkReporter.
    mutable VolumeWriters writers;
    mutable LastWrites session_writes;  // Belongs to SoleWriterTable.
  };

  explicit RequestRouter(ShardContext& context);

  // Handles kIoRequest, kPartRequest and kShardListExtents.
  void prefetch_request(ChannelId channel_id, const IoRequest& header, PrefetchStage stage);
  bool handle_message(Channel& channel, const Message& message);
  void handle_map(const ClusterMap* previous);
  void finish_batch();
  void handle_tick();

  // Passes `request` to its slice's home, here or elsewhere.
  // With `may_throttle`, a write first waits while the pool is behind.
  void route_request(Request& request, bool may_throttle = false);
  // Sends `header` and the payload of `request` to the home, which is another shard. Returns kOk if
  // `callback` will get the reply, and otherwise the status for the requester.
  IoStatus send_to_home(const Request& request, IoRequest header, PeerLink::ReplyCallback callback);
  // The request needs no more round trips to its host, and so no longer delays its slice's moves.
  void clear_restarts(const Request& request);
  void relay_reply(ReplyTarget target, const IoReply& reply, ByteSpan body);

  // Returns a reply without credits.
  IoReply make_reply(const ReplyTarget& target, IoStatus status);
  // Returns the `body_size` bytes after the IoReply for the caller to fill, or null if the
  // requester is gone.
  std::byte* send_reply(const ReplyTarget& target, IoStatus status, size_t body_size = 0);
  // Answers a read.
  void send_blocks(const ReplyTarget& target, std::span<const uint32_t> checksums,
                   std::span<const ByteSpan> blocks);
  // Answers and releases `request`.
  void finish_request(Request& request, IoStatus status);
  void release_request(Request& request);

  // Calls `visit(Request&)`, which may release that request, for those that wait for a full link.
  void for_each_unforwarded_request(auto&& visit) {
    for (auto& [home, queue] : forward_queues_) queue.for_each_request(visit);
  }
  // Includes released ones, which are in no queue.
  [[nodiscard]] auto& get_requests() { return requests_.get_objects(); }
  [[nodiscard]] uint64_t get_arrival_count() const { return arrival_count_; }
  [[nodiscard]] size_t get_max_forwarded_bytes() const { return max_forwarded_bytes_; }
  RecentWrites& get_recent_writes() { return recent_writes_; }
  // The other shards' times. They are relayed to hosts, and play no part in this shard's checks.
  ShardTimes& get_shard_times() { return shard_times_; }
  void observe_logical_time(LogicalTime time) { logical_time_ = std::max(logical_time_, time); }
  void advance_logical_time() { ++logical_time_; }

  [[nodiscard]] const VolumeEntry* find_volume(VolumeId id) const {
    const auto entry = volumes_.find(id);
    return entry == volumes_.end() ? nullptr : &entry->second;
  }
  [[nodiscard]] const auto& get_volumes() const { return volumes_; }
  [[nodiscard]] const AccessTable& get_access_table() const { return access_; }
  [[nodiscard]] IoStatus check_permission(const Request& request) const {
    const IoRequest& header = request.header;
    const IoStatus status =
        access_.check_request(header.session_id, header.volume_id, !request.is_read_only(),
                              request.map_version, header.open_version);
    if (header.cut_version == 0 || status != IoStatus::kOk) [[likely]]
      return status;
    return access_.allows_snapshots(header.session_id, header.volume_id) ? status
                                                                         : IoStatus::kAccessDenied;
  }
  // Such a request's host may have seen data that is now rolled back. If it is a write, it may also
  // be a duplicate whose completion record was lost.
  [[nodiscard]] static bool has_stale_handle(const Request& request, const VolumeEntry& volume) {
    return request.header.open_version < volume.recovery_version &&
           is_rule_enabled("refuse_before_loss");
  }
  // Such a write may have been answered, and its completion record dropped, before `copy` was made.
  [[nodiscard]] static bool is_write_before_copy(const Request& request, const CacheCopy& copy) {
    return request.map_version < get_complete_epoch(copy) && !request.is_read_only() &&
           is_rule_enabled("refuse_before_copy");
  }

 private:
  struct RequestRangeHash {
    size_t operator()(const RequestRange& range) const {
      return IntegerHash()(IntegerHash()(range.volume_id) + range.offset + range.length +
                           static_cast<uint8_t>(range.operation));
    }
  };

  void handle_volume_request(const Message& message, IoRequest header, ByteSpan payload,
                             RequestArrival& arrival);
  // Returns false if `payload` is malformed.
  bool handle_token_request(const Message& message, const IoRequest& header, ByteSpan payload,
                            const ReplyTarget& reply);
  // Tells the slice's home, here or elsewhere, which then delays its next move.
  void report_restarts(const IoRequest& header);
  void start_request(Request& request) override;
  [[nodiscard]] bool is_space_low(const Request& request) const override;
  [[nodiscard]] bool is_mirror_busy(const Request& request) const override;
  void sample_request(Request& request);
  [[nodiscard]] bool is_link_full(ShardId home) const;
  // Sends `request` to its home, now or in its turn.
  void forward_request(Request& request);
  void send_forwarded_request(Request& request);
  void advance_forward_queues();

  ShardContext& context_;
  ObjectPool<Request> requests_;
  LogicalTime logical_time_ = 0;
  uint64_t arrival_count_ = 0;
  HotKeyDetector<RequestRange, RequestRangeHash> hot_ranges_;
  // Per home. Hosts that time out on a flooded home must not flood it through the forwarders.
  size_t max_forwarded_bytes_ = 0;
  // By home, the requests that wait for that limit. They hold admitted memory.
  std::map<ShardId, ForwardQueue> forward_queues_;
  bool are_forward_queues_stale_ = false;  // The map has changed.
  // Flat copies of the map's tables.
  tsl::robin_map<VolumeId, VolumeEntry, IntegerHash> volumes_;
  AccessTable access_;
  RetainedSessions retained_sessions_;
  RecentWrites recent_writes_;
  ShardTimes shard_times_;
  TokenServer token_server_;
};

}  // namespace symblock
