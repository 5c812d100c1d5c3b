// The map's record of NBD connections. An NBD client names its volume only by the export name, and
// repeats that name when it reconnects, so an attachment reserves the name for its volume.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "map/map_editor.hpp"

namespace symblock {

// Erases one predecessor of attachment `id` that has `process_id`.
struct Reconnection {
  AttachmentId id = 0;
  uint32_t process_id = 0;
};

// What has happened to one session's connections. An ID that is not the session's is ignored.
struct AttachmentUpdate {
  // Only id, volume_id, export_name, is_writable and process_id are used. One is skipped if the
  // host lacks that access, if the name is not the volume's for that host, or if it would exceed a
  // limit.
  std::vector<Attachment> opened;
  std::vector<Reconnection> reconnections;
  std::vector<AttachmentId> closed_ids;       // By the client.
  std::vector<AttachmentId> interrupted_ids;  // By the server or by the network.
};

// Whether the connection has ended without its client closing it. That client may reconnect.
bool is_interrupted(const ClusterMap& map, const Attachment& attachment);
std::vector<const Attachment*> list_attachments(const ClusterMap& map, VolumeId volume_id);
// Returns the host's name. For an administrator's client, returns the name of its server or, once
// that session is closed, "administrator".
std::string get_client_name(const ClusterMap& map, const Attachment& attachment);
// Returns the interrupted attachments of which `attachment` may be the reconnection.
std::vector<const Attachment*> list_predecessors(const ClusterMap& map,
                                                 const Attachment& attachment);

// Returns the oldest since_version among the interrupted attachments of the same host, export,
// volume and process_id as `connection`, or the map's version. Over TCP every process_id is 0.
MapVersion find_client_open_version(const ClusterMap& map, const Attachment& connection);

// Call it before a loss of `volume` is accepted. A TCP client that was not connected after the loss
// is indistinguishable from one whose host has restarted, so it counts as opened in this version.
void renew_tcp_attachments(MapEditor& editor, const Volume& volume);

// Fails with EBUSY if an attachment reserves one of `names` for a volume other than `volume_id`.
Result<void> check_names_unreserved(const ClusterMap& map, std::span<const std::string> names,
                                    VolumeId volume_id);

// Fails with ESHUTDOWN if the session is closed.
Result<void> update_attachments(MapEditor& editor, SessionId session_id,
                                const AttachmentUpdate& update);
// Erases the interrupted attachments whose export name, or whose volume's name, is among `names`.
// Fails with ENOENT if a name is neither a volume's nor an attachment's.
Result<void> detach_interrupted_clients(MapEditor& editor, std::span<const std::string> names);
void erase_attachments(MapEditor& editor, const std::function<bool(const Attachment&)>& predicate);

}  // namespace symblock
