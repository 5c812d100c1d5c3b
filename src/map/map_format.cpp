#include "map/map_format.hpp"

#include <cstddef>

#include "base/checksum.hpp"
#include "base/test_hooks.hpp"
#include "map/clone_parents.hpp"
#include "map/data_loss.hpp"
#include "map/map_check.hpp"
#include "map/map_schema.hpp"
#include "map/snapshot_table.hpp"
#include "map/volume_limits.hpp"

namespace symblock {
namespace {

constexpr size_t kChecksumCoverageOffset = offsetof(MapChangeHeader, body_size);

// `bytes` is a header and its body. Format versions 1 and 2 do not cover their own number.
uint32_t compute_change_checksum(ByteSpan bytes) {
  const auto format_version = load_value<uint32_t>(bytes.data());
  return compute_checksum(bytes.subspan(kChecksumCoverageOffset)) ^
         (format_version <= 2 ? 0 : format_version);
}

ByteVector encode_change(const ClusterSettings& settings, MapHead base, MapHead head,
                         ByteSpan body) {
  const MapChangeHeader header{.format_version = settings.cluster_version,
                               .body_size = static_cast<uint32_t>(body.size()),
                               .version = head.version,
                               .base_version = base.version,
                               .min_reader_version = kMinReaderVersion,
                               .hash = head.hash,
                               .base_hash = base.hash};
  ByteVector bytes(sizeof header + body.size());
  store_bytes(store_value(bytes.data(), header), body);
  store_value(bytes.data() + offsetof(MapChangeHeader, checksum), compute_change_checksum(bytes));
  return bytes;
}

template <typename Id, typename Entry>
TableChange<Entry> list_entries(const EntryTable<Id, Entry>& table) {
  const auto entries = std::views::values(*table);
  return {.entries = {entries.begin(), entries.end()}};
}

template <typename Id, typename Entry>
void apply_table_change(EntryTable<Id, Entry>& table, TableChange<Entry>& change) {
  if (table != nullptr && change.entries.empty() && change.erased_ids.empty()) return;
  auto copy = table == nullptr ? PersistentMap<Id, Entry>() : *table;
  for (const Id id : change.erased_ids) copy.erase(id);
  for (Entry& entry : change.entries) {
    const Id id = entry.id;
    copy.insert_or_assign(id, std::move(entry));
  }
  table = std::make_shared<const PersistentMap<Id, Entry>>(std::move(copy));
}

// Returns the index of `base`, which may be null, after `change`.
EntryTable<std::string, VolumeId> index_volume_names(const ClusterMap* base,
                                                     const TableChange<Volume>& change) {
  auto volume_ids = std::make_shared<PersistentMap<std::string, VolumeId>>();
  if (base != nullptr) {
    *volume_ids = *base->volume_ids;
    const auto erase_name = [&](VolumeId id) {
      if (const Volume* volume = base->find_live_volume(id)) volume_ids->erase(volume->name);
    };
    std::ranges::for_each(change.erased_ids, erase_name);
    std::ranges::for_each(change.entries, erase_name, &Volume::id);
  }
  for (const Volume& volume : change.entries) {
    if (!volume.is_deleted()) volume_ids->insert_or_assign(volume.name, volume.id);
  }
  return volume_ids;
}

bool keeps_volume_names(const ClusterMap& base, const TableChange<Volume>& change) {
  return change.erased_ids.empty() &&
         std::ranges::all_of(change.entries, [&](const Volume& volume) {
           const Volume* previous = base.find_volume(volume.id);
           return previous != nullptr && previous->name == volume.name &&
                  previous->is_deleted() == volume.is_deleted();
         });
}

// Format version 1 has no dirty marks: a write-back volume could always be dirty.
void add_dirty_marks(std::vector<Volume>& volumes) {
  for (Volume& volume : volumes) {
    if (volume.policy == WritePolicy::kWriteBack) volume.mark = DirtyMark::kSet;
  }
}

Result<void> check_format_version(const MapChangeHeader& header, const MapSupport& support) {
  const bool needs_all_fields =
      header.min_reader_version == 0 ||
      (!support.is_read_only && is_rule_enabled("map.refuse_later_format"));
  const uint32_t required_version =
      needs_all_fields ? header.format_version : header.min_reader_version;
  if (header.format_version >= kOldestMapFormatVersion &&
      required_version <= support.max_cluster_version) {
    return {};
  }
  return make_error(EPROTO,
                    "the map has format version {}, and this program supports only {} to {}; "
                    "install a release that supports that cluster version",
                    header.format_version, kOldestMapFormatVersion, support.max_cluster_version);
}

template <typename Entry, typename Predicate>
void erase_entries_if(TableChange<Entry>& change, Predicate predicate) {
  for (const Entry& entry : change.entries) {
    if (predicate(entry)) change.erased_ids.push_back(entry.id);
  }
  std::erase_if(change.entries, predicate);
}

// No request depends on these entries, which check_map_structure would refuse.
void erase_unknown_entries(MapChange& change) {
  erase_entries_if(change.nodes, [](const Node& node) { return node.role > NodeRole::kPool; });
  erase_entries_if(change.schedules, [](const Schedule& schedule) {
    return schedule.full_pool_action > FullPoolAction::kDeleteOldest;
  });
}

}  // namespace

ByteVector encode_map_delta(MapHead base, const MapChange& change) {
  const ByteVector body = encode_change_body(change);
  const uint64_t hash = XXH3_64bits_withSeed(body.data(), body.size(), base.hash);
  return encode_change(change.settings, base, {base.version + 1, hash}, body);
}

ByteVector encode_map_snapshot(const ClusterMap& map) {
  MapChange change{.settings = map.settings,
                   .nodes = list_entries(map.nodes),
                   .volumes = list_entries(map.volumes),
                   .sessions = list_entries(map.sessions),
                   .receipts = list_entries(map.receipts),
                   .hosts = list_entries(map.hosts),
                   .attachments = list_entries(map.attachments),
                   .proposers = list_entries(map.proposers),
                   .snapshots = list_entries(map.snapshots),
                   .schedules = list_entries(map.schedules),
                   .administrators = list_entries(map.administrators)};
  for (uint32_t index = 0; index < map.base_slices.size(); ++index) {
    change.base_slices.push_back({index, *map.base_slices[index]});
  }
  return encode_change(map.settings, {}, map.get_head(), encode_change_body(change));
}

Result<EncodedMapChange> consume_map_change(ByteSpan& update, const MapSupport& support) {
  ByteSpan body = update;
  const auto header = consume_value<MapChangeHeader>(body);
  if (header) {
    const Result<void> supported = check_format_version(*header, support);
    if (!supported) return tl::unexpected(supported.error());
  }
  if (!header || header->body_size > body.size()) {
    return make_error(EBADMSG, "map update is truncated to {} bytes", update.size());
  }
  const ByteSpan bytes = update.first(sizeof(MapChangeHeader) + header->body_size);
  if (compute_change_checksum(bytes) != header->checksum) {
    return make_error(EBADMSG, "map version {} has a wrong checksum", header->version);
  }
  if (header->version == 0 ||
      (header->base_version != 0 && header->base_version != header->version - 1)) {
    return make_error(EBADMSG, "map version {} has the base version {}", header->version,
                      header->base_version);
  }
  if (header->version > kMaxMapVersion) {
    return make_error(EOVERFLOW, "map version {} exceeds the limit of {}", header->version,
                      kMaxMapVersion);
  }
  update = update.subspan(bytes.size());
  return EncodedMapChange{*header, bytes};
}

Result<MapPointer> apply_map_change(const ClusterMap* base, const EncodedMapChange& change) {
  auto body = decode_change_body(change.bytes.subspan(sizeof(MapChangeHeader)));
  if (!body) return tl::unexpected(body.error());
  if (change.header.format_version == 1) add_dirty_marks(body->volumes.entries);
  if (change.header.format_version <= 2) body->settings.may_have_unstaged_writes = true;
  if (change.header.format_version > kMaxClusterVersion) erase_unknown_entries(*body);

  if (change.header.base_version == 0) base = nullptr;
  auto map = std::make_shared<ClusterMap>(base == nullptr ? ClusterMap() : *base);
  map->version = change.header.version;
  map->hash = change.header.hash;
  map->format_version = change.header.format_version;
  map->settings = body->settings;
  if (base == nullptr || !keeps_volume_names(*base, body->volumes)) {
    map->volume_ids = index_volume_names(base, body->volumes);
  }
  apply_table_change(map->nodes, body->nodes);
  apply_table_change(map->volumes, body->volumes);
  apply_table_change(map->sessions, body->sessions);
  apply_table_change(map->receipts, body->receipts);
  apply_table_change(map->hosts, body->hosts);
  apply_table_change(map->attachments, body->attachments);
  apply_table_change(map->proposers, body->proposers);
  apply_table_change(map->snapshots, body->snapshots);
  apply_table_change(map->schedules, body->schedules);
  apply_table_change(map->administrators, body->administrators);
  map->volume_cuts = index_volume_cuts(*map, base);
  map->volume_limits = index_volume_limits(*map, base);
  map->parents = index_clone_parents(*map, base);

  if (base == nullptr) map->base_slices.append_defaults(body->base_slices.size());
  map->base_homes.resize(map->base_slices.size());
  for (auto& [base_index, base_slice] : body->base_slices) {
    if (base_index >= map->base_slices.size()) {
      return make_error(EBADMSG, "map version {} changes base slice {} of {}", map->version,
                        base_index, map->base_slices.size());
    }
    const std::vector<Slice>& slices = base_slice.slices;
    map->base_homes[base_index] =
        slices.size() == 1 && slices[0].home ? slices[0].home->shard : ShardId();
    include_losses(map->newest_losses, base_slice);
    map->base_slices.edit_value(base_index) =
        std::make_shared<const BaseSlice>(std::move(base_slice));
  }
  return check_map_structure(*map, base).map([&] { return MapPointer(std::move(map)); });
}

Result<ByteVector> encode_genesis_map(uint64_t cluster_id, uint32_t base_slice_count) {
  return check_base_slice_count(base_slice_count).map([&] {
    MapChange change{.settings = {.cluster_id = cluster_id, .cluster_version = kMaxClusterVersion}};
    for (uint32_t index = 0; index < base_slice_count; ++index) {
      const Slice slice{.first_key = get_first_base_key(index, base_slice_count),
                        .last_key = get_first_base_key(index + 1, base_slice_count) - 1,
                        .epoch = 1};
      change.base_slices.push_back({index, {.pool_epoch = 1, .slices = {slice}}});
    }
    return encode_map_delta({}, change);
  });
}

}  // namespace symblock
