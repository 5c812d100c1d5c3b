#include "cache/cache_history.hpp"

#include <algorithm>
#include <cstring>

#include "base/result.hpp"
#include "cache/header_copy.hpp"
#include "cache/slot_arena.hpp"
#include "map/map_lineage.hpp"

namespace symblock {
namespace {

constexpr uint64_t kAnyChangeTime = UINT64_MAX;

// Restores a word that alone differs from the copy. It was damaged, or is the only store of an
// update that a kill has interrupted. Otherwise the copy is outdated: 0.4.0 does not maintain it,
// and changes the first word, the change time, at each start.
void repair_history(MutableByteSpan header) {
  const ByteSpan copy = get_header_copy(header, kHistoryPart);
  if (copy.empty()) return;
  const MutableByteSpan fields = header.subspan(kHistoryPart.offset, kHistoryPart.size);
  size_t difference_count = 0;
  for (size_t offset = 0; offset < copy.size(); offset += sizeof(uint64_t)) {
    if (load_value<uint64_t>(&fields[offset]) == load_value<uint64_t>(&copy[offset])) continue;
    if (offset == 0 || ++difference_count > 1) return;
  }
  if (difference_count != 0) store_bytes(fields.data(), copy);
}

}  // namespace

// Encloses each change of the fields, so that no damage reaches their copy.
class CacheHistory::Update {
 public:
  explicit Update(MutableByteSpan header) : header_(header) { repair_history(header); }
  Update(const Update&) = delete;
  Update& operator=(const Update&) = delete;
  ~Update() { store_header_copy(header_, kHistoryPart); }

 private:
  MutableByteSpan header_;
};

struct CacheHistory::Fields {
  uint64_t change_time;
  uint64_t external_change_time;
  uint64_t counter;
  MapVersion start_version;
  uint64_t exit_counter;  // Equals `counter` once the process that advanced it last has exited.
  MapVersion exit_map_version;
  uint64_t history_id;       // Of the map that last admitted the cache, or 0.
  Proposer newest_proposer;  // Of the newest map version that a controller has used, or zeros.
  uint64_t write_time;       // The file's modification time, as of change_time.

  [[nodiscard]] bool is_in_history(const ClusterMap& map) const {
    return start_version <= map.version &&
           (history_id == 0 || history_id == map.settings.history_id) &&
           (newest_proposer.version == 0 || may_descend_from(map, newest_proposer));
  }
};

CacheHistory::CacheHistory(MutableByteSpan memory, uint64_t found_change_time,
                           uint64_t found_write_time)
    : header_(memory.first(kBlockSize)),
      fields_(reinterpret_cast<Fields*>(&memory[kHistoryPart.offset])) {
  static_assert(sizeof(Fields) == kHistoryPart.size);
  const Update update(header_);
  counter_ = fields_->counter;
  const bool is_unwritten = found_write_time != 0 && found_write_time == fields_->write_time;
  if (fields_->change_time != found_change_time && fields_->change_time != kAnyChangeTime &&
      !is_unwritten) {
    fields_->external_change_time = found_change_time;
  }
  order_stores();
  fields_->change_time = kAnyChangeTime;
}

void CacheHistory::record_change_time(uint64_t change_time, uint64_t write_time) {
  const Update update(header_);
  fields_->change_time = change_time;
  fields_->write_time = write_time;
}

void CacheHistory::record_damage(uint64_t current_time) {
  const Update update(header_);
  fields_->external_change_time = current_time;
  fields_->exit_counter = ~counter_;
}

uint64_t CacheHistory::get_external_change_time() const { return fields_->external_change_time; }

SequenceNumber CacheHistory::update_sequence_number(MapVersion start_version) {
  const Update update(header_);
  SYMBLOCK_CHECK(fields_->counter == counter_);
  if (start_version != 0) {
    fields_->start_version = std::max(fields_->start_version, start_version);
    fields_->counter = ++counter_;
    has_advanced_ = true;
  }
  return {fields_->start_version, counter_};
}

void CacheHistory::record_admission(const ClusterMap& map) {
  const Update update(header_);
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
  ByteVector header(first_block.begin(), first_block.end());
  repair_history(header);
  Fields fields{};
  std::memcpy(static_cast<void*>(&fields), &header[kHistoryPart.offset], sizeof(fields));
  return fields.is_in_history(map);
}

void CacheHistory::record_exit(uint64_t change_time, const Node* node, MapVersion map_version) {
  const Update update(header_);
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
