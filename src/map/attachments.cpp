#include "map/attachments.hpp"

#include <algorithm>
#include <cerrno>
#include <limits>
#include <map>
#include <set>
#include <tuple>

#include "base/test_hooks.hpp"
#include "map/data_loss.hpp"
#include "map/map_check.hpp"
#include "map/pinned_name.hpp"
#include "map/snapshot_names.hpp"

namespace symblock {
namespace {

constexpr HostId kDeletedHostId = std::numeric_limits<HostId>::max();

bool has_write_progress(const ClusterMap& map) {
  return map.settings.cluster_version >= kClusterVersion5;
}

void add_retentions(Attachment& attachment, std::span<const SessionRetention> added) {
  std::vector<SessionRetention>& retentions = attachment.retentions;
  retentions.insert(retentions.begin(), added.begin(), added.end());
  if (retentions.size() > kMaxRetentionCount) {
    retentions.erase(retentions.begin(), retentions.end() - kMaxRetentionCount);
  }
}

void retain_own_session(const ClusterMap& map, Attachment& attachment) {
  if (map.settings.cluster_version >= kClusterVersion5 && attachment.retentions.empty()) {
    attachment.retentions.push_back({attachment.id, attachment.session_id});
  }
}

void change_retentions(MapEditor& editor, Attachment own, AttachmentId resolved_id) {
  if (own.retentions.empty()) {
    retain_own_session(editor.get_map(), own);
    if (!own.retentions.empty()) editor.put_attachment(own);
  }
  if (resolved_id == own.id) return;
  for (const Attachment* other : list_attachments(editor.get_map(), own.volume_id)) {
    const auto position =
        std::ranges::find(other->retentions, resolved_id, &SessionRetention::attachment_id);
    if (other->host_id != own.host_id || position == other->retentions.end()) continue;
    Attachment changed = *other;
    changed.retentions.erase(changed.retentions.begin() + (position - other->retentions.begin()));
    return editor.put_attachment(changed);
  }
}

// A host must not reserve a name by which it could not open the volume.
bool is_export_allowed(const ClusterMap& map, HostId host_id, const Attachment& attachment) {
  const Volume* volume = map.find_live_volume(attachment.volume_id);
  if (volume == nullptr) return false;
  if (const Host* host = map.find_host(host_id)) {
    const Grant* grant = host->find_grant(volume->id);
    if (grant == nullptr || (attachment.is_writable && !grant->is_writable) ||
        (attachment.cut_version != 0 && !grant->allows_snapshots)) {
      return false;
    }
  }
  VolumeSnapshot target{.volume = volume};
  if (attachment.cut_version != 0) {
    target = find_snapshot(map, volume->id, attachment.cut_version);
    if (target.snapshot == nullptr || attachment.is_writable) return false;
  } else if (const auto pin = parse_pinned_name(map, attachment.export_name)) {
    return pin->volume_id == volume->id;
  }
  return target.get_name() == attachment.export_name ||
         std::ranges::any_of(list_attachments(map, volume->id), [&](const Attachment* other) {
           return other->host_id == host_id && other->export_name == attachment.export_name &&
                  other->cut_version == attachment.cut_version;
         });
}

// Marks with equal keys refuse the same clients, and differ only in their open version.
auto get_merge_key(const Attachment& mark) {
  return std::tuple(mark.volume_id, mark.host_id, mark.export_name, mark.is_writable, mark.protocol,
                    mark.host_deletion_version, mark.cut_version);
}

// In a full table, a client's reconnection takes the entry of its mark, and has its open version.
// Returns whether there was a mark.
bool absorb_mark(MapEditor& editor, Attachment& attachment) {
  const ClusterMap& map = editor.get_map();
  if (map.settings.cluster_version < kClusterVersion5) return false;
  const auto others = std::views::values(*map.attachments);
  const auto mark = std::ranges::find_if(others, [&](const Attachment& other) {
    return other.volume_id == attachment.volume_id && is_interrupted(map, other) &&
           get_merge_key(other) == get_merge_key(attachment);
  });
  if (mark == others.end()) return false;
  attachment.first_version = get_open_version(*mark);
  add_retentions(attachment, (*mark).retentions);
  editor.erase_attachment((*mark).id);
  return true;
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
  for (const Attachment& attachment : attachments) {
    if ((session.host_id != 0 &&
         (open_count >= kMaxHostAttachmentCount || host_count >= 2 * kMaxHostAttachmentCount)) ||
        map.attachments->contains(attachment.id) ||
        !is_export_allowed(map, session.host_id, attachment)) {
      continue;
    }
    const auto pin = parse_pinned_name(map, attachment.export_name);
    Attachment entry{.id = attachment.id,
                     .session_id = session.id,
                     .host_id = session.host_id,
                     .volume_id = attachment.volume_id,
                     .export_name = attachment.export_name,
                     .is_writable = attachment.is_writable,
                     .since_version = map.version,
                     .first_version = pin ? pin->version : 0,
                     .protocol = attachment.protocol,
                     .cut_version = attachment.cut_version,
                     .finished_version = has_write_progress(map) ? attachment.finished_version : 0};
    if (!attachment.retentions.empty()) retain_own_session(map, entry);
    if (map.attachments->size() < kMaxAttachmentCount) {
      ++host_count;
    } else if (!absorb_mark(editor, entry)) {
      continue;
    }
    editor.put_attachment(entry);
    ++open_count;
  }
}

// Each of `ended` has just been interrupted, and absorbs the older marks with its key.
void merge_marks(MapEditor& editor, std::span<const Attachment> ended) {
  if (ended.empty()) return;
  std::vector<AttachmentId> erased_ids;
  std::set<VolumeId> volume_ids;
  std::map<decltype(get_merge_key({})), Attachment> marks;
  for (const Attachment& attachment : ended) {
    volume_ids.insert(attachment.volume_id);
    if (is_pinned(attachment)) {
      erased_ids.push_back(attachment.id);
    } else {
      marks.try_emplace(get_merge_key(attachment), attachment);
    }
  }
  const ClusterMap& map = editor.get_map();
  std::map<AttachmentId, const Attachment*> changed_marks;
  for (const auto& [id, other] : *map.attachments) {
    if (!volume_ids.contains(other.volume_id) || !is_interrupted(map, other)) continue;
    const auto position = marks.find(get_merge_key(other));
    if (position == marks.end() || position->second.id == id) continue;
    Attachment& mark = position->second;
    mark.first_version = std::min(get_open_version(mark), get_open_version(other));
    add_retentions(mark, other.retentions);
    changed_marks.emplace(mark.id, &mark);
    erased_ids.push_back(id);
  }
  for (const auto& [id, mark] : changed_marks) editor.put_attachment(*mark);
  erase_attachments(editor, erased_ids);
}

void supersede_older_writers(MapEditor& editor, const Attachment& writer) {
  if (writer.is_superseded) return;
  std::vector<Attachment> superseded;
  for (const Attachment* older : list_older_writers(editor.get_map(), writer)) {
    superseded.emplace_back(*older).is_superseded = true;
  }
  for (const Attachment& attachment : superseded) editor.put_attachment(attachment);
}

void record_newest_guest(MapEditor& editor, const Attachment& writer) {
  const Volume* found = editor.get_map().find_live_volume(writer.volume_id);
  if (found == nullptr || !writer.is_writable || found->newest_guest.attachment_id == writer.id) {
    return;
  }
  Volume volume = *found;
  volume.newest_guest = {writer.id, editor.get_map().version, volume.newest_guest.version};
  editor.put_volume(volume);
}

// Whether the client may repeat a write from before `host` last lacked write access: before its
// grant, its key or its last fence. Another writer may have written since.
bool is_opened_before_access(const Attachment& attachment, const Host* host) {
  const Grant* grant = host != nullptr ? host->find_grant(attachment.volume_id) : nullptr;
  return grant != nullptr && grant->is_writable && attachment.is_writable &&
         is_rule_enabled("map.refuse_outdated_writers") &&
         get_open_version(attachment) < std::max({grant->since_version, grant->min_open_version,
                                                  host->key_version, host->restriction_version});
}

tl::unexpected<Error> make_outdated_error(const ClusterMap& map, const Attachment& outdated,
                                          std::string_view event) {
  if (is_pinned(outdated)) {
    return make_error(EACCES,
                      "the pinned name {:?} is older than {}; stop its client, and get a new name "
                      "from 'symblock volume attach'",
                      outdated.export_name, event);
  }
  return make_error(EACCES, "a client that may be this one opened {:?} before {}; {}",
                    outdated.export_name, event, describe_detachment(map, outdated));
}

}  // namespace

bool is_interrupted(const ClusterMap& map, const Attachment& attachment) {
  return attachment.is_dropped || map.find_session(attachment.session_id) == nullptr;
}

bool is_pinned(const Attachment& attachment) { return is_pinned_name(attachment.export_name); }

// A host that had its grant before the attachment's host was deleted is another one.
bool may_return_as(const Attachment& attachment, const Host* host, VolumeId volume_id) {
  if (attachment.host_id != kDeletedHostId) {
    return attachment.host_id == (host != nullptr ? host->id : 0);
  }
  if (host == nullptr) return true;
  const Grant* grant = host->find_grant(volume_id);
  return grant != nullptr && grant->since_version >= attachment.host_deletion_version;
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
    const Volume* volume = map.find_live_volume(attachment.volume_id);
    if (name_set.contains(attachment.export_name) ||
        (volume != nullptr && name_set.contains(volume->name))) {
      attachments.push_back(&attachment);
    }
  }
  return attachments;
}

std::vector<const Attachment*> list_outdated_attachments(const ClusterMap& map, const Host& host) {
  std::vector<const Attachment*> outdated;
  for (const auto& [id, attachment] : *map.attachments) {
    if (is_pinned(attachment) || attachment.cut_version != 0 ||
        !may_return_as(attachment, &host, attachment.volume_id))
      continue;
    const Volume* volume = map.find_live_volume(attachment.volume_id);
    if (is_opened_before_access(attachment, &host) ||
        (volume != nullptr && is_opened_before_recovery(*volume, get_open_version(attachment)))) {
      outdated.push_back(&attachment);
    }
  }
  return outdated;
}

// Attachments of one map version count as older than each other, and the first to write remains.
std::vector<const Attachment*> list_older_writers(const ClusterMap& map,
                                                  const Attachment& attachment) {
  if (!is_pinned(attachment) || !attachment.is_writable) return {};
  std::vector<const Attachment*> writers = list_attachments(map, attachment.volume_id);
  std::erase_if(writers, [&](const Attachment* other) {
    return other->id == attachment.id || !is_pinned(*other) || !other->is_writable ||
           other->is_superseded || other->first_version != attachment.first_version ||
           other->since_version > attachment.since_version;
  });
  return writers;
}

std::string get_client_name(const ClusterMap& map, const Attachment& attachment) {
  if (const Host* host = map.find_host(attachment.host_id)) return host->name;
  if (attachment.host_id == kDeletedHostId) return "a deleted host";
  const Session* session = map.find_session(attachment.session_id);
  return session != nullptr ? session->owner_name : "administrator";
}

std::string describe_detachment(const ClusterMap& map, const Attachment& attachment) {
  std::string text = "stop that client";
  if (!is_pinned(attachment)) {
    text += fmt::format(", and run 'symblock volume detach {}'", attachment.export_name);
  }
  if (is_interrupted(map, attachment)) return text;
  return fmt::format("{}; if its server is gone, first run 'symblock session close' for {:?}", text,
                     map.find_session(attachment.session_id)->owner_name);
}

Result<MapVersion> check_attachment(const ClusterMap& map, const Attachment& attachment) {
  const Volume& volume = *map.find_volume(attachment.volume_id);
  const Host* host = map.find_host(attachment.host_id);
  MapVersion open_version = get_open_version(attachment);
  if (attachment.cut_version != 0) return open_version;  // No acceptance changes a snapshot.
  for (const Attachment* other : list_attachments(map, volume.id)) {
    if (other->export_name != attachment.export_name || !may_return_as(*other, host, volume.id))
      continue;
    if (is_opened_before_recovery(volume, get_open_version(*other))) {
      return make_outdated_error(
          map, *other, "an accepted loss of the volume's data, its rollback or its deletion");
    }
    if (attachment.is_writable && is_opened_before_access(*other, host)) {
      return make_outdated_error(
          map, *other, fmt::format("the last fence, key or grant of host {:?}", host->name));
    }
    open_version = std::min(open_version, get_open_version(*other));
  }
  return open_version;
}

Result<void> check_names_unreserved(const ClusterMap& map, std::span<const std::string> names,
                                    VolumeId volume_id) {
  if (!is_rule_enabled("map.reserve_export_names")) return {};
  const std::set<std::string_view> name_set(names.begin(), names.end());
  for (const auto& [id, attachment] : *map.attachments) {
    if (attachment.volume_id == volume_id || !name_set.contains(attachment.export_name)) continue;
    return make_error(EBUSY,
                      "name {:?} is in use: a client of {:?} opened another volume by it, and "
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
  for (const AttachmentId id : update.writing_ids | std::views::filter(is_own)) {
    const Attachment& writer = *map.find_attachment(id);
    if (is_pinned(writer)) {
      supersede_older_writers(editor, writer);
    } else {
      record_newest_guest(editor, writer);
    }
  }
  for (const auto& [id, finished_version] : update.progress) {
    if (!is_own(id) || !has_write_progress(map)) continue;
    Attachment attachment = *map.find_attachment(id);
    // With 0, a superseded connection reports that its last write has finished.
    attachment.finished_version =
        finished_version == 0 ? 0 : std::max(attachment.finished_version, finished_version);
    attachment.report_version = map.version;
    editor.put_attachment(attachment);
  }
  for (const auto& [id, resolved_id] : update.retention_changes) {
    if (is_own(id)) change_retentions(editor, *map.find_attachment(id), resolved_id);
  }
  std::vector<AttachmentId> interrupted_ids = update.interrupted_ids;
  for (const AttachmentId id : update.closed_ids | std::views::filter(is_own)) {
    const Attachment& attachment = *map.find_attachment(id);
    if (attachment.first_version != 0 && !is_pinned(attachment)) {
      interrupted_ids.push_back(id);  // The mark that it has absorbed may be another client's.
    } else {
      editor.erase_attachment(id);
    }
  }
  std::vector<Attachment> ended;
  for (const AttachmentId id : interrupted_ids | std::views::filter(is_own)) {
    ended.emplace_back(*map.find_attachment(id)).is_dropped = true;
    editor.put_attachment(ended.back());
  }
  merge_marks(editor, ended);
  return {};
}

void interrupt_attachments(MapEditor& editor, std::span<const SessionId> session_ids) {
  if (session_ids.empty()) return;
  std::vector<Attachment> ended;
  for (const auto& [id, attachment] : *editor.get_map().attachments) {
    if (!attachment.is_dropped && std::ranges::binary_search(session_ids, attachment.session_id)) {
      ended.push_back(attachment);
    }
  }
  merge_marks(editor, ended);
}

void erase_attachments(MapEditor& editor, std::span<const AttachmentId> ids) {
  for (const AttachmentId id : ids) {
    if (editor.get_map().attachments->contains(id)) editor.erase_attachment(id);
  }
}

void disown_attachments(MapEditor& editor, HostId host_id) {
  std::vector<Attachment> disowned;
  for (const auto& [id, attachment] : *editor.get_map().attachments) {
    if (attachment.host_id != host_id) continue;
    disowned.emplace_back(attachment).host_id = kDeletedHostId;
    disowned.back().host_deletion_version = editor.get_map().version;
  }
  for (const Attachment& attachment : disowned) editor.put_attachment(attachment);
}

}  // namespace symblock
