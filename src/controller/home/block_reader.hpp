// Finds a block's contents at its home: in the log, in the cache, or by a read from the pool.
#pragma once

#include <optional>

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
  // The requests whose fetch is in flight or done.
  [[nodiscard]] RequestList& get_fetching_requests() { return fetching_requests_; }

 private:
  [[nodiscard]] BlockView view_slot(Slot& slot) const;
  void finish_fetch(Request& request, PoolStatus status, ByteSpan body);
  void cache_fetched_blocks(const Request& request);
  static void invalidate_fetch(Request& request, const RecordHeader& header);

  HomeContext& home_;
  RequestList fetching_requests_;
};

}  // namespace symblock
