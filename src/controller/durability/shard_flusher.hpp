// Answers kShardFlush: flushes one volume in all the slices whose home is this shard.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "cache/shard_cache.hpp"
#include "wire/io_messages.hpp"

namespace symblock {

struct ShardContext;

// One flush of a volume, for all the requests that arrived before it started.
struct FlushRound {
  VolumeId volume_id = 0;
  std::vector<ReplyTarget> replies;
  size_t pending_part_count = 0;

  [[nodiscard]] bool is_finished() const { return replies.empty(); }
};

using RoundPointer = std::shared_ptr<FlushRound>;

class ShardFlusher {
 public:
  explicit ShardFlusher(ShardContext& context) : context_(context) {}

  void add_request(const ReplyTarget& reply, VolumeId volume_id);
  // Answers once no home can apply a write of the volume that spans slices and that started before
  // its last accepted loss.
  void add_barrier(const ReplyTarget& reply, VolumeId volume_id);
  // Runs at each tick.
  void answer_barriers();
  // Runs at the end of each batch, before the homes.
  void start_rounds();
  // The last part ends the round, and so does any failure.
  void finish_part(FlushRound& round, IoStatus status);

 private:
  struct Barrier {
    ReplyTarget reply;
    VolumeId volume_id = 0;
    MapVersion version = 0;
  };

  void start_round(const RoundPointer& round);
  bool try_answer_barrier(const Barrier& barrier);

  ShardContext& context_;
  // The requests of the next round, for each volume that is ready or has a round in progress.
  std::map<VolumeId, std::vector<ReplyTarget>> next_replies_;
  std::vector<VolumeId> ready_volumes_;
  std::vector<Barrier> barriers_;
};

}  // namespace symblock
