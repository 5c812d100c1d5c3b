// The input is the start of a pool shard's file: superblocks, a checkpoint and the log after it.
#include "formats/samples.hpp"
#include "formats/simulated_store.hpp"
#include "fuzz/sparse_image.hpp"

namespace symblock::fuzz {
namespace {

// Index pages have a segment of their own.
constexpr size_t kImageSize = size_t{4} << 20;

}  // namespace

// Whatever opens must also be readable and writable, and take a checkpoint.
bool run_input(ByteSpan input) {
  formats::SimulatedStore disk(decode_sparse_image(input, kImageSize));
  if (!disk.open(formats::kSampleClusterId)) return false;
  disk.start(formats::make_snapshot_map());
  if (!disk.load_index()) return false;
  disk.read_blocks([](const pool::StoredBlock& /*block*/, pool::BlockData /*data*/) {});
  pool::PoolStore& store = disk.get_store();
  if (!store.has_space(pool::estimate_slot_count(1, 0), false)) return true;
  store.get_log().append_block(0, {formats::kSampleVolumeId, 0}, 100, pool::get_corrupt_block());
  SYMBLOCK_CHECK(disk.run_task(store.get_log().commit()) == 0);
  disk.run_task(store.wait_for_new_checkpoint());
  disk.get_world().run_for(2 * disk.get_scheduler().get_tick_interval());
  return true;
}

std::vector<ByteVector> generate_seeds() {
  std::vector<ByteVector> seeds;
  for (const ByteVector& sample : {formats::write_pool_sample(), formats::write_history_sample()}) {
    seeds.push_back(encode_sparse_image(ByteSpan(sample).first(kImageSize)));
  }
  seeds.emplace_back();
  return seeds;
}

}  // namespace symblock::fuzz
