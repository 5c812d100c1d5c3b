// The map's record of NBD connections. An NBD client names its volume only by the export name, and
// repeats that name when it reconnects, so an attachment reserves the name for its volume.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "map/map_editor.hpp"

namespace symblock {

// Attachment `id` has opened, and the writes of its predecessor are final. That one is erased if
// its process has exited or returned. If its process is unknown, it is kept as dropped.
struct Reconnection {
  AttachmentId id = 0;
  AttachmentId predecessor_id = 0;
  bool has_process_exited = false;
};

// What has happened to one session's connections. An ID that is not the session's is ignored.
struct AttachmentUpdate {
  // Only id, volume_id, export_name, is_writable and the process are used. One is skipped if the
  // host lacks that access, if the name is not the volume's for that host, or if it would exceed a
  // limit.
  std::vector<Attachment> opened;
  std::vector<Reconnection> reconnections;
  std::vector<AttachmentId> closed_ids;       // The client has sent NBD_CMD_DISC, or has exited.
  std::vector<AttachmentId> interrupted_ids;  // The connection has ended in any other way.
  std::vector<AttachmentId>
      orphaned_ids;  // The connection has outlived the process that opened it.
};

// Whether the connection has ended, and its client may reconnect.
bool is_interrupted(const ClusterMap& map, const Attachment& attachment);
std::vector<const Attachment*> list_attachments(const ClusterMap& map, VolumeId volume_id);
// Returns the attachments whose export name, or whose volume's name, is among `names`.
std::vector<const Attachment*> list_named_attachments(const ClusterMap& map,
                                                      std::span<const std::string> names);
// Returns the host's name. For an administrator's client, returns the name of its server or, once
// that session is closed, "administrator".
std::string get_client_name(const ClusterMap& map, const Attachment& attachment);
// Returns the interrupted attachments of which `attachment` may be the reconnection.
std::vector<const Attachment*> list_predecessors(const ClusterMap& map,
                                                 const Attachment& attachment);

constexpr bool is_process_known(const Attachment& attachment) {
  return attachment.process_id != 0 && attachment.process_namespace != 0;
}

enum class ClientMatch : uint8_t { kDifferent, kPossible, kCertain };
ClientMatch compare_clients(const Attachment& left, const Attachment& right);

// Returns the map version in which the client is known to have first attached.
constexpr MapVersion get_open_version(const Attachment& attachment) {
  return attachment.first_version != 0 ? attachment.first_version : attachment.since_version;
}

// Returns the attachment with the oldest open version among `attachment` and those of the same
// export and volume whose client may be the same.
const Attachment& find_first_attachment(const ClusterMap& map, const Attachment& attachment);
// Returns the instruction by which an operator ends the attachment.
std::string describe_detachment(const ClusterMap& map, const Attachment& attachment);

// Fails with EBUSY if an attachment reserves one of `names` for a volume other than `volume_id`.
Result<void> check_names_unreserved(const ClusterMap& map, std::span<const std::string> names,
                                    VolumeId volume_id);

// Fails with ESHUTDOWN if the session is closed.
Result<void> update_attachments(MapEditor& editor, SessionId session_id,
                                const AttachmentUpdate& update);
// Erases the interrupted ones of list_named_attachments.
// Fails with ENOENT if a name is neither a volume's nor an attachment's, and with EBUSY if the
// names have attachments, but no interrupted one.
Result<void> detach_interrupted_clients(MapEditor& editor, std::span<const std::string> names);
// The host's clients may return as those of any host, so their attachments stay until a detach.
void disown_attachments(MapEditor& editor, HostId host_id);

}  // namespace symblock
