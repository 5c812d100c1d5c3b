// The pool space that a controller shard has reserved. Each write gets its share before it is
// logged, so acknowledged data fits in the pool (docs/pool.md).
#pragma once

#include <boost/container/small_vector.hpp>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/intrusive_list.hpp"
#include "controller/durability/flush_window.hpp"
#include "controller/durability/pool_rate.hpp"
#include "map/cluster_map.hpp"
#include "wire/pool_messages.hpp"

namespace symblock {

class SpaceLedger;
struct ShardContext;
struct SpaceAccount;

using AccountList = boost::container::small_vector<SpaceAccount*, 3>;

// What one write needs of one pool shard.
struct SpaceClaim {
  SpaceAccount* account = nullptr;
  PoolSpace space;

  friend bool operator==(const SpaceClaim&, const SpaceClaim&) = default;
};

// Ordered by shard. All controllers acquire claims in that order, so they cannot deadlock.
using SpaceClaims = boost::container::small_vector<SpaceClaim, 3>;

// Acquires the claims of one write, and holds them until it is destroyed.
class SpaceReservation {
 public:
  SpaceReservation(SpaceLedger& ledger, SpaceClaims claims);
  SpaceReservation(const SpaceReservation&) = delete;
  SpaceReservation& operator=(const SpaceReservation&) = delete;
  ~SpaceReservation();

  [[nodiscard]] const SpaceClaims& get_claims() const { return claims_; }
  [[nodiscard]] bool is_acquired() const { return acquired_count_ == claims_.size(); }
  // `wake` runs once: when all claims are acquired, or when they may be outdated. It must not
  // destroy a reservation.
  void wait_for_claims(std::function<void()> wake) { wake_ = std::move(wake); }
  // For a write that an earlier home has admitted.
  void force_claims();
  // Makes the destructor return the claims to the credit, up to the credit limit. For claims that
  // were not forced, and whose blocks take credit again when they are logged.
  void enable_credit_return() { returns_credit_ = true; }

 private:
  friend class SpaceLedger;
  friend struct SpaceAccount;

  [[nodiscard]] const SpaceClaim& get_next_claim() const { return claims_[acquired_count_]; }
  void take_next_claim();
  // Takes claims from the credit, and queues for the first that exceeds it.
  void acquire_claims();
  void wake_owner();

  SpaceLedger& ledger_;
  SpaceClaims claims_;
  size_t acquired_count_ = 0;
  std::function<void()> wake_;
  ListHook hook_;             // In the waiters of the next claim's account.
  bool is_demanded_ = false;  // The next claim is part of the request in flight.
  bool returns_credit_ = false;
};

// This shard's reservation in one pool shard.
struct SpaceAccount {
  [[nodiscard]] bool is_full() const { return (report.flags & kPoolIsFull) != 0; }
  // Whether a write of `space` fits only if it allocates no block.
  [[nodiscard]] bool requires_overwrite(const PoolSpace& space) const {
    return is_full() || (report.flags & kPoolIsRestricted) != 0 || !may_grant(space);
  }
  [[nodiscard]] bool may_grant(const PoolSpace& space) const {
    return report.max_block_count == 0 || (space.data_block_count <= report.max_data_block_count &&
                                           space.get_block_count() <= report.max_block_count);
  }
  [[nodiscard]] bool has_credit(const PoolSpace& space) const {
    return credit >= static_cast<int64_t>(space.get_block_count());
  }
  [[nodiscard]] bool expects_space() const { return (report.flags & kPoolExpectsSpace) != 0; }
  [[nodiscard]] bool can_purge() const { return (report.flags & kPoolCanPurge) != 0; }
  [[nodiscard]] bool needs_destage() const { return (report.flags & kPoolNeedsDestage) != 0; }
  [[nodiscard]] bool needs_floors() const { return (report.flags & kPoolNeedsFloors) != 0; }
  [[nodiscard]] int64_t get_headroom() const { return rate.get_headroom(held.data_block_count); }
  [[nodiscard]] int64_t get_backlog() const { return rate.get_backlog(held.data_block_count); }

  ShardId shard;
  PoolReply report;    // The last one that described the space.
  PoolSpace held;      // By the homes' dirty and logged blocks, and by reservations.
  int64_t credit = 0;  // Negative while blocks are held that the pool shard does not know of.
  IntrusiveList<SpaceReservation, &SpaceReservation::hook_> waiters;
  uint64_t home_block_count = 0;  // The part of `held` that is dirty or logged.
  PoolRate rate;
  FlushWindow flush_window;
  std::optional<PoolSpace> reported_held;  // Empty if the pool shard may have forgotten it.
  uint64_t inherited_block_count = 0;
  MapVersion checked_map_version = 0;  // At which the waiters were woken, because its node is down.
  bool is_request_in_flight = false;
  bool has_queued_demand = false;  // In the pool shard, until it is granted or withdrawn.
  bool is_backing_off = false;     // Until the next tick, announcement or change of `held`.
  bool needs_purge = false;        // Until the next request, which a tick sends at the latest.
  bool is_scheduled = false;
};

class SpaceLedger {
 public:
  explicit SpaceLedger(ShardContext& context) : context_(context) {}

  // Returns those of the replicas that take writes, or will be the first to, ordered by shard.
  AccountList list_accounts(const BaseSlice& base);
  // The reference stays valid for the life of the ledger.
  SpaceAccount& get_account(ShardId shard);
  void for_each_account(auto&& visit) {
    for (auto& [shard, account] : accounts_) visit(account);
  }
  // Makes finish_batch examine `account`, after a change of its fields.
  void schedule_account(SpaceAccount& account) {
    if (!std::exchange(account.is_scheduled, true)) scheduled_accounts_.push_back(&account);
  }
  // Whether any pool shard asks for destage.
  [[nodiscard]] bool needs_destage() const { return destaging_account_count_ != 0; }
  [[nodiscard]] bool has_waiters() const;

  void handle_report(ShardId shard, const PoolReply& reply);
  void handle_disconnect(ShardId shard);
  void handle_tick();
  void finish_batch();

 private:
  void set_flags(SpaceAccount& account, uint32_t flags);
  static void serve_waiters(SpaceAccount& account);
  [[nodiscard]] static bool needs_request(const SpaceAccount& account);
  [[nodiscard]] static PoolSpace collect_demand(SpaceAccount& account);
  void send_request(SpaceAccount& account);
  void handle_reply(SpaceAccount& account, const PoolReserveRequest& request, int64_t overdraft,
                    PoolStatus status, ByteSpan body);

  ShardContext& context_;
  std::map<ShardId, SpaceAccount> accounts_;
  std::vector<SpaceAccount*> scheduled_accounts_;
  size_t destaging_account_count_ = 0;
};

}  // namespace symblock
