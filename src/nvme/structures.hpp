// The data of Identify and Get Log Page commands.
#pragma once

#include <set>

#include "nvme/protocol.hpp"
#include "nvme/subsystem.hpp"

namespace symblock::nvme {

struct ControllerIdentity {
  uint64_t cluster_id = 0;
  uint16_t id = 0;
  bool is_discovery = false;
};

// Bits of the Asynchronous Event Configuration feature, which are also those of OAES.
inline constexpr uint32_t kNamespaceNotice = NVME_CTRL_OAES_NA;
inline constexpr uint32_t kAnaNotice = NVME_CTRL_OAES_ANA;
inline constexpr uint32_t kDiscoveryNotice = NVME_CTRL_OAES_DL;
inline constexpr Duration kKeepAliveGranularity = std::chrono::milliseconds(500);

uint32_t get_supported_notices(const ControllerIdentity& controller);

// Each returns NVME_IDENTIFY_DATA_SIZE bytes.
ByteVector encode_controller(const ControllerIdentity& controller);
// `entry` is null for an inactive namespace.
ByteVector encode_namespace(const Namespace* entry);
ByteVector encode_namespace_descriptors(const Namespace& entry);
ByteVector encode_active_namespaces(const HostView& view, uint32_t previous_id);

ByteVector encode_health_log();
ByteVector encode_firmware_log();
ByteVector encode_changed_namespaces(const std::set<uint32_t>& ids);
ByteVector encode_command_effects();
ByteVector encode_ana_log(const HostView& view, uint64_t change_count, bool includes_namespaces);
ByteVector encode_discovery_log(uint64_t cluster_id, const HostView& view, uint64_t generation);

}  // namespace symblock::nvme
