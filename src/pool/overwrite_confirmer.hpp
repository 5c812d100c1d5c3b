// Releases each of the OverwrittenBlocks once the other replicas have replaced that version too.
#pragma once

#include "pool/peer_links.hpp"

namespace symblock::pool {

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
  void confirm_large_batch();

 private:
  void confirm_new_blocks();
  // Repeats confirm_blocks until all are released.
  Task<> confirm_batch(std::vector<StoredBlock> blocks);
  // These release the confirmed blocks, and append the others to `unconfirmed_blocks`.
  Task<> confirm_blocks(std::vector<StoredBlock> blocks,
                        std::vector<StoredBlock>& unconfirmed_blocks);
  Task<> query_peers(std::vector<ShardId> peers, std::vector<StoredBlock> blocks,
                     std::vector<StoredBlock>& unconfirmed_blocks);

  ShardContext& context_;
  PeerLinks& peers_;
  OverwrittenBlocks& overwritten_;
  std::list<size_t> unconfirmed_counts_;  // Of each batch after its last attempt, oldest first.
};

}  // namespace symblock::pool
