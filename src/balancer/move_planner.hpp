// Chooses swaps and moves. Pure functions: each updates the table, and appends to `decisions`.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "balancer/load_table.hpp"

namespace symblock {

// None adds a move to a shard that has `max_moves_per_shard`, except for chains of swaps.

// Moves the copies of draining controllers to the least loaded shards that may take them.
void plan_drain_moves(LoadTable& table, uint32_t max_moves_per_shard,
                      std::vector<Decision>& decisions);

// Gives slices whose home and mirror are not partners one new copy, so that they are.
void plan_partner_moves(LoadTable& table, uint32_t max_moves_per_shard,
                        std::vector<Decision>& decisions);

// Brings the shards that are outside the tolerance to within a third of it. That may take several
// plans, so it also continues with the shards that `previous_decisions` were made for, and those
// with moves in progress. After a failure it continues with all shards, whose copies have waited
// for the repair. Every move lowers the table's imbalance by more than noise could, so repeated
// calls reach a fixed point.
void plan_load_moves(LoadTable& table, const LoadModel& model, uint32_t max_moves_per_shard,
                     std::span<const Decision> previous_decisions,
                     std::vector<Decision>& decisions);

}  // namespace symblock
