// Reads that verify checksums and repair corrupt blocks from other replicas.
#pragma once

#include "pool/peer_links.hpp"

namespace symblock::pool {

// Intact copies of specific block versions, from any other listed replica.
class IntactCopies {
 public:
  // `blocks` belong to one base slice. Returns kOk if all were found, kCorrupt if no replica has
  // one of them, and otherwise kUnavailable, also if a replica that is down may have it.
  Task<PoolStatus> fetch_copies(ShardContext& context, PeerLinks& peers,
                                std::vector<StoredBlock> blocks);
  // Reads those of `blocks` that are still missing from this shard's histories.
  Task<> read_own_history(ShardContext& context, std::vector<StoredBlock> blocks);
  // Reads this shard's log until it has found those of `blocks` that are still missing. An
  // overwritten version keeps its slot until the segment is reused.
  Task<> search_log(ShardContext& context, std::vector<StoredBlock> blocks);
  // Returns a corrupt block if none was found.
  [[nodiscard]] BlockData get_block(const StoredBlock& block) const;
  // Whether no copy was found, and only one of the other replicas may have that version.
  [[nodiscard]] bool is_unreplicated(const StoredBlock& block) const;

 private:
  using BlockKey = std::pair<BlockAddress, WriteVersion>;

  static BlockKey get_key(const StoredBlock& block) { return {block.address, block.version}; }
  // Copies `data`.
  bool add_if_intact(const StoredBlock& block, BlockData data);

  std::vector<ByteVector> buffers_;
  std::map<BlockKey, BlockData> blocks_;
  std::map<BlockKey, size_t> holder_counts_;
};

class VerifiedRead {
 public:
  // If `is_recheck`, an unrepairable block is neither logged nor counted again.
  VerifiedRead(ShardContext& context, PeerLinks& peers, bool is_recheck = false)
      : context_(context), peers_(peers), is_recheck_(is_recheck) {}

  // `blocks` are from the index, belong to one base slice, and outlive this object. Returns kStale
  // if the index has changed meanwhile, in which case the caller lists them again.
  Task<PoolStatus> read_blocks(File& file, std::span<const StoredBlock> blocks);
  [[nodiscard]] BlockData get_block(size_t index) const { return data_[index]; }
  // Replaces the local blocks that were corrupt by the copies that read_blocks found. Returns false
  // if one was not stored, for example because collection has moved the corrupt block since.
  Task<bool> store_repairs();

 private:
  ShardContext& context_;
  PeerLinks& peers_;
  bool is_recheck_;
  BlockReader reader_;
  IntactCopies copies_;
  std::vector<BlockData> data_;
  std::vector<StoredBlock> corrupt_blocks_;
};

}  // namespace symblock::pool
