#include "controller/durability/slice_cleaner.hpp"

#include <algorithm>
#include <iterator>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"
#include "map/interim_homes.hpp"

namespace symblock {
namespace {

// All homes of a shard may start a pass in one iteration, and listing a block takes 150 ns.
constexpr size_t kMaxCleaningPassBlockCount = 2048;

}  // namespace

bool SliceCleaner::should_clean() const {
  return !home_.has_mirror() && home_.slice.may_be_dirty && home_.cache.get_shared_version() != 0 &&
         !copier_.is_making_progress() && !has_interim_home(home_.slice);
}

// New records are written through, so once the dirty blocks and then the metadata are in the pool,
// the pool stays complete.
void SliceCleaner::advance_cleaning() {
  if (!should_clean() || state_ == CleaningState::kProposed) return;
  if (state_ == CleaningState::kDestaging) {
    if (home_.cache.get_dirty_count() != 0 && is_rule_enabled("destage_before_clean")) {
      if (destager_.can_start_pass())
        destager_.start_oldest_blocks_pass(kMaxCleaningPassBlockCount);
      return;
    }
    if (log_.has_inherited_records()) return;
    add_metadata(encode_metadata(home_));
    state_ = CleaningState::kStoringMetadata;
  }
  if (!store_metadata()) return;
  state_ = CleaningState::kProposed;
  home_.report_step(SliceStep::kCleaning);
}

void SliceCleaner::add_metadata(std::vector<ByteVector> pieces) {
  std::ranges::move(pieces, std::back_inserter(unsent_metadata_));
}

bool SliceCleaner::store_metadata() {
  if (unsent_metadata_.empty()) return true;
  if (is_metadata_in_flight_ || home_.is_pool_backing_off() || !writer_.can_send()) return false;
  const ByteVector& records = unsent_metadata_.front();
  const auto handle_reply = [this](PoolStatus status, ByteSpan) {
    is_metadata_in_flight_ = false;
    if (status == PoolStatus::kOk) unsent_metadata_.erase(unsent_metadata_.begin());
  };
  is_metadata_in_flight_ = true;
  writer_.send_records(
      true, records.size(), [&](std::byte* output) { store_bytes(output, records); },
      home_.bind_pool_callback(handle_reply));
  return false;
}

bool SliceCleaner::store_volumes(MapVersion version, const VolumeFilter& is_selected) {
  if (encoded_version_ < version) {
    if (!home_.is_active() || !destage_volumes(version, is_selected)) return false;
    if (is_rule_enabled("store_volume_completions")) {
      add_metadata(encode_completions(home_, is_selected));
    }
    encoded_version_ = version;
  }
  return store_metadata();
}

bool SliceCleaner::destage_volumes(MapVersion version, const VolumeFilter& is_selected) {
  const DirtyBlockIndex& index = home_.cache.get_dirty_index();
  std::vector<VolumeId> dirty_volumes = index.list_volumes();
  std::erase_if(dirty_volumes, std::not_fn(is_selected));
  if (!dirty_volumes.empty() && destager_.can_start_pass()) {
    std::vector<BlockAddress> blocks;
    for (const VolumeId volume_id : dirty_volumes) {
      std::ranges::copy(index.list_data_blocks(volume_id), std::back_inserter(blocks));
    }
    destager_.start_pass(std::move(blocks));
  }
  const auto is_old_record = [&](const LogRecord& record) {
    return get_map_version(record.header.version) < version && is_selected(record.header.volume_id);
  };
  const auto is_old_cell = [&](const ControlCell& cell) {
    const IntentId intent = cell.is_lock() ? cell.get_lock().intent : cell.get_intent().id;
    return intent.map_version < version && is_selected(intent.volume_id);
  };
  return dirty_volumes.empty() && std::ranges::none_of(home_.cache.get_log(), is_old_record) &&
         std::ranges::none_of(home_.cache.list_control_cells(), is_old_cell);
}

}  // namespace symblock
