#include "map/attachments.hpp"

#include <algorithm>
#include <cerrno>
#include <set>

#include "base/test_hooks.hpp"
#include "map/data_loss.hpp"
#include "map/map_check.hpp"

namespace symblock {
namespace {

// A host must not reserve a name by which it could not open the volume.
bool is_export_allowed(const ClusterMap& map, HostId host_id, const Attachment& attachment) {
  const Volume* volume = map.find_volume(attachment.volume_id);
  if (volume == nullptr) return false;
  if (const Host* host = map.find_host(host_id)) {
    const Grant* grant = host->find_grant(volume->id);
    if (grant == nullptr || (attachment.is_writable && !grant->is_writable)) return false;
  }
  return volume->name == attachment.export_name ||
         std::ranges::any_of(list_attachments(map, volume->id), [&](const Attachment* other) {
           return other->host_id == host_id && other->export_name == attachment.export_name;
         });
}

void add_attachments(MapEditor& editor, const Session& session,
                     std::span<const Attachment> attachments) {
  const ClusterMap& map = editor.get_map();
  size_t host_count = std::ranges::count(std::views::values(*map.attachments), session.host_id,
                                         &Attachment::host_id);
  for (Attachment attachment : attachments) {
    if ((session.host_id != 0 && host_count >= kMaxHostAttachmentCount) ||
        map.attachments->size() >= kMaxAttachmentCount ||
        map.attachments->contains(attachment.id) ||
        !is_export_allowed(map, session.host_id, attachment)) {
      continue;
    }
    attachment.session_id = session.id;
    attachment.host_id = session.host_id;
    attachment.since_version = map.version;
    attachment.is_dropped = false;
    editor.put_attachment(attachment);
    ++host_count;
  }
}

}  // namespace

bool is_interrupted(const ClusterMap& map, const Attachment& attachment) {
  return attachment.is_dropped || map.find_session(attachment.session_id) == nullptr;
}

std::vector<const Attachment*> list_attachments(const ClusterMap& map, VolumeId volume_id) {
  std::vector<const Attachment*> attachments;
  for (const auto& [id, attachment] : *map.attachments) {
    if (attachment.volume_id == volume_id) attachments.push_back(&attachment);
  }
  return attachments;
}

std::string get_client_name(const ClusterMap& map, const Attachment& attachment) {
  if (const Host* host = map.find_host(attachment.host_id)) return host->name;
  const Session* session = map.find_session(attachment.session_id);
  return session != nullptr ? session->owner_name : "administrator";
}

std::vector<const Attachment*> list_predecessors(const ClusterMap& map,
                                                 const Attachment& attachment) {
  std::vector<const Attachment*> predecessors = list_attachments(map, attachment.volume_id);
  std::erase_if(predecessors, [&](const Attachment* other) {
    return other->host_id != attachment.host_id || other->export_name != attachment.export_name ||
           (other->is_writable && !attachment.is_writable) ||
           other->since_version >= attachment.since_version || !is_interrupted(map, *other);
  });
  return predecessors;
}

MapVersion find_client_open_version(const ClusterMap& map, const Attachment& connection) {
  MapVersion version = map.version;
  for (const Attachment* other : list_attachments(map, connection.volume_id)) {
    if (other->host_id == connection.host_id && other->export_name == connection.export_name &&
        other->process_id == connection.process_id && is_interrupted(map, *other)) {
      version = std::min(version, other->since_version);
    }
  }
  return version;
}

void renew_tcp_attachments(MapEditor& editor, const Volume& volume) {
  const ClusterMap& map = editor.get_map();
  std::vector<Attachment> renewed;
  for (const Attachment* attachment : list_attachments(map, volume.id)) {
    if (attachment->process_id == 0 &&
        (is_interrupted(map, *attachment) ||
         is_opened_before_loss(map, volume, attachment->since_version))) {
      renewed.emplace_back(*attachment).since_version = map.version;
    }
  }
  for (const Attachment& attachment : renewed) editor.put_attachment(attachment);
}

Result<void> check_names_unreserved(const ClusterMap& map, std::span<const std::string> names,
                                    VolumeId volume_id) {
  if (!is_rule_enabled("map.reserve_export_names")) return {};
  const std::set<std::string_view> name_set(names.begin(), names.end());
  for (const auto& [id, attachment] : *map.attachments) {
    if (attachment.volume_id == volume_id || !name_set.contains(attachment.export_name)) continue;
    return make_error(
        EBUSY, "name {:?} is in use: an NBD client of {:?} opened another volume by it, and {}",
        attachment.export_name, get_client_name(map, attachment),
        is_interrupted(map, attachment)
            ? "may still reconnect; once it has stopped, run 'symblock volume detach' with the name"
            : "would reach this one if it reconnected; disconnect it first");
  }
  return {};
}

Result<void> update_attachments(MapEditor& editor, SessionId session_id,
                                const AttachmentUpdate& update) {
  const ClusterMap& map = editor.get_map();
  const Session* session = map.find_session(session_id);
  if (session == nullptr) return make_error(ESHUTDOWN, "session {:#x} is closed", session_id);
  if (!update.opened.empty()) add_attachments(editor, *session, update.opened);

  const auto is_own = [&](AttachmentId id) {
    const Attachment* attachment = map.find_attachment(id);
    return attachment != nullptr && attachment->session_id == session_id;
  };
  for (const auto& [id, process_id] : update.reconnections) {
    if (!is_own(id)) continue;
    const auto predecessors = list_predecessors(map, *map.find_attachment(id));
    const auto position = std::ranges::find(predecessors, process_id, &Attachment::process_id);
    if (position != predecessors.end()) editor.erase_attachment((*position)->id);
  }
  for (const AttachmentId id : update.closed_ids | std::views::filter(is_own)) {
    editor.erase_attachment(id);
  }
  for (const AttachmentId id : update.interrupted_ids | std::views::filter(is_own)) {
    Attachment attachment = *map.find_attachment(id);
    attachment.is_dropped = true;
    editor.put_attachment(attachment);
  }
  return {};
}

Result<void> detach_interrupted_clients(MapEditor& editor, std::span<const std::string> names) {
  const ClusterMap& map = editor.get_map();
  std::set<std::string_view> export_names;
  for (const auto& [id, attachment] : *map.attachments) export_names.insert(attachment.export_name);
  for (const std::string& name : names) {
    if (map.find_volume(name) != nullptr || export_names.contains(name)) continue;
    return make_error(ENOENT, "no volume has the name {:?}, and no NBD client has used it",
                      name.substr(0, kMaxNameSize));
  }
  const std::set<std::string_view> name_set(names.begin(), names.end());
  erase_attachments(editor, [&](const Attachment& attachment) {
    const Volume* volume = map.find_volume(attachment.volume_id);
    return is_interrupted(map, attachment) &&
           (name_set.contains(attachment.export_name) ||
            (volume != nullptr && name_set.contains(volume->name)));
  });
  return {};
}

void erase_attachments(MapEditor& editor, const std::function<bool(const Attachment&)>& predicate) {
  std::vector<AttachmentId> ids;
  for (const auto& [id, attachment] : *editor.get_map().attachments) {
    if (predicate(attachment)) ids.push_back(id);
  }
  for (const AttachmentId id : ids) editor.erase_attachment(id);
}

}  // namespace symblock
