// Appends to the log with group commit. One group is written and synced while the next one fills.
//
// Everything appended within one callback is in one group, and a group survives a power loss whole
// or not at all. Operations reach the index only once their group is durable. Their pages are read
// while it is written. The caller checks for space before it appends.
#pragma once

#include <functional>
#include <vector>

#include "block/record.hpp"
#include "pool/disk_access.hpp"
#include "pool/page_loader.hpp"
#include "pool/scheduler.hpp"

namespace symblock::pool {

// Writes the next generation of `superblock`, without a sync.
Task<int> write_superblock(File& file, Superblock superblock);

class LogWriter {
 public:
  // `error` is 0 or an errno value. After an error, none of the operations has been applied.
  using CommitCallback = std::function<void(int error)>;

  LogWriter(File& file, Scheduler& scheduler, SegmentTable& segments, PoolIndex& index,
            PageLoader& loader)
      : file_(file), scheduler_(scheduler), segments_(segments), index_(index), loader_(loader) {}

  void open(const Superblock& superblock, const LogPosition& end);
  // The next group also raises the superblock's start_version to `version`.
  void set_start_version(MapVersion version) { next_start_version_ = version; }
  // Blocks get hashes from now on, and the next group converts the file to kPoolFormatVersion.
  void enable_slot_hashes() { are_slots_hashed_ = true; }

  // A kPut or a kDelete in a volume with snapshots becomes a kPutVersion or a kDeleteVersion.
  void append_operation(LogOperation operation, ByteSpan payload = {});
  // Here and in append_relocation, `data` is intact or marked as damaged.
  void append_block(uint32_t base_index, const BlockAddress& address, WriteVersion version,
                    BlockData data);
  // Stores a block that the index has in a new slot. Requires can_copy_index.
  // With `is_cold`, it may take one more segment than get_free_slot_count suggests.
  void append_relocation(const StoredBlock& block, BlockData data, bool is_cold = false);
  // Copies a block that the index does not have, and returns its new slot.
  uint32_t append_overwritten_block(const StoredBlock& block, BlockData data);
  // Pages get segments of their own only while `slot_count` slots stay free beside those.
  void set_page_segment_floor(uint64_t slot_count) { page_segment_floor_ = slot_count; }
  // Returns the slot.
  uint32_t append_page(BlockData data);
  // `payload` describes the index as it is now. Requires can_copy_index.
  void append_snapshot(OperationType type, uint32_t base_index, ByteSpan payload,
                       const BlockAddress& address = {}, uint32_t history_size = 0) {
    append_operation({type, base_index, address, durable_position_.sequence, history_size},
                     payload);
  }
  void append_state(OperationType type, uint32_t base_index, const StoredReplicaState& state);
  void append_completion(const RecordHeader& header);
  void append_marker(uint32_t base_index, const ShutdownMarker& marker);

  // The operations since the previous call reach the index in one step. Each commit calls this.
  void end_transaction();
  // Runs `callback`, possibly at once, when everything appended so far is applied or has failed.
  void commit(CommitCallback callback);
  Task<int> commit();
  // Returns once the group that is being written, if any, is applied or has failed.
  Task<> wait_for_sealed_group();
  // Makes `position` the start of the replay, and frees the log before it.
  Task<> save_checkpoint(LogPosition position);

  // Keeps free slots for the caller, who releases them before it appends.
  void claim_slots(uint64_t slot_count) { claimed_slot_count_ += slot_count; }
  void release_slots(uint64_t slot_count) { claimed_slot_count_ -= slot_count; }

  // A change is stored by the next write of the superblock.
  ScrubState& get_scrub_state() { return superblock_.scrub; }
  void request_superblock_write();

  // Starts writing the open group, unless another is being written. `is_urgent` means that a host
  // may wait for it.
  void flush(bool is_urgent);
  // flush does nothing until each hold has been released.
  void add_hold() { ++hold_count_; }
  void release_hold() { --hold_count_; }
  void handle_tick();
  void free_idle_memory() { stripe_buffers_.free_idle_memory(); }

  [[nodiscard]] const LogPosition& get_durable_position() const { return durable_position_; }
  [[nodiscard]] uint64_t get_durable_start_version() const { return durable_start_version_; }
  // Without the claimed ones.
  [[nodiscard]] uint64_t get_free_slot_count() const;
  [[nodiscard]] uint64_t get_open_slot_count() const { return open_group_.slot_count; }
  [[nodiscard]] uint64_t get_committed_slot_count() const { return committed_slot_count_; }
  // Whether operations may be appended that repeat what the index holds. They do not commute with
  // a pending erasure, and a snapshot must not have a part of a group.
  [[nodiscard]] bool can_copy_index() const {
    return !open_group_.has_erasure && !sealed_group_.has_erasure && !is_applying_;
  }
  [[nodiscard]] uint64_t get_failure_count() const { return failure_count_; }
  // The failures with ENOSPC.
  [[nodiscard]] uint64_t get_no_space_count() const { return no_space_count_; }
  // The errno value with which writes are failing, or 0.
  [[nodiscard]] int get_error() const { return error_; }

 private:
  // The slots [first_slot, end_slot) of one stripe.
  struct Stripe {
    MutableByteSpan buffer;
    uint32_t first_slot = 0;
    uint32_t end_slot = 0;
  };
  // Where slots are appended.
  struct Head {
    static constexpr size_t kNoStripe = SIZE_MAX;

    uint32_t next_slot = kNoSlot;
    size_t stripe_index = kNoStripe;  // In the open group.
  };
  struct MetadataSlot {
    uint32_t slot = 0;
    std::byte* bytes = nullptr;
    size_t operations_size = 0;

    [[nodiscard]] std::byte* get_operations() const {
      return bytes + sizeof(SlotHeader) + sizeof(MetadataHeader);
    }
  };
  struct Transaction {
    uint32_t operation_count = 0;
    Duration cost{};  // Of applying it.
  };
  struct Group {
    std::vector<Stripe> stripes;
    std::vector<MetadataSlot> metadata_slots;
    std::vector<uint32_t> allocated_segments;  // Their first slots.
    std::vector<CommitCallback> callbacks;
    std::vector<CachedExtent*> pinned_extents;
    std::vector<Transaction> transactions;
    Transaction open_transaction;
    std::byte* last_put = nullptr;  // Null unless it is the last operation.
    uint64_t slot_count = 0;
    bool has_erasure = false;
  };

  void append_put(Head& head, const StoredBlock& block, BlockData data);
  Head& choose_page_head();
  void pin_extent(const ExtentId& id);
  Task<> prefetch_extent(ExtentId id);
  // Returns the memory of the head's next slot, and advances it.
  std::byte* allocate_slot(Head& head);
  void advance_slot(Head& head);
  void open_segment(Head& head);
  void close_stripe(Head& head);
  // Ensures that the open group's last metadata slot has `size` free bytes.
  void reserve_metadata(size_t size);
  LogPosition seal_group();
  Task<int> write_stripe(const Stripe& stripe, bool should_sync);
  Task<> write_group(bool is_urgent);
  Task<> apply_group(const LogPosition& end);
  void abandon_groups(int error);
  void recycle_group(Group& group, std::vector<CommitCallback>& callbacks);

  File& file_;
  Scheduler& scheduler_;
  SegmentTable& segments_;
  PoolIndex& index_;
  PageLoader& loader_;

  LogPosition durable_position_;
  uint64_t open_sequence_ = 0;
  Head main_head_;
  // Blocks that have outlived a segment tend to stay, so they get segments of their own. These have
  // no metadata slots. It has no slot until a relocation needs one.
  Head relocation_head_;
  // Likewise for index pages, which are replaced long before the blocks that they list.
  Head page_head_;
  uint64_t page_segment_floor_ = UINT32_MAX;
  Group open_group_;
  Group sealed_group_;
  bool is_writing_ = false;
  uint32_t hold_count_ = 0;
  bool is_applying_ = false;
  BufferPool stripe_buffers_{kStripeSize};
  uint64_t committed_slot_count_ = 0;
  uint64_t claimed_slot_count_ = 0;
  uint64_t next_hint_slot_count_ = 0;

  // A failed sync may lose any earlier write, so superblocks are written with the groups.
  Superblock superblock_;
  uint64_t target_generation_ = 0;
  Timestamp next_superblock_time_{0};
  uint64_t next_start_version_ = 0;
  uint64_t durable_start_version_ = 0;
  bool are_slots_hashed_ = false;

  uint64_t failure_count_ = 0;
  uint64_t no_space_count_ = 0;
  int error_ = 0;
};

}  // namespace symblock::pool
