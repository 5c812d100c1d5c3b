// Decides kPoolCheckSpace, which homes send before writes that their credit does not cover.
#pragma once

#include <map>

#include "pool/shard_context.hpp"

namespace symblock::pool {

class SpaceChecker {
 public:
  explicit SpaceChecker(ShardContext& context) : context_(context) {}

  // The extent `id` must be resident. With kOk, space is promised for the blocks that it lacks, or
  // that a snapshot holds. `pending_count` new blocks are appended to the log and not committed.
  PoolStatus check_write(const ExtentId& id, const PoolSpaceRequest& request,
                         uint64_t pending_count);
  // For a clone. The extent `id` must be resident. With kOk, space is promised for its index.
  PoolStatus check_trim(const ExtentId& id, const PoolSpaceRequest& request);
  // Ends the promises for `records`, which are appended to the log.
  void release_promises(uint32_t base_index, ByteSpan records);

 private:
  struct Promise {
    BlockBitmap blocks;
    Timestamp expiry_time{};
  };

  struct TrimPromise {
    uint64_t block_count = 0;
    Timestamp expiry_time{};
  };

  void release_trim_promise(const ExtentId& id);
  [[nodiscard]] bool can_grant_any_write() const;
  void refresh_counts();
  // Returns kOk if the blocks of an in-sync replica may grow by `block_count`.
  [[nodiscard]] PoolStatus check_allocation(uint64_t block_count, bool is_shortage_temporary) const;
  [[nodiscard]] uint64_t count_expected_blocks() const;

  ShardContext& context_;
  std::map<ExtentId, Promise> promises_;
  std::map<ExtentId, TrimPromise> trim_promises_;
  uint64_t promised_block_count_ = 0;  // For writes.
  uint64_t promised_trim_count_ = 0;   // In blocks.
  // The blocks of volumes in all replicas, and in those that are not partial, at the last refresh.
  uint64_t data_block_count_ = 0;
  uint64_t complete_block_count_ = 0;
  Timestamp refresh_time_{};
};

}  // namespace symblock::pool
