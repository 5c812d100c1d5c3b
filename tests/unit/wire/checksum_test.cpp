#include "base/checksum.hpp"

#include <gtest/gtest.h>
#include <isa-l/crc.h>

#include <random>

#include "base/types.hpp"

namespace symblock {
namespace {

TEST(Checksum, MatchesTheCheckValueOfCrc32c) {
  EXPECT_EQ(compute_checksum(std::as_bytes(std::span("123456789").first(9))), 0xe3069283);
}

TEST(Checksum, EqualsTheLibraryForEverySizeAndAlignment) {
  std::vector<unsigned char> bytes(kBlockSize + 64);
  std::ranges::generate(bytes, std::minstd_rand());
  for (size_t offset = 0; offset < 8; ++offset) {
    for (size_t size = 0; offset + size <= bytes.size(); ++size) {
      ASSERT_EQ(compute_checksum(std::as_bytes(std::span(bytes).subspan(offset, size))),
                ~crc32_iscsi(bytes.data() + offset, static_cast<int>(size), UINT32_MAX))
          << "offset " << offset << ", size " << size;
    }
  }
}

}  // namespace
}  // namespace symblock
