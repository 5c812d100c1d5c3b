#include "formats/simulated_store.hpp"

#include <array>

#include "block/storage_limits.hpp"
#include "map/map_format.hpp"
#include "map/map_store.hpp"

namespace symblock::formats {

SimulatedStore::SimulatedStore(ByteSpan image, uint64_t capacity, uint32_t max_inline_entry_count)
    : disk_(world_, capacity),
      options_{.index_cache_bytes = 0, .max_inline_entry_count = max_inline_entry_count} {
  static constexpr std::array<std::byte, kBlockSize> kZeroBlock{};
  const pool::AlignedBuffer buffer(kBlockSize);
  for (size_t offset = 0; offset + kBlockSize <= image.size(); offset += kBlockSize) {
    if (std::memcmp(&image[offset], kZeroBlock.data(), kBlockSize) == 0) continue;
    store_bytes(buffer.get_bytes().data(), image.subspan(offset, kBlockSize));
    SYMBLOCK_CHECK(run_task(pool::write_bytes(*file_, offset, buffer.get_bytes())) == 0);
  }
  SYMBLOCK_CHECK(run_task(pool::sync_file(*file_)) == 0);
}

SimulatedStore::~SimulatedStore() { cut_power(); }

void SimulatedStore::cut_power() {
  process_.kill();
  file_.reset();
  scheduler_.destroy_tasks();
  disk_.cut_power();
}

Result<uint64_t> SimulatedStore::open(uint64_t cluster_id) {
  return run_task(store_.open(cluster_id, 0));
}

void SimulatedStore::start(uint64_t cluster_id) {
  MapStore maps;
  SYMBLOCK_CHECK(maps.apply_update(encode_genesis_map(cluster_id, 2).value()));
  start(maps.get_map());
}

void SimulatedStore::start(MapPointer map) {
  store_.set_map(std::move(map));
  timer_ = reactor_.add_timer(scheduler_.get_tick_interval(), [this] {
    scheduler_.notify_change();
    store_.handle_tick();
  });
  batch_hook_ = reactor_.add_batch_hook([this] {
    scheduler_.resume_waiters();
    store_.flush();
  });
}

bool SimulatedStore::load_index() {
  for (auto& [base_index, replica] : store_.get_index().get_replicas()) {
    for (const auto& [key, entry] : replica.get_extents())
      pins_.pin_extent(*replica.directory, key);
  }
  return run_task(store_.get_loader().load_pinned_extents(pins_));
}

void SimulatedStore::read_blocks(
    const std::function<void(const pool::StoredBlock&, pool::BlockData)>& visit) {
  std::vector<pool::StoredBlock> blocks;
  for (const pool::CachedExtent* extent : pins_.get_extents()) {
    pool::list_stored_blocks(extent->directory->base_index, extent->key, extent->contents, blocks);
    pool::list_history_blocks({extent->directory->base_index, extent->key}, extent->get_history(),
                              blocks);
  }
  pool::BlockReader reader;
  SYMBLOCK_CHECK(run_task(reader.read_blocks(*file_, blocks)) == 0);
  for (size_t index = 0; index < blocks.size(); ++index) {
    visit(blocks[index], reader.get_block(index));
  }
}

ByteVector SimulatedStore::copy_image() const {
  ByteVector image(kMinPoolShardCapacity);
  for (const uint64_t offset : disk_.list_allocated_offsets()) {
    store_bytes(&image[offset], disk_.get_block(offset));
  }
  return image;
}

}  // namespace symblock::formats
