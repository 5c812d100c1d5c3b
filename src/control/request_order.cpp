#include "control/request_order.hpp"

#include <algorithm>
#include <cerrno>

#include "admin/admin_operations.hpp"
#include "base/checksum.hpp"
#include "base/serialization.hpp"

namespace symblock {
namespace {

// A receipt has the scope_key instead of more keys, which bounds the map's size.
constexpr size_t kMaxReceiptKeyCount = 16;

uint32_t hash_values(const auto&... values) {
  return compute_checksum(encode_value(std::tuple(values...)));
}

// `kind` is one of the operations that set the same thing. `scope` is the host, if it has one.
RequestEffect make_effect(AdminOperation kind, const std::string& scope,
                          const std::vector<std::string>& subjects) {
  RequestEffect effect{.scope_key = hash_values(kind, scope)};
  for (const std::string& subject : subjects) {
    effect.keys.push_back(hash_values(kind, scope, subject));
  }
  std::ranges::sort(effect.keys);
  return effect;
}

// Replaces the volume's name in each VOLUME or VOLUME@NAME by its ID, which outlasts a rename.
std::vector<std::string> resolve_volume_names(const ClusterMap& map,
                                              std::vector<std::string> names) {
  for (std::string& name : names) {
    const size_t size = name.find('@');
    const Volume* volume = map.find_volume(std::string_view(name).substr(0, size));
    name.replace(0, size, std::to_string(volume != nullptr ? volume->id : 0));
  }
  return names;
}

// The other commands only add to the map or name a version of it, or check_request_current orders
// them by a version in their object.
RequestEffect list_keys(const ClusterMap& map, const AdminRequest& request) {
  using enum AdminOperation;
  switch (request.operation) {
    case kCreateVolumes:
    case kCloneVolumes:
    case kDeleteVolumes:
    case kDeleteSealedVolumes:
      return make_effect(kCreateVolumes, "", request.names);
    case kUndeleteVolume:
      return make_effect(kCreateVolumes, "", {request.new_name});
    case kRenameVolume:
      return make_effect(kCreateVolumes, "", {request.name, request.new_name});
    case kCreateSnapshots:
    case kDeleteSnapshots:
      return make_effect(kCreateSnapshots, "", resolve_volume_names(map, request.names));
    case kHoldSnapshots:
    case kReleaseSnapshots:
      return make_effect(kHoldSnapshots, "", resolve_volume_names(map, request.names));
    case kGrantVolumes:
    case kRevokeVolumes:
      return make_effect(kGrantVolumes, request.host_name,
                         resolve_volume_names(map, request.names));
    case kCreateHost:
    case kDeleteHost:
      return make_effect(kCreateHost, "", {request.host_name});
    case kFenceHost:
    case kUnfenceHost:
      return make_effect(kFenceHost, "", {request.host_name});
    case kCreateSchedule:
    case kDeleteSchedule:
      return make_effect(kCreateSchedule, "", {request.name});
    case kCreateAdministrator:
    case kDeleteAdministrator:
      return make_effect(kCreateAdministrator, "", {request.name});
    case kDrainNode:
    case kResumeNode:
    case kRemoveNode:
      return make_effect(kDrainNode, "", {request.name});
    case kStopCluster:
    case kResumeCluster:
      return make_effect(kStopCluster, "", {""});
    case kPauseBalancer:
    case kResumeBalancer:
      return make_effect(kPauseBalancer, "", {""});
    case kSetPoolReplicas:
      return make_effect(kSetPoolReplicas, "", {""});
    case kMoveSlice:
      if (request.ids.empty()) return {};
      return make_effect(kMoveSlice, "",
                         {std::to_string(map.get_slice(request.ids.front()).first_key)});
    default:
      return {};
  }
}

}  // namespace

RequestEffect get_request_effect(const ClusterMap& map, const AdminRequest& request) {
  if (map.settings.cluster_version < kClusterVersion5) return {};
  RequestEffect effect = list_keys(map, request);
  if (effect.keys.empty()) return {};
  // Two deletions of a volume agree, whatever their steps and options.
  const bool is_deletion = request.operation == AdminOperation::kDeleteVolumes ||
                           request.operation == AdminOperation::kDeleteSealedVolumes;
  effect.value_hash =
      is_deletion ? hash_values(AdminOperation::kDeleteVolumes)
                  : hash_values(request.operation, request.new_name, request.grant_mode,
                                request.includes_snapshots, request.count, request.placement);
  return effect;
}

Result<void> check_request_order(const ClusterMap& map, const AdminEnvelope& envelope,
                                 const RequestEffect& effect) {
  if (effect.keys.empty()) return {};
  const auto is_affected = [&](uint32_t key) {
    return key == effect.scope_key || std::ranges::binary_search(effect.keys, key);
  };
  for (const Receipt& receipt : std::views::values(*map.receipts)) {
    if (receipt.version <= envelope.base_version || receipt.value_hash == effect.value_hash ||
        std::ranges::none_of(receipt.changed_keys, is_affected)) {
      continue;
    }
    const Freshness freshness = get_operation_traits(envelope.request.operation).freshness;
    // A command with many names may not have concerned this one's, whose IDs are checked anyway.
    const bool may_be_unrelated =
        receipt.changed_keys.front() == effect.scope_key &&
        (freshness == Freshness::kVolumeIds || freshness == Freshness::kNamedVolumeId);
    // Without a fetch of the map, the other command may even have preceded this one.
    const bool may_restart = envelope.request.max_cluster_version >= kClusterVersion5 &&
                             (freshness == Freshness::kUnchecked || may_be_unrelated);
    return make_error(may_restart ? ERESTART : ESTALE,
                      "another command changed its subject in map version {}, after the request "
                      "was made in version {}; repeat the command if it still applies",
                      receipt.version, envelope.base_version);
  }
  return {};
}

void record_request_effect(RequestEffect effect, Receipt& receipt) {
  if (effect.keys.size() > kMaxReceiptKeyCount) effect.keys = {effect.scope_key};
  receipt.changed_keys = std::move(effect.keys);
  receipt.value_hash = effect.value_hash;
}

}  // namespace symblock
