// Decides which homes of a shard destage, and the size of their batches.
#pragma once

#include <cstddef>
#include <deque>
#include <map>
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
class HomeContext;
struct DestagePass;

// A flush's pass, or an overdue one, that has a batch to send.
struct QueuedPass {
  ListHook queue_hook;
  HomePointer home;
  std::weak_ptr<DestagePass> pass;
  uint64_t queue_id = 0;  // The flushed volume, or kOverdueQueueId.
  uint32_t block_count = 0;
  uint32_t weight = 0;  // Of a flush's pass.
  // FlushWindow::queued_count of each of `accounts` includes `unsent_count`.
  AccountList accounts;
  size_t unsent_count = 0;
};

// A write of a pass that is in flight.
struct DestageBatch {
  WorkClass work_class{};
  size_t block_count = 0;
  Timestamp send_time{};
  AccountList windows;  // The accounts in whose flush windows it counts.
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
  // Makes the next run look for pool shards that lack too many blocks for their rate.
  void check_backlog() { should_check_backlog_ = true; }

  // The pass of `home` has a batch to send. It goes first if requests wait for it.
  void enqueue_home(SliceHome& home);
  // Flushes and overdue passes go before all other destage. Flushed volumes get blocks by
  // their weights, and the overdue passes together get as many as those.
  void enqueue_flush(SliceHome& home, const std::shared_ptr<DestagePass>& pass);
  // Has the home of `slice` check its destage deadline at that time.
  void add_deadline(const CachedSlice& slice);
  DestageBatch start_batch(const HomeContext& home, WorkClass work_class, size_t block_count);
  void handle_batch_end(const DestageBatch& batch, PoolStatus status);
  void record_dirtied_blocks(size_t block_count);

  void handle_tick();
  void send_batches();

 private:
  using Candidate = std::pair<WriteVersion, SliceHome*>;

  [[nodiscard]] bool is_background_paused() const;
  [[nodiscard]] bool should_yield_to_commits() const;
  void start_age_passes();
  void drop_deleted_blocks();
  void push_pass(QueuedPass& entry, FairQueue<QueuedPass>& queue);
  // Returns the queue of the replica whose flush window is fullest, or null if all have space.
  FairQueue<QueuedPass>* find_window_queue(const QueuedPass& entry);
  // Releases `entry`, and returns the number of blocks sent.
  size_t send_flush_batch(QueuedPass& entry, size_t max_block_count);
  void send_flush_batches();
  // Returns false if no home is left, or its pass has to wait.
  bool start_pressure_passes();
  void choose_pressure_homes();
  void start_dirty_limit_passes();
  void start_backlog_passes();

  ShardContext& context_;
  std::pair<VolumeId, RoutingKey> drop_position_;  // The last visited entry of dirty_volumes.
  std::deque<HomePointer> queue_;
  ObjectPool<QueuedPass> queued_passes_;
  FairQueue<QueuedPass> flush_queue_;
  // The passes that have had their turn in flush_queue_, by the pool shard that they wait for.
  std::map<ShardId, FairQueue<QueuedPass>> window_queues_;
  size_t backlog_home_index_ = 0;      // Of the last home that start_backlog_passes has visited.
  std::vector<Candidate> candidates_;  // Only to reuse its memory.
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
  bool should_check_backlog_ = false;
  bool has_backlog_ = false;  // At the last check.
};

}  // namespace symblock
