#include "map/catalog_transitions.hpp"

#include <algorithm>
#include <cerrno>
#include <set>
#include <utility>
#include <vector>

#include "map/attachments.hpp"
#include "map/deleted_volumes.hpp"
#include "map/host_transitions.hpp"
#include "map/map_check.hpp"

namespace symblock {
namespace {

Result<Volume> get_volume(const ClusterMap& map, std::string_view name) {
  if (const Volume* volume = map.find_volume(name)) return *volume;
  return make_error(ENOENT, "volume {:?} does not exist", name.substr(0, kMaxNameSize));
}

Result<void> check_new_volume(const ClusterMap& map, const Volume& volume) {
  if (map.find_volume(volume.name) != nullptr) {
    return make_error(EEXIST, "volume {:?} already exists", volume.name);
  }
  return check_volume(volume);
}

// Also drops the earlier sizes that no snapshot has.
void record_earlier_size(const ClusterMap& map, Volume& volume) {
  volume.earlier_sizes.push_back({map.version, volume.size});
  const SnapshotCuts cuts = map.get_cuts(volume.id);
  auto cut = cuts.begin();
  for (const EarlierSize& earlier : std::exchange(volume.earlier_sizes, {})) {
    const auto next_cut = std::ranges::lower_bound(cut, cuts.end(), earlier.end_version, {},
                                                   &SnapshotCut::cut_version);
    if (std::exchange(cut, next_cut) != next_cut) volume.earlier_sizes.push_back(earlier);
  }
}

Result<void> check_owner_name(std::string_view name) {
  const auto is_printable = [](char character) { return character >= ' ' && character <= '~'; };
  if (name.empty() || name.size() > kMaxOwnerNameSize || !std::ranges::all_of(name, is_printable)) {
    return make_error(EINVAL, "session owner {:?} is not 1 to {} printable ASCII characters",
                      name.substr(0, kMaxOwnerNameSize + 1), kMaxOwnerNameSize);
  }
  return {};
}

}  // namespace

Result<std::vector<Volume>> get_volumes(const ClusterMap& map, std::span<const std::string> names) {
  std::vector<Volume> volumes;
  for (const std::string& name : names) {
    Result<Volume> volume = get_volume(map, name);
    if (!volume) return tl::unexpected(volume.error());
    volumes.push_back(std::move(*volume));
  }
  return volumes;
}

Result<VolumeId> create_volumes(MapEditor& editor, std::span<const std::string> names,
                                uint64_t size, WritePolicy policy) {
  const ClusterMap& map = editor.get_map();
  if (count_live_volumes(map) + names.size() > kMaxVolumeCount) {
    return make_error(ENOSPC, "cannot create {} volumes: {} exist, and the limit is {}",
                      names.size(), count_live_volumes(map), kMaxVolumeCount);
  }
  if (get_base_volume_id(map.settings.next_volume_id + names.size()) <
      map.settings.next_volume_id) {
    return make_error(ENOSPC, "cannot create {} volumes: all 2^{} volume IDs have been used",
                      names.size(), kVolumeIdBits);
  }
  Volume volume{.size = size, .policy = policy, .accepted_loss_version = map.version};
  std::set<std::string_view> new_names;
  for (const std::string& name : names) {
    volume.name = name;
    if (auto result = check_new_volume(map, volume); !result) return tl::unexpected(result.error());
    if (!new_names.insert(name).second) {
      return make_error(EINVAL, "volume name {:?} is given twice", name);
    }
  }
  if (auto result = check_names_unreserved(map, names, 0); !result)
    return tl::unexpected(result.error());
  const VolumeId first_id = map.settings.next_volume_id;
  for (const std::string& name : names) {
    volume.id = editor.edit_settings().next_volume_id++;
    volume.name = name;
    editor.put_volume(volume);
  }
  return first_id;
}

Result<void> resize_volume(MapEditor& editor, std::string_view name, uint64_t size) {
  return get_volume(editor.get_map(), name).and_then([&](Volume volume) -> Result<void> {
    if (volume.is_replica) {
      return make_error(EBUSY, "volume {:?} is a replica, and grows with its source", name);
    }
    if (size < volume.size) {
      return make_error(EINVAL, "volume {:?} cannot shrink from {} to {} bytes", name, volume.size,
                        size);
    }
    record_earlier_size(editor.get_map(), volume);
    volume.size = size;
    return check_volume(volume).map([&] { editor.put_volume(volume); });
  });
}

Result<void> rename_volume(MapEditor& editor, std::string_view name, const std::string& new_name) {
  return get_volume(editor.get_map(), name).and_then([&](Volume volume) {
    volume.name = new_name;
    return check_new_volume(editor.get_map(), volume)
        .and_then(
            [&] { return check_names_unreserved(editor.get_map(), {&new_name, 1}, volume.id); })
        .map([&] { editor.put_volume(volume); });
  });
}

Result<void> delete_volumes(MapEditor& editor, std::span<const std::string> names) {
  return get_volumes(editor.get_map(), names).map([&](const std::vector<Volume>& volumes) {
    std::set<VolumeId> ids;
    for (const Volume& volume : volumes) ids.insert(volume.id);
    editor.erase_volumes(ids);
    erase_grants_of_deleted_volumes(editor);
  });
}

Result<SessionId> open_sessions(MapEditor& editor, const std::string& owner_name, NodeId owner_node,
                                uint32_t count, std::string_view host_name) {
  const ClusterMap& map = editor.get_map();
  if (auto result = check_owner_name(owner_name); !result) return tl::unexpected(result.error());
  if (count == 0 || map.sessions->size() + count > kMaxSessionCount) {
    return make_error(count == 0 ? EINVAL : ENOSPC,
                      "cannot open {} sessions: {} are open, and the limit is {}; 'symblock "
                      "session close' closes those of crashed processes",
                      count, map.sessions->size(), kMaxSessionCount);
  }
  if (owner_node != 0 && !map.is_node_up(owner_node)) {
    return make_error(EAGAIN, "cannot open sessions for node {}, which is not up", owner_node);
  }
  const Result<HostId> host_id = get_unfenced_host_id(map, host_name);
  if (!host_id) return tl::unexpected(host_id.error());
  if (*host_id != 0) {
    const size_t open_count =
        std::ranges::count(std::views::values(*map.sessions), *host_id, &Session::host_id);
    if (open_count + count > kMaxHostSessionCount) {
      return make_error(ENOSPC,
                        "cannot open {} sessions: host {:?} has {}, and its limit is {}; "
                        "fencing and unfencing it closes those of crashed processes",
                        count, host_name, open_count, kMaxHostSessionCount);
    }
  }
  const SessionId first_id = editor.allocate_session_ids(count);
  for (uint32_t index = 0; index < count; ++index) {
    editor.put_session({.id = first_id + index,
                        .owner_name = owner_name,
                        .owner_node = owner_node,
                        .host_id = *host_id});
  }
  return first_id;
}

void close_sessions(MapEditor& editor, const std::function<bool(const Session&)>& predicate) {
  std::vector<SessionId> ids;
  for (const auto& [id, session] : *editor.get_map().sessions) {
    if (predicate(session)) ids.push_back(id);
  }
  for (const SessionId id : ids) editor.erase_session(id);
  interrupt_attachments(editor, ids);
}

}  // namespace symblock
