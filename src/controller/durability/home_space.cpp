#include "controller/durability/home_space.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"

namespace symblock {

HomeSpace::HomeSpace(HomeContext& home)
    : home_(home), block_count_(home.cache.count_unstored_blocks()) {
  handle_map();
  for (SpaceAccount* account : accounts_) account->inherited_block_count += block_count_;
}

void HomeSpace::handle_map() {
  const BaseSlice& base = home_.get_base_slice();
  if (std::exchange(pool_epoch_, base.pool_epoch) == base.pool_epoch) return;
  set_accounts(home_.shard.space_ledger.list_accounts(base));
}

// The blocks are acknowledged already, so they take no credit, and are reported at once. A new
// replica awaits that report even if there are none.
void HomeSpace::set_accounts(AccountList accounts) {
  SpaceLedger& ledger = home_.shard.space_ledger;
  for (SpaceAccount* account : std::exchange(accounts_, std::move(accounts))) {
    account->held.data_block_count -= block_count_;
    account->home_block_count -= block_count_;
    account->rate.add_excess_blocks(-static_cast<int64_t>(block_count_));
    ledger.schedule_account(*account);
  }
  for (SpaceAccount* account : accounts_) {
    account->held.data_block_count += block_count_;
    account->home_block_count += block_count_;
    account->rate.add_excess_blocks(static_cast<int64_t>(block_count_));
    account->reported_held.reset();
    ledger.schedule_account(*account);
  }
}

void HomeSpace::update_accounts() {
  const size_t previous_count = std::exchange(block_count_, home_.cache.count_unstored_blocks());
  if (block_count_ == previous_count) return;
  for (SpaceAccount* account : accounts_) {
    account->held.data_block_count += block_count_ - previous_count;
    account->home_block_count += block_count_ - previous_count;
    home_.shard.space_ledger.schedule_account(*account);
  }
}

bool HomeSpace::requires_overwrite(uint32_t block_count) const {
  return std::ranges::any_of(accounts_, [&](const SpaceAccount* account) {
    return account->requires_overwrite({block_count});
  });
}

bool HomeSpace::needs_destage() const {
  return std::ranges::any_of(accounts_, &SpaceAccount::needs_destage);
}

bool HomeSpace::has_backlog() const {
  return std::ranges::any_of(
             accounts_, [](const SpaceAccount* account) { return account->get_backlog() > 0; }) &&
         is_rule_enabled("limit_dirty_blocks_by_rate");
}

bool HomeSpace::has_credit(uint32_t block_count) const {
  return std::ranges::all_of(accounts_, [&](const SpaceAccount* account) {
    return account->waiters.empty() && account->has_credit({block_count});
  });
}

bool HomeSpace::is_overdrawn() const {
  return std::ranges::any_of(accounts_,
                             [](const SpaceAccount* account) { return account->credit < 0; });
}

void HomeSpace::add_credit(int64_t block_count) {
  for (SpaceAccount* account : accounts_) account->credit += block_count;
}

}  // namespace symblock
