#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "cache/cached_slice.hpp"

namespace symblock {

inline constexpr VolumeId kVolume = 7;

// Appends a record whose blocks start with its version.
inline LogRecord& append_write(CachedSlice& slice, RecordHeader header) {
  header.volume_id = kVolume;
  return slice.append(header, [&](uint32_t /*index*/, MutableByteSpan block) {
    store_value(block.data(), header.version);
    store_value(block.last(sizeof header.version).data(), header.version);
    return compute_checksum(block);
  });
}

inline void commit_write(CachedSlice& slice, const RecordHeader& header) {
  append_write(slice, header);
  slice.raise_shared_version(header.version);
  slice.commit_record(slice.get_log().front(), false);
}

// Returns the version that a committed block's data names.
inline std::optional<WriteVersion> read_block(ShardCache& cache, uint64_t block_index) {
  const Slot* slot = cache.arena.find({kVolume, block_index});
  if (slot == nullptr) return std::nullopt;
  const ByteSpan data = cache.arena.get_data(*slot);
  EXPECT_EQ(load_value<WriteVersion>(data.data()),
            load_value<WriteVersion>(data.last(sizeof(WriteVersion)).data()));
  return load_value<WriteVersion>(data.data());
}

}  // namespace symblock
