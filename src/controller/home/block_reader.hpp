// Finds a block's contents at its home: in the log, in the cache, or by a read from the pool
// and from the home of a clone's parent.
#pragma once

#include <optional>

#include "controller/clone/inheritance_cache.hpp"
#include "controller/home/home_context.hpp"
#include "controller/request/request.hpp"

namespace symblock {

struct BlockView {
  ByteSpan data;
  uint32_t checksum = 0;
  bool is_stored = true;  // Otherwise it was never written or is deleted, and `data` is zeros.
  Slot* slot = nullptr;   // If not null, the block is cached and has not been verified.
};

class BlockReader {
 public:
  using RequestList = IntrusiveList<Request, &Request::fetch_hook>;

  explicit BlockReader(HomeContext& home) : home_(home) {}

  // Returns the newest uncommitted record that changes the block, or null.
  [[nodiscard]] LogRecord* find_logged_record(const BlockAddress& address) const;
  std::optional<BlockView> find_committed_block(const Request& request, uint64_t block_index);
  std::optional<BlockView> find_newest_block(const Request& request, uint64_t block_index);

  // Returns false if the pool cannot be asked now. The reply continues the request's execution.
  bool start_fetch(Request& request, uint64_t first_block, uint32_t block_count);
  // Reads missing blocks while the read is being confirmed.
  void prefetch_blocks(Request& request);
  void invalidate_fetches(const RecordHeader& header) {
    for (Request& request : fetching_requests_) invalidate_fetch(request, header);
  }
  // For each new record of a clone.
  void end_inheritance(const RecordHeader& header);
  // Whether the request's blocks from `first_block` on may be those of a parent.
  [[nodiscard]] bool may_inherit(const Request& request, uint64_t first_block) const {
    return request.may_be_clone && !get_ancestors(request, first_block).empty();
  }
  // The requests whose fetch is in flight or done.
  [[nodiscard]] RequestList& get_fetching_requests() { return fetching_requests_; }

 private:
  [[nodiscard]] BlockView view_slot(Slot& slot) const;
  void finish_fetch(Request& request, PoolStatus status, ByteSpan body);
  void complete_fetch(Request& request);
  void cache_fetched_blocks(const Request& request);
  static void invalidate_fetch(Request& request, const RecordHeader& header);

  // Clones: block_reader_clones.cpp.
  // Returns none unless the request inherits from `first_block` on.
  [[nodiscard]] Ancestors get_ancestors(const Request& request, uint64_t first_block) const;
  InheritanceCache::Entry* find_inheritance(VolumeId volume_id, uint64_t block_index);
  InheritanceCache::Entry& get_or_add_inheritance(VolumeId volume_id, uint64_t block_index);
  // Returns the inherited blocks of the range if there are any, and all others are cached.
  [[nodiscard]] std::optional<BlockBitmap> select_inherited_blocks(
      const Request& request, const InheritanceCache::Entry& entry, uint64_t first_block,
      uint32_t block_count) const;
  // As start_fetch, for `blocks` of the range and without the pool.
  bool start_inherited_fetch(Request& request, uint64_t first_block, uint32_t block_count,
                             const BlockBitmap& blocks);
  // Sets Fetch::inherited_blocks from the pool's `absent_blocks`. Returns whether there are any.
  bool find_inherited_blocks(Request& request, BlockBitmap absent_blocks);
  // Requires some Fetch::inherited_blocks. Returns false if the parent's home cannot be asked now.
  bool start_parent_read(Request& request);
  void finish_parent_read(Request& request, const std::shared_ptr<const ParentBlocks>& blocks);

  HomeContext& home_;
  RequestList fetching_requests_;
  uint64_t home_tag_ = 0;  // Of its entries in the InheritanceCache, or 0 before the first.
};

}  // namespace symblock
