// The home of one slice, for one activation: from an epoch change or a broken mirror connection to
// the next. It owns one component per job, and runs them in order.
#pragma once

#include "controller/durability/marker_writer.hpp"
#include "controller/durability/slice_cleaner.hpp"
#include "controller/durability/slice_flusher.hpp"
#include "controller/home/request_executor.hpp"
#include "controller/home/slice_loader.hpp"
#include "controller/home/slice_mover.hpp"
#include "controller/home/slice_resizer.hpp"
#include "controller/replication/record_committer.hpp"

namespace symblock {

class SliceHome final : public HomeContext {
 public:
  // `is_copy_complete` is that of the previous activation at the same epoch, if any.
  SliceHome(ShardContext& shard_context, CachedSlice& cached_slice, bool is_copy_complete);
  // Moves the requests that are not in the log to `requests`.
  void close(RequestQueue& requests);

  [[nodiscard]] ReplicatedLog& get_log() { return log_; }
  [[nodiscard]] RequestExecutor& get_executor() { return executor_; }
  [[nodiscard]] Destager& get_destager() { return destager_; }
  [[nodiscard]] SliceFlusher& get_flusher() { return flusher_; }
  [[nodiscard]] SliceCopier& get_copier() { return copier_; }
  [[nodiscard]] SliceCleaner& get_cleaner() { return cleaner_; }
  [[nodiscard]] SliceResizer& get_resizer() { return resizer_; }
  [[nodiscard]] MarkerWriter& get_marker_writer() { return marker_writer_; }

  [[nodiscard]] const std::vector<LockValue>& get_locks() const { return locks_.get_locks(); }
  // Returns null once the home is closed.
  [[nodiscard]] const CachedSlice* find_cache() const { return is_closed() ? nullptr : &cache; }
  // Starts loading the components that every request uses into the CPU's cache.
  void prefetch_request_path() const { prefetch_range(this, &writer_); }
  // Returns false if the home does not know its unfinished writes yet.
  [[nodiscard]] bool add_revoked_writes(std::set<RevokedWrite>& writes) const;
  // Whether the cache or a mirror is short of space, or the slice is to be marked clean.
  [[nodiscard]] bool is_destage_urgent() const;
  // Whether requests wait until the slice is destaged.
  [[nodiscard]] bool is_destage_awaited() const {
    return slice.is_recovering && executor_.has_waiting_requests();
  }

  void submit_request(Request& request);
  void handle_acknowledgement(const PeerLink& link, const PeerLink::Waiter& waiter);
  // Runs for a map version that changes the base slice, or while the home has work pending.
  void handle_map();
  // Runs at every tick, but only while the home is in ShardContext::ticking_homes.
  void handle_tick();
  // Runs for every home, at every kSweepTickCount-th tick.
  void handle_sweep();
  void handle_new_space();
  // See MemoryBudgetHandler.
  void release_blocked_writes();
  // Does whatever the events since the last run have made possible.
  void run_components();

 private:
  void advance_activation();
  void end_pool_backoff();
  [[nodiscard]] bool has_background_work() const;
  // Updates the shard's dirty block count and its list of ticking homes.
  void update_shard_state();

  bool is_ticking_ = false;  // In ShardContext::ticking_homes.
  size_t reported_dirty_count_ = 0;

  // The constructors only store the references that they get to other components.
  BlockReader reader_{*this};
  ReplicatedLog log_;
  RecordCommitter committer_{*this, log_, writer_, repairer_};
  LockTable locks_{*this, log_, writer_};
  RequestExecutor executor_{*this, reader_, repairer_, log_, locks_, intents_};

  DurableWriter writer_{*this, log_};
  BlockRepairer repairer_{*this};
  IntentTable intents_{*this, log_, locks_};
  Destager destager_{*this, log_, writer_, repairer_};
  SliceFlusher flusher_{*this, log_, destager_};
  SliceCopier copier_;
  SliceCleaner cleaner_{*this, log_, writer_, destager_, copier_};
  SliceMover mover_{*this, log_, executor_, flusher_, copier_};
  SliceResizer resizer_{*this, log_, locks_};
  MarkerWriter marker_writer_{*this, committer_, destager_, repairer_};
  SliceLoader loader_{*this, log_};
};

}  // namespace symblock
