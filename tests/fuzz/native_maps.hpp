// The cluster in which the native protocol is fuzzed.
#pragma once

#include "fuzz/native_input.hpp"
#include "wire/messenger.hpp"

namespace symblock::fuzz {

inline constexpr uint64_t kClusterId = 7;
inline constexpr VolumeId kVolumeId = 1;
inline constexpr uint64_t kVolumeSize = uint64_t{64} * kExtentSize;
inline constexpr SessionId kSessionId = SessionId{2} << 32;

// The base slices, by the role that PeerId::kController has in them at first.
enum class BaseRole : uint8_t { kMirroredHome, kMirror, kSyncing, kUnmirroredHome };

// Returns a snapshot, and then the deltas of some later versions.
const std::vector<ByteVector>& get_map_updates();
MapPointer get_initial_map();
// Returns the first block of an extent of the volume in that base slice.
uint64_t find_block(BaseRole role);
Node make_node(PeerId id);
Identity make_identity(PeerId id, uint32_t shard_index);

}  // namespace symblock::fuzz
