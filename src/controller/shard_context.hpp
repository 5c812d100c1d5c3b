// The components of a controller shard, which all run on its event loop and refer to each other.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/log_limiter.hpp"
#include "cache/shard_cache.hpp"
#include "controller/clone/inheritance_cache.hpp"
#include "controller/clone/parent_reader.hpp"
#include "controller/controller_shard.hpp"
#include "controller/durability/destage_scheduler.hpp"
#include "controller/durability/flush_coordinator.hpp"
#include "controller/durability/mark_reporter.hpp"
#include "controller/durability/pool_client.hpp"
#include "controller/durability/shard_flusher.hpp"
#include "controller/durability/sole_writer_table.hpp"
#include "controller/durability/space_ledger.hpp"
#include "controller/durability/write_throttle.hpp"
#include "controller/intent/intent_budget.hpp"
#include "controller/replication/copy_receiver.hpp"
#include "controller/replication/mirror_server.hpp"
#include "controller/replication/peer_link.hpp"
#include "controller/replication/sync_scheduler.hpp"
#include "controller/replication/write_through_pacer.hpp"
#include "controller/request/challenge_table.hpp"
#include "controller/request/extent_listing.hpp"
#include "controller/request/request_admission.hpp"
#include "controller/request/request_combiner.hpp"
#include "controller/request/request_router.hpp"
#include "controller/request/scheduler.hpp"
#include "controller/slice_table.hpp"
#include "controller/snapshot/cut_gate.hpp"
#include "controller/snapshot/snapshot_reporter.hpp"

namespace symblock {

// A merge that was proposed. It is void once either epoch has changed.
struct ProposedMerge {
  RoutingKey lower_key = 0;
  MapVersion lower_epoch = 0;
  RoutingKey upper_key = 0;
  MapVersion upper_epoch = 0;
};

struct ShardContext {
  ShardContext(Reactor& shard_reactor, Messenger& shard_messenger, ControlPort& control_port,
               ShardMetrics& shard_metrics, MutableByteSpan cache_region, CopyWorker& copy_worker,
               const ControllerOptions& shard_options);
  ~ShardContext();

  [[nodiscard]] const ClusterMap& get_map() const { return *messenger.get_map(); }
  [[nodiscard]] ShardId get_shard_id() const { return messenger.get_identity().shard; }
  PeerLink& get_peer_link(ShardId shard);
  // Logs that a block is damaged, followed by `detail`, at a limited rate.
  void log_damaged_block(const BlockAddress& address, std::string_view detail);
  // Makes the event loop run another batch without waiting for input.
  void request_batch() {
    reactor.post([] {});
  }

  // Runs `step` now, and then in later batches until it returns true. A batch runs one such step.
  void run_in_steps(std::function<bool()> step) {
    if (step()) return;
    unfinished_steps.push_back(std::move(step));
    request_batch();
  }

  [[nodiscard]] bool is_space_low() const {
    return destage_scheduler.is_cache_under_pressure() &&
           cache.arena.get_used_count() >= cache.arena.get_capacity() * 70 / 100;
  }
  [[nodiscard]] bool is_space_critical() const {
    return is_space_low() && cache.arena.get_used_count() >= cache.arena.get_capacity() * 73 / 100;
  }
  // Homes stop at 80% of the cache and mirrors' windows close at 88%. The rest absorbs the records
  // in flight, and keeps space for reads.
  [[nodiscard]] bool has_home_space(size_t block_count) const {
    return cache.arena.get_used_count() < cache.arena.get_capacity() * 80 / 100 &&
           cache.can_allocate(block_count) && has_write_version();
  }
  [[nodiscard]] size_t count_free_mirror_slots() const {
    const size_t limit = cache.arena.get_capacity() * 88 / 100;
    return limit - std::min(limit, cache.arena.get_used_count());
  }

  // False if the counter of this map version is nearly exhausted.
  [[nodiscard]] bool has_write_version() const {
    return last_write_version % get_first_write_version(1) < options.max_write_counter;
  }
  WriteVersion allocate_write_version() { return ++last_write_version; }

  Reactor& reactor;
  Messenger& messenger;
  ControlPort& control;
  ShardMetrics& metrics;
  ControllerOptions options;
  WriteVersion last_write_version = 0;
  uint64_t next_activation_tag = 1;
  size_t dirty_block_count = 0;        // Of the homes.
  size_t single_copy_block_count = 0;  // Those of the homes without a mirror.
  std::vector<ProposedMerge> proposed_merges;
  bool has_new_space = false;
  bool has_lost_requester = false;
  bool are_markers_requested = false;  // By the shutdown of this node or of a pool node.
  std::map<std::string, LogLimiter, std::less<>> damage_log_limiters;  // By detail.

  ShardCache cache;
  SpaceLedger space_ledger{*this};
  IntentBudget intent_budget{cache.arena.get_capacity()};
  RequestAdmission admission{*this};
  ChallengeTable challenges{*this};
  RequestRouter router{*this};
  RequestCombiner combiner{*this};
  Scheduler scheduler{reactor, router};
  PoolClient pool{reactor, messenger, control, space_ledger, cache.cells, metrics};
  std::map<ShardId, std::unique_ptr<PeerLink>> peer_links;
  std::vector<PeerLink*> barrier_links;     // Send a barrier at the end of the batch.
  std::vector<HomePointer> runnable_homes;  // Run at the end of the batch.
  std::vector<HomePointer> blocked_homes;   // Run when has_new_space is set.
  // The homes that may have to retry something. It includes those that are inactive, are
  // unmirrored or have inherited records.
  std::vector<HomePointer> ticking_homes;
  std::deque<std::function<bool()>> unfinished_steps;
  DestageScheduler destage_scheduler{*this};
  WriteThrottle write_throttle{*this};
  SyncScheduler sync_scheduler{*this};
  WriteThroughPacer write_through_pacer{*this};
  ShardFlusher flusher{*this};
  FlushCoordinator flush_coordinator{*this};
  ListingQueue listing_queue{*this};
  MarkReporter mark_reporter{*this};
  ParentReader parent_reader{*this};
  InheritanceCache inheritance_cache{cache.arena.get_capacity()};
  CutGate cut_gate{*this};
  SnapshotReporter snapshot_reporter{*this};
  SoleWriterTable sole_writers{*this};
  MirrorServer mirror_server{*this};
  CopyReceiver copy_receiver;
  SliceTable slices{*this};
};

}  // namespace symblock
