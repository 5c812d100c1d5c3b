#include "formats/description.hpp"
#include "formats/simulated_store.hpp"
#include "map/map_editor.hpp"
#include "map/map_store.hpp"

namespace symblock::formats {
namespace {

// Each snapshot has the writes of the generations before it.
constexpr std::array<MapVersion, 2> kCutVersions{3, 5};

constexpr WriteVersion get_generation_version(uint32_t generation) {
  return get_first_write_version(2 + 2 * generation) + 2;
}

void append_put(pool::LogWriter& log, uint64_t block_index, uint32_t generation) {
  const WriteVersion version = get_generation_version(generation);
  const ByteVector block = make_sample_block(block_index, version);
  log.append_block(0, {kSampleVolumeId, block_index}, version,
                   {compute_checksum(block), block.data()});
}

void append_removal(pool::LogWriter& log, pool::OperationType type, uint64_t first_block,
                    uint16_t block_count, uint32_t generation) {
  log.append_operation({type,
                        0,
                        {kSampleVolumeId, first_block},
                        get_generation_version(generation),
                        0,
                        block_count});
}

void describe_entry(const pool::CachedExtent& extent, const pool::HistoryEntry& entry,
                    std::map<std::string, int>& counts) {
  if (entry.version == 0 || entry.slot != pool::kNoSlot) return;
  ++counts[fmt::format("tombstones in {:x} version {}", extent.key.first_block, entry.version)];
}

}  // namespace

MapPointer make_snapshot_map() {
  MapStore maps;
  SYMBLOCK_CHECK(maps.apply_update(encode_genesis_map(kSampleClusterId, 2).value()));
  while (maps.get_version() <= kCutVersions.back()) {
    SYMBLOCK_CHECK(maps.apply_update(MapEditor(maps.get_map()).encode_delta()));
  }
  MapEditor editor(maps.get_map());
  editor.edit_settings().next_volume_id = kSampleVolumeId + 1;
  editor.put_volume({.id = kSampleVolumeId, .name = "database", .size = uint64_t{1} << 40});
  for (const MapVersion cut_version : kCutVersions) {
    editor.put_snapshot({.id = editor.edit_settings().next_snapshot_id++,
                         .name = fmt::format("snapshot-{}", cut_version),
                         .state = SnapshotState::kDurable,
                         .prepare_version = cut_version - 1,
                         .cut_version = cut_version,
                         .close_version = cut_version + 1,
                         .volume_ids = {kSampleVolumeId}});
  }
  SYMBLOCK_CHECK(maps.apply_update(editor.encode_delta()));
  return maps.get_map();
}

// Extent 0 gets two history pages, extent 1 a history in its page, and extent 2 no page.
ByteVector write_history_sample() {
  SimulatedStore disk({}, kMinPoolShardCapacity, /*max_inline_entry_count=*/2);
  SYMBLOCK_CHECK(disk.open(kSampleClusterId));
  disk.start(make_snapshot_map());
  pool::LogWriter& log = disk.get_store().get_log();
  log.append_state(pool::OperationType::kRaiseState, 0, {.since_epoch = 1});
  for (uint32_t generation = 0; generation < 3; ++generation) {
    append_put(log, 0, generation);
    append_removal(log, pool::OperationType::kDelete, 1, 200, generation);
    append_put(log, 0x100, generation);
  }
  append_put(log, 0x200, 0);
  append_removal(log, pool::OperationType::kDelete, 0x200, 1, 1);
  SYMBLOCK_CHECK(disk.run_task(log.commit()) == 0);
  disk.run_task(disk.get_store().wait_for_new_checkpoint());
  append_removal(log, pool::OperationType::kEraseVersion, 0, 1, 1);
  append_put(log, 0, 0);
  append_removal(log, pool::OperationType::kDelete, 201, 1, 2);
  SYMBLOCK_CHECK(disk.run_task(log.commit()) == 0);
  disk.get_world().run_for(4 * disk.get_scheduler().get_tick_interval());
  return disk.copy_image();
}

Result<std::vector<std::string>> read_history_sample(ByteSpan file) {
  SimulatedStore disk(file);
  if (const auto opened = disk.open(kSampleClusterId); !opened) {
    return tl::unexpected(opened.error());
  }
  disk.start(make_snapshot_map());
  if (!disk.load_index()) return make_error(EBADMSG, "an index page is corrupt");
  std::map<std::string, int> counts;
  for (const auto& [key, entry] : disk.get_store().get_index().get_replica(0).get_extents()) {
    const pool::CachedExtent& extent = *entry.cached;
    for (const pool::HistoryEntry& older : extent.get_history())
      describe_entry(extent, older, counts);
    for (const pool::BlockEntry newest : extent.contents.expand_entries()) {
      describe_entry(extent, {newest.version, newest.slot}, counts);
    }
  }
  std::vector<std::string> lines;
  lines.reserve(counts.size());
  for (const auto& [line, count] : counts) lines.push_back(fmt::format("{} {}", count, line));
  disk.read_blocks([&](const pool::StoredBlock& block, pool::BlockData data) {
    lines.push_back(describe_block(block.address, block.version, data.get_bytes(), data.checksum));
  });
  return lines;
}

std::vector<std::string> list_history_sample_contents() {
  return {"200 tombstones in 0 version 34359738370",
          "200 tombstones in 0 version 68719476738",
          "201 tombstones in 0 version 103079215106",
          "1 tombstones in 200 version 68719476738",
          "block 3/0 version 34359738370",
          "block 3/0 version 103079215106",
          "block 3/100 version 34359738370",
          "block 3/100 version 68719476738",
          "block 3/100 version 103079215106",
          "block 3/200 version 34359738370"};
}

}  // namespace symblock::formats
