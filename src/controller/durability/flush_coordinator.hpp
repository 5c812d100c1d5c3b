// Completes a flush once the replies of homes and witnesses cover every key range.
#pragma once

#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include "cache/block_range.hpp"
#include "cache/shard_cache.hpp"
#include "controller/durability/flush_planner.hpp"
#include "controller/durability/flush_sender.hpp"

namespace symblock {

struct ShardContext;

// See wire/flush_listing.hpp.
struct FlushListing {
  MapVersion base_version = 0;
  bool is_candidate = false;
  KeyRanges ranges;
};

// Returns nothing if `payload` is empty or malformed.
std::optional<FlushListing> decode_flush_listing(VolumeId volume_id, ByteSpan payload);

struct FlushRequest {
  ReplyTarget reply;
  SessionId session_id = 0;
  VolumeId volume_id = 0;
  MapVersion map_version = 0;        // Of the request's frame.
  MapVersion open_version = 0;       // A version at which the host's handle was valid.
  MapVersion submit_version = 0;     // Of the first attempt. A host sends it as the watermark.
  std::optional<BlockRange> blocks;  // If only these, and not the whole volume, must be covered.
  // `blocks` are of a write that waits only while another session is the volume's sole writer.
  bool is_excluded_write = false;
  bool is_edge_unchecked = false;         // The first or the last of `blocks` may be damaged.
  bool is_barrier = false;                // See kIoBarrier.
  std::optional<FlushListing> listing{};  // Without it or `blocks`, the flush is a full one.
};

class FlushCoordinator {
 public:
  explicit FlushCoordinator(ShardContext& context);

  [[nodiscard]] FlushSender& get_sender() { return sender_; }

  // Takes a host's kFlush. `payload` is what follows `header`.
  void handle_request(const ReplyTarget& reply, const IoRequest& header, ByteSpan payload,
                      MapVersion map_version);
  void start_flush(const FlushRequest& request);
  // Answers `request` with success if none of its blocks is damaged. Reads only the first and the
  // last one unless `reads_all_blocks` is set.
  void verify_blocks(const FlushRequest& request, bool reads_all_blocks = false);
  void handle_reply(const ShardFlushReply& reply);
  // Runs before anything else can start or advance a flush at the new version.
  void adopt_map();
  // Continues the flushes that wait for a new map version.
  void handle_map();
  void handle_tick();

 private:
  struct PendingFlush {
    FlushRequest request;
    FlushAction action{};  // For the homes.
    FlushPlanPointer plan;
    size_t awaited_reply_count = 0;
    bool has_missing_reply = false;  // A shard of `plan` went down.
    bool awaits_map = false;         // The pool is full, but the flush must not fail.
    bool is_partial = false;         // It covers only the ranges of its listing.
    bool is_candidate = false;       // Its session should become the sole writer.
  };

  void plan_volume_flush(PendingFlush& flush);
  [[nodiscard]] bool may_be_partial(const FlushRequest& request) const;
  // Answers the writes that waited for a sole writer that the map no longer has.
  void release_excluded_writes();
  // Asks the shards of the flush's plan.
  void send_requests(uint64_t tag, PendingFlush& flush);
  // Call it once no reply is awaited.
  void advance_flush(uint64_t tag);
  // Asks the shards of a group that `reply` does not list as clean.
  void send_group_requests(PendingFlush& flush, const ShardFlushReply& reply);
  void erase_flush(uint64_t tag);
  // Answers `request` with success, unless its volume has lost data or it is no longer allowed.
  void finish_flush(const FlushRequest& request);
  [[nodiscard]] IoStatus check_access(const FlushRequest& request) const;
  [[nodiscard]] IoStatus check_flush(const FlushRequest& request) const;
  [[nodiscard]] bool is_battery_backed(const FlushRequest& request) const;

  ShardContext& context_;
  FlushPlanner planner_;
  FlushSender sender_;
  std::unordered_map<uint64_t, PendingFlush> flushes_;  // By the tag.
  uint64_t next_tag_ = 1;
  std::vector<uint64_t> blocked_tags_;  // Their flushes wait for a new map version.
  std::set<uint64_t> excluded_write_tags_;
  std::vector<FlushRequest> reporting_flushes_;  // Fail once the map shows the damage as reported.
};

}  // namespace symblock
