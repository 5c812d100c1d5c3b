#include "map/host_transitions.hpp"

#include <cerrno>
#include <set>
#include <utility>

#include "map/attachments.hpp"
#include "map/catalog_transitions.hpp"
#include "map/map_check.hpp"
#include "map/nvme_transitions.hpp"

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

// No request from before dropped_receipt_version is executed, so older revocations refuse nothing.
void record_revocation(MapEditor& editor, HostId host_id, VolumeId volume_id) {
  const ClusterMap& map = editor.get_map();
  Volume volume = *map.find_volume(volume_id);
  std::erase_if(volume.revocations, [&](const Revocation& revocation) {
    return revocation.host_id == host_id ||
           revocation.version <= map.settings.dropped_receipt_version;
  });
  volume.revocations.push_back({host_id, map.version});
  editor.put_volume(volume);
}

// While there are too many, reduces the revocations of the volume with the oldest to one version.
void limit_revocation_count(MapEditor& editor) {
  size_t count = 0;
  std::set<std::pair<MapVersion, VolumeId>> newest_versions;
  for (const auto& [id, volume] : *editor.get_map().volumes) {
    count += volume.revocations.size();
    if (!volume.revocations.empty()) newest_versions.emplace(volume.revocations.back().version, id);
  }
  for (const auto& [version, id] : newest_versions) {
    if (count <= kMaxRevocationCount) break;
    Volume volume = *editor.get_map().find_volume(id);
    count -= std::exchange(volume.revocations, {}).size();
    volume.dropped_revocation_version = version;
    editor.put_volume(volume);
  }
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

// A library's queue does not record its volumes in the map.
Result<void> check_host_detached(const ClusterMap& map, HostId host_id) {
  const Host* host = map.find_host(host_id);
  if (host == nullptr) return {};
  for (const auto& [id, attachment] : *map.attachments) {
    if (attachment.host_id != host_id || is_interrupted(map, attachment)) continue;
    return make_error(EBUSY, "host {:?} has export {:?} attached", host->name,
                      attachment.export_name);
  }
  for (const auto& [id, session] : *map.sessions) {
    if (session.host_id != host_id || session.library_id == 0 || host->grants.empty()) continue;
    return make_error(EBUSY, "host {:?} may have volumes attached in the process {:?}", host->name,
                      session.owner_name);
  }
  return {};
}

Result<void> create_host(MapEditor& editor, const std::string& name, const NvmeIdentity& nvme,
                         AdministratorId issuer_id) {
  const ClusterMap& map = editor.get_map();
  if (map.find_host(name) != nullptr) return make_error(EEXIST, "host {:?} already exists", name);
  if (map.hosts->size() >= kMaxHostCount) {
    return make_error(ENOSPC, "cannot create a host: the limit of {} exist", kMaxHostCount);
  }
  if (auto result = check_name(name, "host"); !result) return result;
  Host host{.name = name,
            .key_version = map.version,
            .restriction_version = map.version,
            .nvme = nvme,
            .key_issuer_id = issuer_id};
  return check_nvme_host(map, host).map([&] {
    host.id = editor.edit_settings().next_host_id++;
    editor.put_host(host);
  });
}

Result<void> rekey_host(MapEditor& editor, std::string_view name, const NvmeIdentity& nvme,
                        AdministratorId issuer_id) {
  return edit_host(editor, name, [&](Host& host) {
    host.key_version = editor.get_map().version;
    host.key_issuer_id = issuer_id;
    if (!nvme.nqn.empty() || !nvme.addresses.empty()) host.nvme = nvme;
    return check_nvme_host(editor.get_map(), host).map([&] {
      close_host_sessions(editor, host.id);
    });
  });
}

Result<void> delete_host(MapEditor& editor, std::string_view name, bool detaches_clients) {
  return get_host(editor.get_map(), name).and_then([&](const Host* host) {
    Result<void> result;
    if (!detaches_clients) result = check_host_detached(editor.get_map(), host->id);
    return result.map([&, id = host->id] {
      close_host_sessions(editor, id);
      disown_attachments(editor, id);
      editor.erase_host(id);
    });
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

Result<void> unfence_host(MapEditor& editor, std::string_view name) {
  return edit_host(editor, name, [](Host& host) {
    host.is_fenced = false;
    return Result<void>();
  });
}

Result<void> grant_volumes(MapEditor& editor, std::string_view host_name,
                           std::span<const std::string> volume_names, GrantMode mode,
                           bool allows_snapshots) {
  if (mode > GrantMode::kReadOnly) {
    return make_error(EINVAL, "grant mode {} is unknown", static_cast<int>(mode));
  }
  const ClusterMap& map = editor.get_map();
  return edit_host(editor, host_name, [&](Host& host) {
    return get_volume_ids(map, volume_names).and_then([&](std::set<VolumeId> ids) {
      std::vector<VolumeId> restricted_ids;
      if (mode == GrantMode::kExclusive) {
        if (auto result = check_sole_writer(map, host.id, ids); !result) return result;
      }
      const bool is_writable = mode != GrantMode::kReadOnly;
      for (Grant& grant : host.grants) {
        // A repeated restriction gets a new version too, which refuses the delayed grants.
        if (ids.erase(grant.volume_id) == 0) continue;
        if (!(grant.is_writable && is_writable)) {
          grant.is_writable = is_writable;
          grant.since_version = grant.min_open_version = map.version;
        }
        if (std::exchange(grant.allows_snapshots, allows_snapshots) && !allows_snapshots) {
          restricted_ids.push_back(grant.volume_id);
        }
      }
      for (const VolumeId id : ids) {
        host.grants.push_back({id, is_writable, map.version, map.version, allows_snapshots});
      }
      std::ranges::sort(host.grants, {}, &Grant::volume_id);
      return check_grant_count(map, host)
          .and_then([&] { return check_nvme_host(map, host); })
          .map([&] {
            // A delayed grant must not return the access to the snapshots.
            for (const VolumeId id : restricted_ids) record_revocation(editor, host.id, id);
            if (!restricted_ids.empty()) limit_revocation_count(editor);
          });
    });
  });
}

Result<void> revoke_volumes(MapEditor& editor, std::string_view host_name,
                            std::span<const std::string> volume_names) {
  return edit_host(editor, host_name, [&](Host& host) {
    return get_volume_ids(editor.get_map(), volume_names).map([&](const std::set<VolumeId>& ids) {
      for (const VolumeId id : ids) record_revocation(editor, host.id, id);
      limit_revocation_count(editor);
      std::erase_if(host.grants, [&](const Grant& grant) { return ids.contains(grant.volume_id); });
    });
  });
}

void erase_grants_of_deleted_volumes(MapEditor& editor) {
  const ClusterMap& map = editor.get_map();
  const auto is_deleted = [&](const Grant& grant) {
    return map.find_live_volume(grant.volume_id) == nullptr;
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
