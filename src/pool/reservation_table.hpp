// The free space that a pool shard has promised to each controller shard (docs/pool.md).
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "pool/surplus_replicas.hpp"
#include "wire/messenger.hpp"
#include "wire/pool_messages.hpp"

namespace symblock::pool {

struct RequestOrigin;
struct ShardContext;

class ReservationTable {
 public:
  explicit ReservationTable(ShardContext& context) : context_(context) {}

  // Answers kPoolReserve. Returns false for a malformed request.
  bool handle_request(const RequestOrigin& origin, ByteSpan body);
  // The sender keeps its reservation, because it may use it without a connection.
  void handle_close(ChannelId channel_id);
  void handle_map(const ClusterMap* previous);
  void handle_tick();
  // Runs after each batch of events, and has the waiters repeat their demands once those fit.
  void notify_waiters();

  // An upper bound of the blocks of volumes that the controllers may still add.
  [[nodiscard]] uint64_t count_reserved_data_blocks() const {
    return held_.data_block_count + credit_ + orphaned_block_count_;
  }
  [[nodiscard]] const PoolSpace& get_held_space() const { return held_; }
  [[nodiscard]] uint64_t get_credit() const { return credit_; }
  // Those of PoolStore, without the space for dirty blocks that no home has reported.
  [[nodiscard]] uint64_t count_reservable_data_blocks() const;
  [[nodiscard]] uint64_t count_reservable_blocks() const;
  // Whether such blocks may fill the shard, so that only overwrites are admitted, even after
  // `freed_block_count` blocks have been freed.
  [[nodiscard]] bool is_restricted(uint64_t freed_block_count = 0) const;
  [[nodiscard]] const SurplusReplicas& get_surplus() const { return surplus_; }
  // Whether the end of a fault will raise the reservable space.
  [[nodiscard]] bool expects_space() const;
  [[nodiscard]] uint64_t get_credit_limit() const;
  [[nodiscard]] bool needs_destage() const;

 private:
  struct Reservation {
    PoolSpace held;
    uint64_t credit = 0;
    MapVersion map_version = 0;  // Of the sender. `held` covers the slices that it had then.
  };
  struct Waiter {
    ShardId shard;
    ChannelId channel_id = 0;
    PoolSpace demand;
    bool is_notified = false;
  };

  // Whether a commit has failed with ENOSPC since the last tick.
  [[nodiscard]] bool has_new_no_space_error() const;
  [[nodiscard]] uint64_t count_withheld_blocks() const;
  [[nodiscard]] uint64_t subtract_withheld_blocks(uint64_t block_count) const;
  [[nodiscard]] uint64_t get_soft_limit() const;
  // Returns the number of leading waiters whose demands fit together.
  [[nodiscard]] ptrdiff_t count_grantable_waiters() const;
  [[nodiscard]] bool has_blocked_waiter() const;
  [[nodiscard]] uint64_t count_held_and_demanded_blocks() const;
  // Queues or removes the sender's demand. Returns whether it is granted.
  bool update_demand(const RequestOrigin& origin, const PoolSpace& demand);
  void set_reservation(ShardId shard, const Reservation& reservation);
  void record_new_replicas(const ClusterMap* previous);
  void orphan_reservations(const ClusterMap* previous);
  void update_unreported_count();

  ShardContext& context_;
  std::map<ShardId, Reservation> reservations_;
  PoolSpace held_;              // The sum over `reservations_`.
  uint64_t credit_ = 0;         // Likewise.
  std::deque<Waiter> waiters_;  // In order of arrival, so a large demand does not starve.
  // What evicted controllers held, until the new homes of their slices have reported it.
  uint64_t orphaned_block_count_ = 0;
  // The additions to that count, by the last map version in which their controllers were up.
  std::map<MapVersion, uint64_t> orphaned_counts_;
  Timestamp orphan_check_time_{};
  // The base slices whose replica has begun to take writes, until all their homes have reported.
  // Each has the keys that are reported already: the pieces of a hot slice move so often that their
  // reports may never all be current at once.
  std::map<uint32_t, std::vector<KeyRange>> unreported_bases_;
  uint64_t unreported_block_count_ = 0;  // The size of the caches that have their dirty blocks.
  Timestamp withholding_end_time_{};     // Until then a home may act on an earlier restriction.
  uint64_t no_space_count_ = 0;          // At the last tick.
  SurplusReplicas surplus_{context_};
  uint64_t controller_shard_count_ = 0;  // Of the controllers that are up.
};

}  // namespace symblock::pool
