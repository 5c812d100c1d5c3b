#include "management/interruption_marks.hpp"

#include <algorithm>
#include <set>
#include <tuple>

#include "management/command_error.hpp"
#include "map/map_check.hpp"
#include "map/pinned_name.hpp"

namespace symblock {

MarkList list_marks(const ClusterMap& map, std::span<const Attachment* const> attachments) {
  MarkList marks;
  for (const Attachment* attachment : attachments) {
    marks.push_back({.id = attachment->id,
                     .host_name = get_client_name(map, *attachment),
                     .export_name = attachment->export_name,
                     .volume_id = attachment->volume_id,
                     .open_version = get_open_version(*attachment),
                     .is_connected = !is_interrupted(map, *attachment)});
  }
  std::ranges::sort(marks, {}, [](const InterruptionMark& mark) {
    return std::tie(mark.export_name, mark.host_name, mark.open_version);
  });
  return marks;
}

MarkList list_volume_marks(const ClusterMap& map, std::span<const VolumeId> volume_ids) {
  const std::set<VolumeId> id_set(volume_ids.begin(), volume_ids.end());
  std::vector<const Attachment*> attachments;
  for (const auto& [id, attachment] : *map.attachments) {
    if (id_set.contains(attachment.volume_id) && is_interrupted(map, attachment)) {
      attachments.push_back(&attachment);
    }
  }
  return list_marks(map, attachments);
}

Json describe_marks(const MarkList& marks) {
  Json rows = Json::array();
  for (const InterruptionMark& mark : marks) {
    rows.push_back({{"export_name", mark.export_name},
                    {"host", mark.host_name},
                    {"volume_id", mark.volume_id},
                    {"open_version", mark.open_version},
                    {"is_connected", mark.is_connected},
                    {"is_erased", mark.is_erased}});
  }
  return rows;
}

void erase_marks(ClusterConnection& connection, MarkList& marks) {
  if (marks.empty()) return;
  AdminRequest request{.operation = AdminOperation::kDetachClients};
  for (const InterruptionMark& mark : marks) {
    request.ids.push_back(mark.id);
    if (request.names.empty() || request.names.back() != mark.export_name) {
      request.names.push_back(mark.export_name);
    }
  }
  connection.apply_change(request);
  for (InterruptionMark& mark : marks) mark.is_erased = true;
}

MarkList detach_names(ClusterConnection& connection, const std::vector<std::string>& names) {
  connection.require_administrator();
  const MapPointer map = connection.apply_change({.operation = AdminOperation::kFetchMap});
  const std::vector<const Attachment*> attachments = list_named_attachments(*map, names);
  std::set<std::string_view> export_names;
  for (const Attachment* attachment : attachments) export_names.insert(attachment->export_name);
  for (const std::string& name : names) {
    if (map->find_volume(name) != nullptr || export_names.contains(name)) continue;
    throw_error(make_error(ENOENT, "no volume has the name {:?}, and no client has used it",
                           name.substr(0, kMaxNameSize)));
  }
  MarkList marks = list_marks(*map, attachments);
  std::erase_if(marks, [](const InterruptionMark& mark) { return mark.is_connected; });
  if (marks.empty() && !attachments.empty()) {
    throw_error(make_error(EBUSY, "nothing was detached: a client of {:?} is still connected; {}",
                           get_client_name(*map, *attachments.front()),
                           describe_detachment(*map, *attachments.front())));
  }
  erase_marks(connection, marks);
  return marks;
}

MarkList detach_deleted_volumes(ClusterConnection& connection) {
  connection.require_administrator();
  const MapPointer map = connection.apply_change({.operation = AdminOperation::kFetchMap});
  std::vector<const Attachment*> attachments;
  for (const auto& [id, attachment] : *map->attachments) {
    const bool is_deleted =
        map->find_live_volume(attachment.volume_id) == nullptr ||
        (attachment.cut_version != 0 &&
         find_cut(map->get_cuts(attachment.volume_id), attachment.cut_version) == nullptr);
    if (is_deleted && is_interrupted(*map, attachment)) attachments.push_back(&attachment);
  }
  MarkList marks = list_marks(*map, attachments);
  erase_marks(connection, marks);
  return marks;
}

std::string issue_pinned_name(ClusterConnection& connection, const std::string& volume_name) {
  const MapPointer map = connection.fetch_confirmed_map();
  const Volume& volume = require_volume(*map, volume_name, connection.get_host_name());
  const AdminReply reply = require_success(connection.send_request(
      {.operation = AdminOperation::kPinVolume, .name = volume.name, .ids = {volume.id}}));
  return format_pinned_name(*map, volume, static_cast<MapVersion>(reply.first_id));
}

}  // namespace symblock
