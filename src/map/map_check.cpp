#include "map/map_check.hpp"

#include <absl/strings/ascii.h>
#include <arpa/inet.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <set>

#include "map/clone_parents.hpp"
#include "map/interim_homes.hpp"
#include "map/pool_placement.hpp"
#include "map/schedule_transitions.hpp"
#include "map/slice_transitions.hpp"
#include "map/snapshot_table.hpp"
#include "map/volume_limits.hpp"
#include "map/witnesses.hpp"

namespace symblock {
namespace {

bool has_shard(const ClusterMap& map, ShardId shard, NodeRole role) {
  const Node* node = map.find_node(shard.node);
  return node != nullptr && node->role == role && shard.index < node->shard_count;
}

bool has_shards_of(const ClusterMap& map, const ClusterMap& previous) {
  return map.nodes == previous.nodes ||
         std::ranges::all_of(std::views::values(*previous.nodes), [&](const Node& node) {
           return has_shard(map, {node.id, node.shard_count - 1}, node.role);
         });
}

// Each find_*_defect function returns the rule that is violated, or null.
const char* find_structure_defect(const ClusterMap& map, size_t base_index) {
  const BaseSlice* base = map.base_slices[base_index].get();
  if (base == nullptr || base->slices.empty()) return "it has no slices";
  for (const PoolReplica& replica : base->pool_replicas) {
    if (!has_shard(map, replica.shard, NodeRole::kPool)) return "a replica is on no pool shard";
    if (replica.state > ReplicaState::kRetained) return "a replica has an unknown state";
  }
  const RoutingKey last_key = get_first_base_key(base_index + 1, map.base_slices.size()) - 1;
  RoutingKey next_key = get_first_base_key(base_index, map.base_slices.size());
  for (const Slice& slice : base->slices) {
    const bool is_last = &slice == &base->slices.back();
    if (slice.first_key != next_key || slice.last_key < slice.first_key ||
        slice.last_key > last_key || (slice.last_key == last_key) != is_last) {
      return "its slices do not cover its keys";
    }
    next_key = slice.last_key + 1;
    RoutingKey previous_key = slice.first_key;
    for (const RoutingKey key : slice.split_keys) {
      if (key <= previous_key || key > slice.last_key) return "a split key is out of order";
      previous_key = key;
    }
    if (slice.epoch > map.version) return "an epoch is newer than the map";
    if (has_copy_if(slice, [&](const CacheCopy& copy) {
          return !has_shard(map, copy.shard, NodeRole::kController);
        })) {
      return "a cached copy is on no controller shard";
    }
  }
  return nullptr;
}

const char* find_placement_defect(const ClusterMap& map, const Slice& slice) {
  std::set<NodeId> nodes;
  const auto is_repeated = [&](const CacheCopy& copy) {
    const bool is_syncing = slice.syncing && &copy == &*slice.syncing;
    if (is_syncing && (is_sibling_of_mirror(slice, copy.shard) || is_resyncing(slice))) {
      return false;
    }
    return !nodes.insert(copy.shard.node).second;
  };
  if (has_copy_if(slice, is_repeated)) return "a node has two copies";
  if (has_copy_if(slice, [&](const CacheCopy& copy) { return copy.since_epoch > slice.epoch; })) {
    return "a copy is newer than the epoch";
  }
  if (slice.home && !map.is_node_up(slice.home->shard.node)) return "the home is down";
  for (const auto& copy : {slice.mirror, slice.syncing}) {
    if (!copy) continue;
    if (!slice.home || slice.is_recovering) return "it has a mirror but no serving home";
    if (map.settings.is_stopping) return "it has a mirror in a stopping cluster";
    const Node& node = *map.find_node(copy->shard.node);
    if (!node.is_up) return "a mirror is down";
    if (node.failure_domain == map.find_node(slice.home->shard.node)->failure_domain) {
      return "a mirror is in the home's failure domain";
    }
  }
  if (slice.mirror && !slice.retained.empty()) return "it has a mirror and retained copies";
  if (!slice.may_be_dirty && (slice.mirror || slice.is_recovering || !slice.retained.empty())) {
    return "it is clean but has a mirror, a recovering home or retained copies";
  }
  if (slice.interim_version != 0 && (!slice.may_be_dirty || slice.mirror || slice.syncing)) {
    return "it has an interim_version, but is clean or has a mirror";
  }
  if (has_interim_home(slice) && !awaits_absent_copy(map, slice)) {
    return "it has an interim home, but awaits no absent copy";
  }
  if (slice.has_dropped_witness && (slice.mirror || !may_have_serving_pair(slice))) {
    return "it has a dropped witness, but not the other copy of that pair";
  }
  if (!slice.home && slice.is_recovering) return "it is recovering and has no home";
  if (slice.home && has_copy_if(slice, [](const auto& copy) { return copy.shared_version != 0; })) {
    return "it has a home and a reported shared_version";
  }
  return nullptr;
}

// Checks the entries that `table` does not share with `checked_table`, which may be null.
template <typename Id, typename Entry>
Result<void> check_entries(const PersistentMap<Id, Entry>& table,
                           const PersistentMap<Id, Entry>* checked_table, Id next_id,
                           Result<void> (*check_entry)(const Entry&)) {
  Result<void> result;
  table.for_each_change(checked_table, [&](Id id, const Entry* entry) {
    if (!result || entry == nullptr) return;
    if (id == 0 || id >= next_id) {
      result = make_error(EBADMSG, "the map has the unallocated ID {}", id);
    } else {
      result = check_entry(*entry);
    }
  });
  return result;
}

// The index by name has only one of two volumes with the same name.
bool has_unique_volume_names(const ClusterMap& map, const ClusterMap* checked_map) {
  bool is_unique = true;
  const auto check_volume_name = [&](VolumeId id, const Volume* volume) {
    if (volume == nullptr || volume->is_deleted()) return;
    const Volume* previous =
        checked_map == nullptr ? nullptr : checked_map->find_volume(volume->name);
    const Volume* other = previous == nullptr ? nullptr : map.find_live_volume(previous->id);
    is_unique &= map.find_volume(volume->name) == volume &&
                 (other == nullptr || other->id == id || other->name != volume->name);
  };
  map.volumes->for_each_change(find_table(checked_map, &ClusterMap::volumes), check_volume_name);
  return is_unique;
}

}  // namespace

Result<void> check_base_slice_count(size_t count) {
  if (count < 2 || count > kMaxBaseSliceCount || !std::has_single_bit(count)) {
    return make_error(EINVAL, "slice count {} is not a power of two from 2 to {}", count,
                      kMaxBaseSliceCount);
  }
  return {};
}

Result<void> check_name(std::string_view name, std::string_view description) {
  if (name.size() > kMaxNameSize) {
    return make_error(ENAMETOOLONG, "{} name {:?}... has {} bytes, and the limit is {}",
                      description, name.substr(0, 32), name.size(), kMaxNameSize);
  }
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '_' ||
           character == '-';
  };
  if (name.empty() || !absl::ascii_isalnum(name.front()) ||
      !std::ranges::all_of(name, is_allowed)) {
    return make_error(EINVAL,
                      "{} name {:?} is invalid: it must start with a letter or a digit and contain "
                      "only letters, digits, '.', '_' and '-'",
                      description, name);
  }
  return {};
}

bool is_canonical_address(const std::string& address) {
  const int family = address.find(':') == std::string::npos ? AF_INET : AF_INET6;
  in6_addr binary{};
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_pton(family, address.c_str(), &binary) == 1 &&
         address == inet_ntop(family, &binary, text.data(), text.size());
}

std::string unmap_ipv4_address(std::string address) {
  constexpr std::string_view kIpv4Prefix = "::ffff:";
  if (address.starts_with(kIpv4Prefix)) address.erase(0, kIpv4Prefix.size());
  return address;
}

Result<void> check_node(const Node& node) {
  if (node.role > NodeRole::kPool) {
    return make_error(EINVAL, "node {:?} has the unknown role {}", node.name,
                      static_cast<int>(node.role));
  }
  if (node.shard_count == 0 || node.shard_count > kMaxShardCount) {
    return make_error(EINVAL, "node {:?} has {} shards, and the range is 1 to {}", node.name,
                      node.shard_count, kMaxShardCount);
  }
  if (node.control_endpoint.port + node.shard_count > UINT16_MAX) {
    return make_error(EINVAL, "node {:?} has the port {}, which leaves no ports for {} shards",
                      node.name, node.control_endpoint.port, node.shard_count);
  }
  return check_name(node.name, "node");
}

Result<void> check_volume(const Volume& volume) {
  if (auto result = check_name(volume.name, "volume"); !result) return result;
  if (volume.size == 0 || volume.size > kMaxVolumeSize || volume.size % kSectorSize != 0) {
    return make_error(EINVAL, "size {} of volume {:?} is not a multiple of {} from {} to {}",
                      volume.size, volume.name, kSectorSize, kSectorSize, kMaxVolumeSize);
  }
  if (volume.policy > WritePolicy::kBatteryBacked) {
    return make_error(EINVAL, "volume {:?} has the unknown policy {}", volume.name,
                      static_cast<int>(volume.policy));
  }
  if (volume.mark > DirtyMark::kClearing ||
      (volume.mark == DirtyMark::kSet && volume.policy == WritePolicy::kWriteThrough)) {
    return make_error(EINVAL, "volume {:?} with the policy {} has the invalid dirty mark {}",
                      volume.name, static_cast<int>(volume.policy), static_cast<int>(volume.mark));
  }
  return check_ancestors(volume).and_then([&] { return check_limits(volume.limits); });
}

Result<void> check_map_structure(const ClusterMap& map, const ClusterMap* checked_map) {
  if (auto result = check_base_slice_count(map.base_slices.size()); !result) return result;
  if (checked_map != nullptr &&
      (map.settings.next_node_id < checked_map->settings.next_node_id ||
       map.settings.next_volume_id < checked_map->settings.next_volume_id ||
       map.settings.next_snapshot_id < checked_map->settings.next_snapshot_id ||
       map.settings.next_schedule_id < checked_map->settings.next_schedule_id ||
       map.settings.next_host_id < checked_map->settings.next_host_id)) {
    return make_error(EBADMSG, "map version {} would reuse IDs", map.version);
  }
  if (map.settings.cluster_version != std::max(map.format_version, kFirstClusterVersion)) {
    return make_error(EBADMSG, "map version {} has format version {}, but cluster_version {}",
                      map.version, map.format_version, map.settings.cluster_version);
  }
  if (checked_map != nullptr &&
      map.settings.cluster_version < checked_map->settings.cluster_version) {
    return make_error(EBADMSG, "map version {} lowers cluster_version from {} to {}", map.version,
                      checked_map->settings.cluster_version, map.settings.cluster_version);
  }
  if (checked_map == nullptr || checked_map->nodes != map.nodes) {
    if (auto result = check_entries(*map.nodes, find_table(checked_map, &ClusterMap::nodes),
                                    map.settings.next_node_id, check_node);
        !result) {
      return result;
    }
  }
  if (checked_map == nullptr || checked_map->volumes != map.volumes) {
    auto result = check_entries(*map.volumes, find_table(checked_map, &ClusterMap::volumes),
                                map.settings.next_volume_id, check_volume);
    if (!result) return result;
    if (!has_unique_volume_names(map, checked_map)) {
      return make_error(EBADMSG, "map version {} has two volumes of one name", map.version);
    }
  }
  if (auto result = check_schedules(map, checked_map); !result) return result;
  const bool keeps_shards = checked_map != nullptr && has_shards_of(map, *checked_map);
  for (const size_t index : map.list_changed_bases(keeps_shards ? checked_map : nullptr)) {
    if (const char* defect = find_structure_defect(map, index)) {
      return make_error(EBADMSG, "base slice {} of map version {} is invalid: {}", index,
                        map.version, defect);
    }
  }
  return check_snapshots(map, checked_map);
}

Result<void> check_map(const ClusterMap& map) {
  if (auto result = check_map_structure(map, nullptr); !result) return result;
  for (const Slice& slice : map.get_slices()) {
    if (const char* defect = find_placement_defect(map, slice)) {
      return make_error(EBADMSG, "slice {:016x} of map version {} is invalid: {}", slice.first_key,
                        map.version, defect);
    }
  }
  for (const auto& [id, session] : *map.sessions) {
    if (session.owner_node != 0 && !map.is_node_up(session.owner_node)) {
      return make_error(EBADMSG, "session {:x} belongs to node {}, which is down", id,
                        session.owner_node);
    }
    const Host* host = map.find_host(session.host_id);
    if (session.host_id != 0 && (host == nullptr || host->is_fenced)) {
      return make_error(EBADMSG, "session {:x} belongs to host {}, which is deleted or fenced", id,
                        session.host_id);
    }
  }
  return check_pool_replicas(map);
}

}  // namespace symblock
