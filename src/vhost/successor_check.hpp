// QEMU can migrate a guest while its agent is down, and the source starts its queues again when it
// reconnects. They then have copies of writes that the guest has finished elsewhere.
//
// So the map records each guest's first write after a boot or a migration. A write that a
// reconnection inherits is executed only if the map has no such record of another guest since the
// write's queue last ran (journal/vhost-user.md).
#pragma once

#include "frontend/attached_volume.hpp"
#include "vhost/device.hpp"

namespace symblock::vhost {

// Returns the map version of the newest first write of a guest other than the device's, or 0.
MapVersion get_other_guest_version(Device& device, const AttachedVolume& volume);

// Fails if a successor of the device's guest may have executed the inherited writes of `queue`.
Result<void> check_inherited_writes(Device& device, const DeviceQueue& queue,
                                    const AttachedVolume& volume);

// Notes that the guest with `other_guest_version` is no successor, for each started queue without
// inherited requests. The socket must have been open after that version was read.
void record_concurrent_guest(Device& device, MapVersion other_guest_version);

// Whether record_concurrent_guest has not noted the newest other guest for some started queue.
bool has_unrecorded_guest(Device& device, const AttachedVolume& volume);

// Call it before each write or trim, and hold that back while it returns false.
bool prepare_guest_write(Device& device, AttachedVolume& volume);

}  // namespace symblock::vhost
