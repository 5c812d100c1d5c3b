#include "control/open_volume_table.hpp"

#include <algorithm>
#include <limits>
#include <optional>

#include "map/volume_access.hpp"
#include "wire/handshake_messages.hpp"

namespace symblock {
namespace {

template <typename Key>
void record_oldest_version(std::map<Key, MapVersion>& versions, const Key& key,
                           MapVersion version) {
  MapVersion& oldest = versions.try_emplace(key, version).first->second;
  oldest = std::min(oldest, version);
}

// `id` is that of a volume or of a snapshot.
bool is_accessible(const VolumeView& view, VolumeId id) {
  const VolumeId volume_id = get_base_volume_id(id);
  return (id == volume_id ? view.get_access(id) : view.get_snapshot_access(volume_id)) !=
         VolumeAccess::kNone;
}

bool is_existing(const ClusterMap& map, VolumeId id) {
  const auto cut_version = static_cast<MapVersion>(id >> kVolumeIdBits);
  const VolumeId volume_id = get_base_volume_id(id);
  return map.find_live_volume(volume_id) != nullptr &&
         (cut_version == 0 || find_cut(map.get_cuts(volume_id), cut_version) != nullptr);
}

bool have_same_controllers(const ClusterMap& left, const ClusterMap& right) {
  return left.nodes == right.nodes ||
         std::ranges::equal(left.list_up_nodes(NodeRole::kController),
                            right.list_up_nodes(NodeRole::kController), {}, &Node::incarnation,
                            &Node::incarnation);
}

}  // namespace

void OpenVolumeTable::record_report(ChannelId channel_id, const ClusterMap& map,
                                    const Identity& peer, const AdminRequest& request,
                                    Timestamp now) {
  if (request.ids.size() != 2 || request.ids.front() > request.ids.back()) return;
  Report& report = reports_[channel_id];
  report.peer_name = peer.name;
  report.host_name = request.host_name.substr(0, kMaxPeerNameSize);
  report.library_id = request.library_id;
  report.expiry_time = now + kOpenVolumeTimeout;
  auto& versions = report.open_versions;
  versions.erase(versions.lower_bound(request.ids.front()),
                 versions.upper_bound(request.ids.back()));
  const VolumeView view(map, report.host_name);
  for (const auto& [volume_id, open_version] : request.open_volumes) {
    const bool is_snapshot = volume_id != get_base_volume_id(volume_id);
    if (!is_accessible(view, volume_id) || (is_snapshot && !is_existing(map, volume_id))) continue;
    record_oldest_version(versions, volume_id, open_version);
  }
}

void OpenVolumeTable::handle_close(ChannelId channel_id) {
  const auto entry = reports_.find(channel_id);
  if (entry != reports_.end()) entry->second.is_channel_open = false;
}

void OpenVolumeTable::erase_expired_reports(Timestamp now) {
  std::erase_if(reports_, [now](const auto& entry) { return !entry.second.is_listed(now); });
}

void OpenVolumeTable::handle_map(const ClusterMap& map, const ClusterMap* previous, Timestamp now) {
  if (previous == nullptr || !have_same_controllers(map, *previous)) {
    completion_time_ = now + kOpenVolumeTimeout;
  }
}

OpenVolumePage OpenVolumeTable::list_open_volumes(const ClusterMap& map, Timestamp now,
                                                  const OpenVolumeKey& last_key,
                                                  size_t max_count) const {
  using KeyView = std::pair<VolumeId, std::string_view>;
  OpenVolumePage page{.has_all_reports = now >= completion_time_};
  std::map<KeyView, MapVersion> versions;
  for (const auto& [channel_id, report] : reports_) {
    if (!report.is_listed(now)) continue;
    const bool is_current = now < report.expiry_time;
    if (report.library_id != 0 && is_current) page.library_ids.push_back(report.library_id);
    const VolumeView view(map, report.host_name);
    const std::string& name = report.host_name.empty() ? report.peer_name : report.host_name;
    auto entry = name > last_key.second ? report.open_versions.lower_bound(last_key.first)
                                        : report.open_versions.upper_bound(last_key.first);
    for (; entry != report.open_versions.end(); ++entry) {
      const KeyView key(entry->first, name);
      if (page.has_more && key > versions.rbegin()->first) break;
      if (!is_existing(map, key.first) || !is_accessible(view, key.first)) continue;
      // A silent host must not delay the acceptance of a loss, which fails its handle anyway.
      record_oldest_version(versions, key,
                            is_current ? entry->second : std::numeric_limits<MapVersion>::max());
      if (versions.size() <= max_count) continue;
      page.has_more = true;
      versions.erase(std::prev(versions.end()));
    }
  }
  for (const auto& [key, open_version] : versions) {
    page.entries.push_back({std::string(key.second), {key.first, open_version}});
  }
  return page;
}

OpenVolumePage merge_open_volume_pages(std::span<const NodeMetrics> replies) {
  OpenVolumePage merged{.has_all_reports = !replies.empty()};
  std::optional<OpenVolumeKey> last_key;  // Some controller has omitted the entries after it.
  for (const NodeMetrics& reply : replies) {
    const OpenVolumePage& page = reply.open_volumes;
    merged.has_all_reports &= page.has_all_reports;
    std::ranges::copy(page.entries, std::back_inserter(merged.entries));
    std::ranges::copy(page.library_ids, std::back_inserter(merged.library_ids));
    if (!page.has_more || page.entries.empty()) continue;
    const OpenVolumeKey key = page.entries.back().get_key();
    last_key = std::min(last_key.value_or(key), key);
  }
  merged.has_more = last_key.has_value();
  std::erase_if(merged.entries, [&](const HostOpenVolume& entry) {
    return last_key && entry.get_key() > *last_key;
  });
  std::ranges::sort(merged.entries, {}, [](const HostOpenVolume& entry) {
    return std::tie(entry.open_volume.volume_id, entry.host_name);
  });
  return merged;
}

}  // namespace symblock
