// The life cycle of requests in a shard: validation, credits, routing, forwarding and the reply.
#pragma once

#include <tsl/robin_map.h>

#include "base/object_pool.hpp"
#include "controller/replication/peer_link.hpp"
#include "controller/request/access_table.hpp"
#include "controller/request/hot_key_detector.hpp"
#include "controller/request/recent_writes.hpp"
#include "controller/request/request.hpp"
#include "controller/request/scheduler.hpp"
#include "wire/messenger.hpp"
#include "wire/request_range.hpp"

namespace symblock {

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
    mutable bool has_unreported_write = false;  // Belongs to MarkReporter.
    mutable VolumeWriters writers;
  };

  explicit RequestRouter(ShardContext& context);

  // Handles kIoRequest, kPartRequest, kShardFlush and kShardListExtents.
  void prefetch_request(ChannelId channel_id, const IoRequest& header, PrefetchStage stage);
  bool handle_message(Channel& channel, const Message& message);
  void handle_close(Channel& channel);
  void handle_map(const ClusterMap* previous);
  void announce_map_to_hosts();
  void finish_batch();
  // Updates the gauge of stalled requests.
  void handle_tick();

  // Passes `request` to its slice's home, here or elsewhere.
  void route_request(Request& request);
  // Sends `header` and the payload of `request` to the home, which is another shard. Returns kOk if
  // `callback` will get the reply, and otherwise the status for the requester.
  IoStatus send_to_home(const Request& request, IoRequest header, PeerLink::ReplyCallback callback);
  void relay_reply(ReplyTarget target, const IoReply& reply, ByteSpan body);

  // Returns the `body_size` bytes after the IoReply for the caller to fill, or null if the
  // requester is gone.
  std::byte* send_reply(const ReplyTarget& target, IoStatus status, size_t body_size = 0);
  // Answers a read.
  void send_blocks(const ReplyTarget& target, std::span<const uint32_t> checksums,
                   std::span<const ByteSpan> blocks);
  // Answers and releases `request`.
  void finish_request(Request& request, IoStatus status);
  void release_request(Request& request);

  RecentWrites& get_recent_writes() { return recent_writes_; }
  void observe_logical_time(LogicalTime time) { logical_time_ = std::max(logical_time_, time); }
  void advance_logical_time() { ++logical_time_; }

  [[nodiscard]] const VolumeEntry* find_volume(VolumeId id) const {
    const auto entry = volumes_.find(id);
    return entry == volumes_.end() ? nullptr : &entry->second;
  }
  [[nodiscard]] const auto& get_volumes() const { return volumes_; }
  [[nodiscard]] const AccessTable& get_access_table() const { return access_; }
  [[nodiscard]] IoStatus check_permission(const Request& request) const {
    return access_.check_request(request.header.session_id, request.header.volume_id,
                                 !request.is_read_only(), request.map_version,
                                 request.header.open_version);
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
  [[nodiscard]] size_t get_held_bytes(const Channel& channel) const;
  // Whether the unanswered requests of a host's connection leave less than half of its credit.
  [[nodiscard]] bool is_connection_half_full(const ReplyTarget& target) const {
    const auto entry = requesters_.find(target.channel_id);
    return entry != requesters_.end() && entry->second.cost > kMaxConnectionCost / 2;
  }
  [[nodiscard]] bool is_connected(const ReplyTarget& target) const {
    return requesters_.contains(target.channel_id);
  }

 private:
  struct Requester {
    Channel* channel = nullptr;
    uint32_t request_count = 0;
    uint32_t cost = 0;
    bool is_host = false;
    bool needs_map_notice = false;
    uint32_t connection_credit = kInitialCredit;  // In the last reply.
    uint32_t old_request_count =
        0;  // The unanswered ones that had arrived by cutoff_microseconds_.
  };

  bool charge_credits(Channel& channel, const ReplyTarget& reply, const IoRequest& header);
  IoReply make_reply(Requester& requester, const ReplyTarget& target, IoStatus status);
  void record_host_reply(Requester& requester, const ReplyTarget& target, IoStatus status);
  void start_request(Request& request) override;
  [[nodiscard]] bool is_space_low(const Request& request) const override;
  [[nodiscard]] bool is_mirror_busy(const Request& request) const override;
  void send_map_notices();
  [[nodiscard]] IoStatus validate_request(const Request& request) const;
  void sample_request(Request& request);
  void forward_request(Request& request);

  ShardContext& context_;
  ObjectPool<Request> requests_;
  LogicalTime logical_time_ = 0;
  uint64_t arrival_count_ = 0;
  HotKeyDetector<RequestRange> hot_ranges_;
  int64_t cutoff_microseconds_ = 0;
  Timestamp next_stall_check_time_{};
  // Per home. Hosts that time out on a flooded home must not flood it through the forwarders.
  size_t max_forwarded_bytes_ = 0;
  tsl::robin_map<ChannelId, Requester, IntegerHash> requesters_;
  std::vector<ChannelId> unnotified_hosts_;
  // Flat copies of the map's tables.
  tsl::robin_map<VolumeId, VolumeEntry, IntegerHash> volumes_;
  AccessTable access_;
  RecentWrites recent_writes_;
};

}  // namespace symblock
