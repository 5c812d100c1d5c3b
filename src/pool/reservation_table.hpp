// The free space that a pool shard has promised to each controller shard (docs/pool.md).
#pragma once

#include <deque>
#include <map>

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
  // Runs after each batch of events, and has the first waiter repeat its demand once that fits.
  void notify_first_waiter();

  // An upper bound of the blocks of volumes that the controllers may still add.
  [[nodiscard]] uint64_t count_reserved_data_blocks() const {
    return held_.data_block_count + credit_ + orphaned_block_count_;
  }
  [[nodiscard]] uint64_t get_credit_limit() const;
  [[nodiscard]] bool needs_destage() const;

 private:
  struct Reservation {
    PoolSpace held;
    uint64_t credit = 0;
  };
  struct Waiter {
    ShardId shard;
    ChannelId channel_id = 0;
    PoolSpace demand;
    bool is_notified = false;
  };

  [[nodiscard]] uint64_t get_soft_limit() const;
  [[nodiscard]] bool can_grant(const PoolSpace& demand) const;
  // Queues or removes the sender's demand. Returns whether it is granted.
  bool update_demand(const RequestOrigin& origin, const PoolSpace& demand);
  void set_reservation(ShardId shard, const Reservation& reservation);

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
  uint64_t controller_shard_count_ = 0;  // Of the controllers that are up.
};

}  // namespace symblock::pool
