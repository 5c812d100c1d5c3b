#include "controller/replication/replicated_log.hpp"

#include <boost/container/static_vector.hpp>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"
#include "map/rollback.hpp"

namespace symblock {
namespace {

void make_witness(Follower& follower) {
  follower.state = FollowerState::kWitness;
  follower.link->add_witnessed_slice();
}

// Committing a record that the pool ignores would leave its completion record in this shard.
void drop_ignored_records(HomeContext& home) {
  RecordList& log = home.cache.get_log();
  for (auto next = log.begin(); next != log.end();) {
    LogRecord& record = *next++;
    const BlockAddress address{record.header.volume_id, record.header.first_block};
    if (!may_store_record(home.shard.get_map(), home.slice, address)) {
      home.cache.release_record(record);
    }
  }
}

}  // namespace

ReplicatedLog::ReplicatedLog(HomeContext& home, BlockReader& reader, BlockRepairer& repairer,
                             bool is_copy_complete)
    : home_(home),
      reader_(reader),
      repairer_(repairer),
      activation_tag_(home.shard.next_activation_tag++) {
  const Slice& slice = home.slice;
  if (slice.is_recovering) {
    record_probe("controller.recovering_home");
    if (is_rule_enabled("drop_unshared_records")) {
      home.cache.truncate_log(home.cache.get_shared_version());
    }
    drop_ignored_records(home);
  }
  cached_version_ = inherited_version_ = home.cache.get_last_version();
  if (slice.mirror) {
    mirror_.link = &home.shard.get_peer_link(slice.mirror->shard);
    mirror_.state = FollowerState::kDisconnected;
  }
  if (slice.syncing && !slice.is_recovering) {
    syncing_.link = &home.shard.get_peer_link(slice.syncing->shard);
    if (is_copy_complete) syncing_.state = FollowerState::kDisconnected;
  }
}

void ReplicatedLog::close() {
  for (const Follower* follower : {&mirror_, &syncing_}) {
    if (follower->state == FollowerState::kWitness) follower->link->remove_witnessed_slice();
  }
}

bool ReplicatedLog::is_using(const PeerLink& link) const {
  return (mirror_.link == &link && mirror_.is_connected()) ||
         (syncing_.link == &link && syncing_.is_connected());
}

bool ReplicatedLog::has_uncommitted_record(const BlockRange& range,
                                           WriteVersion last_version) const {
  for (const LogRecord& record : home_.cache.get_log()) {
    if (record.header.version > last_version) break;
    if (!record.state.is_applied && get_range(record.header).is_overlapping(range)) return true;
  }
  return false;
}

void ReplicatedLog::finish_loading() {
  inherited_version_ = home_.shard.allocate_write_version();
  home_.cache.raise_shared_version(inherited_version_);
}

bool ReplicatedLog::activate_followers() {
  activate_follower(mirror_);
  activate_follower(syncing_);
  const auto is_ready = [](const Follower& follower) {
    return !follower.is_required() || follower.state == FollowerState::kWitness;
  };
  return is_ready(mirror_) && is_ready(syncing_);
}

void ReplicatedLog::activate_follower(Follower& follower) {
  if (follower.state == FollowerState::kResending) resend_records(follower);
  if (follower.state != FollowerState::kDisconnected) return;
  Channel* channel = follower.link->get_channel();
  if (channel == nullptr) return;
  // Each failed connection would restart this home, and with it the destage for a shutdown.
  if (home_.shard.are_markers_requested && !channel->is_established() &&
      is_rule_enabled("destage_outlasts_failed_connections")) {
    follower.link->request_barrier();  // Keeps the link's timeout running.
    return;
  }
  channel->send(MessageType::kActivate,
                Activation{activation_tag_, home_.get_first_key(), home_.cache.get_last_version()});
  follower.state = FollowerState::kActivating;
  send_progress();
  follower.link->request_barrier();
}

void ReplicatedLog::resend_records(Follower& follower) {
  const RecordList& log = home_.cache.get_log();
  if (!log.empty() && log.back().header.version > follower.acknowledged_version &&
      !follower.link->has_window()) {
    home_.block_on_space();
    return;
  }
  if (!repairer_.verify_records_after(follower.acknowledged_version)) return;
  for (const LogRecord& record : log) {
    if (record.header.version <= follower.acknowledged_version) continue;
    record_probe("controller.record_resent");
    if (is_rule_enabled("resend_at_activation")) {
      send_record(follower, record);
    } else {
      follower.acknowledged_version = record.header.version;
    }
  }
  make_witness(follower);
}

void ReplicatedLog::handle_activation_reply(const PeerLink& link, const Activation& reply) {
  Follower& follower = get_follower(link);
  if (reply.tag != activation_tag_ || follower.link != &link ||
      follower.state != FollowerState::kActivating) {
    return;
  }
  if (is_rule_enabled("inherit_marker")) {
    MarkerVersions& markers = home_.cache.get_markers();
    markers.started_version = std::max(markers.started_version, reply.started_marker_version);
    markers.stored_version = std::max(markers.stored_version, reply.stored_marker_version);
  }
  follower.acknowledged_version = reply.last_version;
  follower.state = FollowerState::kResending;
  home_.schedule_run();
}

void ReplicatedLog::handle_acknowledgement(const PeerLink& link, const PeerLink::Waiter& waiter) {
  Follower& follower = get_follower(link);
  follower.acknowledged_version = std::max(follower.acknowledged_version, waiter.version);
  follower.confirmed_read_sequence =
      std::max(follower.confirmed_read_sequence, waiter.read_sequence);
  home_.schedule_run();
}

bool ReplicatedLog::has_space(size_t block_count) const {
  const auto has_window = [](const Follower& follower) {
    return !follower.is_streaming() || follower.link->has_window();
  };
  // A record without data needs only a cell, and a deletion may be what frees the space.
  if (block_count == 0) return home_.shard.cache.can_allocate(0);
  if (get_work_class(block_count) == WorkClass::kBulk && home_.has_mirror() &&
      !home_.shard.scheduler.can_send_bulk_record(mirror_.link->get_unacknowledged_count())) {
    return false;
  }
  return home_.shard.has_home_space(block_count) && has_window(mirror_) && has_window(syncing_);
}

void ReplicatedLog::prepare_header(RecordHeader& header, MapVersion intent_version) {
  SYMBLOCK_CHECK(home_.is_active());
  CutGate& gate = home_.shard.cut_gate;
  header.version = gate.is_cut_in_progress()
                       ? gate.allocate_write_version(header.volume_id, intent_version)
                       : home_.shard.allocate_write_version();
  const auto* volume = home_.shard.router.find_volume(header.volume_id);
  if (volume != nullptr && !volume->may_cache_writes && is_rule_enabled("write_through_policy")) {
    header.flags |= volume->needs_mark ? kRecordNeedsMark : kRecordNeedsPool;
  }
  if (header.is_deletion() && !is_auxiliary_block(header.first_block)) {
    header.flags |= kRecordNeedsPool;
  }
  if (volume == nullptr || volume->is_clone) [[unlikely]] {
    reader_.end_inheritance(header);
  }
}

LogRecord& ReplicatedLog::append_without_data(const RecordHeader& header) {
  return append_record(header, [](uint32_t, MutableByteSpan) { return uint32_t{0}; });
}

LogRecord& ReplicatedLog::append_control_block(RecordHeader header, ByteSpan value) {
  header.block_count = 1;
  return append_record(header, [&](uint32_t, MutableByteSpan block) {
    std::ranges::fill(block, std::byte{0});
    store_bytes(block.data(), value);
    return compute_checksum(block);
  });
}

void ReplicatedLog::replicate_record(LogRecord& record) {
  record.may_withdraw = true;
  reader_.invalidate_fetches(record.header);
  if (mirror_.is_streaming()) send_record(mirror_, record);
  if (syncing_.is_streaming()) send_record(syncing_, record);
  if (!home_.has_mirror() || !is_rule_enabled("commit_after_mirror")) home_.schedule_run();
}

void ReplicatedLog::send_record(const Follower& follower, const LogRecord& record) {
  const MirrorRecordHeader header{home_.get_first_key(), home_.cache.get_commit_version(),
                                  cached_version_};
  Channel& channel = *follower.link->get_channel();
  std::byte* output = channel.append_frame(MessageType::kMirrorRecord,
                                           sizeof header + record.header.get_encoded_size());
  boost::container::static_vector<ByteSpan, kBlocksPerExtent> blocks;
  for (const Slot& slot : record.slots) blocks.emplace_back(home_.shard.cache.arena.get_data(slot));
  channel.store_blocks(encode_record_prefix(store_value(output, header), record),
                       {blocks.data(), blocks.size()});
  follower.link->add_waiter({.home = &home_.get_home(),
                             .version = record.header.version,
                             .block_count = record.header.get_data_block_count()});
}

WriteVersion ReplicatedLog::get_replicated_version() const {
  WriteVersion version = UINT64_MAX;
  if (mirror_.is_required() && is_rule_enabled("commit_after_mirror")) {
    version = mirror_.acknowledged_version;
  }
  if (syncing_.is_required() && is_rule_enabled("syncing_copy_is_witness")) {
    version = std::min(version, syncing_.acknowledged_version);
  }
  return version;
}

void ReplicatedLog::send_to_followers(MessageType type, const auto&... body) {
  for (const Follower* follower : {&mirror_, &syncing_}) {
    if (follower->is_connected()) follower->link->get_channel()->send(type, body...);
  }
}

void ReplicatedLog::send_progress() {
  const CachedSlice& cache = home_.cache;
  announced_commit_version_ = cache.get_commit_version();
  send_to_followers(
      MessageType::kSliceProgress,
      SliceProgress{home_.get_first_key(), announced_commit_version_, cache.get_clean_version(),
                    cache.get_destage_deadline() - home_.shard.reactor.get_time(),
                    cached_version_});
}

void ReplicatedLog::send_progress_if_stale() {
  if (announced_commit_version_ < home_.cache.get_commit_version()) send_progress();
}

void ReplicatedLog::send_volume_progress(VolumeId volume_id, WriteVersion commit_version) {
  ByteVector waiting_versions;
  for (const LogRecord& record : home_.cache.get_log()) {
    if (record.header.version > commit_version) break;
    if (record.header.volume_id == volume_id) append_value(waiting_versions, record.header.version);
  }
  send_to_followers(
      MessageType::kVolumeProgress,
      VolumeProgress{home_.get_first_key(), volume_id, commit_version, cached_version_},
      waiting_versions);
}

uint64_t ReplicatedLog::allocate_read_sequence() {
  ++last_read_sequence_;
  for (const Follower* follower : {&mirror_, &syncing_}) {
    if (follower->state == FollowerState::kWitness) {
      follower->link->add_waiter({.home = &home_.get_home(), .read_sequence = last_read_sequence_});
    }
  }
  if (!home_.has_mirror() || !is_rule_enabled("confirm_reads")) home_.schedule_run();
  return last_read_sequence_;
}

uint64_t ReplicatedLog::get_confirmed_read_sequence() const {
  if (!is_rule_enabled("confirm_reads")) return last_read_sequence_;
  const uint64_t sequence =
      home_.has_mirror() ? mirror_.confirmed_read_sequence : pool_confirmed_read_sequence_;
  return syncing_.is_required() && is_rule_enabled("syncing_copy_is_witness")
             ? std::min(sequence, syncing_.confirmed_read_sequence)
             : sequence;
}

void ReplicatedLog::confirm_with_pool() {
  if (home_.has_mirror() || is_confirming_with_pool_ || home_.is_pool_backing_off() ||
      pool_confirmed_read_sequence_ == last_read_sequence_ ||
      !home_.shard.write_through_pacer.try_send(home_.get_home())) {
    return;
  }
  const auto handle_reply = [this, sequence = last_read_sequence_](PoolStatus status, ByteSpan) {
    is_confirming_with_pool_ = false;
    if (status == PoolStatus::kOk) pool_confirmed_read_sequence_ = sequence;
  };
  is_confirming_with_pool_ =
      home_.shard.pool.send_ping(home_.get_first_key(), home_.bind_pool_callback(handle_reply));
  if (!is_confirming_with_pool_) home_.request_full_run();  // The next tick tries again.
}

void ReplicatedLog::start_syncing_stream() {
  SYMBLOCK_CHECK(syncing_.state == FollowerState::kIdle);
  syncing_.state = FollowerState::kCopying;
  for (const LogRecord& record : home_.cache.get_log()) send_record(syncing_, record);
}

void ReplicatedLog::make_syncing_witness() {
  SYMBLOCK_CHECK(syncing_.state == FollowerState::kCopying);
  make_witness(syncing_);
  syncing_.confirmed_read_sequence = last_read_sequence_;
}

bool ReplicatedLog::needs_destage() const {
  return (mirror_.link != nullptr && mirror_.link->needs_destage()) ||
         (syncing_.link != nullptr && syncing_.link->needs_destage());
}

}  // namespace symblock
