#include "vhost/successor_check.hpp"

#include <algorithm>
#include <cerrno>

#include "base/test_hooks.hpp"

namespace symblock::vhost {

MapVersion get_other_guest_version(Device& device, const AttachedVolume& volume) {
  const NewestGuest newest = volume.get_newest_guest();
  return newest.attachment_id == device.get_guest_state().attachment_id ? newest.previous_version
                                                                        : newest.version;
}

Result<void> check_inherited_writes(Device& device, const DeviceQueue& queue,
                                    const AttachedVolume& volume) {
  if (get_other_guest_version(device, volume) <=
          device.get_guest_state().concurrent_guest_versions.at(queue.index) ||
      !is_rule_enabled("vhost.refuse_inherited_writes")) {
    return {};
  }
  return make_error(EIO,
                    "queue {} has a write from a time without an agent, and the guest may have "
                    "migrated and written elsewhere since; end this QEMU, and restart its guest if "
                    "that runs nowhere else",
                    queue.index);
}

void record_concurrent_guest(Device& device, MapVersion other_guest_version) {
  for (const DeviceQueue& queue : device.get_queues()) {
    if (!queue.ring || queue.ring->has_inherited_requests()) continue;
    device.get_guest_state().concurrent_guest_versions.at(queue.index) = other_guest_version;
  }
}

bool has_unrecorded_guest(Device& device, const AttachedVolume& volume) {
  const MapVersion version = get_other_guest_version(device, volume);
  return std::ranges::any_of(device.get_queues(), [&](const DeviceQueue& queue) {
    return queue.ring &&
           device.get_guest_state().concurrent_guest_versions.at(queue.index) < version;
  });
}

bool prepare_guest_write(Device& device, AttachedVolume& volume) {
  GuestState& state = device.get_guest_state();
  if (state.is_recorded != 0) return true;
  // An earlier connection may have ended just before it learned of its record.
  const bool has_earlier_record = state.attachment_id != 0 &&
                                  state.attachment_id != volume.get_attachment_id() &&
                                  state.attachment_id == volume.get_newest_guest().attachment_id;
  if (!has_earlier_record) {
    state.attachment_id = volume.get_attachment_id();
    if (!volume.record_guest()) return false;
  }
  state.is_recorded = 1;
  return true;
}

}  // namespace symblock::vhost
