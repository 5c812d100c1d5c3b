// Unseals the volumes whose deletion was abandoned (map/volume_seals.hpp).
#pragma once

#include <map>

#include "control/control_context.hpp"

namespace symblock {

// Longer than the checks of a deletion can take.
inline constexpr Duration kSealTimeout = std::chrono::seconds(30);

class SealExpiry {
 public:
  explicit SealExpiry(ControlContext& context) : context_(context) {}

  void handle_tick();

 private:
  ControlContext& context_;
  std::map<MapVersion, Timestamp> deadlines_;  // By seal_version.
  Timestamp next_check_time_{};
  bool is_proposing_ = false;
};

}  // namespace symblock
