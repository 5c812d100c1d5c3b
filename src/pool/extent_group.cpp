#include "pool/extent_group.hpp"

namespace symblock::pool {

std::vector<ExtentKey> list_group_extents(const Replica& replica, const ExtentKey& group_key) {
  std::vector<ExtentKey> keys;
  const uint64_t end_anchor = group_key.first_block + kBlocksPerExtent;
  const auto& extents = replica.get_extents();
  for (auto extent = extents.lower_bound(
           {make_auxiliary_block(group_key.first_block, 0), group_key.volume_id});
       extent != extents.end() && extent->first.volume_id == group_key.volume_id &&
       get_anchor_block(extent->first.first_block) < end_anchor;
       ++extent) {
    keys.push_back(extent->first);
  }
  keys.push_back(group_key);
  return keys;
}

}  // namespace symblock::pool
