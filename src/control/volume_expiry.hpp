// Purges the volumes that have been deleted for ControlOptions::deleted_volume_retention.
#pragma once

#include "control/control_context.hpp"

namespace symblock {

class VolumeExpiry {
 public:
  explicit VolumeExpiry(ControlContext& context) : context_(context) {}

  void handle_tick();

 private:
  ControlContext& context_;
  Timestamp next_check_time_{};
  bool is_proposing_ = false;
};

}  // namespace symblock
