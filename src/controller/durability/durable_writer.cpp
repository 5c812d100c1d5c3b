#include "controller/durability/durable_writer.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"
#include "map/interim_homes.hpp"
#include "map/pool_replicas.hpp"

namespace symblock {

bool DurableWriter::can_send() const { return home_.shard.pool.can_write(home_.get_first_key()); }

bool DurableWriter::can_write_through() const {
  return home_.shard.pool.can_write_through(home_.get_first_key());
}

void DurableWriter::send_records(bool is_urgent, size_t size,
                                 const PoolClient::PayloadWriter& write_records,
                                 PoolClient::Callback callback) {
  // A pool shard that always polls delays plain requests (journal/database-workload.md).
  const bool needs_polling = is_urgent && home_.shard.flusher.has_recent_commit() &&
                             !home_.shard.destage_scheduler.is_shard_busy();
  const PoolWriteRequest request{
      .slice_key = home_.get_first_key(),
      .version_floor = get_version_floor(),
      .flags = (is_urgent ? kPoolWriteIsUrgent : 0) | (needs_polling ? kPoolWriteNeedsPolling : 0)};
  if (is_urgent) home_.shard.reactor.expect_input();
  home_.shard.pool.send_write(request, size, write_records, std::move(callback));
}

void DurableWriter::expose_block(const BlockAddress& address, WriteVersion version) {
  if (!is_auxiliary_block(address.block_index)) return;
  WriteVersion& exposed_version = exposed_versions_[address.volume_id];
  exposed_version = std::max(exposed_version, version);
}

bool DurableWriter::is_auxiliary_block_exposed(const BlockAddress& address,
                                               WriteVersion deletion_version) const {
  const auto version = home_.cache.find_version(address);
  const auto exposed = exposed_versions_.find(address.volume_id);
  return !version || *version > deletion_version || *version <= log_.get_inherited_version() ||
         (exposed != exposed_versions_.end() && *version <= exposed->second);
}

bool DurableWriter::is_pool_unwritten_since(uint64_t version) const {
  const BaseSlice& base = home_.get_base_slice();
  // This home may have loaded an earlier one's marker, which is not void until a mirror is in sync.
  if (version < home_.slice.home->since_epoch && is_rule_enabled("delete_loaded_blocks_in_pool")) {
    return false;
  }
  // A shutdown marker is the only write to a single replica.
  return is_unwritable_since(base, version) && !home_.is_caching_stopped() &&
         get_first_write_version(static_cast<MapVersion>(version)) >=
             home_.slice.void_marker_version &&
         is_rule_enabled("delete_unstored_blocks");
}

void DurableWriter::release_tombstones() {
  const BaseSlice& base = home_.get_base_slice();
  bool is_needed = tombstone_version_ != 0;
  WriteVersion& last_version = home_.shard.last_write_version;
  for (const SpaceAccount* account : home_.space.get_accounts()) {
    // The other slices of a base slice may have tombstones.
    is_needed |=
        account->needs_floors() ||
        (base.slices.size() > 1 && account->report.deletion_version > stored_floor_.second);
    // Their shards' counters may be far ahead.
    if (get_map_version(account->report.deletion_version) == get_map_version(last_version)) {
      last_version = std::max(last_version, account->report.deletion_version);
    }
  }
  const std::pair floor(base.pool_epoch, get_version_floor());
  if (!is_needed || floor <= stored_floor_ || is_floor_in_flight_ || !can_send()) return;
  const auto handle_reply = [this, floor](PoolStatus status, ByteSpan) {
    is_floor_in_flight_ = false;
    if (status != PoolStatus::kOk) return;
    stored_floor_ = floor;
    if (tombstone_version_ <= floor.second) tombstone_version_ = 0;
  };
  is_floor_in_flight_ = true;
  send_records(false, 0, [](std::byte*) {}, home_.bind_pool_callback(handle_reply));
}

WriteVersion DurableWriter::get_version_floor() const {
  if (!home_.is_active()) return 0;
  // The absent copy's dirty blocks are older than this home's records.
  if (has_interim_home(home_.slice) && is_rule_enabled("no_floor_from_interim_home")) return 0;
  if (!is_rule_enabled("floor_below_dirty_blocks")) return home_.cache.get_commit_version();
  WriteVersion floor = home_.cache.get_clean_version();
  // An idle slice must not hold back the floor that it shares with others.
  if (floor == home_.cache.get_last_version() && home_.get_base_slice().slices.size() > 1) {
    floor = std::max(floor, home_.shard.last_write_version);
  }
  for (const ControlCell& cell : home_.cache.list_control_cells()) {
    floor = std::min(floor, cell.version - 1);
  }
  return floor;
}

}  // namespace symblock
