// What the parts of a pool shard share: its storage, and its view of its replicas in the map.
#pragma once

#include "base/log_limiter.hpp"
#include "map/pool_placement.hpp"
#include "pool/pool_store.hpp"
#include "pool/reservation_table.hpp"
#include "pool/space_reporter.hpp"
#include "pool/tombstone_limiter.hpp"
#include "pool/usage_reporter.hpp"
#include "pool/volume_purger.hpp"
#include "wire/messenger.hpp"
#include "wire/pool_messages.hpp"

namespace symblock::pool {

// Where a request came from, and the map version that its sender had adopted.
struct RequestOrigin {
  ChannelId channel_id = 0;
  uint64_t tag = 0;
  ShardId sender;
  MapVersion map_version = 0;
  MessageType type{};
  Timestamp arrival_time{};
};

// The operations that ShardContext::prepare_replica and a raised floor append at most.
inline constexpr uint64_t kStateOperationCount = 4;

struct ShardContext {
  Scheduler& scheduler;
  PoolStore& store;
  Messenger& messenger;
  ControlPort& control;
  ShardMetrics& metrics;
  const PoolOptions& options;
  // The log is open, and the map lists this incarnation as up. The rest requires it.
  bool is_serving = false;
  bool is_searching_log = false;  // For the repair request of another replica.
  // Limits the warning about corrupt blocks that wait for a node to one per map version.
  MapVersion corruption_log_version = 0;
  LogLimiter damaged_message_log_limiter{};
  std::map<uint32_t, Timestamp> next_unwritable_report_times{};  // By base index.
  // Each had a block that no replica has intact. The Scrubber erases those that no longer do.
  SuspectExtents unrepairable_extents{};
  ReservationTable reservations{*this};
  TombstoneLimiter tombstones{*this};
  SpaceReporter space_reporter{*this};
  UsageReporter usage_reporter{*this};
  VolumePurger purger{*this};

  [[nodiscard]] const ClusterMap& get_map() const { return *messenger.get_map(); }
  [[nodiscard]] ShardId get_shard_id() const { return messenger.get_identity().shard; }
  [[nodiscard]] const BaseSlice& get_base(uint32_t base_index) const {
    return *get_map().base_slices[base_index];
  }
  [[nodiscard]] KeyRange get_key_range(uint32_t base_index) const;
  // Returns this shard's entry in the map, or null. Also null if the shard is not serving, or the
  // base slice's pool epoch is newer than `map_version`.
  [[nodiscard]] const PoolReplica* find_own_replica(uint32_t base_index,
                                                    MapVersion map_version = UINT32_MAX) const;

  // Whether the map lists an own replica, and prepare_replica has appended its first state.
  [[nodiscard]] bool is_replica_created(uint32_t base_index) const;
  // Whether prepare_replica would discard the stored replica.
  [[nodiscard]] bool is_replica_obsolete(uint32_t base_index) const;
  // Appends what makes the stored replica agree with the map, which may discard its contents.
  void prepare_replica(uint32_t base_index) const;
  // Prepares the replica, and waits until all accepted writes are durable and its directory is
  // exact. Returns kStale unless find_own_replica then succeeds.
  [[nodiscard]] Task<PoolStatus> synchronize_replica(uint32_t base_index,
                                                     MapVersion map_version) const;
  // Whether a catch-up can copy the extents with a lost page from an in-sync replica.
  [[nodiscard]] bool can_drop_lost_extents(uint32_t base_index, MapVersion map_version) const;
  // Proposes make_unwritable_replica_transition if this node is drained as full.
  void report_unwritable_replica(const ReplicaReport& replica);
  // Returns the replica's digest without the tombstones that can be collected, or nothing if an
  // index page is unreadable.
  [[nodiscard]] Task<std::optional<uint64_t>> compute_swept_digest(uint32_t base_index) const;
  // Returns null if the stored replica is a leftover from before the map added this one.
  [[nodiscard]] const Replica* find_stored_replica(uint32_t base_index) const;
  // Appends a RecordHeader for each completion record in `range`.
  void encode_completions(const KeyRange& range, ByteVector& output) const;

  // Counts and logs a message from `sender` in which `address` does not match its checksum.
  void record_damaged_message(ShardId sender, const BlockAddress& address);

  // Stores the log's durable sequence number in the metrics.
  void publish_sequence_number() const;
  // Whether what is durable now must be in the node's record before it is acknowledged, as in a
  // stopped cluster. Asks the control loop for that record.
  [[nodiscard]] bool needs_sequence_record() const;
  // Waits until it may be acknowledged.
  [[nodiscard]] Task<> wait_for_sequence_record() const;
  // If its replica is syncing, waits until this node has stored a map that says so. So the map of a
  // reseed lists each replica that may have the only copy of a write
  // (journal/lost-map-versions.md).
  Task<> wait_for_saved_assignment(uint32_t base_index) const;

  // Returns the uninitialized payload of the reply, or null if the channel has closed.
  [[nodiscard]] std::byte* append_reply(const RequestOrigin& origin, PoolStatus status,
                                        size_t payload_size) const;
  // The success of a write or a recovery waits for the sequence record.
  void send_reply(const RequestOrigin& origin, PoolStatus status, ByteSpan payload = {}) const;
};

// Returns the status for the errno value of a commit.
PoolStatus get_commit_status(int error);

}  // namespace symblock::pool
