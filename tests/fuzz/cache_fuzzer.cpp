// The input is a controller's cache file, as a killed process left it.
#include "cache/cache_check.hpp"
#include "cache/cache_file.hpp"
#include "cache/cached_slice.hpp"
#include "formats/samples.hpp"
#include "fuzz/sparse_image.hpp"

namespace symblock::fuzz {
namespace {

// Does what a recovering home does with a copy.
void drain_slice(ShardCache& cache, CachedSlice& slice) {
  ByteVector output;
  for (const LogRecord& record : slice.get_log()) {
    output = ByteVector(record.header.get_encoded_size());
    encode_record(output.data(), cache.arena, record);
  }
  while (!slice.get_log().empty()) slice.commit_record(slice.get_log().front(), false);
  output.resize(kEncodedSlotSize);
  size_t dirty_count = 0;
  for (const Slot& slot : slice.get_dirty_slots()) {
    encode_slot(output.data(), cache.arena, slot);
    ++dirty_count;
  }
  SYMBLOCK_CHECK(dirty_count == slice.get_dirty_count());
  slice.mark_clean_through(UINT64_MAX);
  slice.discard();
}

}  // namespace

bool run_input(ByteSpan input) {
  ByteVector memory = decode_sparse_image(input, formats::kSampleCacheSize);
  if (!open_cache_memory(memory, {.cluster_id = formats::kSampleClusterId,
                                  .shard_count = formats::kSampleCacheShardCount})) {
    return false;
  }
  for (uint32_t index = 0; index < formats::kSampleCacheShardCount; ++index) {
    const MutableByteSpan region = get_shard_region(memory, formats::kSampleCacheShardCount, index);
    if (!check_cache_region(region)) return false;
    ShardCache cache(region);
    for (const auto& slice : CachedSlice::recover_slices(cache)) drain_slice(cache, *slice);
  }
  return true;
}

std::vector<ByteVector> generate_seeds() {
  const ByteVector sample = formats::write_cache_sample();
  // Opening a file without tags computes them, so that its mutations reach the recovery.
  constexpr size_t kTagMarkerOffset = 40;
  ByteVector untagged = sample;
  store_value(&untagged[kTagMarkerOffset], uint64_t{0});
  for (StoredSlot& slot :
       locate_slots(get_shard_region(untagged, formats::kSampleCacheShardCount, 1))) {
    slot.untagged_state = slot.tag.get_kind();
  }
  return {encode_sparse_image(sample), encode_sparse_image(untagged)};
}

}  // namespace symblock::fuzz
