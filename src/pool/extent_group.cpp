#include "pool/extent_group.hpp"

namespace symblock::pool {

std::vector<ExtentKey> list_group_extents(const Replica& replica, const ExtentKey& group_key) {
  std::vector<ExtentKey> keys;
  const uint64_t end_anchor = group_key.first_block + kBlocksPerExtent;
  for (auto extent = replica.extents.lower_bound({make_auxiliary_block(group_key.first_block, 0)});
       extent != replica.extents.end() && get_anchor_block(extent->first.first_block) < end_anchor;
       ++extent) {
    if (extent->first.volume_id == group_key.volume_id) keys.push_back(extent->first);
  }
  keys.push_back(group_key);
  return keys;
}

}  // namespace symblock::pool
