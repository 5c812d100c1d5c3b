// Completes a host's flush once the replies of the homes' shards cover every key range.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "cache/block_range.hpp"
#include "cache/shard_cache.hpp"
#include "wire/io_messages.hpp"

namespace symblock {

struct ShardContext;
struct Volume;

struct FlushRequest {
  ReplyTarget reply;
  SessionId session_id = 0;
  VolumeId volume_id = 0;
  MapVersion map_version = 0;        // Of the request's frame.
  MapVersion open_version = 0;       // A version at which the host's handle was valid.
  MapVersion submit_version = 0;     // Of the first attempt. A host sends it as the watermark.
  std::optional<BlockRange> blocks;  // If only these, and not the whole volume, must be covered.
  bool is_barrier = false;           // See kIoBarrier.
};

class FlushCoordinator {
 public:
  explicit FlushCoordinator(ShardContext& context) : context_(context) {}

  void start_flush(const FlushRequest& request);
  void start_barrier(const ReplyTarget& reply, const IoRequest& header, MapVersion map_version);
  // Answers `request` with success, unless its volume has lost data or it is no longer allowed.
  void finish_flush(const FlushRequest& request);
  // Asks again for the ranges that had no home that could answer.
  void retry_flushes();

 private:
  using KeyRanges = std::vector<std::pair<RoutingKey, RoutingKey>>;  // First and last keys.
  // By the shard of their home. Those without a home have node 0.
  using RangesByShard = std::map<ShardId, std::shared_ptr<KeyRanges>>;

  struct PendingFlush {
    FlushRequest request;
    size_t awaited_reply_count = 0;
    KeyRanges deferred_ranges;
  };
  using FlushPointer = std::shared_ptr<PendingFlush>;

  // Leaves out the slices whose epoch is at most `covered_version`.
  [[nodiscard]] RangesByShard group_ranges(const KeyRanges& ranges,
                                           MapVersion covered_version) const;
  [[nodiscard]] const RangesByShard& get_all_ranges();
  void send_requests(const FlushPointer& flush, const RangesByShard& ranges_by_shard);
  void handle_reply(const FlushPointer& flush, const KeyRanges& ranges, MapVersion sent_version,
                    IoStatus status);
  void defer_ranges(const FlushPointer& flush, const KeyRanges& ranges);
  void finish_if_covered(const PendingFlush& flush);
  // Answers `request` with success if none of its blocks is damaged.
  void verify_blocks(const FlushRequest& request, const Volume& volume);
  // `volume` is null if it was deleted.
  [[nodiscard]] IoStatus check_flush(const FlushRequest& request, const Volume* volume) const;

  ShardContext& context_;
  std::vector<FlushPointer> deferred_flushes_;
  std::vector<FlushRequest> reporting_flushes_;  // Fail once the map shows the damage as reported.
  std::vector<FlushRequest> offline_flushes_;  // Battery-backed. Wait until every slice has a home.
  RangesByShard all_ranges_;
  MapVersion all_ranges_version_ = 0;
};

}  // namespace symblock
