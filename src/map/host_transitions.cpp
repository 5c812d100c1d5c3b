#include "map/host_transitions.hpp"

#include <cerrno>
#include <set>
#include <utility>

#include "map/attachments.hpp"
#include "map/catalog_transitions.hpp"
#include "map/map_check.hpp"

namespace symblock {
namespace {

Result<std::set<VolumeId>> get_volume_ids(const ClusterMap& map,
                                          std::span<const std::string> names) {
  return get_volumes(map, names).map([](const std::vector<Volume>& volumes) {
    std::set<VolumeId> ids;
    for (const Volume& volume : volumes) ids.insert(volume.id);
    return ids;
  });
}

// Stores the copy of the host that `change` has modified, unless it fails.
Result<void> edit_host(MapEditor& editor, std::string_view name,
                       const std::function<Result<void>(Host&)>& change) {
  return get_host(editor.get_map(), name).and_then([&](const Host* original) {
    Host host = *original;
    return change(host).map([&] { editor.put_host(host); });
  });
}

void close_host_sessions(MapEditor& editor, HostId id) {
  close_sessions(editor, [id](const Session& session) { return session.host_id == id; });
}

Result<void> check_sole_writer(const ClusterMap& map, HostId host_id,
                               const std::set<VolumeId>& volume_ids) {
  for (const auto& [id, host] : *map.hosts) {
    for (const Grant& grant : host.grants) {
      if (id == host_id || !grant.is_writable || !volume_ids.contains(grant.volume_id)) continue;
      return make_error(EBUSY,
                        "host {:?} can write volume {:?}; revoke that grant first, or pass "
                        "--shared if the hosts coordinate their writes",
                        host.name, map.find_volume(grant.volume_id)->name);
    }
  }
  return {};
}

Result<void> check_grant_count(const ClusterMap& map, const Host& changed_host) {
  size_t grant_count = changed_host.grants.size();
  for (const auto& [id, host] : *map.hosts) {
    if (id != changed_host.id) grant_count += host.grants.size();
  }
  if (grant_count <= kMaxGrantCount) return {};
  return make_error(ENOSPC, "the cluster would have {} grants, and the limit is {}", grant_count,
                    kMaxGrantCount);
}

void record_revocation(MapEditor& editor, HostId host_id, VolumeId volume_id) {
  const ClusterMap& map = editor.get_map();
  Volume volume = *map.find_volume(volume_id);
  if (const Host* other = map.find_host(volume.revoked_host_id);
      other != nullptr && other->id != host_id &&
      other->restriction_version < volume.revocation_version) {
    Host host = *other;
    host.restriction_version = volume.revocation_version;
    editor.put_host(host);
  }
  volume.revoked_host_id = host_id;
  volume.revocation_version = map.version;
  editor.put_volume(volume);
}

}  // namespace

Result<const Host*> get_host(const ClusterMap& map, std::string_view name) {
  if (const Host* host = map.find_host(name)) return host;
  return make_error(ENOENT, "host {:?} does not exist", name.substr(0, kMaxNameSize));
}

Result<HostId> get_unfenced_host_id(const ClusterMap& map, std::string_view name) {
  if (name.empty()) return 0;
  return get_host(map, name).and_then([](const Host* host) -> Result<HostId> {
    if (host->is_fenced) return make_error(EACCES, "host {:?} is fenced", host->name);
    return host->id;
  });
}

Result<void> create_host(MapEditor& editor, const std::string& name) {
  const ClusterMap& map = editor.get_map();
  if (map.find_host(name) != nullptr) return make_error(EEXIST, "host {:?} already exists", name);
  if (map.hosts->size() >= kMaxHostCount) {
    return make_error(ENOSPC, "cannot create a host: the limit of {} exist", kMaxHostCount);
  }
  return check_name(name, "host").map([&] {
    const HostId id = editor.edit_settings().next_host_id++;
    editor.put_host(
        {.id = id, .name = name, .key_version = map.version, .restriction_version = map.version});
  });
}

Result<void> rekey_host(MapEditor& editor, std::string_view name) {
  return edit_host(editor, name, [&](Host& host) {
    host.key_version = editor.get_map().version;
    close_host_sessions(editor, host.id);
    return Result<void>();
  });
}

Result<void> delete_host(MapEditor& editor, std::string_view name) {
  return get_host(editor.get_map(), name).map([&](const Host* host) {
    close_host_sessions(editor, host->id);
    disown_attachments(editor, host->id);
    editor.erase_host(host->id);
  });
}

Result<void> fence_host(MapEditor& editor, std::string_view name) {
  return edit_host(editor, name, [&](Host& host) {
    host.is_fenced = true;
    host.restriction_version = editor.get_map().version;
    close_host_sessions(editor, host.id);
    return Result<void>();
  });
}

// An NBD client that reconnects repeats its writes from before the fence, so the grants of volumes
// that another host can write count as new.
Result<void> unfence_host(MapEditor& editor, std::string_view name) {
  const ClusterMap& map = editor.get_map();
  return edit_host(editor, name, [&](Host& host) {
    if (!std::exchange(host.is_fenced, false)) return Result<void>();
    std::set<VolumeId> shared_ids;
    for (const auto& [id, other] : *map.hosts) {
      for (const Grant& grant : other.grants) {
        if (id != host.id && grant.is_writable) shared_ids.insert(grant.volume_id);
      }
    }
    for (Grant& grant : host.grants) {
      if (shared_ids.contains(grant.volume_id)) grant.min_open_version = map.version;
    }
    return Result<void>();
  });
}

Result<void> grant_volumes(MapEditor& editor, std::string_view host_name,
                           std::span<const std::string> volume_names, GrantMode mode) {
  if (mode > GrantMode::kReadOnly) {
    return make_error(EINVAL, "grant mode {} is unknown", static_cast<int>(mode));
  }
  const ClusterMap& map = editor.get_map();
  return edit_host(editor, host_name, [&](Host& host) {
    return get_volume_ids(map, volume_names).and_then([&](std::set<VolumeId> ids) {
      if (mode == GrantMode::kExclusive) {
        if (auto result = check_sole_writer(map, host.id, ids); !result) return result;
      }
      const bool is_writable = mode != GrantMode::kReadOnly;
      for (Grant& grant : host.grants) {
        // A repeated restriction gets a new version too, which refuses the delayed grants.
        if (ids.erase(grant.volume_id) != 0 && !(grant.is_writable && is_writable)) {
          grant = {grant.volume_id, is_writable, map.version, map.version};
        }
      }
      for (const VolumeId id : ids) {
        host.grants.push_back({id, is_writable, map.version, map.version});
      }
      std::ranges::sort(host.grants, {}, &Grant::volume_id);
      return check_grant_count(map, host);
    });
  });
}

Result<void> revoke_volumes(MapEditor& editor, std::string_view host_name,
                            std::span<const std::string> volume_names) {
  return edit_host(editor, host_name, [&](Host& host) {
    return get_volume_ids(editor.get_map(), volume_names).map([&](const std::set<VolumeId>& ids) {
      for (const VolumeId id : ids) record_revocation(editor, host.id, id);
      std::erase_if(host.grants, [&](const Grant& grant) { return ids.contains(grant.volume_id); });
    });
  });
}

void erase_grants_of_deleted_volumes(MapEditor& editor) {
  const ClusterMap& map = editor.get_map();
  const auto is_deleted = [&](const Grant& grant) {
    return map.find_volume(grant.volume_id) == nullptr;
  };
  std::vector<Host> hosts;
  for (const auto& [id, host] : *map.hosts) {
    if (std::ranges::any_of(host.grants, is_deleted)) hosts.push_back(host);
  }
  for (Host& host : hosts) {
    std::erase_if(host.grants, is_deleted);
    editor.put_host(host);
  }
}

}  // namespace symblock
