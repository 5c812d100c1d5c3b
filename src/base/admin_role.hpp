// The role of a named administrator. docs/security.md lists what each one allows.
#pragma once

#include <cstdint>

namespace symblock {

// Each role includes the previous one. The values are part of the map's format.
enum class AdminRole : uint8_t { kViewer, kOperator, kAdministrator };

}  // namespace symblock
