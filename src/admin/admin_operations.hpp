// The properties of each admin operation, in one table.
#pragma once

#include <string_view>

#include "admin/admin_messages.hpp"
#include "base/admin_role.hpp"

namespace symblock {

// Whether hosts may send the operation.
enum class AdminSender : uint8_t { kNoHost, kAnyHost };

// What a request waits for, because a home that is cut off may still serve with an older map.
enum class Fencing : uint8_t {
  kUnfenced,
  kAwaited,  // The reply waits until the writes that it forbids have finished or been undone.
  // For requests that invalidate handles. Homes order those handles' unfinished writes themselves.
  kAdopted,  // The reply waits until every slice's home has adopted it, unless a slice is offline.
  // It also opens volumes for new handles, so the change and the reply wait for every slice.
  kEnclosed,
};

// What keeps a delayed request from undoing a change that its sender has not seen.
// control/admin_transition.cpp has the check of each operation, and control/request_order.hpp one
// for all commands.
enum class Freshness : uint8_t {
  kUnchecked,      // While it waits, AdminClient replaces an envelope that has become outdated.
  kVolumeIds,      // Each name must still have the ID that the sender has set.
  kNamedVolumeId,  // AdminClient fetches the map, and sets the ID of `name`.
  kFetchedMap,     // AdminClient fetches the map, sets the IDs of `names`, and keeps base_version.
  kSendersMap,     // base_version is the map that the sender has examined, and is kept.
};

struct AdminOperationTraits {
  std::string_view name;  // Its command in the audit log, or empty if it is not logged.
  AdminRole role;         // The lowest role that may send it.
  AdminSender sender;
  Fencing fencing;
  Freshness freshness;
};

// An unknown operation needs the highest role.
[[nodiscard]] AdminOperationTraits get_operation_traits(AdminOperation operation);

// The operation's role, unless the arguments of `request` need another.
[[nodiscard]] AdminRole get_required_role(const AdminRequest& request);

// The refusal of an AdminSender::kNoHost operation.
[[nodiscard]] tl::unexpected<Error> make_administrator_error(std::string_view host_name);

// Whether `request` is a change that a user asks for, and not a part of serving I/O.
[[nodiscard]] bool is_command(const AdminRequest& request);

// Fencing::kAwaited, unless the arguments of `request` waive it or forbid no write.
[[nodiscard]] bool needs_fencing(const AdminRequest& request);

}  // namespace symblock
