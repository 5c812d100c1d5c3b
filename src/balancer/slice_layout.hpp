// How the slices of a map under edit are spread over the shards of the controllers that are up.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <tuple>
#include <vector>

#include "map/map_editor.hpp"

namespace symblock {

struct ShardUsage {
  struct Partner {
    size_t index = 0;           // In SliceLayout::get_shards.
    uint32_t mirror_count = 0;  // Of the slices whose home is the shard that lists this partner.
  };

  ShardId id;
  const Node* node = nullptr;
  uint32_t home_count = 0;
  uint32_t copy_count = 0;  // Homes and mirrors, once the syncing copies have replaced mirrors.
  uint32_t syncing_count = 0;
  // The nearest shards in each direction of the ring that are in other failure domains and are not
  // draining. Between shards that are not draining, the relation is symmetric.
  std::vector<Partner> partners;
};

// Edits slices and keeps the counts current. The map's nodes must not change while it exists.
class SliceLayout {
 public:
  explicit SliceLayout(MapEditor& editor);
  SliceLayout(const SliceLayout&) = delete;
  SliceLayout& operator=(const SliceLayout&) = delete;

  [[nodiscard]] MapEditor& get_editor() const { return editor_; }
  [[nodiscard]] const std::vector<ShardUsage>& get_shards() const { return shards_; }
  // For both, the shard's node must be up.
  [[nodiscard]] size_t get_index(ShardId shard) const;
  [[nodiscard]] const ShardUsage& get_usage(ShardId shard) const;
  [[nodiscard]] bool has_partner(size_t index, size_t partner_index) const;

  // Returns the shard with the fewest homes, a draining one only if all are, or null if none is up.
  [[nodiscard]] const ShardUsage* choose_home() const;
  // Returns the best shard for a syncing copy of `slice`, which has no mirror, or null. It is a
  // partner of the home unless no partner qualifies.
  [[nodiscard]] const ShardUsage* choose_mirror(const Slice& slice) const;

  // The slice must be clean, and have neither a mirror nor a syncing copy.
  void set_home(RoutingKey first_key, ShardId shard);
  // Makes the retained copy on `shard` the home of a slice that has none.
  void set_recovering_home(RoutingKey first_key, ShardId shard);
  // These two are for a slice that awaits an absent copy. The first drops that copy.
  void set_clean_home(RoutingKey first_key, ShardId shard);
  void set_interim_home(RoutingKey first_key, ShardId shard);
  void add_syncing(RoutingKey first_key, ShardId shard);

 private:
  // Orders candidates for a home: is_draining, home_count, index.
  using HomeRank = std::tuple<bool, uint32_t, size_t>;

  [[nodiscard]] HomeRank get_home_rank(size_t index) const;
  void link_partners();
  void count_slice(const Slice& slice, int increment);
  template <typename Edit>
  void edit_counted_slice(RoutingKey first_key, Edit edit);

  MapEditor& editor_;
  std::vector<ShardUsage> shards_;
  std::map<NodeId, size_t> first_shard_indexes_;
  std::set<HomeRank> home_ranks_;
};

}  // namespace symblock
