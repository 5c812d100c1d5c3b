#include "map/attachments.hpp"

#include <algorithm>
#include <cerrno>
#include <limits>
#include <set>

#include "base/test_hooks.hpp"
#include "map/map_check.hpp"

namespace symblock {
namespace {

constexpr HostId kDeletedHostId = std::numeric_limits<HostId>::max();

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
  // The interrupted attachments must leave room for their clients' reconnections.
  size_t host_count = 0;
  size_t open_count = 0;
  for (const auto& [id, attachment] : *map.attachments) {
    if (attachment.host_id != session.host_id) continue;
    ++host_count;
    if (!is_interrupted(map, attachment)) ++open_count;
  }
  for (Attachment attachment : attachments) {
    if ((session.host_id != 0 &&
         (open_count >= kMaxHostAttachmentCount || host_count >= 2 * kMaxHostAttachmentCount)) ||
        map.attachments->size() >= kMaxAttachmentCount ||
        map.attachments->contains(attachment.id) ||
        !is_export_allowed(map, session.host_id, attachment)) {
      continue;
    }
    attachment.session_id = session.id;
    attachment.host_id = session.host_id;
    attachment.since_version = map.version;
    attachment.is_dropped = false;
    attachment.first_version = 0;
    editor.put_attachment(attachment);
    ++host_count;
    ++open_count;
  }
}

// Unknown clients of one export cannot be told apart, so one attachment stands for them all. It is
// the last to end, which an earlier `volume detach` does not erase.
void drop_attachment(MapEditor& editor, Attachment attachment) {
  attachment.is_dropped = true;
  editor.put_attachment(attachment);
  if (is_process_known(attachment)) return;
  for (const Attachment* other : list_attachments(editor.get_map(), attachment.volume_id)) {
    if (other->id != attachment.id && other->is_dropped && !is_process_known(*other) &&
        other->host_id == attachment.host_id && other->export_name == attachment.export_name) {
      attachment.first_version = std::min(get_open_version(*other), get_open_version(attachment));
      editor.erase_attachment(other->id);
      return editor.put_attachment(attachment);
    }
  }
}

void apply_reconnection(MapEditor& editor, const Reconnection& reconnection) {
  Attachment successor = *editor.get_map().find_attachment(reconnection.id);
  const auto predecessors = list_predecessors(editor.get_map(), successor);
  const auto position =
      std::ranges::find(predecessors, reconnection.predecessor_id, &Attachment::id);
  if (position == predecessors.end()) return;
  Attachment predecessor = **position;
  const ClientMatch match = compare_clients(predecessor, successor);
  if (reconnection.has_process_exited) {
    editor.erase_attachment(predecessor.id);
  } else if (match == ClientMatch::kCertain && successor.first_version == 0) {
    successor.first_version = get_open_version(predecessor);
    editor.put_attachment(successor);
    editor.erase_attachment(predecessor.id);
  } else if (match == ClientMatch::kPossible) {
    // Nobody may be left who can see a process of another namespace exit.
    if (is_process_known(successor)) predecessor.process_id = 0;
    drop_attachment(editor, std::move(predecessor));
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

std::vector<const Attachment*> list_named_attachments(const ClusterMap& map,
                                                      std::span<const std::string> names) {
  const std::set<std::string_view> name_set(names.begin(), names.end());
  std::vector<const Attachment*> attachments;
  for (const auto& [id, attachment] : *map.attachments) {
    const Volume* volume = map.find_volume(attachment.volume_id);
    if (name_set.contains(attachment.export_name) ||
        (volume != nullptr && name_set.contains(volume->name))) {
      attachments.push_back(&attachment);
    }
  }
  return attachments;
}

std::string get_client_name(const ClusterMap& map, const Attachment& attachment) {
  if (const Host* host = map.find_host(attachment.host_id)) return host->name;
  if (attachment.host_id == kDeletedHostId) return "a deleted host";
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

ClientMatch compare_clients(const Attachment& left, const Attachment& right) {
  if (left.host_id != right.host_id && std::max(left.host_id, right.host_id) != kDeletedHostId) {
    return ClientMatch::kDifferent;
  }
  if (!is_process_known(left) || !is_process_known(right) ||
      left.process_namespace != right.process_namespace) {
    return ClientMatch::kPossible;
  }
  return left.process_id == right.process_id ? ClientMatch::kCertain : ClientMatch::kDifferent;
}

const Attachment& find_first_attachment(const ClusterMap& map, const Attachment& attachment) {
  const Attachment* first = &attachment;
  for (const Attachment* other : list_attachments(map, attachment.volume_id)) {
    if (other->export_name == attachment.export_name &&
        compare_clients(*other, attachment) != ClientMatch::kDifferent &&
        get_open_version(*other) < get_open_version(*first)) {
      first = other;
    }
  }
  return *first;
}

std::string describe_detachment(const ClusterMap& map, const Attachment& attachment) {
  std::string text =
      fmt::format("stop that client, and run 'symblock volume detach {}'", attachment.export_name);
  if (is_interrupted(map, attachment)) return text;
  return fmt::format("{}; if its NBD server is gone, first run 'symblock session close' for {:?}",
                     text, map.find_session(attachment.session_id)->owner_name);
}

Result<void> check_names_unreserved(const ClusterMap& map, std::span<const std::string> names,
                                    VolumeId volume_id) {
  if (!is_rule_enabled("map.reserve_export_names")) return {};
  const std::set<std::string_view> name_set(names.begin(), names.end());
  for (const auto& [id, attachment] : *map.attachments) {
    if (attachment.volume_id == volume_id || !name_set.contains(attachment.export_name)) continue;
    return make_error(EBUSY,
                      "name {:?} is in use: an NBD client of {:?} opened another volume by it, and "
                      "would reach this one if it reconnected; {}",
                      attachment.export_name, get_client_name(map, attachment),
                      describe_detachment(map, attachment));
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
  for (const Reconnection& reconnection : update.reconnections) {
    if (is_own(reconnection.id)) apply_reconnection(editor, reconnection);
  }
  for (const AttachmentId id : update.orphaned_ids | std::views::filter(is_own)) {
    Attachment attachment = *map.find_attachment(id);
    attachment.process_id = 0;
    editor.put_attachment(attachment);
  }
  for (const AttachmentId id : update.closed_ids | std::views::filter(is_own)) {
    editor.erase_attachment(id);
  }
  for (const AttachmentId id : update.interrupted_ids | std::views::filter(is_own)) {
    drop_attachment(editor, *map.find_attachment(id));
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
  const std::vector<const Attachment*> attachments = list_named_attachments(map, names);
  std::vector<AttachmentId> ids;
  for (const Attachment* attachment : attachments) {
    if (is_interrupted(map, *attachment)) ids.push_back(attachment->id);
  }
  if (ids.empty() && !attachments.empty()) {
    return make_error(EBUSY, "nothing was detached: an NBD client of {:?} is still connected; {}",
                      get_client_name(map, *attachments.front()),
                      describe_detachment(map, *attachments.front()));
  }
  for (const AttachmentId id : ids) editor.erase_attachment(id);
  return {};
}

void disown_attachments(MapEditor& editor, HostId host_id) {
  std::vector<Attachment> disowned;
  for (const auto& [id, attachment] : *editor.get_map().attachments) {
    if (attachment.host_id == host_id) disowned.emplace_back(attachment).host_id = kDeletedHostId;
  }
  for (const Attachment& attachment : disowned) editor.put_attachment(attachment);
}

}  // namespace symblock
