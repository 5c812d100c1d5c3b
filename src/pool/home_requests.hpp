// Serves the requests of slices' homes. Each handler returns false for a malformed request.
#pragma once

#include <deque>

#include "base/object_pool.hpp"
#include "pool/catch_up.hpp"
#include "pool/overwrite_confirmer.hpp"
#include "pool/space_checker.hpp"
#include "pool/verified_read.hpp"
#include "shard/fair_queue.hpp"

namespace symblock::pool {

class HomeRequests {
 public:
  HomeRequests(PullResources& resources, CatchUp& catch_up, OverwriteConfirmer& overwrites)
      : resources_(resources),
        context_(resources.context),
        catch_up_(catch_up),
        overwrites_(overwrites) {}

  bool handle_write(const RequestOrigin& origin, ByteSpan body);
  bool handle_read(const RequestOrigin& origin, ByteSpan body);
  bool handle_recover(const RequestOrigin& origin, ByteSpan body);
  bool handle_space_check(const RequestOrigin& origin, ByteSpan body);
  // Starts the writes for which there is now space, and the reads whose turn has come.
  void start_waiting_requests();

 private:
  struct Write {
    RequestOrigin origin;
    PoolWriteRequest request;
    uint32_t base_index = 0;
    uint64_t slot_count = 0;
    ReplacedBlockCounts counts;
    bool has_damaged_block = false;  // One that is BlockIntegrity::kMarkedDamaged.
    bool has_auxiliary_block = false;
    WriteVersion first_version = UINT64_MAX;
    WriteVersion last_trim_version = 0;

    [[nodiscard]] bool is_urgent() const { return (request.flags & kPoolWriteIsUrgent) != 0; }
  };
  struct WaitingWrite {
    Write write;
    ByteVector records;
  };

  struct WaitingRead {
    RequestOrigin origin;
    PoolReadRequest request;
    ListHook queue_hook{};

    friend VolumeId get_queue_volume(const WaitingRead& read) { return read.request.volume_id; }
    friend uint32_t get_queue_cost(const WaitingRead& read) { return read.request.block_count; }
  };
  // The memory of a read, which later reads reuse.
  struct ReadState {
    std::vector<StoredBlock> blocks;
    VerifiedRead read;
  };

  // The fence: kOk if the sender is the home of `key`, and this replica takes its requests.
  [[nodiscard]] PoolStatus check_home(const RequestOrigin& origin, RoutingKey key) const;
  [[nodiscard]] uint32_t get_base_index(RoutingKey key) const;
  [[nodiscard]] bool is_in_sync(uint32_t base_index) const;

  // Returns the status of a host's write whose commit has ended with the errno value `error`.
  [[nodiscard]] PoolStatus get_write_status(int error) const;

  // Returns whether the log has space for `write`, and for the versions that it may replace.
  bool admit_write(const Write& write);
  void start_waiting_writes();
  [[nodiscard]] bool can_start_read(VolumeId volume_id) const;
  void start_waiting_reads();
  void start_write(const Write& write, ByteSpan records);
  Task<> load_and_start_write(WaitingWrite waiting, std::vector<ExtentId> ids);
  [[nodiscard]] uint64_t count_new_blocks(uint32_t base_index, ByteSpan records) const;
  // The replica ignores writes up to this version.
  [[nodiscard]] WriteVersion get_write_floor(uint32_t base_index, const Replica& replica) const;
  // For a block that does not exist: the highest version of it that the replica would ignore.
  [[nodiscard]] WriteVersion get_deletion_version(const PoolReadRequest& request) const;
  void append_records(const Write& write, ByteSpan records);
  void append_blocks(uint32_t base_index, const RecordView& record, bool has_damaged_block);
  void append_marker(const Write& write);

  Task<> check_space(RequestOrigin origin, PoolSpaceRequest request);

  Task<> read_blocks(RequestOrigin origin, PoolReadRequest request);

  Task<> recover_slice(RequestOrigin origin, RoutingKey slice_key);
  Task<PoolStatus> reconcile_replica(uint32_t base_index);
  Task<PoolStatus> merge_unexcluded_replicas(PullOptions options);
  [[nodiscard]] std::vector<StoredBlock> list_control_blocks(uint32_t base_index,
                                                             KeyRange range) const;
  void encode_stored_payloads(uint32_t base_index, KeyRange range, ByteVector& output) const;
  Task<PoolStatus> encode_recovered_state(RequestOrigin origin, RoutingKey slice_key,
                                          ByteVector& output);

  PullResources& resources_;
  ShardContext& context_;
  CatchUp& catch_up_;
  OverwriteConfirmer& overwrites_;
  SpaceChecker space_checker_{context_};
  std::deque<WaitingWrite> waiting_urgent_writes_;
  std::deque<WaitingWrite> waiting_destage_writes_;
  size_t waiting_size_ = 0;
  uint64_t pending_new_block_count_ = 0;  // An upper bound.
  ReplacedBlockCounts pending_replaced_counts_;
  std::vector<WaitingRead> new_reads_;  // Of this batch.
  ObjectPool<WaitingRead> waiting_read_pool_;
  FairQueue<WaitingRead> waiting_reads_;
  std::vector<VolumeId> active_read_volumes_;  // One entry per read.
  VolumeId last_urgent_volume_ = 0;
  std::vector<std::unique_ptr<ReadState>> free_read_states_;
};

}  // namespace symblock::pool
