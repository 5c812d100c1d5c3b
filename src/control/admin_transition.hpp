// Executes the admin requests that change the map, at most once each.
#pragma once

#include "admin/admin_messages.hpp"
#include "map/map_editor.hpp"

namespace symblock {

inline constexpr size_t kMaxReceiptCount = 1024;

// Whether the request may have been executed although the map has no receipt for it.
bool is_receipt_expired(const ClusterMap& map, const AdminEnvelope& envelope);

// Executes the request and stores its outcome, an error too, as a receipt. Does nothing, and
// returns false, if it has a receipt or that receipt has expired. An error in `precondition`
// becomes the outcome.
bool execute_admin_request(MapEditor& editor, const AdminEnvelope& envelope,
                           const Result<void>& precondition = {}, uint64_t wall_time = 0);

}  // namespace symblock
