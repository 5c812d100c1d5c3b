// Lists and erases the marks of NBD clients (map/attachments.hpp), and issues the pinned names that
// need none. All that take a connection throw CommandError.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "management/cluster_connection.hpp"
#include "management/description.hpp"

namespace symblock {

struct InterruptionMark {
  AttachmentId id = 0;
  std::string host_name;  // As get_client_name returns it.
  std::string export_name;
  VolumeId volume_id = 0;
  MapVersion open_version = 0;
  bool is_connected = false;  // Its server has not seen the connection end, or is gone itself.
  bool is_erased = false;
};

using MarkList = std::vector<InterruptionMark>;

// Both order the marks by export name and host.
MarkList list_marks(const ClusterMap& map, std::span<const Attachment* const> attachments);
// Returns the marks of all ended connections to the volumes, which may be deleted.
MarkList list_volume_marks(const ClusterMap& map, std::span<const VolumeId> volume_ids);
Json describe_marks(const MarkList& marks);

// The operator has stated that the marks' clients are stopped. Sets is_erased.
void erase_marks(ClusterConnection& connection, MarkList& marks);
// Erases and returns the marks whose export name, or whose volume's name, is among `names`. Fails
// if a name is unknown, or if the names have attachments, but only connected ones.
MarkList detach_names(ClusterConnection& connection, const std::vector<std::string>& names);
// Erases and returns the marks of all deleted volumes.
MarkList detach_deleted_volumes(ClusterConnection& connection);

// Returns a pinned name that no other call returns.
std::string issue_pinned_name(ClusterConnection& connection, const std::string& volume_name);

}  // namespace symblock
