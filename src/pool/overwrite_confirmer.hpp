// Releases each of the OverwrittenBlocks once the other replicas have replaced that version too,
// and makes homes' writes wait while too many are kept.
#pragma once

#include "pool/peer_links.hpp"

namespace symblock::pool {

// Upper bounds of the versions that writes replace. Only the written blocks take new slots.
struct ReplacedBlockCounts {
  uint64_t written_count = 0;
  uint64_t trimmed_count = 0;

  [[nodiscard]] uint64_t get_total() const { return written_count + trimmed_count; }
  void operator+=(const ReplacedBlockCounts& other) {
    written_count += other.written_count;
    trimmed_count += other.trimmed_count;
  }
  void operator-=(const ReplacedBlockCounts& other) {
    written_count -= other.written_count;
    trimmed_count -= other.trimmed_count;
  }
};

class OverwriteConfirmer {
 public:
  OverwriteConfirmer(ShardContext& context, PeerLinks& peers)
      : context_(context),
        peers_(peers),
        overwritten_(context.store.get_index().get_cache().get_overwritten_blocks()) {}

  // Requires an open log.
  void start_tracking();
  // Call it before the store gets that map. `previous` is null if the shard was not serving.
  void handle_map(const ClusterMap* previous);
  void handle_tick();
  // Runs after each batch of events.
  void confirm_urgent_batch();
  // Returns whether the versions that `write` replaces can be kept beside those of the `pending`
  // writes, which are not committed yet. If not, the caller must repeat the call at every tick, and
  // the other replicas are asked to copy the overwrites that they lack.
  bool admit_write(const ReplacedBlockCounts& write, const ReplacedBlockCounts& pending);

 private:
  // The result of one attempt to confirm some blocks.
  struct Attempt {
    MapVersion first_map_version = 0;  // Of the first attempt for these blocks.
    bool needs_copy = false;
    std::vector<StoredBlock> unconfirmed_blocks;
  };

  struct Query {
    std::vector<ShardId> peers;
    bool needs_copy = false;

    friend auto operator<=>(const Query&, const Query&) = default;
  };

  // Whether this is the only complete replica, but the others may still become in sync without it,
  // which undoes the overwrites that they lack. BaseSlice::may_use_sole_replica ends that.
  [[nodiscard]] bool is_replaceable(uint32_t base_index) const;
  // Proposes that mark for unmarked_indexes_.
  void propose_marks();
  // Whether no undo can reach an overwrite that the own replica had applied at `map_version`.
  [[nodiscard]] bool is_overwrite_final(uint32_t base_index, MapVersion map_version) const;
  [[nodiscard]] bool has_blocked_write() const;
  // Whether the block's replica takes no writes, so that only a catch-up can release it.
  [[nodiscard]] bool is_inactive(const StoredBlock& block) const;
  // Returns the replicas that must confirm, or nothing if no answer could release a version now.
  [[nodiscard]] std::optional<std::vector<ShardId>> list_confirming_peers(
      uint32_t base_index) const;
  void confirm_new_blocks();
  // Repeats confirm_blocks until all are released.
  Task<> confirm_batch(std::vector<StoredBlock> blocks);
  // These release the confirmed blocks, and append the others to attempt.unconfirmed_blocks.
  Task<> confirm_blocks(std::vector<StoredBlock> blocks, Attempt& attempt);
  Task<> query_peers(Query query, std::vector<StoredBlock> blocks, Attempt& attempt);

  ShardContext& context_;
  PeerLinks& peers_;
  OverwrittenBlocks& overwritten_;
  uint64_t inactive_block_count_ = 0;  // As of the last attempt of each batch.
  Timestamp blocked_until_{0};
  std::set<uint32_t> unmarked_indexes_;  // Of replaceable replicas whose kept space is needed.
  Timestamp next_proposal_time_{0};
};

}  // namespace symblock::pool
