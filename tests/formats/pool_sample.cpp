#include "formats/description.hpp"
#include "formats/simulated_store.hpp"

namespace symblock::formats {
namespace {

using pool::LogWriter;
using pool::OperationType;

void append_blocks(LogWriter& log, uint32_t base_index, uint64_t first_block, uint32_t block_count,
                   WriteVersion version) {
  for (uint64_t index = first_block; index < first_block + block_count; ++index) {
    const ByteVector block = make_sample_block(index, version);
    log.append_block(base_index, {kSampleVolumeId, index}, version,
                     {compute_checksum(block), block.data()});
  }
}

void append_completion(LogWriter& log, uint64_t block_index, uint64_t request_id) {
  log.append_completion({.volume_id = kSampleVolumeId,
                         .first_block = block_index,
                         .session_id = kSampleSessionId,
                         .request_id = request_id,
                         .watermark = 20});
}

void append_checkpointed_operations(LogWriter& log) {
  for (const uint32_t base_index : {0, 1, 2}) {
    log.append_state(OperationType::kRaiseState, base_index, {4 + base_index, 7, 9, 8});
  }
  append_blocks(log, 0, 0, 4, 10);
  append_blocks(log, 0, 0xff, 1, 11);
  append_blocks(log, 1, make_auxiliary_block(0x100, kLockIndex), 1, 12);
  append_blocks(log, 2, 0x200, 1, 13);
  log.append_operation({OperationType::kDelete, 0, {kSampleVolumeId, 3}, 14, 0, 2});
  append_completion(log, 0, 21);
  append_completion(log, 1, 22);
}

void append_replayed_operations(LogWriter& log) {
  append_blocks(log, 0, 0, 1, 10);  // A relocation.
  append_blocks(log, 0, 1, 1, 15);
  append_blocks(log, 0, 4, 1, 13);  // Older than the tombstone.
  append_blocks(log, 1, 0x100, 3, 16);
  log.append_operation({OperationType::kErase, 1, {kSampleVolumeId, 0x101}, 16, 0, 1});
  log.append_state(OperationType::kResetReplica, 2, {.since_epoch = 17});
  const RoutingKey key = get_routing_key(kSampleVolumeId, 1);
  log.append_operation({.type = OperationType::kEraseCompletions},
                       get_value_bytes(pool::KeyRange{key, key}));
  append_completion(log, 0x100, 23);
}

}  // namespace

ByteVector write_pool_sample() {
  SimulatedStore disk;
  SYMBLOCK_CHECK(disk.open(kSampleClusterId));
  disk.start(kSampleClusterId);
  LogWriter& log = disk.get_store().get_log();
  append_checkpointed_operations(log);
  SYMBLOCK_CHECK(disk.run_task(log.commit()) == 0);
  disk.run_task(disk.get_store().wait_for_new_checkpoint());
  append_replayed_operations(log);
  SYMBLOCK_CHECK(disk.run_task(log.commit()) == 0);
  return disk.copy_image();
}

Result<std::vector<std::string>> read_pool_sample(ByteSpan file) {
  SimulatedStore disk(file);
  if (const auto opened = disk.open(kSampleClusterId); !opened) {
    return tl::unexpected(opened.error());
  }
  if (!disk.load_index()) return make_error(EBADMSG, "an index page is corrupt");
  std::vector<std::string> lines;
  pool::PoolIndex& index = disk.get_store().get_index();
  for (const auto& [base_index, replica] : index.get_replicas()) {
    const pool::StoredReplicaState& state = replica.state;
    lines.push_back(fmt::format("base {} since {} in sync {} write floor {} complete floor {}",
                                base_index, state.since_epoch, state.in_sync_epoch,
                                state.write_floor, state.complete_floor));
    for (const auto& [key, entry] : replica.get_extents()) {
      for (const pool::BlockRun& run : replica.find_extent(key)->get_tombstones()) {
        lines.push_back(fmt::format("tombstones {}/{:x}+{} version {}", key.volume_id,
                                    key.first_block + run.first_index, run.block_count,
                                    run.version));
      }
    }
  }
  disk.read_blocks([&](const pool::StoredBlock& block, pool::BlockData data) {
    lines.push_back(
        fmt::format("base {} {}", block.base_index,
                    describe_block(block.address, block.version, data.get_bytes(), data.checksum)));
  });
  describe_completions(index.get_completions(), lines);
  return lines;
}

std::vector<std::string> list_pool_sample_contents() {
  return {"base 0 since 4 in sync 7 write floor 9 complete floor 8",
          "base 1 since 5 in sync 7 write floor 9 complete floor 8",
          "base 2 since 17 in sync 0 write floor 0 complete floor 0",
          "tombstones 3/3+2 version 14",
          "base 0 block 3/0 version 10",
          "base 0 block 3/1 version 15",
          "base 0 block 3/2 version 10",
          "base 0 block 3/ff version 11",
          "base 1 block 3/100 version 16",
          "base 1 block 3/102 version 16",
          "base 1 block 3/8000000000400000 version 12",
          "session 900000001 watermark 20 request 0 at 0/0",
          "session 900000001 watermark 20 request 21 at 3/0",
          "session 900000001 watermark 20 request 23 at 3/100"};
}

}  // namespace symblock::formats
