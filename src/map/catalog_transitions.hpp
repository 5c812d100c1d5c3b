// Changes to the volumes and the sessions. Each edits nothing if it returns an error.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "map/map_editor.hpp"

namespace symblock {

Result<std::vector<Volume>> get_volumes(const ClusterMap& map, std::span<const std::string> names);

// Returns the first of the consecutive IDs of the new volumes.
Result<VolumeId> create_volumes(MapEditor& editor, std::span<const std::string> names,
                                uint64_t size, WritePolicy policy);
Result<void> resize_volume(MapEditor& editor, std::string_view name, uint64_t size);
Result<void> rename_volume(MapEditor& editor, std::string_view name, const std::string& new_name);
// Deletes and purges them. map/deleted_volumes.hpp has the two steps.
Result<void> delete_volumes(MapEditor& editor, std::span<const std::string> names);

// Returns the first of the consecutive IDs of the new sessions. Without a `host_name` they reach
// every volume.
Result<SessionId> open_sessions(MapEditor& editor, const std::string& owner_name, NodeId owner_node,
                                uint32_t count, std::string_view host_name = {});
void close_sessions(MapEditor& editor, const std::function<bool(const Session&)>& predicate);

}  // namespace symblock
