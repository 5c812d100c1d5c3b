// The counters and gauges of one shard. To add one, append a field here, and export it in
// metrics/metric_families.cpp.
#pragma once

#include <cstdint>

namespace symblock {

// `Value` is Counter in the running shard, and uint64_t in a ShardSample.
template <typename Value>
struct ShardCounters {
  // CPU time without idle polling. Only in a sample: the control loop reads the thread's clock.
  Value busy_nanoseconds{};
  // Likewise: the totals of the latency histograms.
  Value request_count{};
  Value request_microseconds{};

  // Controller shards.
  Value host_operation_count{};  // Executed as home.
  Value mirrored_record_count{};
  Value forwarded_request_count{};
  Value read_miss_count{};
  Value write_through_count{};  // Records that waited for the pool.
  Value destaged_bytes{};
  Value synced_bytes{};
  Value dirty_bytes{};           // As home.
  Value single_copy_bytes{};     // Dirty, as home of a slice without a mirror.
  Value inactive_slice_count{};  // Home of these, and not serving them yet.
  // Of hosts' requests: those that failed, and the oldest ones if they have waited for 5 s.
  Value no_space_request_count{};
  Value lost_data_request_count{};
  Value stalled_request_count{};

  // Both roles: cache or log space.
  Value capacity_bytes{};
  Value used_bytes{};

  // Pool shards.
  Value pool_written_bytes{};    // For homes.
  Value pool_read_bytes{};       // For homes.
  Value pool_copied_bytes{};     // From other replicas.
  Value pool_relocated_bytes{};  // By garbage collection.
  Value pool_scrubbed_bytes{};
  Value pool_scrub_count{};  // Completed scrubs.
  Value pool_repaired_block_count{};
  Value pool_unrepairable_block_count{};
  Value pool_disk_error_count{};
  Value pool_full_shard_count{};
  Value pool_damaged_shard_count{};  // It still has a block that no replica has intact.

  // Controller shards.
  Value flush_count{};
  Value cache_repaired_block_count{};      // Damaged in this cache, and replaced by an intact copy.
  Value cache_unrepairable_block_count{};  // Damaged in every cache that had the write.

  // Both roles: messages that were refused because a block did not match its checksum.
  Value damaged_message_count{};

  // Controller shards: see DatagramMetrics.
  Value datagram_request_count{};
  Value datagram_retransmission_count{};
  Value retransmitted_segment_count{};
  Value rejected_datagram_count{};
  Value duplicate_datagram_count{};
  Value tcp_only_connection_count{};
  Value datagram_loss_count{};

  // Controller shards.
  Value received_bytes{};        // The bodies of all messages.
  Value requested_read_bytes{};  // By the reads among them.
  Value held_write_count{};
  Value challenge_count{};  // As home.
  Value challenge_timeout_count{};
  Value admitted_bytes{};            // Of MemoryBudget.
  Value unadmitted_request_count{};  // Its tickets.

  // Pool shards: the part of used_bytes that only snapshots need.
  Value pool_snapshot_bytes{};
  Value pool_deleted_bytes{};  // Pool shards: the part of used_bytes that deleted volumes have.

  // Controller shards.
  Value overdue_bytes{};    // Dirty, in slices that have not been destaged within the destage age.
  Value pool_wait_count{};  // Waits of cached writes, because the pool was behind.
};

// A reading of one shard's counters, or the sum of several readings. Serialized in replies.
using ShardSample = ShardCounters<uint64_t>;

}  // namespace symblock
