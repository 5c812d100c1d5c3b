#include "control/sibling_notifier.hpp"

#include <utility>

namespace symblock {

std::set<std::string> list_awaited_agents(const ClusterMap& previous, const ClusterMap& map) {
  std::set<VolumeId> volume_ids;
  const auto record_change = [&](AttachmentId id, const Attachment* attachment) {
    if (attachment == nullptr || attachment->finished_version == 0) return;
    const Attachment* old = previous.find_attachment(id);
    if (old == nullptr || old->is_superseded != attachment->is_superseded) {
      volume_ids.insert(attachment->volume_id);
    }
  };
  map.attachments->for_each_change(previous.attachments.get(), record_change);
  std::set<std::string> names;
  if (volume_ids.empty()) return names;
  for (const auto& [id, attachment] : *map.attachments) {
    if (!volume_ids.contains(attachment.volume_id) || attachment.finished_version == 0 ||
        attachment.is_dropped || attachment.since_version == map.version) {
      continue;
    }
    const Session* session = map.find_session(attachment.session_id);
    if (session != nullptr && session->owner_node == 0) names.insert(session->owner_name);
  }
  return names;
}

void SiblingNotifier::handle_admin_request(const Channel& channel) {
  peer_names_.try_emplace(channel.get_id(), channel.get_peer().name);
}

void SiblingNotifier::announce_map() {
  const MapPointer previous = std::exchange(announced_map_, context_.get_map());
  if (previous == nullptr || previous->attachments == announced_map_->attachments ||
      peer_names_.empty()) {
    return;
  }
  const std::set<std::string> names = list_awaited_agents(*previous, *announced_map_);
  if (names.empty()) return;
  for (const auto& [id, name] : peer_names_) {
    Channel* channel = names.contains(name) ? context_.messenger.find_channel(id) : nullptr;
    // A peer that does not read gets no backlog. Any later frame has the version too.
    if (channel != nullptr && channel->get_unsent_size() == 0) {
      context_.messenger.announce_map(*channel);
    }
  }
}

}  // namespace symblock
