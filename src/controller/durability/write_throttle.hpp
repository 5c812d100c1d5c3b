// Makes cached writes wait while the pool is behind (docs/protocol.md, "The pool's rate"). They
// wait before they reach their home, and so hold no lock, reservation or cache space.
#pragma once

#include <tsl/robin_map.h>

#include <map>

#include "base/hash.hpp"
#include "controller/request/request.hpp"
#include "shard/fair_queue.hpp"

namespace symblock {

class HomeContext;

class WriteThrottle {
 public:
  explicit WriteThrottle(ShardContext& context) : context_(context) {}

  // Returns false if the caller may pass the host's write to `home` now. Otherwise finish_batch
  // routes it later.
  bool try_defer_write(Request& request, const HomeContext& home);
  // Whether a part of another shard's write must wait in `home`, until that has new space.
  [[nodiscard]] bool should_delay_part(const Request& request, const HomeContext& home);
  // A flush of the volume has found dirty blocks in this shard.
  void record_flush(VolumeId volume_id);
  [[nodiscard]] bool has_flushing_volumes() const { return !flushing_volumes_.empty(); }
  [[nodiscard]] bool has_writes_above_limit() const;
  // Calls `visit(Request&)`, which may release that request.
  void for_each_deferred_request(auto&& visit) {
    for (auto& [shard, state] : states_) {
      state.paced_writes.for_each_item(visit);
      state.limited_writes.for_each_item(visit);
    }
  }

  void handle_map() { has_new_map_ = true; }
  void handle_tick();
  void finish_batch();

 private:
  // Exists while a pool shard is behind.
  struct PoolShardState {
    SpaceAccount* account = nullptr;
    FairQueue<Request> limited_writes;  // Wait for the limit of dirty blocks.
    FairQueue<Request> paced_writes;    // Wait for tokens.
    bool is_pacing = false;
    double token_count = 0;  // In blocks. A write of any size may start while it is positive.
    double gain = 1;         // The rate of the tokens, relative to the pool shard's.
  };

  struct FlushingVolume {
    Timestamp flush_time{};
    uint32_t free_block_count = 0;  // Need no tokens.
  };

  PoolShardState& get_state(SpaceAccount& account);
  [[nodiscard]] bool is_cached_write(const Request& request, const HomeContext& home) const;
  [[nodiscard]] uint32_t count_clean_blocks(const Request& request) const;
  bool try_defer_by_flushes(Request& request, const HomeContext& home);
  // With `has_waited`, the write has had its turn in the queue of one replica.
  bool try_defer_by_limit(Request& request, const HomeContext& home, bool has_waited);
  void defer_write(Request& request, FairQueue<Request>& queue);
  void take_tokens(const HomeContext& home, uint32_t block_count);
  void update_pacing(SpaceAccount& account, double elapsed_seconds);
  void release_writes(PoolShardState& state);
  void release_exempt_writes();

  ShardContext& context_;
  std::map<ShardId, PoolShardState> states_;
  tsl::robin_map<VolumeId, FlushingVolume, IntegerHash> flushing_volumes_;
  Timestamp tick_time_{};
  Timestamp expiry_time_{};  // Of the next search for volumes that no longer flush.
  bool has_new_map_ = false;
};

}  // namespace symblock
