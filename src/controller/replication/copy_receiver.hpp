// The receiving side of slice copies. It keeps the listed blocks that the cache has, and fetches
// the others. The home then sends whatever is still missing.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "controller/slice_table.hpp"
#include "wire/messenger.hpp"

namespace symblock {

class CopyWorker;
struct BlockTransfer;

class CopyReceiver {
 public:
  CopyReceiver(ShardContext& context, CopyWorker& worker) : context_(context), worker_(worker) {}

  // Returns false if `message` is malformed or is not part of a slice copy.
  bool handle_message(Channel& channel, const Message& message);
  // The syncing copy that starts at `first_key` has received a new record.
  void handle_record(RoutingKey first_key, const RecordHeader& header);
  void advance_copies();

 private:
  // From a kSyncCompare until its reply.
  struct Comparison {
    RoutingKey first_key = 0;
    MapVersion epoch = 0;  // 0 once the copy has been restarted.
    ShardId source;
    ChannelId channel_id = 0;
    uint64_t tag = 0;
    // It is the last of its copy, and the range may still have dropped slots.
    bool must_release_range = false;
    std::vector<ListedBlock> blocks;
    size_t unvisited_count = 0;  // The newest blocks are visited first.
    size_t in_flight_count = 0;
    uint32_t fetched_count = 0;
    ByteVector missing_bitmap;
    // A record may have replaced these blocks and left the cache, so a fetched one would be stale.
    std::set<BlockAddress> changed_blocks;

    void add_changed_blocks(const RecordHeader& header);
  };

  // Allocated slots, with the indexes of their blocks in Comparison::blocks.
  using IndexedSlots = std::vector<std::pair<size_t, Slot*>>;

  void begin_copy(LocalCopy& copy);
  bool add_records(Channel& channel, CachedSlice& cache, ByteSpan records);
  void keep_listed_blocks(CachedSlice& cache, std::span<const ListedBlock> blocks);
  bool handle_compare(Channel& channel, const Message& message);
  // Returns null once the comparison is void.
  CachedSlice* find_cache(const Comparison& comparison);
  // Returns the number of blocks that it has visited.
  size_t fetch_blocks(const std::shared_ptr<Comparison>& comparison, CachedSlice& cache);
  void finish_fetch(Comparison& comparison, const IndexedSlots& slots,
                    const std::vector<BlockTransfer>& transfers);
  void send_result(const Comparison& comparison);

  ShardContext& context_;
  CopyWorker& worker_;
  // The kSyncLists of each source since its last kSyncBegin.
  std::map<ShardId, std::vector<ListedBlock>> partial_lists_;
  std::vector<std::shared_ptr<Comparison>> comparisons_;  // Oldest first.
};

}  // namespace symblock
