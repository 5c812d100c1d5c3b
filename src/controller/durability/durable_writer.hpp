// A home's one path to the disks, for write-through, trims, flushes, destage and metadata. Any
// number of writes may be in flight, and a pool shard commits those of all slices in groups.
#pragma once

#include <map>

#include "controller/home/home_context.hpp"
#include "controller/replication/replicated_log.hpp"

namespace symblock {

class DurableWriter {
 public:
  DurableWriter(HomeContext& home, const ReplicatedLog& log) : home_(home), log_(log) {}

  // Whether enough replicas can be reached now.
  [[nodiscard]] bool can_send() const;
  // As can_send, for the records of hosts' requests.
  [[nodiscard]] bool can_write_through() const;
  // Requires can_send(), except at a shutdown. `is_urgent` means that a host waits.
  void send_records(bool is_urgent, size_t size, const PoolClient::PayloadWriter& write_records,
                    PoolClient::Callback callback);

  // Records that the pool may have this version of a block. The deletion of an auxiliary block
  // goes to the pool only then.
  void expose_block(const BlockAddress& address, WriteVersion version);
  // Whether the pool may have the version of the block that `deletion_version` deletes.
  [[nodiscard]] bool is_auxiliary_block_exposed(const BlockAddress& address,
                                                WriteVersion deletion_version) const;
  // Whether no home of this slice has written to the pool with the map `version` or a later one.
  [[nodiscard]] bool is_pool_unwritten_since(uint64_t version) const;

  // Records a deletion whose tombstones the pool keeps until its version floor has passed them.
  void add_tombstones(WriteVersion version) {
    tombstone_version_ = std::max(tombstone_version_, version);
  }
  // Raises the floor, if tombstones may wait for that. Any other write raises it too.
  void release_tombstones();

 private:
  // The end of the durable prefix: no block or record up to this version is only in the caches.
  [[nodiscard]] WriteVersion get_version_floor() const;

  HomeContext& home_;
  const ReplicatedLog& log_;
  std::map<VolumeId, WriteVersion> exposed_versions_;  // Of auxiliary blocks.
  WriteVersion tombstone_version_ = 0;
  // The last floor that release_tombstones has stored, and its pool epoch.
  std::pair<MapVersion, WriteVersion> stored_floor_;
  bool is_floor_in_flight_ = false;
};

}  // namespace symblock
