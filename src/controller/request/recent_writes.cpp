#include "controller/request/recent_writes.hpp"

#include "base/hash.hpp"
#include "base/prefetch.hpp"

namespace symblock {
namespace {

// The blocks of an extent have consecutive buckets.
size_t hash_block(VolumeId volume_id, uint64_t block_index) {
  return IntegerHash()(IntegerHash()(volume_id) + block_index / kBlocksPerExtent) +
         block_index % kBlocksPerExtent;
}

}  // namespace

void RecentWrites::prefetch_bucket(const BlockAddress& address) const {
  if (buckets_.empty()) return;
  prefetch_object(&buckets_[hash_block(address.volume_id, address.block_index) % kBucketCount]);
}

void RecentWrites::record_volume_write(VolumeWriters& writers, WriterId writer_id) {
  writers.last_writes.record_write(writer_id, advance_clock());
  writers.unlisted_time = time_;
}

void RecentWrites::record_write(VolumeWriters& writers, const BlockRange& range,
                                WriterId writer_id) {
  if (!writers.last_writes.has_other_writer_after(writer_id, 0)) {
    return record_volume_write(writers, writer_id);
  }
  writers.last_writes.record_write(writer_id, advance_clock());
  buckets_.resize(kBucketCount);
  for (uint64_t block = range.first_block; block < range.get_end_block(); ++block) {
    buckets_[hash_block(range.volume_id, block) % kBucketCount].record_write(writer_id, time_);
  }
}

bool RecentWrites::has_conflict(const VolumeWriters& writers, const BlockRange& range,
                                WriterId writer_id, ShardTime evidence) const {
  if (evidence > time_) return true;  // It is of another clock.
  if (!writers.last_writes.has_other_writer_after(writer_id, evidence)) return false;
  if (evidence < writers.unlisted_time) return true;
  for (uint64_t block = range.first_block; block < range.get_end_block(); ++block) {
    const LastWrites& bucket = buckets_[hash_block(range.volume_id, block) % kBucketCount];
    if (bucket.has_other_writer_after(writer_id, evidence)) return true;
  }
  return false;
}

}  // namespace symblock
