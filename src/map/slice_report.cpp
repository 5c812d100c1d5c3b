#include "map/slice_report.hpp"

#include <cerrno>

#include "map/move_transitions.hpp"
#include "map/pool_space.hpp"
#include "map/resize_transitions.hpp"
#include "map/rollback.hpp"
#include "map/slice_transitions.hpp"

namespace symblock {

bool apply_report(MapEditor& editor, const SliceReport& report) {
  const auto& [step, first_key, epoch, next_epoch, marker_version, pool_shard, replicas,
               sequence_number, usage] = report;
  switch (step) {
    case SliceStep::kCopy:
      return make_in_sync_transition(first_key, epoch)(editor).has_value();
    case SliceStep::kSwap:
      return complete_swap(editor, first_key, epoch);
    case SliceStep::kSplit:
      return make_split_transition(first_key, epoch)(editor).has_value();
    case SliceStep::kMerge:
      return make_merge_transition(first_key, epoch, next_epoch)(editor).has_value();
    case SliceStep::kCleaning:
      return make_clean_transition(first_key, epoch)(editor).has_value();
    case SliceStep::kResumption:
      return make_resumption_transition(first_key, epoch, marker_version)(editor).has_value();
    case SliceStep::kCatchUp:
      return make_caught_up_transition(pool_shard, replicas)(editor).has_value();
    case SliceStep::kConfirmation:
      return make_confirmation_transition(replicas)(editor).has_value();
    case SliceStep::kSequenceNumber:
      return make_sequence_number_transition(pool_shard, sequence_number)(editor).has_value();
    case SliceStep::kPoolUsage:
      return make_usage_transition(pool_shard, usage)(editor).has_value();
  }
  return false;
}

Transition make_report_transition(std::vector<SliceReport> reports) {
  return [reports = std::move(reports)](MapEditor& editor) -> Result<void> {
    bool has_success = false;
    for (const SliceReport& report : reports) has_success |= apply_report(editor, report);
    if (has_success) return {};
    return make_error(ESTALE, "all {} reports are obsolete", reports.size());
  };
}

}  // namespace symblock
