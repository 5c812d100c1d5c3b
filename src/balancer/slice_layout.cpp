#include "balancer/slice_layout.hpp"

#include <algorithm>

#include "balancer/partner_ring.hpp"
#include "map/interim_homes.hpp"
#include "map/slice_transitions.hpp"

namespace symblock {

SliceLayout::SliceLayout(MapEditor& editor) : editor_(editor) {
  for (const Node* node : editor.get_map().list_up_nodes(NodeRole::kController)) {
    first_shard_indexes_[node->id] = shards_.size();
    for (uint32_t index = 0; index < node->shard_count; ++index) {
      shards_.push_back({.id = {node->id, index}, .node = node});
    }
  }
  link_partners();
  for (const Slice& slice : editor.get_map().get_slices()) count_slice(slice, 1);
  for (size_t index = 0; index < shards_.size(); ++index) home_ranks_.insert(get_home_rank(index));
}

void SliceLayout::link_partners() {
  std::vector<size_t> ring;
  for (const ShardId shard : build_partner_ring(editor_.get_map())) {
    if (first_shard_indexes_.contains(shard.node)) ring.push_back(get_index(shard));
  }
  const auto add_partner = [&](size_t first, size_t second) {
    if (!has_partner(first, second)) shards_[first].partners.push_back({second});
  };
  const auto link_neighbors = [&](size_t position, size_t step, size_t count) {
    const Node& node = *shards_[ring[position]].node;
    for (size_t distance = 1; distance < ring.size() && count != 0; ++distance) {
      const size_t neighbor = ring[(position + distance * step) % ring.size()];
      const Node& other = *shards_[neighbor].node;
      if (other.is_draining || other.failure_domain == node.failure_domain) continue;
      add_partner(ring[position], neighbor);
      if (!node.is_draining) add_partner(neighbor, ring[position]);
      --count;
    }
  };
  // The nearest partners are listed first.
  const size_t partner_count = choose_partner_count(editor_.get_map());
  for (size_t count = 1; count <= partner_count / 2; ++count) {
    for (const size_t step : {size_t{1}, ring.size() - 1}) {
      for (size_t index = 0; index < ring.size(); ++index) link_neighbors(index, step, count);
    }
  }
}

bool SliceLayout::has_partner(size_t index, size_t partner_index) const {
  return std::ranges::count(shards_[index].partners, partner_index, &ShardUsage::Partner::index) !=
         0;
}

size_t SliceLayout::get_index(ShardId shard) const {
  return first_shard_indexes_.at(shard.node) + shard.index;
}

const ShardUsage& SliceLayout::get_usage(ShardId shard) const { return shards_[get_index(shard)]; }

SliceLayout::HomeRank SliceLayout::get_home_rank(size_t index) const {
  return {shards_[index].node->is_draining, shards_[index].home_count, index};
}

void SliceLayout::count_slice(const Slice& slice, int increment) {
  if (!slice.home) return;
  const size_t home_index = get_index(slice.home->shard);
  ShardUsage& home = shards_[home_index];
  const bool is_ranked = home_ranks_.erase(get_home_rank(home_index)) != 0;
  home.home_count += increment;
  home.copy_count += increment;
  if (is_ranked) home_ranks_.insert(get_home_rank(home_index));

  const std::optional<CacheCopy>& future_mirror = slice.syncing ? slice.syncing : slice.mirror;
  if (!future_mirror) return;
  const size_t mirror_index = get_index(future_mirror->shard);
  ShardUsage& mirror = shards_[mirror_index];
  mirror.copy_count += increment;
  if (slice.syncing) mirror.syncing_count += increment;
  const auto partner = std::ranges::find(home.partners, mirror_index, &ShardUsage::Partner::index);
  if (partner != home.partners.end()) partner->mirror_count += increment;
}

const ShardUsage* SliceLayout::choose_home() const {
  return home_ranks_.empty() ? nullptr : &shards_[std::get<2>(*home_ranks_.begin())];
}

const ShardUsage* SliceLayout::choose_mirror(const Slice& slice) const {
  const ShardUsage* best = nullptr;
  std::pair<bool, uint32_t> best_cost;
  const auto evaluate_shard = [&](const ShardUsage& shard, uint32_t mirror_count) {
    // Re-mirroring is spread evenly, since a shard with few copies would otherwise receive all of
    // it.
    const uint32_t count = slice.may_be_dirty ? shard.syncing_count : shard.copy_count;
    // Counting the pair's slices spreads a home's mirrors, and so its load after a failure.
    const std::pair cost(shard.node->is_draining, 2 * count + mirror_count);
    if ((best == nullptr || cost < best_cost) &&
        can_add_syncing_copy(editor_.get_map(), slice, *shard.node)) {
      best = &shard;
      best_cost = cost;
    }
  };
  for (const auto& partner : get_usage(slice.home->shard).partners) {
    evaluate_shard(shards_[partner.index], partner.mirror_count);
  }
  if (best == nullptr) {
    for (const ShardUsage& shard : shards_) evaluate_shard(shard, 0);
  }
  return best;
}

template <typename Edit>
void SliceLayout::edit_counted_slice(RoutingKey first_key, Edit edit) {
  Slice& slice = editor_.edit_slice(first_key);
  count_slice(slice, -1);
  edit(slice);
  count_slice(slice, 1);
}

void SliceLayout::set_home(RoutingKey first_key, ShardId shard) {
  edit_counted_slice(first_key, [&](Slice& slice) {
    SYMBLOCK_CHECK(!slice.may_be_dirty && !slice.syncing);
    slice.home = CacheCopy{.shard = shard, .since_epoch = slice.epoch};
  });
}

void SliceLayout::set_clean_home(RoutingKey first_key, ShardId shard) {
  edit_counted_slice(first_key, reset_to_clean);
  set_home(first_key, shard);
}

void SliceLayout::set_interim_home(RoutingKey first_key, ShardId shard) {
  edit_counted_slice(first_key, [&](Slice& slice) {
    SYMBLOCK_CHECK(slice.may_be_dirty && !has_complete_home(slice));
    slice.home = CacheCopy{.shard = shard, .since_epoch = slice.epoch};
    if (slice.interim_version == 0) slice.interim_version = slice.epoch;
  });
}

void SliceLayout::set_recovering_home(RoutingKey first_key, ShardId shard) {
  edit_counted_slice(first_key, [&](Slice& slice) {
    for (CacheCopy& copy : slice.retained) copy.shared_version = 0;
    const auto copy = std::ranges::find(slice.retained, shard, &CacheCopy::shard);
    SYMBLOCK_CHECK(!slice.home && copy != slice.retained.end());
    slice.home = *copy;
    slice.retained.erase(copy);
    slice.is_recovering = true;
  });
}

void SliceLayout::add_syncing(RoutingKey first_key, ShardId shard) {
  edit_counted_slice(first_key,
                     [&](Slice&) { SYMBLOCK_CHECK(add_syncing_copy(editor_, first_key, shard)); });
}

}  // namespace symblock
