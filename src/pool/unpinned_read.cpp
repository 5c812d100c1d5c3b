#include "pool/unpinned_read.hpp"

namespace symblock::pool {

Task<int> read_live_slots(PoolStore& store, File& file, std::span<const StoredBlock> blocks,
                          BlockReader& reader) {
  const SegmentTable& segments = store.get_segments();
  const uint32_t allocation_count = segments.get_allocation_count();
  const int error = co_await reader.read_blocks(file, blocks);
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (!reader.has_hash(index) && segments.is_reused_since(blocks[index].slot, allocation_count)) {
      reader.discard_block(index);
    }
  }
  co_return error;
}

// A group that has replaced a slot's data has replaced its header too, once it is written.
Task<int> read_possibly_dead_slots(PoolStore& store, File& file,
                                   std::span<const StoredBlock> blocks, BlockReader& reader) {
  std::vector<size_t> dead_indexes;
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (!store.get_index().is_current(blocks[index])) dead_indexes.push_back(index);
  }
  const int error = co_await read_live_slots(store, file, blocks, reader);
  std::erase_if(dead_indexes, [&](size_t index) {
    return reader.has_hash(index) || !reader.get_block(index).is_intact();
  });
  if (dead_indexes.empty()) co_return error;
  std::vector<StoredBlock> dead_blocks;
  dead_blocks.reserve(dead_indexes.size());
  for (const size_t index : dead_indexes) dead_blocks.push_back(blocks[index]);
  co_await store.get_log().wait_for_sealed_group();
  BlockReader second_reader;
  co_await second_reader.read_blocks(file, dead_blocks);
  for (size_t index = 0; index < dead_blocks.size(); ++index) {
    if (!second_reader.get_block(index).is_intact()) reader.discard_block(dead_indexes[index]);
  }
  co_return error;
}

}  // namespace symblock::pool
