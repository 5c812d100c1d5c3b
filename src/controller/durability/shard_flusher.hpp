// Answers kShardFlush: flushes volumes in the slices whose home is this shard.
#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "block/record.hpp"
#include "block/routing.hpp"
#include "controller/durability/flush_messages.hpp"
#include "controller/durability/flush_predictor.hpp"
#include "wire/messenger.hpp"

namespace symblock {

struct ShardContext;

struct FlushRequester {
  enum class Kind : uint8_t { kPeer, kOwnCoordinator, kSnapshotReporter, kPrediction };

  Kind kind{};
  ChannelId channel_id = 0;  // Of a peer.
  uint64_t tag = 0;
  bool has_other_writer = false;  // For the reply.
};

// One flush of a volume, for all the requests that arrived before it started.
struct FlushRound {
  VolumeId volume_id = 0;
  std::vector<FlushRequester> requesters;
  size_t pending_part_count = 0;

  [[nodiscard]] bool is_finished() const { return requesters.empty(); }
};

using RoundPointer = std::shared_ptr<FlushRound>;

class ShardFlusher {
 public:
  explicit ShardFlusher(ShardContext& context) : context_(context) {}

  bool handle_requests(const Channel& channel, ByteSpan body);
  // From this shard's coordinator, which gets the reply in send_replies.
  void handle_own_request(const ShardFlushRequest& request);
  void start_local_flush(VolumeId volume_id);
  // A home has committed a record to the caches, and has not acknowledged it yet.
  void record_write(const RecordHeader& header);
  void record_write_through();
  [[nodiscard]] bool has_recent_commit() const;
  void record_new_home() { has_new_home_ = true; }
  // Runs after the slices have adopted the map.
  void handle_map();
  void handle_tick();
  // Both run at the end of each batch: before the homes, and after them.
  void start_rounds();
  void send_replies();
  // The last part ends the round, and so does any failure. After kRetry, it starts again.
  void finish_part(FlushRound& round, IoStatus status);

  // The home with `first_key` has inherited records of the volume, or no longer has any.
  void add_inherited_volume(VolumeId volume_id, RoutingKey first_key) {
    inherited_volumes_.emplace(volume_id, first_key);
  }
  void remove_inherited_volume(VolumeId volume_id, RoutingKey first_key) {
    inherited_volumes_.erase({volume_id, first_key});
  }

 private:
  // Answered once no home can apply a write of the volume that spans slices and that started before
  // `version`, its last accepted loss.
  struct Barrier {
    FlushRequester requester;
    VolumeId volume_id = 0;
    MapVersion version = 0;
  };

  bool handle_request(FlushRequester requester, const ShardFlushRequest& request);
  [[nodiscard]] bool is_connected(const FlushRequester& requester) const;
  [[nodiscard]] ShardMask list_clean_shards(VolumeId volume_id) const;
  // Calls `visit(SliceHome&)` for each home with dirty blocks, and each with inherited records.
  void for_each_dirty_home(VolumeId volume_id, auto&& visit);
  void add_requester(VolumeId volume_id, const FlushRequester& requester);
  void start_round(const RoundPointer& round);
  void answer_barriers();
  void add_reply(const FlushRequester& requester, ShardFlushReply reply);
  void add_reply(const FlushRequester& requester, IoStatus status) {
    add_reply(requester, ShardFlushReply{.status = status});
  }

  ShardContext& context_;
  FlushPredictor predictor_;
  // The requests of the next round, for each volume that is ready or has a round in progress.
  std::map<VolumeId, std::vector<FlushRequester>> next_requesters_;
  std::vector<VolumeId> ready_volumes_;
  absl::btree_set<std::pair<VolumeId, RoutingKey>> inherited_volumes_;
  std::vector<Barrier> barriers_;
  bool should_check_barriers_ = false;
  bool has_new_home_ = false;              // Since the last map version.
  std::vector<VolumeId> flushed_volumes_;  // Their rounds have ended in this batch.
  std::map<ChannelId, std::vector<ShardFlushReply>> unsent_replies_;
  std::vector<ShardFlushReply> own_replies_;
};

}  // namespace symblock
