// Decides which homes of a shard destage, and the size of their batches.
#pragma once

#include <cstddef>
#include <deque>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "base/object_pool.hpp"
#include "base/types.hpp"
#include "controller/replication/peer_link.hpp"
#include "controller/request/request.hpp"
#include "controller/request/scheduler.hpp"
#include "shard/fair_queue.hpp"

namespace symblock {

class CachedSlice;
struct DestagePass;

// A flush's pass, or an overdue one, that has a batch to send.
struct QueuedPass {
  ListHook queue_hook;
  HomePointer home;
  std::weak_ptr<DestagePass> pass;
  uint64_t queue_id = 0;  // The flushed volume, or the key of the overdue slice.
  uint32_t block_count = 0;
};

inline uint64_t get_queue_volume(const QueuedPass& entry) { return entry.queue_id; }
inline uint32_t get_queue_cost(const QueuedPass& entry) { return entry.block_count; }

class DestageScheduler {
 public:
  explicit DestageScheduler(ShardContext& context);
  ~DestageScheduler();

  [[nodiscard]] bool is_cache_under_pressure() const { return is_under_pressure_; }
  [[nodiscard]] bool is_shard_busy() const { return is_busy_; }
  // Makes the next run look for homes whose cache or mirror holds too much dirty data.
  void check_pressure() { should_check_pressure_ = should_check_dirty_limit_ = true; }

  // The pass of `home` has a batch to send. It goes first if requests wait for it.
  void enqueue_home(SliceHome& home);
  // Flushes and overdue passes go before all other destage, and each flushed volume gets
  // as many blocks as any other.
  void enqueue_flush(SliceHome& home, const std::shared_ptr<DestagePass>& pass);
  // Has the home of `slice` check its destage deadline at that time.
  void add_deadline(const CachedSlice& slice);
  void handle_batch_end(WorkClass work_class, size_t block_count);
  void record_dirtied_blocks(size_t block_count);

  void handle_tick();
  void send_batches();

 private:
  using Candidate = std::pair<WriteVersion, SliceHome*>;

  [[nodiscard]] bool is_background_paused() const;
  [[nodiscard]] bool should_yield_to_commits() const;
  void start_age_passes();
  void drop_deleted_blocks();
  void send_flush_batches();
  // Returns false if no home is left, or its pass has to wait.
  bool start_pressure_passes();
  void choose_pressure_homes();
  void start_dirty_limit_passes();

  ShardContext& context_;
  std::pair<VolumeId, RoutingKey> drop_position_;  // The last visited entry of dirty_volumes.
  std::deque<HomePointer> queue_;
  ObjectPool<QueuedPass> queued_passes_;
  FairQueue<QueuedPass> flush_queue_;
  std::vector<Candidate> candidates_;       // Only to reuse its memory.
  std::deque<HomePointer> pressure_homes_;  // Chosen for a pass under pressure, in order.
  double pressure_credit_ = 0;              // The blocks that those passes may take now.
  size_t background_batch_size_;
  size_t run_count_ = 0;            // Since the last tick.
  uint64_t operation_count_ = 0;    // At the last tick.
  uint32_t commit_tick_count_ = 0;  // Counts down from the last commit.
  std::set<std::pair<Timestamp, RoutingKey>> deadlines_;
  bool is_busy_ = false;  // With host requests, before the last tick.
  // Whether a slice without a mirror, or a recovering one, has joined queue_ since it was empty.
  bool has_degraded_home_ = false;
  bool is_under_pressure_ = false;
  bool should_check_pressure_ = false;
  bool should_check_dirty_limit_ = false;
};

}  // namespace symblock
