// An extent group is a data extent and the auxiliary extents of its blocks. Together with their
// completion records they hold all that an interrupted write leaves in one slice, so replicas copy
// a group from one instant and in one commit.
#pragma once

#include <vector>

#include "pool/pool_index.hpp"

namespace symblock::pool {

// Returns the key of the group's data extent.
constexpr ExtentKey get_group_key(const BlockAddress& address) {
  return get_extent_key({address.volume_id, get_anchor_block(address.block_index)});
}

// Returns the auxiliary extents that `replica` has of the group, and then `group_key`.
std::vector<ExtentKey> list_group_extents(const Replica& replica, const ExtentKey& group_key);

}  // namespace symblock::pool
