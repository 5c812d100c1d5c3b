// Requests to other pool shards.
#pragma once

#include <map>

#include "pool/replica_messages.hpp"
#include "pool/shard_context.hpp"
#include "wire/pool_reply_pages.hpp"
#include "wire/shard_link.hpp"

namespace symblock::pool {

struct PeerReply {
  PoolStatus status = PoolStatus::kUnavailable;
  ByteVector payload;

  // For a successful fetch.
  [[nodiscard]] FetchOutcome get_outcome(size_t index) const;
  [[nodiscard]] BlockData get_block(size_t index) const;
};

class PeerLinks {
 public:
  explicit PeerLinks(ShardContext& context) : context_(context) {}

  // The status is kUnavailable if the connection fails or the peer is evicted.
  Task<PeerReply> compare_replica(ShardId peer, CompareRequest request,
                                  std::span<const ExtentDigest> digests);
  // Takes at most kMaxFetchedBlockCount blocks.
  Task<PeerReply> fetch_blocks(ShardId peer, std::span<const StoredBlock> blocks);
  // Likewise. A failure confirms none.
  Task<ByteVector> confirm_overwrites(ShardId peer, ConfirmRequest request,
                                      std::span<const StoredBlock> blocks);

  bool handle_reply(Channel& channel, ByteSpan body);
  void handle_close(Channel& channel);
  void handle_tick();

 private:
  struct Link final : ShardLink<Timestamp> {
    using ShardLink::ShardLink;

    std::map<uint64_t, Future<PeerReply>*> requests;
    Timestamp close_time{0};  // Of the last connection.
    bool is_awaiting_reply = false;
    PoolReplyAssembler assembler;
  };

  template <PackedValue Request>
  Task<PeerReply> send_request(ShardId peer, MessageType type, Request request, ByteSpan payload);

  ShardContext& context_;
  std::map<ShardId, Link> links_;
  uint64_t next_tag_ = 1;
};

}  // namespace symblock::pool
