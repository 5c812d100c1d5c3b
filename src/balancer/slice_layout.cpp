#include "balancer/slice_layout.hpp"

#include <algorithm>
#include <array>

#include "map/slice_transitions.hpp"

namespace symblock {
namespace {

uint64_t hash_integers(uint32_t first, uint32_t second, uint32_t third) {
  const std::array<uint32_t, 3> input{first, second, third};
  return XXH3_64bits(input.data(), sizeof input);
}

ShardUsage::Partner* find_partner(ShardUsage& shard, const ShardUsage& other) {
  const auto partner = std::ranges::find(shard.partners, &other, &ShardUsage::Partner::usage);
  return partner == shard.partners.end() ? nullptr : &*partner;
}

// Returns false if the shards share a failure domain.
bool link_partners(ShardUsage& first, ShardUsage& second) {
  if (first.node->failure_domain == second.node->failure_domain) return false;
  if (find_partner(first, second) == nullptr) {
    first.partners.push_back({&second});
    second.partners.push_back({&first});
  }
  return true;
}

}  // namespace

SliceLayout::SliceLayout(MapEditor& editor, uint32_t partner_count) : editor_(editor) {
  for (const Node* node : editor.get_map().list_up_nodes(NodeRole::kController)) {
    first_shard_indexes_[node->id] = shards_.size();
    for (uint32_t index = 0; index < node->shard_count; ++index) {
      shards_.push_back({.id = {node->id, index}, .node = node});
    }
  }
  // Both rules depend on IDs only, so a change of membership leaves most partners as they were.
  if (first_shard_indexes_.size() <= partner_count + partner_count / 2) {
    link_all_controllers();
  } else {
    for (uint32_t ring = 0; ring < (partner_count + 1) / 2; ++ring) link_ring_neighbors(ring);
  }
  for (const Slice& slice : editor.get_map().get_slices()) count_slice(slice, 1);
  for (size_t index = 0; index < shards_.size(); ++index) home_ranks_.insert(get_home_rank(index));
}

// Gives each shard one partner on every other controller. The offset differs between pairs of
// controllers, which connects shards of different indexes.
void SliceLayout::link_all_controllers() {
  for (auto first = shards_.begin(); first != shards_.end(); ++first) {
    for (auto second = first + 1; second != shards_.end(); ++second) {
      const uint32_t modulus = std::min(first->node->shard_count, second->node->shard_count);
      const uint64_t offset = hash_integers(first->id.node, second->id.node, 0) % modulus;
      if ((first->id.index + offset) % modulus == second->id.index % modulus) {
        link_partners(*first, *second);
      }
    }
  }
}

// Links each shard to the next one of another failure domain on a hash ring.
void SliceLayout::link_ring_neighbors(uint32_t ring_index) {
  std::vector<std::pair<uint64_t, size_t>> ring;
  for (size_t index = 0; index < shards_.size(); ++index) {
    const ShardId id = shards_[index].id;
    ring.emplace_back(hash_integers(id.node, id.index, ring_index), index);
  }
  std::ranges::sort(ring);
  for (size_t position = 0; position < ring.size(); ++position) {
    for (size_t distance = 1; distance < ring.size(); ++distance) {
      const size_t neighbor = ring[(position + distance) % ring.size()].second;
      if (link_partners(shards_[ring[position].second], shards_[neighbor])) break;
    }
  }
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
  ShardUsage& mirror = shards_[get_index(future_mirror->shard)];
  mirror.copy_count += increment;
  if (slice.syncing) mirror.syncing_count += increment;
  if (ShardUsage::Partner* partner = find_partner(home, mirror)) partner->mirror_count += increment;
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
    evaluate_shard(*partner.usage, partner.mirror_count);
  }
  if (best == nullptr || best->node->is_draining) {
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
