#include "cache/dirty_block_index.hpp"

#include <bit>

#include "base/result.hpp"

namespace symblock {
namespace {

constexpr uint64_t kGroupSize = 64;

BlockAddress get_group_address(const BlockAddress& address) {
  return {address.volume_id, address.block_index - address.block_index % kGroupSize};
}

uint64_t get_block_mask(const BlockAddress& address) {
  return uint64_t{1} << address.block_index % kGroupSize;
}

std::vector<BlockAddress> list_blocks(auto group, auto end_group) {
  std::vector<BlockAddress> addresses;
  for (; group != end_group; ++group) {
    for (uint64_t mask = group->second; mask != 0; mask &= mask - 1) {
      addresses.push_back(
          {group->first.volume_id, group->first.block_index + std::countr_zero(mask)});
    }
  }
  return addresses;
}

}  // namespace

bool DirtyBlockIndex::has_block(const BlockAddress& address) const {
  const auto group = groups_.find(get_group_address(address));
  return group != groups_.end() && (group->second & get_block_mask(address)) != 0;
}

std::vector<VolumeId> DirtyBlockIndex::list_volumes() const {
  std::vector<VolumeId> volume_ids;
  for (auto group = groups_.begin(); group != groups_.end();
       group = groups_.upper_bound({group->first.volume_id, UINT64_MAX})) {
    volume_ids.push_back(group->first.volume_id);
  }
  return volume_ids;
}

std::vector<BlockAddress> DirtyBlockIndex::list_data_blocks(VolumeId volume_id) const {
  return list_blocks(groups_.lower_bound({volume_id, 0}),
                     groups_.lower_bound({volume_id, kAuxiliaryFlag}));
}

std::optional<uint64_t> DirtyBlockIndex::find_extent(VolumeId volume_id,
                                                     uint64_t first_extent) const {
  const auto group = groups_.lower_bound({volume_id, first_extent * kBlocksPerExtent});
  if (group == groups_.end() || group->first.volume_id != volume_id) return std::nullopt;
  return group->first.block_index / kBlocksPerExtent;
}

bool DirtyBlockIndex::is_only_group_of_volume(GroupMap::const_iterator group) const {
  const VolumeId volume_id = group->first.volume_id;
  const auto next = std::next(group);
  return (next == groups_.end() || next->first.volume_id != volume_id) &&
         (group == groups_.begin() || std::prev(group)->first.volume_id != volume_id);
}

bool DirtyBlockIndex::add_block(const BlockAddress& address) {
  const auto [group, is_new] = groups_.try_emplace(get_group_address(address));
  ++block_count_;
  if (!is_auxiliary_block(address.block_index)) ++data_block_count_;
  if ((group->second & get_block_mask(address)) != 0) {
    extra_versions_.insert(address);
    return false;
  }
  group->second |= get_block_mask(address);
  if (is_new && is_only_group_of_volume(group))
    volume_index_.emplace(address.volume_id, first_key_);
  return true;
}

void DirtyBlockIndex::remove_block(const BlockAddress& address) {
  const auto group = groups_.find(get_group_address(address));
  SYMBLOCK_CHECK(group != groups_.end() && (group->second & get_block_mask(address)) != 0);
  --block_count_;
  if (!is_auxiliary_block(address.block_index)) --data_block_count_;
  if (!extra_versions_.empty() && extra_versions_.extract(address)) return;
  group->second &= ~get_block_mask(address);
  if (group->second != 0) return;
  if (is_only_group_of_volume(group)) volume_index_.erase({address.volume_id, first_key_});
  groups_.erase(group);
}

void DirtyBlockIndex::move_blocks(RoutingKey first_key, DirtyBlockIndex& target) {
  for (const BlockAddress& address : list_blocks(groups_.begin(), groups_.end())) {
    if (get_routing_key(address.volume_id, address.block_index) < first_key) continue;
    for (size_t count = extra_versions_.count(address) + 1; count > 0; --count) {
      remove_block(address);
      target.add_block(address);
    }
  }
}

DirtyBlockIndex::GroupMap DirtyBlockIndex::clear() {
  for (const VolumeId volume_id : list_volumes()) volume_index_.erase({volume_id, first_key_});
  extra_versions_.clear();
  block_count_ = data_block_count_ = 0;
  return std::exchange(groups_, {});
}

}  // namespace symblock
