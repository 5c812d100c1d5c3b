// The map's record of NBD connections. An NBD client names its volume only by the export name. When
// it reconnects, it repeats that name and its unanswered writes, and looks like a new client.
//
// So a connection that ends without NBD_CMD_DISC leaves its attachment as an interruption mark. A
// mark reserves the name for its volume, and its host is refused that name once it is outdated: by
// a loss of the volume's data, or of the host's write access. Only an operator erases a mark.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "map/map_editor.hpp"

namespace symblock {

// Sets Attachment::finished_version. Before cluster version 5 it is ignored.
struct WriteProgress {
  AttachmentId id = 0;
  MapVersion finished_version = 0;
};

// The connection `id` gets a retention of its session if it has none. It has resolved the writes of
// the connection `resolved_id`, whose retention ends. Before cluster version 5 it is ignored.
struct RetentionChange {
  AttachmentId id = 0;
  AttachmentId resolved_id = 0;
};

// Of one attachment. A further retention replaces the oldest.
inline constexpr size_t kMaxRetentionCount = 32;

// What has happened to one session's connections. An ID that is not the session's is ignored.
struct AttachmentUpdate {
  // Only id, volume_id, export_name, is_writable, protocol, cut_version and finished_version are
  // used. One is skipped if the host lacks that access, if the name is not the volume's or the
  // snapshot's for that host, or if it would exceed a limit. With any `retentions`, it retains the
  // session.
  std::vector<Attachment> opened;
  // Each is about to write. With a pinned name, it supersedes that name's older attachments.
  // Otherwise it becomes Volume::newest_guest.
  std::vector<AttachmentId> writing_ids;
  std::vector<AttachmentId> closed_ids;       // The client has sent NBD_CMD_DISC.
  std::vector<AttachmentId> interrupted_ids;  // The connection has ended in any other way.
  std::vector<WriteProgress> progress{};
  std::vector<RetentionChange> retention_changes{};
};

// Whether the attachment is a mark: its connection has ended, and its client may reconnect.
bool is_interrupted(const ClusterMap& map, const Attachment& attachment);
// Whether its export name is a pinned one (map/pinned_name.hpp). Such an attachment leaves no mark.
bool is_pinned(const Attachment& attachment);

// Whether the client of `attachment` may reconnect to `volume_id` as a client of `host`, or, if
// that is null, of an administrator.
bool may_return_as(const Attachment& attachment, const Host* host, VolumeId volume_id);

// Returns the map version since which the client may have had the volume open.
constexpr MapVersion get_open_version(const Attachment& attachment) {
  return attachment.first_version != 0 ? attachment.first_version : attachment.since_version;
}

std::vector<const Attachment*> list_attachments(const ClusterMap& map, VolumeId volume_id);
// Returns the attachments whose export name, or whose volume's name, is among `names`.
std::vector<const Attachment*> list_named_attachments(const ClusterMap& map,
                                                      std::span<const std::string> names);
// Returns the attachments with plain names for which check_attachment refuses clients of `host`.
std::vector<const Attachment*> list_outdated_attachments(const ClusterMap& map, const Host& host);
// Returns the attachments that must be superseded before `attachment` writes.
std::vector<const Attachment*> list_older_writers(const ClusterMap& map,
                                                  const Attachment& attachment);

// Returns the host's name. For an administrator's client, returns the name of its server or, once
// that session is closed, "administrator".
std::string get_client_name(const ClusterMap& map, const Attachment& attachment);
// Returns the instruction by which an operator ends the attachment.
std::string describe_detachment(const ClusterMap& map, const Attachment& attachment);

// Returns the oldest open version among the attachments whose client may be that of `attachment`.
// Fails with EACCES if one of them is outdated. An open attachment counts too, because its server
// may not have noticed that it has ended. The volume must exist.
Result<MapVersion> check_attachment(const ClusterMap& map, const Attachment& attachment);
// Fails with EBUSY if an attachment reserves one of `names` for a volume other than `volume_id`.
Result<void> check_names_unreserved(const ClusterMap& map, std::span<const std::string> names,
                                    VolumeId volume_id);

// Fails with ESHUTDOWN if the session is closed.
Result<void> update_attachments(MapEditor& editor, SessionId session_id,
                                const AttachmentUpdate& update);
// Call it once the sessions are closed. `session_ids` is sorted.
void interrupt_attachments(MapEditor& editor, std::span<const SessionId> session_ids);
// Marks merge into the one that ended last, so a delayed call erases no newer interruption.
void erase_attachments(MapEditor& editor, std::span<const AttachmentId> ids);
// The host's clients may return under any later grant, so their marks stay.
void disown_attachments(MapEditor& editor, HostId host_id);

}  // namespace symblock
