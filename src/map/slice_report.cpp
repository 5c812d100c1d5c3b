#include "map/slice_report.hpp"

#include <cerrno>

#include "map/resize_transitions.hpp"
#include "map/slice_transitions.hpp"

namespace symblock {

Transition make_report_transition(std::vector<SliceReport> reports) {
  return [reports = std::move(reports)](MapEditor& editor) -> Result<void> {
    bool has_success = false;
    for (const auto& [step, first_key, epoch] : reports) {
      const Transition transition = step == SliceStep::kSplit
                                        ? make_split_transition(first_key, epoch)
                                        : make_in_sync_transition(first_key, epoch);
      has_success |= transition(editor).has_value();
    }
    if (has_success) return {};
    return make_error(ESTALE, "all {} reported slices have changed", reports.size());
  };
}

}  // namespace symblock
