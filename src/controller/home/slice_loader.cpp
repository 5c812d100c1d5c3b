#include "controller/home/slice_loader.hpp"

#include <set>

#include "base/checksum.hpp"
#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"
#include "map/interim_homes.hpp"
#include "map/pool_placement.hpp"

namespace symblock {

void SliceLoader::load_from_pool() {
  if (is_loading_ || home_.is_pool_backing_off()) return;
  // The pool has the whole slice only if it is clean.
  if (home_.slice.may_be_dirty && !has_interim_home(home_.slice)) return;
  if (home_.get_base_slice().pool_epoch == deferred_pool_epoch_) return;
  if (home_.get_home().get_executor().has_waiting_requests())
    home_.shard.pool.confirm_sole_replica(home_.slice.first_key);
  const auto handle_reply = [this](PoolStatus status, ByteSpan records) {
    is_loading_ = false;
    if (status != PoolStatus::kOk) return;
    // In both cases a replica has proposed the change that starts the next pool epoch.
    if (is_awaiting_replacement(home_.get_base_slice()) ||
        needs_sole_replica_mark(home_.get_base_slice())) {
      record_probe("controller.load_deferred");
      deferred_pool_epoch_ = home_.get_base_slice().pool_epoch;
      return;
    }
    if (!add_loaded_records(records)) {
      home_.start_pool_backoff();
      return;
    }
    log_.finish_loading();
  };
  is_loading_ =
      home_.shard.pool.send_recover(home_.slice.first_key, home_.bind_pool_callback(handle_reply));
}

bool SliceLoader::add_loaded_records(ByteSpan records) {
  std::set<BlockAddress> payload_anchors;
  while (!records.empty()) {
    const auto record = consume_record(records);
    if (!record || !home_.shard.cache.can_allocate(record->header.get_data_block_count())) {
      home_.cache.clear();
      home_.cache.release_dropped_slots();
      return false;
    }
    // The absent copy may have newer states of these locks, intents and payloads.
    if (record->header.block_count != 0 &&
        is_volume_withheld(home_.shard.get_map(), home_.slice, record->header.volume_id) &&
        is_rule_enabled("skip_withheld_control_blocks")) {
      record_probe("controller.withheld_control_block");
      continue;
    }
    if (record->header.is_deletion()) {
      payload_anchors.insert(
          {record->header.volume_id, get_anchor_block(record->header.first_block)});
      continue;
    }
    // The replica that survived a loss may have missed an unlock, which nothing would repeat.
    if (record->header.block_count != 0 && is_lock_block(record->header.first_block) &&
        record->header.version <
            get_first_write_version(home_.get_base_slice().pool_loss_version) &&
        is_rule_enabled("skip_locks_before_loss")) {
      record_probe("controller.lock_before_loss");
      continue;
    }
    if (record->header.block_count != 0) record_probe("controller.control_block_loaded");
    if (record->header.block_count != 0 || is_rule_enabled("load_completions")) {
      home_.cache.add_committed(*record);
    }
  }
  for (const BlockAddress& anchor : payload_anchors) lock_orphaned_payload(anchor);
  return true;
}

// A payload may have been destaged, while its intent was lost with the caches. A lock without an
// intent makes this home or the next one delete it.
void SliceLoader::lock_orphaned_payload(const BlockAddress& anchor) {
  const auto is_owner = [&](const ControlCell& cell) {
    if (cell.is_lock() && cell.get_lock().intent.anchor_block != anchor.block_index &&
        !cell.get_lock().has_staged_data()) {
      return false;
    }
    return BlockAddress{cell.address.volume_id, get_anchor_block(cell.address.block_index)} ==
           anchor;
  };
  if (std::ranges::any_of(home_.cache.list_control_cells(), is_owner) ||
      !home_.shard.cache.can_allocate(1) || !is_rule_enabled("delete_orphaned_payloads")) {
    return;
  }
  const LockValue lock{.intent = {.volume_id = anchor.volume_id,
                                  .anchor_block = anchor.block_index,
                                  .map_version = home_.shard.get_map().version},
                       .first_block = anchor.block_index,
                       .block_count = 1,
                       .auxiliary_index = kFirstPayloadIndex - 1};
  ByteVector body(sizeof(uint32_t) + kBlockSize);
  store_value(body.data() + sizeof(uint32_t), lock);
  store_value(body.data(), compute_checksum(ByteSpan(body).last(kBlockSize)));
  home_.cache.add_committed({{.version = home_.shard.allocate_write_version(),
                              .volume_id = anchor.volume_id,
                              .first_block = lock.get_address().block_index,
                              .block_count = 1},
                             body.data()});
}

}  // namespace symblock
