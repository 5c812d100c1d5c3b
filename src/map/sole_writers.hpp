// A volume's sole writer is the only session whose writes are acknowledged from the caches, so its
// flushes need only the homes that it has written to (docs/protocol.md, "Sole writers").
#pragma once

#include <algorithm>
#include <map>

#include "map/map_editor.hpp"

namespace symblock {

// For each volume, the session that should become its sole writer, or 0 if it should have none.
using SoleWriterRequests = std::map<VolumeId, SessionId>;

// Adds `requests` to `merged_requests`. Requests for one volume that differ cancel each other.
void merge_sole_writer_requests(SoleWriterRequests& merged_requests,
                                const SoleWriterRequests& requests);

constexpr bool is_sole_writer(const Volume& volume, SessionId session_id) {
  return volume.sole_writer_id == session_id && !volume.is_sole_writer_revoked;
}

// A partial flush must follow a completed flush that was sent with at least this map version.
constexpr MapVersion get_min_base_version(const Volume& volume) {
  return std::max(volume.sole_writer_version, volume.policy_version);
}

// Grants each request for a volume without a sole writer, and otherwise revokes any other one.
void change_sole_writers(MapEditor& editor, const SoleWriterRequests& requests);
// Requires that, for every key, an active home has adopted `adopted_version`.
void remove_revoked_sole_writers(MapEditor& editor, MapVersion adopted_version);

}  // namespace symblock
