#include "history/sector_payload.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "base/checksum.hpp"

namespace symblock::history {
namespace {

ByteVector make_payload(WriteId write_id, uint64_t offset, size_t size = kSectorSize) {
  ByteVector data(size);
  generate_payload(write_id, 7, offset, data);
  return data;
}

TEST(SectorPayloadTest, IdentifiesWriteAndAddress) {
  const ByteVector data = make_payload(42, 8192, kBlockSize);
  EXPECT_EQ(identify_sector(&data[1024], 7, 8192 + 1024), 42);
  EXPECT_EQ(identify_sector(&data[1024], 7, 8192), kMisplacedSector);
  EXPECT_EQ(identify_sector(data.data(), 8, 8192), kMisplacedSector);
  EXPECT_EQ(identify_sector(ByteVector(kSectorSize).data(), 7, 0), kZeroSector);
}

ByteVector make_equalized_payload(WriteId write_id, uint64_t offset, size_t size = kSectorSize) {
  ByteVector data = make_payload(write_id, offset, size);
  equalize_checksums(data);
  return data;
}

TEST(SectorPayloadTest, EqualizedBlocksHaveOneChecksumAndAreIdentified) {
  const ByteVector data = make_equalized_payload(42, 8192, kBlockSize);
  EXPECT_EQ(compute_checksum(data), compute_checksum(make_equalized_payload(43, 0, kBlockSize)));
  EXPECT_EQ(identify_sector(&data[1024], 7, 8192 + 1024), 42);
  EXPECT_EQ(identify_sector(&data[1024], 7, 8192), kMisplacedSector);
}

TEST(SectorPayloadTest, DetectsEveryFlippedBit) {
  for (ByteVector data :
       {make_payload(42, 0), make_equalized_payload(42, 0), ByteVector(kSectorSize)}) {
    for (size_t bit = 0; bit < data.size() * 8; ++bit) {
      data[bit / 8] ^= std::byte{1} << (bit % 8);
      ASSERT_EQ(identify_sector(data.data(), 7, 0), kCorruptSector) << "bit " << bit;
      data[bit / 8] ^= std::byte{1} << (bit % 8);
    }
  }
}

TEST(SectorPayloadTest, DetectsSectorMixedFromTwoWrites) {
  ByteVector data = make_payload(1, 0);
  std::copy_n(make_payload(2, 0).begin(), kSectorSize / 2, data.begin());
  EXPECT_EQ(identify_sector(data.data(), 7, 0), kCorruptSector);
}

TEST(SectorPayloadTest, RepeatsNoWord) {
  const ByteVector data = make_payload(1, 0, kExtentSize);
  std::set<uint64_t> words;
  for (size_t offset = 0; offset < data.size(); offset += sizeof(uint64_t)) {
    words.insert(load_value<uint64_t>(&data[offset]));
  }
  EXPECT_EQ(words.size(), data.size() / sizeof(uint64_t));
}

}  // namespace
}  // namespace symblock::history
