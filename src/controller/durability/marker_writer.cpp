#include "controller/durability/marker_writer.hpp"

#include <algorithm>
#include <utility>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/home/slice_metadata.hpp"
#include "controller/shard_context.hpp"
#include "map/interim_homes.hpp"
#include "map/pool_placement.hpp"
#include "map/pool_replicas.hpp"

namespace symblock {

bool MarkerWriter::has_valid_marker() const {
  // It has nothing to destage, and its marker would discard the absent copy.
  if (has_interim_home(home_.slice) && is_rule_enabled("no_marker_from_interim_home")) return true;
  const MarkerVersions& markers = home_.cache.get_markers();
  return markers.stored_version >
         std::max(home_.slice.void_marker_version, markers.resumed_version);
}

bool MarkerWriter::is_copy_deferred() const {
  return home_.shard.are_markers_requested && home_.slice.syncing &&
         get_map_version(home_.cache.get_markers().stored_version) < home_.slice.epoch &&
         is_rule_enabled("copy_awaits_marker");
}

bool MarkerWriter::can_start_attempt() const {
  return attempt_ == nullptr && (!has_valid_marker() || is_copy_deferred()) &&
         (!home_.slice.may_be_dirty || home_.cache.get_shared_version() != 0);
}

void MarkerWriter::start_attempt() {
  const BaseSlice& base = home_.get_base_slice();
  attempt_ = std::make_unique<Attempt>(Attempt{home_.shard.allocate_write_version(),
                                               base.pool_epoch, std::make_shared<DestagePass>()});
  home_.cache.get_markers().started_version = attempt_->version;
  SYMBLOCK_CHECK(home_.is_caching_stopped());
  committer_.restart_pool_writes();

  DestagePass& pass = *attempt_->pass;
  pass.is_urgent = true;
  pass.is_for_single_replica =
      (count_active_replicas(base) < kMinPoolReplicaCount || base.has_three_complete_replicas) &&
      is_rule_enabled("single_replica_marker");
  pass.blocks.reserve(home_.cache.get_dirty_count());
  for (const Slot& slot : home_.cache.get_dirty_slots()) pass.blocks.push_back(slot.address);
  home_.schedule_full_run();
}

void MarkerWriter::advance_marker() {
  if (!home_.is_caching_stopped()) return;
  if (!home_.shard.are_markers_requested) return propose_resumption();
  if (attempt_ != nullptr && attempt_->pool_epoch != home_.get_base_slice().pool_epoch) {
    attempt_.reset();
  }
  if (attempt_ == nullptr) return;
  // An unconfirmed replica takes the dirty blocks, because the confirmation needs the database. But
  // a merge may skip that replica, so the shutdown still waits for the confirmation.
  const bool is_confirmed = !is_placement_unconfirmed(home_.get_base_slice());
  if (attempt_->unsent_pieces && attempt_->unsent_pieces->empty()) {
    if (is_confirmed) finish_attempt();
    return;
  }
  if (!is_confirmed &&
      !(home_.slice.may_be_dirty && is_rule_enabled("destage_to_unconfirmed_replica"))) {
    return;
  }
  if (destager_.can_queue_pass(*attempt_->pass)) {
    home_.shard.destage_scheduler.enqueue_flush(home_.get_home(), attempt_->pass);
  }
  if (attempt_->pass->is_finished() && !attempt_->is_write_in_flight &&
      !home_.is_pool_backing_off() && home_.shard.pool.can_reach_replicas(home_.get_first_key()) &&
      (attempt_->unsent_pieces || encode_pieces())) {
    send_piece();
  }
}

void MarkerWriter::finish_attempt() {
  record_probe("controller.marker_stored");
  home_.cache.get_markers().stored_version = attempt_->version;
  attempt_.reset();
}

void MarkerWriter::propose_resumption() {
  MarkerVersions& markers = home_.cache.get_markers();
  // The proposal may commit at any time, so a further shutdown needs a newer marker.
  attempt_.reset();
  markers.resumed_version = markers.started_version;
  if (std::exchange(proposed_void_version_, markers.started_version) == markers.started_version) {
    return;
  }
  record_probe("controller.resumption_proposed");
  home_.shard.control.report_slices({{.step = SliceStep::kResumption,
                                      .first_key = home_.get_first_key(),
                                      .epoch = home_.slice.epoch,
                                      .marker_version = markers.started_version}});
}

bool MarkerWriter::encode_pieces() {
  if (!repairer_.verify_records_after(0)) return false;
  std::vector<ByteVector>& pieces = attempt_->unsent_pieces.emplace();
  if (home_.slice.may_be_dirty && is_rule_enabled("metadata_before_marker")) {
    pieces = encode_metadata(home_);
    // Another home may have acknowledged them, and they cannot commit without a witness.
    if (is_rule_enabled("shared_records_before_marker")) append_shared_records(home_, pieces);
  }
  if (pieces.empty()) pieces.emplace_back();
  return true;
}

void MarkerWriter::send_piece() {
  const std::vector<ByteVector>& pieces = *attempt_->unsent_pieces;
  const auto handle_reply = [this, version = attempt_->version](PoolStatus status, ByteSpan) {
    if (attempt_ == nullptr || attempt_->version != version) return;
    attempt_->is_write_in_flight = false;
    if (status != PoolStatus::kOk) return;
    attempt_->unsent_pieces->erase(attempt_->unsent_pieces->begin());
    if (attempt_->unsent_pieces->empty() && !is_placement_unconfirmed(home_.get_base_slice())) {
      finish_attempt();
    }
  };
  attempt_->is_write_in_flight = true;
  home_.shard.pool.send_write(
      {.slice_key = home_.get_first_key(),
       .flags = kPoolWriteIsUrgent,
       .marker_version = pieces.size() == 1 ? attempt_->version : 0},
      pieces.front().size(), [&](std::byte* output) { store_bytes(output, pieces.front()); },
      home_.bind_pool_callback(handle_reply));
}

}  // namespace symblock
