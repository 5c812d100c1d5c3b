// The limits of the map, and the validation of its entries and of whole versions.
#pragma once

#include <cstddef>
#include <string_view>

#include "base/result.hpp"
#include "map/cluster_map.hpp"

namespace symblock {

// Together, these keep a snapshot within the database's value size.
inline constexpr uint32_t kMaxBaseSliceCount = 32768;
inline constexpr uint32_t kMaxShardCount = 256;
inline constexpr size_t kMaxVolumeCount = 25000;
inline constexpr size_t kMaxSessionCount = 16384;
inline constexpr size_t kSessionWarningCount = kMaxSessionCount * 3 / 4;
inline constexpr size_t kMaxHostSessionCount = 256;
inline constexpr size_t kMaxAttachmentCount = 16384;
inline constexpr size_t kMaxHostAttachmentCount = 4096;
inline constexpr size_t kMaxHostCount = 4096;
inline constexpr size_t kMaxGrantCount = 65536;
inline constexpr size_t kMaxRevocationCount = kMaxGrantCount;
inline constexpr size_t kMaxNameSize = 128;
inline constexpr size_t kMaxOwnerNameSize = 160;

Result<void> check_base_slice_count(size_t count);
// A name is letters, digits, '.', '_' and '-', and starts with a letter or a digit. `description`
// says in the error what is named.
Result<void> check_name(std::string_view name, std::string_view description);
// Whether `address` is an IP address in the form in which a client's is compared as text.
bool is_canonical_address(const std::string& address);
// Removes the prefix that an IPv6 socket gives the address of an IPv4 client.
std::string unmap_ipv4_address(std::string address);
Result<void> check_node(const Node& node);
Result<void> check_volume(const Volume& volume);

// Checks what readers of a map take for granted: slices cover the key space, and copies name
// existing shards. Skips the parts that `map` shares with `checked_map`, which may be null.
Result<void> check_map_structure(const ClusterMap& map, const ClusterMap* checked_map);

// Also checks the placement rules of docs/protocol.md, which every transition preserves.
Result<void> check_map(const ClusterMap& map);

}  // namespace symblock
