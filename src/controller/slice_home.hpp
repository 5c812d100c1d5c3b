// The home of one slice, for one activation: from an epoch change or a broken mirror connection to
// the next. Whatever was in flight for a closed SliceHome is void. The implementation is divided by
// protocol phase into the home_*.cpp files.
#pragma once

#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <memory>
#include <optional>
#include <vector>

#include "cache/cached_slice.hpp"
#include "controller/control_blocks.hpp"
#include "controller/peer_link.hpp"
#include "controller/pool_client.hpp"
#include "controller/request.hpp"
#include "map/cluster_map.hpp"

namespace symblock {

class Intent;

class SliceHome : public boost::intrusive_ref_counter<SliceHome, boost::thread_unsafe_counter> {
 public:
  // `is_copy_complete` is that of the previous activation at the same epoch, if any.
  SliceHome(ShardContext& context, CachedSlice& cache, bool is_copy_complete);
  ~SliceHome();

  [[nodiscard]] RoutingKey get_first_key() const { return slice_.first_key; }
  [[nodiscard]] WriteVersion get_last_version() const { return cache_.get_last_version(); }
  [[nodiscard]] size_t get_dirty_count() const { return cache_.get_dirty_count(); }
  // Returns null once the home is closed.
  [[nodiscard]] const CachedSlice* find_cache() const { return is_closed_ ? nullptr : &cache_; }
  [[nodiscard]] bool has_mirror() const { return mirror_.link != nullptr; }
  [[nodiscard]] bool is_active() const { return is_active_; }
  [[nodiscard]] bool is_closed() const { return is_closed_; }

  // home_activation.cpp
  [[nodiscard]] bool is_using(const PeerLink& link) const;
  // Whether "in sync" was proposed at this epoch, so that the syncing copy stays a witness.
  [[nodiscard]] bool is_copy_complete() const { return is_copy_complete_; }
  // Whether no write of a closed session can still take effect through this home.
  [[nodiscard]] bool is_settled() const;
  // Moves the requests that are not in the log to `requests`.
  void close(RequestQueue& requests);
  void handle_activation_reply(const PeerLink& link, const Activation& reply);
  void handle_map();
  // Runs at every tick, but only while the home is in ShardContext::ticking_homes.
  void handle_tick();
  // Runs for every home, at every kSweepTickCount-th tick.
  void handle_sweep();
  void handle_new_space();
  // Does whatever the events since the last run have made possible.
  void run();

  // home_log.cpp
  void handle_acknowledgement(const PeerLink& link, const PeerLink::Waiter& waiter);

  // home_requests.cpp
  void submit(Request& request);
  void drop_disconnected_requests();

  // home_destage.cpp
  // Whether the cache or a mirror is short of space, or the slice is to be marked clean.
  [[nodiscard]] bool is_destage_urgent() const;
  // Whether there are dirty blocks, and none is queued, being sent or waiting for a retry.
  [[nodiscard]] bool can_start_destage_pass() const;
  [[nodiscard]] WriteVersion get_clean_version() const { return cache_.get_clean_version(); }
  // Queues the `block_count` oldest dirty blocks, instead of those that are still queued.
  void start_destage_pass(size_t block_count);
  // Queues every dirty block, and lets the pool collect the tombstones that it no longer needs.
  void start_age_pass();
  // Returns the number of blocks sent.
  size_t send_destage_batch(size_t max_block_count);

  // home_sync.cpp
  [[nodiscard]] bool can_start_copy() const;
  [[nodiscard]] std::pair<bool, float> get_copy_priority() const;
  [[nodiscard]] bool is_copying() const { return syncing_.state == FollowerState::kCopying; }
  void start_copy();
  // Returns whether it sent anything.
  bool send_copy_chunk(uint32_t block_count);

 private:
  friend class Intent;

  enum class FollowerState : uint8_t {
    kIdle,          // Absent, or a syncing copy whose turn has not come.
    kDisconnected,  // A witness that must be activated.
    kActivating,
    kResending,  // Lacks records, which wait for the window.
    kCopying,    // Gets new records, but is not a witness yet.
    kWitness,
  };

  // The mirror or the syncing copy.
  struct Follower {
    PeerLink* link = nullptr;
    WriteVersion acknowledged_version = 0;
    uint64_t confirmed_ticket = 0;
    FollowerState state = FollowerState::kIdle;

    [[nodiscard]] bool is_streaming() const { return state >= FollowerState::kCopying; }
    [[nodiscard]] bool is_required() const {
      return state != FollowerState::kIdle && state != FollowerState::kCopying;
    }
  };

  enum class Outcome : uint8_t {
    kHandled,     // Answered, logged, or owned by an intent or a pool read.
    kNeedsSpace,  // In this cache or in a follower's window.
    kNeedsEvent,  // A commit, an unlock, an older request, the activation or a tick.
  };

  struct BlockView {
    ByteSpan data;
    uint32_t checksum = 0;
    bool is_stored = true;  // Otherwise it was never written or is deleted, and `data` is zeros.
  };

  struct EdgeBlocks;

  void schedule();
  void block_on_space();

  // home_activation.cpp
  // Updates the shard's dirty block count and its list of ticking homes.
  void update_shard_state();
  void advance_activation();
  void activate_follower(Follower& follower);
  void load_from_pool();
  [[nodiscard]] bool add_loaded_records(ByteSpan records);

  // home_log.cpp
  [[nodiscard]] bool has_space(size_t block_count) const;
  LogRecord& append_record(RecordHeader header, auto&& fill_block);
  LogRecord& append_without_data(const RecordHeader& header);
  void prepare_header(RecordHeader& header);
  void replicate(const LogRecord& record);
  void send_record(const Follower& follower, const LogRecord& record);
  void send_progress();
  // Asks the witnesses to confirm the epoch, and everything that was sent to them.
  uint64_t allocate_ticket();
  [[nodiscard]] uint64_t get_confirmed_ticket() const;
  [[nodiscard]] bool needs_pool(const LogRecord& record) const;
  void advance_log();
  void write_through(WriteVersion witnessed_version);
  void confirm_with_pool();
  [[nodiscard]] WriteVersion get_version_floor() const;
  // Wraps a callback, so that it is skipped for a closed home and followed by a run.
  PoolClient::Callback bind_pool_callback(auto callback);

  // home_requests.cpp
  Outcome execute(Request& request);
  Outcome try_execute(Request& request);
  void run_requests();
  [[nodiscard]] IoStatus check_access(const Request& request) const;
  Outcome finish(Request& request, IoStatus status);
  Outcome try_read(Request& request);
  Outcome try_query(Request& request);
  Outcome try_write(Request& request);
  Outcome try_duplicate(Request& request);
  std::optional<Outcome> load_edge_blocks(Request& request, EdgeBlocks& edges);
  Outcome append_request(Request& request);

  // home_fetch.cpp
  [[nodiscard]] const LogRecord* find_logged_record(VolumeId volume_id, uint64_t first_block,
                                                    uint32_t block_count) const;
  [[nodiscard]] BlockView view_slot(const Slot& slot) const;
  std::optional<BlockView> find_committed_block(const Request& request, uint64_t block_index);
  std::optional<BlockView> find_newest_block(const Request& request, uint64_t block_index);
  Outcome start_fetch(Request& request, uint64_t first_block, uint32_t block_count);
  void prefetch_blocks(Request& request);
  void finish_fetch(Request& request, PoolStatus status, ByteSpan body);
  void cache_fetched_blocks(const Request& request);
  static void invalidate_fetch(Request& request, const RecordHeader& header);

  // home_locks.cpp
  void load_locks();
  void resume_intents();
  void advance_intents();
  void release_abandoned_locks();
  [[nodiscard]] const LockValue* find_foreign_lock(const Request& request) const;
  Outcome wait_for_lock(Request& request, const LockValue& lock);
  [[nodiscard]] bool must_yield(const Request& request) const;
  Outcome try_start_intent(Request& request);
  Outcome try_unlock(Request& request);
  void drop_superseded_parts(const Request& request);
  void append_lock(LockValue lock);
  void append_unlock(const LockValue& lock);
  LogRecord& append_control_block(RecordHeader header, ByteSpan value);

  // home_destage.cpp
  [[nodiscard]] bool should_clean() const;
  [[nodiscard]] bool can_queue_destage() const;
  void queue_destage();
  void finish_destage_batch(const std::vector<std::pair<BlockAddress, WriteVersion>>& blocks);
  void advance_cleaning();
  // Returns the completion records, watermarks and control blocks, in pieces of whole records.
  [[nodiscard]] std::vector<ByteVector> encode_metadata() const;

  // home_resize.cpp
  [[nodiscard]] bool is_resizing() const;
  [[nodiscard]] bool is_merge_proposed() const;
  [[nodiscard]] bool is_marker_committed();
  void advance_split();
  void advance_merge();

  // home_sync.cpp
  void finish_copy();
  void check_copy_progress();

  ShardContext& context_;
  CachedSlice& cache_;
  bool is_closed_ = false;
  bool is_scheduled_ = false;
  bool is_active_ = false;
  bool is_blocked_ = false;  // In ShardContext::blocked_homes.
  bool is_ticking_ = false;  // In ShardContext::ticking_homes.
  // Set while something other than commits and confirmed reads may have work in a run.
  bool has_slow_work_ = true;
  uint32_t request_count_ = 0;
  MapVersion pool_loss_version_ = 0;  // Of the base slice. It changes without a new epoch.
  size_t reported_dirty_count_ = 0;
  Follower mirror_;
  Follower syncing_;

  // Requests.
  uint64_t last_ticket_ = 0;
  RequestQueue unconfirmed_reads_;
  RequestsByAge blocked_requests_;  // Outcome::kNeedsSpace.
  RequestsByAge waiting_requests_;  // Outcome::kNeedsEvent.
  IntrusiveList<Request, &Request::fetch_hook> fetching_requests_;
  std::vector<LockValue> locks_;  // As of the end of the log.
  std::vector<std::unique_ptr<Intent>> intents_;
  bool are_intents_resumed_ = false;
  bool has_new_unlock_ = false;  // Since waiting_requests_ were last tried.

  // Log.
  WriteVersion announced_commit_version_ = 0;
  WriteVersion inherited_version_;  // Records up to here may have been acknowledged by others.
  WriteVersion exposed_version_;    // Blocks up to here may be in the pool.
  uint64_t pool_confirmed_ticket_ = 0;
  uint64_t activation_tag_;
  MapVersion deferred_pool_epoch_ = 0;  // Loading from the pool waits for a later one.
  bool is_loading_ = false;
  bool is_writing_through_ = false;
  bool is_confirming_ = false;
  bool is_pool_backing_off_ = false;  // A pool request failed. The next tick or map retries.
  // Likewise, but the pool could not be asked to write. It may still have a replica to read from.
  bool is_write_through_deferred_ = false;
  const Slice slice_;

  // Destage.
  std::vector<BlockAddress> destage_blocks_;  // Oldest last.
  Timestamp destage_retry_time_{};
  std::vector<ByteVector> unsent_metadata_;
  bool is_destage_queued_ = false;
  bool is_destaging_ = false;
  bool is_metadata_encoded_ = false;
  bool is_clean_proposed_ = false;
  WriteVersion uncollected_version_ = 0;  // The newest deletion that the pool's floor is below.

  // Split and merge.
  WriteVersion marker_version_ = 0;
  uint64_t marker_ticket_ = 0;
  bool is_split_proposed_ = false;

  // Sync.
  // Newest last. A slot may hold another block by now.
  std::vector<std::pair<const Slot*, BlockAddress>> copy_blocks_;
  WriteVersion copy_start_version_ = 0;
  WriteVersion copy_end_version_ = 0;
  uint32_t copy_stall_tick_count_ = 0;
  bool is_copy_complete_;
};

LogRecord& SliceHome::append_record(RecordHeader header, auto&& fill_block) {
  prepare_header(header);
  LogRecord& record = cache_.append(header, fill_block);
  replicate(record);
  return record;
}

PoolClient::Callback SliceHome::bind_pool_callback(auto callback) {
  return
      [home = HomePointer(this), callback = std::move(callback)](PoolStatus status, ByteSpan body) {
        if (home->is_closed_) return;
        if (status != PoolStatus::kOk) home->is_pool_backing_off_ = true;
        callback(status, body);
        home->has_slow_work_ = true;
        home->schedule();
      };
}

}  // namespace symblock
