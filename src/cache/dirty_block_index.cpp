#include "cache/dirty_block_index.hpp"

#include "base/result.hpp"

namespace symblock {

std::vector<VolumeId> DirtyBlockIndex::list_volumes() const {
  std::vector<VolumeId> volume_ids;
  for (auto position = addresses_.begin(); position != addresses_.end();
       position = addresses_.upper_bound({position->volume_id, UINT64_MAX})) {
    volume_ids.push_back(position->volume_id);
  }
  return volume_ids;
}

std::vector<BlockAddress> DirtyBlockIndex::list_data_blocks(VolumeId volume_id) const {
  return {addresses_.lower_bound({volume_id, 0}),
          addresses_.lower_bound({volume_id, kAuxiliaryFlag})};
}

bool DirtyBlockIndex::is_only_block_of_volume(AddressSet::const_iterator position) const {
  const auto next = std::next(position);
  return (next == addresses_.end() || next->volume_id != position->volume_id) &&
         (position == addresses_.begin() || std::prev(position)->volume_id != position->volume_id);
}

void DirtyBlockIndex::add_block(const BlockAddress& address) {
  if (is_only_block_of_volume(addresses_.insert(address).first)) {
    volume_index_.emplace(address.volume_id, first_key_);
  }
}

void DirtyBlockIndex::remove_block(const BlockAddress& address) {
  const auto position = addresses_.find(address);
  SYMBLOCK_CHECK(position != addresses_.end());
  if (is_only_block_of_volume(position)) volume_index_.erase({address.volume_id, first_key_});
  addresses_.erase(position);
}

void DirtyBlockIndex::move_blocks(RoutingKey first_key, DirtyBlockIndex& target) {
  for (const BlockAddress& address : std::vector(addresses_.begin(), addresses_.end())) {
    if (get_routing_key(address.volume_id, address.block_index) < first_key) continue;
    remove_block(address);
    target.add_block(address);
  }
}

void DirtyBlockIndex::clear() {
  for (const VolumeId volume_id : list_volumes()) volume_index_.erase({volume_id, first_key_});
  addresses_.clear();
}

}  // namespace symblock
