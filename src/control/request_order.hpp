// Keeps a delayed command from undoing a later one. A receipt lists what its command has set, and
// the receipts cover every version since the base_version of a request that may still be executed.
#pragma once

#include <cstdint>
#include <vector>

#include "admin/admin_messages.hpp"

namespace symblock {

// What a command sets, such as the hold of one snapshot, and to which value. All are hashes, and a
// collision only refuses a concurrent command.
struct RequestEffect {
  uint32_t scope_key = 0;      // Stands for all of `keys`, and for others of their kind.
  std::vector<uint32_t> keys;  // Ascending. Empty if the command can undo nothing.
  uint32_t value_hash = 0;
};

// `map` precedes the execution of `request`. The result is empty below kClusterVersion5.
RequestEffect get_request_effect(const ClusterMap& map, const AdminRequest& request);

// Fails if a command after the envelope's base_version has set one of the keys to another value.
// The error is ERESTART if the sender, as long as it waits, may send a new envelope, and otherwise
// ESTALE.
Result<void> check_request_order(const ClusterMap& map, const AdminEnvelope& envelope,
                                 const RequestEffect& effect);

// For the receipt of a command that has succeeded.
void record_request_effect(RequestEffect effect, Receipt& receipt);

}  // namespace symblock
