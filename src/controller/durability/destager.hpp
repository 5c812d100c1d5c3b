// Writes a slice's committed dirty blocks to the pool: by age, for space, and for flushes.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "cache/dirty_block_cursor.hpp"
#include "controller/durability/durable_writer.hpp"
#include "controller/request/scheduler.hpp"

namespace symblock {

// Blocks to destage. Each is sent in the dirty and preserved versions that it has by then.
struct DestagePass {
  std::vector<BlockAddress> blocks;  // Unsent. The last goes first.
  size_t in_flight_count = 0;        // Of batches.
  Timestamp retry_time{};
  std::optional<Timestamp> queue_time;  // At which a flush's pass was first queued.
  bool is_urgent = false;               // A host waits for it, or it is overdue.
  bool is_queued = false;               // In the DestageScheduler.
  bool was_pool_full = false;
  bool is_for_single_replica = false;  // For a shutdown. Its blocks stay dirty.
  // If set, it runs after each reply, and after each turn in which the pass has sent nothing.
  std::function<void()> handle_progress;

  [[nodiscard]] bool is_finished() const { return blocks.empty() && in_flight_count == 0; }
};

using PassPointer = std::shared_ptr<DestagePass>;

class Destager {
 public:
  Destager(HomeContext& home, ReplicatedLog& log, DurableWriter& writer, BlockRepairer& repairer);

  // Whether `pass` has blocks to send now, and is not queued yet.
  [[nodiscard]] bool can_queue_pass(const DestagePass& pass) const;
  // Returns the number of blocks sent.
  size_t send_batch(const PassPointer& pass, WorkClass work_class, size_t max_block_count);

  // The slice's own pass, which has one batch in flight at a time until it is overdue.
  [[nodiscard]] const PassPointer& get_pass() const { return pass_; }
  // Whether there are dirty blocks, and the slice's pass is finished.
  [[nodiscard]] bool can_start_pass() const;
  // Each replaces the unsent blocks of the slice's pass.
  void start_pass(std::vector<BlockAddress> blocks);
  void start_oldest_blocks_pass(size_t block_count);
  // The oldest blocks, without the payloads of intents, which are deleted soon.
  void start_data_blocks_pass(size_t block_count);
  // Destages every dirty block if the slice's deadline has passed. Otherwise it has the scheduler
  // call again at that time.
  void check_deadline();
  // Starts the pass by age early, if the pool's rate would not let it finish in time.
  void handle_sweep();
  // Returns a time before which all of the slice's writes are destaged.
  [[nodiscard]] Timestamp get_oldest_write_time() const;
  // Returns the slice's dirty blocks if the oldest may be older than max_dirty_age, or else 0.
  [[nodiscard]] size_t count_overdue_blocks() const;
  void advance_pass();

 private:
  using BlockVersions = std::vector<std::pair<BlockAddress, WriteVersion>>;

  struct AgeListing {
    DirtyBlockCursor cursor;
    WriteVersion old_version = 0;  // The last record before the previous pass by age.
    std::vector<BlockAddress> blocks;
  };

  [[nodiscard]] Duration estimate_pass_duration() const;
  void start_age_pass();
  // Returns true once it has started the pass.
  bool list_aged_blocks();
  std::vector<const Slot*> take_slots(DestagePass& pass, size_t max_block_count);
  void mark_blocks_clean(const BlockVersions& blocks);
  void finish_age_pass();

  HomeContext& home_;
  ReplicatedLog& log_;
  DurableWriter& writer_;
  BlockRepairer& repairer_;
  PassPointer pass_;
  Timestamp overdue_time_{};                 // From then on, the pass has the priority of a flush.
  Timestamp clean_time_ = Timestamp::min();  // Of the last sweep that found no dirty block.
  std::optional<Timestamp> age_pass_start_time_;  // While the pass has every block of that time.
  std::unique_ptr<AgeListing> age_listing_;       // Until that pass has its blocks.
  WriteVersion age_pass_version_ = 0;             // The last record before the newest pass by age.
};

}  // namespace symblock
