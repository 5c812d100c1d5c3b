// Keeps the dirty and logged blocks of one home in the accounts of its pool replicas.
#pragma once

#include "controller/durability/space_ledger.hpp"

namespace symblock {

class HomeContext;

class HomeSpace {
 public:
  // Takes over the blocks that the cache has.
  explicit HomeSpace(HomeContext& home);
  void close() { set_accounts({}); }
  // Follows a change of the replicas.
  void handle_map();
  // Follows a change of CachedSlice::count_unstored_blocks.
  void update_accounts();

  [[nodiscard]] const AccountList& get_accounts() const { return accounts_; }
  // Whether a replica has space for `block_count` blocks only if they are allocated already.
  [[nodiscard]] bool requires_overwrite(uint32_t block_count) const;
  [[nodiscard]] bool needs_destage() const;
  // Whether a replica lacks so many blocks for its rate that they need an early destage.
  [[nodiscard]] bool has_backlog() const;
  // Whether every replica's credit covers `block_count` blocks, and no other write waits for it.
  [[nodiscard]] bool has_credit(uint32_t block_count) const;
  // Whether a replica has yet to learn of blocks that this shard holds.
  [[nodiscard]] bool is_overdrawn() const;
  void add_credit(int64_t block_count);

 private:
  void set_accounts(AccountList accounts);

  HomeContext& home_;
  AccountList accounts_;
  MapVersion pool_epoch_ = 0;  // Of `accounts_`.
  size_t block_count_;         // In each account.
};

}  // namespace symblock
