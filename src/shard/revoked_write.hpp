#pragma once

#include <compare>

#include "base/types.hpp"

namespace symblock {

// Unfinished writes of a session that is closed, or has lost its grant. They may still take effect.
struct RevokedWrite {
  SessionId session_id = 0;  // 0 if it is not known yet.
  VolumeId volume_id = 0;

  friend auto operator<=>(const RevokedWrite&, const RevokedWrite&) = default;
};

}  // namespace symblock
