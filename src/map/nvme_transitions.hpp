// The map's part of the NVMe subsystem: host identities, namespace IDs and controller IDs.
#pragma once

#include "map/map_editor.hpp"

namespace symblock {

// A controller leases this many NVMe controller IDs until its removal, because Linux rejects an ID
// that one of its reconnecting paths still has.
inline constexpr uint16_t kNvmeLeaseSize = 1024;
inline constexpr uint16_t kNvmeLeaseCount = 63;  // The IDs from 0xfff0 on are reserved.
inline constexpr size_t kMaxNvmeAddressCount = 8;
inline constexpr size_t kMaxNqnSize = 223;
inline constexpr size_t kMaxNamespaceCount = 4096;  // Per host.

inline std::string get_subsystem_nqn(uint64_t cluster_id) {
  // A UUID of version 8, whose contents are up to the vendor.
  return fmt::format("nqn.2014-08.org.nvmexpress:uuid:{:08x}-{:04x}-8000-8000-{:012x}",
                     cluster_id >> 32, (cluster_id >> 16) & 0xffff, cluster_id & 0xffff);
}

// Checks the identity and the grant count of `host`, which is about to be stored.
Result<void> check_nvme_host(const ClusterMap& map, const Host& host);

// Returns the Node::nvme_first_controller_id of `node`, which is about to be admitted.
uint16_t choose_nvme_lease(const ClusterMap& map, const Node& node);

// Gives each new grant of an NVMe host a namespace ID, and replaces the IDs that are outdated.
//
// A host queues writes while it has no path, and addresses them only by that ID. So the ID is
// replaced once another writer may have followed: after a fence, a new key or a time without write
// access. It is also replaced once the volume's data has been rolled back.
void assign_namespace_ids(MapEditor& editor);

// Records that a flush's error for `damage_version` has reached the host. It does nothing if the
// host no longer has that namespace.
void record_damage_report(MapEditor& editor, std::string_view host_name, uint64_t namespace_id,
                          uint64_t damage_version);

}  // namespace symblock
