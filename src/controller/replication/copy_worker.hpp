// Moves the blocks of slice copies from one cache's slots to another's, on a thread and over
// connections of its own, so that they take none of the shards' time (journal/slice-copies.md).
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "cache/slot_arena.hpp"
#include "wire/shard_link.hpp"

namespace symblock {

// kCopyRead is up to this many ListedBlocks. Each gets a kCopyBlock, in order: the block's bytes,
// and one that is 1 if the slot still had that version.
inline constexpr size_t kMaxCopyReadBlockCount = 64;

struct BlockTransfer {
  ListedBlock block;
  std::byte* destination = nullptr;  // Only the worker accesses it until the callback.
  bool is_complete = false;          // `destination` has the block, and its checksum matches.
};

class CopyWorker final : private MessageHandler {
 public:
  using FetchCallback = std::function<void(std::vector<BlockTransfer>)>;

  // Construct and destroy it on the thread of `reactor`. It outlives the shard of `identity`.
  CopyWorker(Reactor& reactor, MapStore& store, Identity identity, MutableByteSpan cache_region,
             Duration timeout);

  [[nodiscard]] const Messenger& get_messenger() const { return messenger_; }
  // Thread-safe. `callback` runs on the worker's thread, also if `source` fails or is silent.
  void fetch_blocks(ShardId source, std::vector<BlockTransfer> transfers, FetchCallback callback);

 private:
  struct Fetch {
    std::vector<BlockTransfer> transfers;
    FetchCallback callback;
    size_t reply_count = 0;
  };

  struct SourceLink final : ShardLink<Timestamp> {
    using ShardLink::ShardLink;
    std::deque<Fetch> fetches;
  };

  bool handle_message(Channel& channel, const Message& message) override;
  void handle_close(Channel& channel, int error) override;
  void handle_map(const ClusterMap* previous) override;

  void start_fetch(ShardId source, Fetch fetch);
  bool handle_read(Channel& channel, ByteSpan body);
  bool handle_block(SourceLink& link, ByteSpan body);
  void close_silent_links();

  Reactor& reactor_;
  MutableByteSpan cache_region_;
  Duration timeout_;
  std::map<ShardId, SourceLink> links_;
  Messenger messenger_;
  std::unique_ptr<Registration> timer_;
};

}  // namespace symblock
