// The volumes that a host sees. An empty `host_name` stands for an administrator, who sees all.
#pragma once

#include <array>
#include <string_view>

#include "map/cluster_map.hpp"

namespace symblock {

// Indexed by WritePolicy.
inline constexpr std::array kPolicyNames{"write-back", "write-through", "battery-backed"};

constexpr std::string_view get_policy_name(WritePolicy policy) {
  const auto index = static_cast<size_t>(policy);
  return index < kPolicyNames.size() ? kPolicyNames[index] : "unknown";
}

// Returns the sum of the sizes of the volumes that are not deleted, or UINT64_MAX if that is less.
uint64_t compute_provisioned_bytes(const ClusterMap& map);

enum class VolumeAccess : uint8_t { kNone, kReadOnly, kReadWrite };

// Valid while the map is.
class VolumeView {
 public:
  VolumeView(const ClusterMap& map, std::string_view host_name)
      : map_(map), is_restricted_(!host_name.empty()), host_(map.find_host(host_name)) {}

  [[nodiscard]] const ClusterMap& get_map() const { return map_; }
  [[nodiscard]] std::string_view get_host_name() const {
    return host_ != nullptr ? host_->name : std::string_view();
  }
  [[nodiscard]] HostId get_host_id() const { return host_ != nullptr ? host_->id : 0; }

  // Whether the host is fenced or does not exist, and so can have no session.
  [[nodiscard]] bool is_blocked() const {
    return is_restricted_ && (host_ == nullptr || host_->is_fenced);
  }

  [[nodiscard]] VolumeAccess get_access(VolumeId id) const {
    if (!is_restricted_) {
      return map_.find_live_volume(id) != nullptr ? VolumeAccess::kReadWrite : VolumeAccess::kNone;
    }
    const Grant* grant = is_blocked() ? nullptr : host_->find_grant(id);
    if (grant == nullptr) return VolumeAccess::kNone;
    return grant->is_writable ? VolumeAccess::kReadWrite : VolumeAccess::kReadOnly;
  }

  // Returns the access to the volume's snapshots. VolumeAccess::kReadWrite allows their creation.
  [[nodiscard]] VolumeAccess get_snapshot_access(VolumeId id) const {
    const VolumeAccess access = get_access(id);
    const bool is_denied =
        is_restricted_ && access != VolumeAccess::kNone && !host_->find_grant(id)->allows_snapshots;
    return is_denied ? VolumeAccess::kNone : access;
  }

  // The error does not tell a host whether the volume exists.
  [[nodiscard]] Result<const Volume*> get_listed_volume(std::string_view name) const;
  // For opening its snapshots: also fails, with EBUSY, while it is sealed.
  [[nodiscard]] Result<const Volume*> get_unsealed_volume(std::string_view name) const;
  // For opening the volume: also fails, with EBUSY, during a rollback.
  [[nodiscard]] Result<const Volume*> get_volume(std::string_view name) const;
  [[nodiscard]] std::vector<const Volume*> list_volumes() const;

 private:
  const ClusterMap& map_;
  bool is_restricted_;
  const Host* host_;
};

}  // namespace symblock
