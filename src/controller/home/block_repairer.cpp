#include "controller/home/block_repairer.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"
#include "map/pool_replicas.hpp"
#include "map/rollback.hpp"
#include "map/write_damage.hpp"

namespace symblock {
namespace {

constexpr size_t kCopySize = sizeof(uint32_t) + kBlockSize;

BlockIntegrity get_integrity(const SlotArena& arena, const Slot& slot) {
  return verify_block(arena.get_data(slot), slot.checksum);
}

bool is_damaged(const SlotArena& arena, const Slot& slot) {
  return get_integrity(arena, slot) == BlockIntegrity::kChecksumMismatch;
}

SnapshotCuts get_block_cuts(const ShardContext& shard, const BlockAddress& address) {
  return is_auxiliary_block(address.block_index) || !is_rule_enabled("repair_snapshot_version")
             ? SnapshotCuts()
             : shard.cache.get_cuts(address.volume_id);
}

// A newer version replaces `version` only if it does so in the oldest snapshot that has it. Returns
// that snapshot's cut_version, or 0 if there is none.
MapVersion find_deciding_cut(const ShardContext& shard, const BlockAddress& address,
                             WriteVersion version) {
  const SnapshotCut* cut = find_oldest_cut(version, get_block_cuts(shard, address));
  return cut == nullptr ? 0 : cut->cut_version;
}

}  // namespace

BlockIntegrity BlockRepairer::check_slot(Slot& slot) {
  ShardContext& shard = home_.shard;
  if (slot.state != SlotState::kClean) shard.cache.arena.verify_header(slot);
  const BlockIntegrity integrity = get_integrity(shard.cache.arena, slot);
  if (integrity != BlockIntegrity::kChecksumMismatch) [[likely]] {
    return integrity;
  }
  if (!is_rule_enabled("repair_cached_blocks")) return BlockIntegrity::kIntact;
  if (shard.cache.arena.repair_checksum(slot) ||
      (is_control_block(slot.address.block_index) && shard.cache.arena.repair_control_slot(slot))) {
    return get_integrity(shard.cache.arena, slot);
  }
  if (slot.state == SlotState::kClean) {
    record_probe("controller.damaged_clean_block_dropped");
    shard.log_damaged_block(slot.address, "in this cache, and is read from the pool again");
    ++shard.metrics.cache_repaired_block_count;
    shard.cache.arena.release(slot);
    home_.schedule_full_run();
  } else if (const auto [entry, is_new] = repairs_.try_emplace({slot.address, slot.version});
             is_new) {
    start_attempt(entry->first, entry->second);
    home_.schedule_full_run();
  }
  return integrity;
}

bool BlockRepairer::verify_record(LogRecord& record) {
  return std::ranges::all_of(record.slots, [this](Slot& slot) { return verify_slot(slot); });
}

bool BlockRepairer::verify_records_after(WriteVersion version) {
  return std::ranges::all_of(home_.cache.get_log(), [&](LogRecord& record) {
    return record.header.version <= version || verify_record(record);
  });
}

Slot* BlockRepairer::find_damaged_slot(const BlockVersion& block) const {
  Slot* slot = home_.cache.find_slot(block.first, block.second);
  return slot != nullptr && is_damaged(home_.shard.cache.arena, *slot) ? slot : nullptr;
}

void BlockRepairer::retry_repairs() {
  std::erase_if(repairs_, [this](const auto& entry) {
    return entry.second.awaited_reply_count == 0 && find_damaged_slot(entry.first) == nullptr;
  });
  for (auto& [block, repair] : repairs_) {
    if (repair.awaited_reply_count == 0) start_attempt(block, repair);
  }
}

void BlockRepairer::start_attempt(const BlockVersion& block, Repair& repair) {
  const Slot* slot = home_.cache.find_slot(block.first, block.second);
  repair = {.loss_version = repair.loss_version,
            .cut_version = find_deciding_cut(home_.shard, block.first, block.second),
            .was_obsolete = slot != nullptr && home_.cache.is_obsolete(*slot)};
  const auto count_request = [&](bool is_sent) {
    repair.awaited_reply_count += is_sent ? 1 : 0;
    repair.has_unreachable_copy |= !is_sent;
  };
  const Slice& slice = home_.slice;
  if (slice.mirror) count_request(ask_cache(block, *slice.mirror));
  if (slice.syncing) count_request(ask_cache(block, *slice.syncing));
  // A retained copy has no record of this epoch.
  if (get_map_version(block.second) < slice.epoch) {
    for (const CacheCopy& copy : slice.retained) count_request(ask_cache(block, copy));
  }
  repair.replica_count = count_pool_replicas(home_.get_base_slice(), ReplicaState::kInSync);
  repair.has_unreachable_copy |= repair.replica_count == 0;
  for (size_t index = 0; index < repair.replica_count; ++index) {
    count_request(ask_pool(block, repair.cut_version, index));
  }
}

bool BlockRepairer::ask_cache(const BlockVersion& block, const CacheCopy& copy) {
  ShardContext& shard = home_.shard;
  const Source source =
      is_copy_distrusted(shard.get_map(), copy) ? Source::kDistrustedCache : Source::kTrustedCache;
  const auto handle_cache_reply = [this, block, source](const IoReply& reply, ByteSpan body) {
    handle_report(block, source,
                  reply.status == IoStatus::kOk ? std::optional(body) : std::nullopt);
  };
  const BlockFetch fetch{block.first, block.second};
  std::byte* output = shard.get_peer_link(copy.shard)
                          .send_request(MessageType::kBlockFetch, {}, sizeof fetch,
                                        home_.bind_callback(handle_cache_reply));
  if (output != nullptr) {
    store_value(output, fetch);
  } else if (const Node& node = *shard.get_map().find_node(copy.shard.node); !node.is_up) {
    record_probe("controller.repair_awaits_copy");
    shard.log_damaged_block(
        block.first, fmt::format("in this cache, and waits for the copy of controller {:?}: start "
                                 "that controller, or remove it, which loses the block",
                                 node.name));
  }
  return output != nullptr;
}

bool BlockRepairer::ask_pool(const BlockVersion& block, MapVersion cut_version,
                             size_t replica_index) {
  const auto handle_pool_reply = [this, block](PoolStatus status, ByteSpan body) {
    if (status != PoolStatus::kOk) body = {};
    consume_value<BlockBitmap>(body);
    const bool is_answered = status == PoolStatus::kOk || status == PoolStatus::kCorrupt;
    handle_report(block, Source::kPool, is_answered ? std::optional(body) : std::nullopt);
  };
  const auto [volume_id, block_index] = block.first;
  return home_.shard.pool.send_read(get_routing_key(volume_id, block_index),
                                    {0, volume_id, block_index, 1, kPoolReadVersion, cut_version},
                                    home_.bind_callback(handle_pool_reply), replica_index);
}

void BlockRepairer::handle_report(const BlockVersion& block, Source source,
                                  std::optional<ByteSpan> report) {
  ShardContext& shard = home_.shard;
  const ByteSpan body = report.value_or(ByteSpan());
  const WriteVersion version =
      body.size() < sizeof version ? 0 : load_value<WriteVersion>(body.last(sizeof version).data());
  const RecordView view{{.block_count = 1}, body.data()};
  if (Slot* slot = find_damaged_slot(block);
      slot != nullptr && version == block.second && body.size() == kCopySize + sizeof version &&
      verify_block(view.get_block(0), view.get_checksum(0)) == BlockIntegrity::kIntact) {
    record_probe("controller.block_repaired");
    store_bytes(shard.cache.arena.get_data(*slot).data(), view.get_block(0));
    shard.cache.arena.set_checksum(*slot, view.get_checksum(0));
    ++shard.metrics.cache_repaired_block_count;
    shard.log_damaged_block(block.first, "in this cache, and was repaired from another copy");
  }
  Repair& repair = repairs_.at(block);
  repair.has_unreachable_copy |= !report;
  if (source == Source::kPool && version > block.second) ++repair.newer_replica_count;
  WriteVersion& reported_version = repair.reported_versions.at(static_cast<size_t>(source));
  reported_version = std::max(reported_version, version);
  if (--repair.awaited_reply_count == 0) finish_attempt(block);
}

// The former home drops a version when it commits the next one, which this home may still have to
// commit. Reads and flushes wait for that inherited record, so the older version is not needed.
bool BlockRepairer::has_replacing_record(const BlockVersion& block) const {
  const WriteVersion inherited_version = home_.get_home().get_log().get_inherited_version();
  const BlockRange range{block.first.volume_id, block.first.block_index, 1};
  const SnapshotCuts cuts = get_block_cuts(home_.shard, block.first);
  return std::ranges::any_of(home_.cache.get_log(), [&](const LogRecord& record) {
    return record.header.version > block.second && record.header.version <= inherited_version &&
           !record.may_withdraw && get_range(record.header).is_overlapping(range) &&
           !is_retained(block.second, record.header.version, cuts);
  });
}

BlockRepairer::Verdict BlockRepairer::choose_verdict(const Slot& slot, const LogRecord* record,
                                                     const Repair& repair) const {
  const BlockVersion block{slot.address, slot.version};
  // Since the deletion of its snapshot, no copy has had to keep it.
  const bool is_preserved =
      slot.state == SlotState::kPreserved && is_rule_enabled("ignore_damage_of_deleted_snapshot");
  if (is_preserved && repair.was_obsolete) return Verdict::kReplaced;
  if (is_preserved &&
      repair.cut_version != find_deciding_cut(home_.shard, slot.address, slot.version)) {
    return Verdict::kUndecided;
  }
  // A recovering home only destages, and the pool keeps the higher version. One that not every
  // replica has is from an interrupted write, and may still be undone.
  const bool is_recovering = home_.slice.is_recovering;
  if (has_replacing_record(block)) return Verdict::kReplaced;
  if ((is_recovering || is_preserved) && repair.newer_replica_count != 0 &&
      is_rule_enabled("ignore_replaced_damage")) {
    if (!is_rule_enabled("require_replicated_replacement")) return Verdict::kReplaced;
    if (repair.replica_count < 2) return Verdict::kUndecided;
    if (repair.newer_replica_count == repair.replica_count) return Verdict::kReplaced;
  }
  const bool is_shared = std::ranges::max(repair.reported_versions) >= block.second &&
                         is_rule_enabled("keep_shared_records");
  if (record == nullptr || is_shared || !is_rule_enabled("withdraw_damaged_records")) {
    return Verdict::kLost;
  }
  // A restart forgets which records were never shared. But a trusted retained copy ends after each
  // record that was acknowledged from the caches, unless it is empty.
  return record->may_withdraw || (is_recovering && repair.get_version(Source::kTrustedCache) != 0)
             ? Verdict::kUnshared
             : Verdict::kLost;
}

void BlockRepairer::finish_attempt(const BlockVersion& block) {
  Slot* slot = find_damaged_slot(block);
  Repair repair = repairs_.at(block);
  if (slot != nullptr && repair.has_unreachable_copy && is_rule_enabled("await_intact_copy"))
    return;
  repairs_.erase(block);
  if (slot == nullptr) return;
  ShardContext& shard = home_.shard;
  const uint32_t damaged_checksum = ~compute_checksum(shard.cache.arena.get_data(*slot));
  RecordList& log = home_.cache.get_log();
  const auto position = std::ranges::find(
      log, block.second, [](const LogRecord& record) { return record.header.version; });
  LogRecord* record = position == log.end() ? nullptr : &*position;
  const Verdict verdict = choose_verdict(*slot, record, repair);
  if (verdict == Verdict::kUndecided) {
    repairs_.emplace(block, repair);
    return;
  }
  if (verdict == Verdict::kReplaced) {
    record_probe("controller.damaged_block_replaced");
    return shard.cache.arena.set_checksum(*slot, damaged_checksum);
  }
  if (verdict == Verdict::kUnshared) {
    ++shard.metrics.cache_repaired_block_count;
    shard.log_damaged_block(block.first, "in an unanswered write, which its sender repeats");
    return withdraw_records(*record);
  }
  if (record != nullptr) {
    shard.router.send_reply(std::exchange(record->state.reply, {}), IoStatus::kDataLost);
  }
  if (is_rule_enabled("flush_reports_damage") && !record_damage(block.first.volume_id, repair)) {
    repairs_.emplace(block, repair);
    return;
  }
  record_probe("controller.block_unrepairable");
  shard.cache.arena.set_checksum(*slot, damaged_checksum);
  ++shard.metrics.cache_unrepairable_block_count;
  shard.log_damaged_block(block.first, "in every copy, and fails reads until it is overwritten");
  // The health reflects such a block once the pool has it.
  home_.cache.set_destage_deadline(
      std::min(home_.cache.get_destage_deadline(), shard.reactor.get_time()));
  shard.destage_scheduler.add_deadline(home_.cache);
}

bool BlockRepairer::record_damage(VolumeId volume_id, Repair& repair) {
  const ClusterMap& map = home_.shard.get_map();
  if (repair.loss_version == 0) {
    repair.loss_version = map.version;
    home_.shard.control.propose_urgently(make_damage_transition(volume_id, map.version, false));
  }
  const Volume* volume = map.find_volume(volume_id);
  return volume == nullptr || volume->damage_version > repair.loss_version;
}

// No other copy has the volume's later records either. They end as they would at a takeover, and a
// new activation derives the locks and the intents from the remaining log.
void BlockRepairer::withdraw_records(const LogRecord& first_record) {
  record_probe("controller.records_withdrawn");
  const RecordHeader first = first_record.header;
  RecordList& log = home_.cache.get_log();
  for (auto position = log.begin(); position != log.end();) {
    LogRecord& record = *position++;
    if (record.header.volume_id != first.volume_id || record.header.version < first.version)
      continue;
    SYMBLOCK_CHECK(record.may_withdraw || home_.slice.is_recovering);
    home_.shard.router.send_reply(record.state.reply, IoStatus::kRetry);
    home_.cache.release_record(record);
  }
  home_.shard.slices.restart_homes([this](const SliceHome& home) { return &home == &home_; });
}

}  // namespace symblock
