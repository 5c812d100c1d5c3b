// Changes to the hosts and their grants. Each edits nothing if it returns an error.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "map/map_editor.hpp"

namespace symblock {

enum class GrantMode : uint8_t {
  kExclusive,  // Read-write, and refused if another host can write the volume.
  kShared,     // Read-write.
  kReadOnly,
};

// Fails with ENOENT.
Result<const Host*> get_host(const ClusterMap& map, std::string_view name);
// Returns the host's ID, or 0 if `name` is empty. Fails if the host is unknown or fenced.
Result<HostId> get_unfenced_host_id(const ClusterMap& map, std::string_view name);
// Fails with EBUSY if the host has an NBD connection, or both a grant and a library's queue.
Result<void> check_host_detached(const ClusterMap& map, HostId host_id);

// The new host's key_version is the edited version.
Result<void> create_host(MapEditor& editor, const std::string& name, const NvmeIdentity& nvme = {},
                         AdministratorId issuer_id = kFirstAdministratorId);
// These three close the host's sessions. An empty `nvme` keeps the host's.
Result<void> rekey_host(MapEditor& editor, std::string_view name, const NvmeIdentity& nvme = {},
                        AdministratorId issuer_id = kFirstAdministratorId);
// Without `detaches_clients`, it fails if check_host_detached does.
Result<void> delete_host(MapEditor& editor, std::string_view name, bool detaches_clients);
Result<void> fence_host(MapEditor& editor, std::string_view name);
Result<void> unfence_host(MapEditor& editor, std::string_view name);

// Replaces the host's grants of these volumes.
Result<void> grant_volumes(MapEditor& editor, std::string_view host_name,
                           std::span<const std::string> volume_names, GrantMode mode,
                           bool allows_snapshots = false);
Result<void> revoke_volumes(MapEditor& editor, std::string_view host_name,
                            std::span<const std::string> volume_names);
void erase_grants_of_deleted_volumes(MapEditor& editor);

}  // namespace symblock
