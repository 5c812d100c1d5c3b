// The locks that writes across slices hold in one slice, as of the end of its log.
#pragma once

#include <set>
#include <vector>

#include "controller/durability/durable_writer.hpp"
#include "controller/request/request.hpp"

namespace symblock {

class LockTable {
 public:
  LockTable(HomeContext& home, ReplicatedLog& log, DurableWriter& writer)
      : home_(home), log_(log), writer_(writer) {}

  void load_locks();
  [[nodiscard]] const std::vector<LockValue>& get_locks() const { return locks_; }
  // Returns a lock that `request` must wait for, or null.
  [[nodiscard]] const LockValue* find_foreign_lock(const Request& request) const;
  // Returns the lock of `intent` that contains `block_index`, or null.
  [[nodiscard]] const LockValue* find_lock(const IntentId& intent, uint64_t block_index) const;
  // Whether the intent of `part` has locked all of its blocks.
  [[nodiscard]] bool is_part_locked(const Request& part) const;

  // Logs the lock of a kStage request, and its data.
  void append_staged_part(const Request& part);
  // Logs that the locks of a kConfirmLock request are no longer tentative.
  void confirm_locks(const Request& part);
  void append_lock(LockValue lock);
  void append_unlock(LockValue lock);
  // Deletes auxiliary blocks of `intent`.
  void append_deletion(const IntentId& intent, uint64_t first_block, uint32_t block_count);
  // Releases the locks of the request's intent in its range.
  void release_locks(const Request& request);
  void release_abandoned_locks(const std::set<VolumeId>& excluded_volumes);

  // Whether a lock has ended since the last call of clear_new_unlock.
  [[nodiscard]] bool has_new_unlock() const { return has_new_unlock_; }
  void clear_new_unlock() { has_new_unlock_ = false; }

 private:
  void append_lock_block(const LockValue& lock);

  std::vector<LockValue> locks_;
  HomeContext& home_;
  ReplicatedLog& log_;
  DurableWriter& writer_;
  bool has_new_unlock_ = false;
};

}  // namespace symblock
