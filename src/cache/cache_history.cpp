#include "cache/cache_history.hpp"

#include <algorithm>
#include <cstring>

#include "base/result.hpp"
#include "cache/slot_arena.hpp"
#include "map/map_lineage.hpp"

namespace symblock {
namespace {

constexpr size_t kHistoryOffset = 64;
constexpr uint64_t kAnyChangeTime = UINT64_MAX;

}  // namespace

struct CacheHistory::Fields {
  uint64_t change_time;
  uint64_t external_change_time;
  uint64_t counter;
  MapVersion start_version;
  uint64_t exit_counter;  // Equals `counter` once the process that advanced it last has exited.
  MapVersion exit_map_version;
  uint64_t history_id;       // Of the map that last admitted the cache, or 0.
  Proposer newest_proposer;  // Of the newest map version that a controller has used, or zeros.

  [[nodiscard]] bool is_in_history(const ClusterMap& map) const {
    return start_version <= map.version &&
           (history_id == 0 || history_id == map.settings.history_id) &&
           (newest_proposer.version == 0 || may_descend_from(map, newest_proposer));
  }
};

CacheHistory::CacheHistory(MutableByteSpan memory, uint64_t found_change_time)
    : fields_(reinterpret_cast<Fields*>(&memory[kHistoryOffset])), counter_(fields_->counter) {
  if (fields_->change_time != found_change_time && fields_->change_time != kAnyChangeTime) {
    fields_->external_change_time = found_change_time;
  }
  order_stores();
  fields_->change_time = kAnyChangeTime;
}

void CacheHistory::record_change_time(uint64_t change_time) { fields_->change_time = change_time; }

uint64_t CacheHistory::get_external_change_time() const { return fields_->external_change_time; }

SequenceNumber CacheHistory::update_sequence_number(MapVersion start_version) {
  SYMBLOCK_CHECK(fields_->counter == counter_);
  if (start_version != 0) {
    fields_->start_version = std::max(fields_->start_version, start_version);
    fields_->counter = ++counter_;
    has_advanced_ = true;
  }
  return {fields_->start_version, counter_};
}

void CacheHistory::record_admission(const ClusterMap& map) {
  fields_->history_id = map.settings.history_id;
  if (map.version <= fields_->newest_proposer.version) return;
  const Proposer proposer = get_newest_proposer(map);
  // After a kill between the stores, the pair is still true: that proposer's version is higher.
  fields_->newest_proposer.id = proposer.id;
  order_stores();
  fields_->newest_proposer.version = proposer.version;
}

bool CacheHistory::is_admission_in_history(const ClusterMap& map) const {
  return fields_->is_in_history(map);
}

bool CacheHistory::is_admission_skipped(const ClusterMap& map) const {
  return fields_->history_id == map.settings.history_id &&
         is_version_skipped(map, fields_->newest_proposer.version);
}

bool CacheHistory::is_header_in_history(ByteSpan first_block, const ClusterMap& map) {
  Fields fields{};
  std::memcpy(static_cast<void*>(&fields), &first_block[kHistoryOffset], sizeof(fields));
  return fields.is_in_history(map);
}

void CacheHistory::record_exit(uint64_t change_time, const Node* node, MapVersion map_version) {
  if (fields_->counter != counter_ || fields_->change_time != change_time) return;
  const bool is_writer_listed = node != nullptr && node->start_version == fields_->start_version;
  if (fields_->exit_counter != counter_) {
    // A predecessor that was killed with its crash guard has left no mark.
    const bool is_unmodified =
        is_writer_listed && node->cache_change_times.opened == fields_->external_change_time;
    if (!has_advanced_ && !is_unmodified) return;
    fields_->exit_map_version = 0;
  }
  if (is_writer_listed)
    fields_->exit_map_version = std::max(fields_->exit_map_version, map_version);
  order_stores();
  fields_->exit_counter = counter_;
}

MapVersion CacheHistory::get_exited_start_version() const {
  return fields_->exit_counter == fields_->counter ? fields_->start_version : 0;
}

MapVersion CacheHistory::get_exit_map_version() const {
  return get_exited_start_version() != 0 ? fields_->exit_map_version : 0;
}

}  // namespace symblock
