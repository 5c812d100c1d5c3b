#include "controller/intent/intent_table.hpp"

#include <algorithm>
#include <limits>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"

namespace symblock {

void IntentTable::load_volumes() {
  CachedSlice& cache = anchor_.home.cache;
  for (const ControlCell& cell : cache.list_control_cells()) {
    unresumed_volumes_.insert(cell.address.volume_id);
  }
  for (const LogRecord& record : cache.get_log()) {
    if (is_auxiliary_block(record.header.first_block)) {
      unresumed_volumes_.insert(record.header.volume_id);
    }
  }
}

bool IntentTable::has_owner(const LockValue& lock) const {
  return std::ranges::any_of(intents_,
                             [&](const auto& intent) { return intent->is_owner_of(lock); });
}

void IntentTable::resume_intents(VolumeId volume_id) {
  for (const ControlCell& cell : anchor_.home.cache.list_control_cells()) {
    if (cell.is_lock() || cell.address.volume_id != volume_id) continue;
    record_probe("controller.intent_resumed");
    intents_.push_back(Intent::resume(anchor_, cell));
  }
  for (const LockValue& lock : anchor_.locks.get_locks()) {
    if (lock.intent.volume_id == volume_id && lock.first_block == lock.intent.anchor_block &&
        !has_owner(lock)) {
      record_probe("controller.intent_undone");
      intents_.push_back(Intent::undo(anchor_, lock));
    }
  }
}

void IntentTable::advance_intents() {
  std::erase_if(unresumed_volumes_, [this](VolumeId volume_id) {
    if (anchor_.log.has_inherited_record(get_auxiliary_range(volume_id))) return false;
    resume_intents(volume_id);
    return true;
  });
  anchor_.locks.release_abandoned_locks(unresumed_volumes_);
  for (const LockValue& lock : anchor_.locks.get_locks()) {
    if (is_orphaned(anchor_.home.shard.get_map(), lock) &&
        !unresumed_volumes_.contains(lock.intent.volume_id) && !has_owner(lock)) {
      record_probe("controller.lock_orphaned");
      intents_.push_back(Intent::resolve_orphan(anchor_, lock));
    }
  }
  const size_t finished_count =
      std::erase_if(intents_, [](const auto& intent) { return intent->advance(); });
  if (finished_count > 0) anchor_.home.shard.has_new_space = true;
}

void IntentTable::close(RequestQueue& requests) {
  for (const auto& intent : intents_) {
    if (Request* request = intent->take_request()) requests.push_back(*request);
  }
  intents_.clear();
}

LogicalTime IntentTable::find_oldest_write_time() const {
  LogicalTime time = std::numeric_limits<LogicalTime>::max();
  for (const auto& intent : intents_) time = std::min(time, intent->get_logical_time());
  for (const LockValue& lock : anchor_.locks.get_locks()) {
    time =
        std::min(time, get_first_write_version(static_cast<MapVersion>(lock.intent.map_version)));
  }
  return time;
}

void IntentTable::add_revoked_writes(std::set<RevokedWrite>& writes) const {
  const AccessTable& access = anchor_.home.shard.router.get_access_table();
  for (const VolumeId id : unresumed_volumes_) writes.insert({.volume_id = id});
  for (const auto& intent : intents_) {
    const RevokedWrite write{intent->get_id().session_id, intent->get_id().volume_id};
    const auto version = static_cast<MapVersion>(intent->get_id().map_version);
    if (access.is_write_revoked(write.session_id, write.volume_id, version)) writes.insert(write);
  }
}

bool IntentTable::is_anchor_free(const BlockAddress& anchor) const {
  return !unresumed_volumes_.contains(anchor.volume_id) &&
         std::ranges::none_of(intents_, [&](const auto& intent) {
           return BlockAddress{intent->get_id().volume_id, intent->get_id().anchor_block} == anchor;
         });
}

void IntentTable::start_intent(Request& request, IntentSpace space) {
  record_probe("controller.intent_started");
  ShardContext& shard = anchor_.home.shard;
  request.retain_payload();
  request.fetch_hook.unlink();
  intents_.push_back(Intent::start(anchor_, request, std::move(space)));
  shard.intent_budget.cancel_reservation(request);
  shard.router.advance_logical_time();
  anchor_.home.schedule_full_run();
}

}  // namespace symblock
