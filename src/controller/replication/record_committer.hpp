// Commits a slice's replicated records, in order per volume, and writes those through to the pool
// that need it. A record that waits for the pool delays no other volume and, while the replicas
// cannot be written, only the records of the same blocks.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "controller/durability/durable_writer.hpp"

namespace symblock {

class RecordCommitter {
 public:
  RecordCommitter(HomeContext& home, ReplicatedLog& log, DurableWriter& writer,
                  BlockRepairer& repairer)
      : home_(home), log_(log), writer_(writer), repairer_(repairer) {}

  void commit_records();
  [[nodiscard]] bool is_waiting_for_pool() const { return newest_waiting_record_ != nullptr; }
  // Tells the followers of the commits above the slice's commit version, which frees their space.
  void announce_early_commits();
  // Sends the waiting records again. Call it when some need the pool that did not before.
  void restart_pool_writes();
  // Frees the admitted memory of the records that wait for replicas that cannot be written.
  void release_blocked_writes();

 private:
  // A volume's replicated records, from the first that waits for the pool.
  struct VolumeQueue {
    std::deque<LogRecord*> records;
    size_t sent_count = 0;       // The leading records that were sent or do not need the pool.
    size_t in_flight_count = 0;  // Of pool writes.
    size_t deferred_count = 0;   // The leading records that later ones may overtake.
    bool is_pipelining = false;  // Every record in flight is self-contained.
    uint64_t attempt_id = 0;     // A failed write voids the others in flight.
  };

  [[nodiscard]] bool needs_pool(const RecordHeader& header) const;
  [[nodiscard]] bool may_commit_cached(RecordHeader header) const;
  // Commits the leading records that are in the pool, or can do without it.
  void commit_queue(VolumeQueue& queue);
  // Commits the records that can do without the pool, and without the earlier ones that cannot.
  void commit_independent_records(VolumeId volume_id, VolumeQueue& queue);
  void commit_record(LogRecord& record);
  void write_through(VolumeId volume_id, VolumeQueue& queue);
  // Returns the records of the next pool write, and advances `end` past them in the queue.
  std::vector<LogRecord*> select_records(const VolumeQueue& queue, size_t& end);
  void restart_queue(VolumeQueue& queue);
  void finish_write(VolumeId volume_id, uint64_t attempt_id, const std::vector<LogRecord*>& records,
                    PoolStatus status);

  HomeContext& home_;
  ReplicatedLog& log_;
  // The records of `queues_` are a prefix of the log, which ends here.
  LogRecord* newest_waiting_record_ = nullptr;
  DurableWriter& writer_;
  BlockRepairer& repairer_;
  uint64_t last_attempt_id_ = 0;
  std::map<VolumeId, VolumeQueue> queues_;
  std::map<VolumeId, WriteVersion> early_commits_;  // Since they were last announced.
};

}  // namespace symblock
