// Reads the blocks that clones inherit from the homes of their parent snapshots. Only those homes
// cache them, once for all clones (journal/clones.md).
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "block/record.hpp"
#include "cache/block_range.hpp"
#include "map/cluster_map.hpp"
#include "wire/io_messages.hpp"

namespace symblock {

struct ShardContext;

// Consecutive blocks of a snapshot, within one extent.
struct ParentBlocks {
  uint64_t first_block = 0;
  uint32_t block_count = 0;
  // For a query, the blocks that may hold data. For a read, those that are damaged or lost.
  BlockBitmap marked_blocks;
  ByteVector payload;  // For a read: the checksums, and then the data.

  [[nodiscard]] RecordView get_record() const {
    return {{.block_count = block_count}, payload.data()};
  }
};

class ParentReader {
 public:
  // Runs exactly once, and never inside start_read. The argument is null after a failure.
  using Callback = std::function<void(const std::shared_ptr<const ParentBlocks>&)>;

  explicit ParentReader(ShardContext& context) : context_(context) {}

  // Reads or queries blocks of the snapshot `ancestors.front()`. Returns false, and drops
  // `callback`, if one of their homes cannot be reached now.
  // `restart_count` is the host's, and delays the next moves of the snapshot's slices.
  [[nodiscard]] bool start_read(Ancestors ancestors, IoOperation operation, uint64_t first_block,
                                uint32_t block_count, uint16_t restart_count, Callback callback);

 private:
  // A snapshot never changes, so equal reads share one reply.
  struct ReadKey {
    VolumeId volume_id = 0;
    MapVersion cut_version = 0;
    uint64_t first_block = 0;
    uint32_t block_count = 0;
    IoOperation operation{};

    friend auto operator<=>(const ReadKey&, const ReadKey&) = default;
  };

  struct PendingRead {
    std::shared_ptr<ParentBlocks> blocks;  // Null after a failure.
    std::vector<Callback> callbacks;
    size_t piece_count = 0;
    uint16_t restart_count = 0;
  };

  using PendingReads = std::map<ReadKey, PendingRead>;

  // The part of a read that lies in one slice.
  struct Piece {
    PendingReads::iterator read;
    uint32_t first_index = 0;
    uint32_t block_count = 0;
  };

  // The requests to one shard for one level of clones. They bypass its MemoryBudget, so their
  // sender bounds them. A request waits only for those of lower levels, which prevents deadlock.
  struct Window {
    ShardId shard;
    size_t sent_block_count = 0;
    std::deque<Piece> waiting_pieces;
  };

  void send_pieces(Window& window);
  void finish_piece(const Piece& piece, IoStatus status, ByteSpan body);

  ShardContext& context_;
  PendingReads reads_;
  std::map<std::pair<ShardId, size_t>, Window> windows_;
};

}  // namespace symblock
