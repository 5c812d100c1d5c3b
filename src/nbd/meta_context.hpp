// The metadata contexts: base:allocation and, for a snapshot, qemu:dirty-bitmap:BASE for each
// earlier snapshot of its volume.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "map/snapshot_names.hpp"

namespace symblock::nbd {

// Each selected context adds a query and a chunk to every block status command.
inline constexpr size_t kMaxSelectedContextCount = 8;

struct MetaContext {
  std::string name;
  uint32_t id = 0;                  // 0 in a listing.
  MapVersion base_cut_version = 0;  // 0 for base:allocation.
};

// `target` is the export. Its pointers may be null, and then it has no dirty bitmaps.
std::vector<MetaContext> list_meta_contexts(const ClusterMap* map, const VolumeSnapshot& target,
                                            std::span<const std::string_view> queries);
// Returns at most kMaxSelectedContextCount.
std::vector<MetaContext> select_meta_contexts(const ClusterMap* map, const VolumeSnapshot& target,
                                              std::span<const std::string_view> queries);

}  // namespace symblock::nbd
