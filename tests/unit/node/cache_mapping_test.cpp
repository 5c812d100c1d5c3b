#include "node/cache_mapping.hpp"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <thread>

#include "cache/cache_file.hpp"
#include "support/temporary_directory.hpp"

namespace symblock {
namespace {

using testing::HasSubstr;

constexpr uint64_t kSize = uint64_t{4} << 20;
// Longer than the granularity of the kernel's file times.
constexpr std::chrono::milliseconds kClockTick(20);

class CacheMappingTest : public testing::Test {
 public:
  static void format_cache(CacheMapping& mapping) {
    ASSERT_TRUE(open_cache_memory(mapping.get_memory(),
                                  {.cluster_id = 1, .cache_id = 1, .shard_count = 1}));
  }

  TemporaryDirectory directory{"/dev/shm"};
  std::filesystem::path path = directory.get_path() / "cache";
};

TEST_F(CacheMappingTest, CreatesAPrivateAllocatedFileThatKeepsItsContents) {
  {
    const auto mapping = CacheMapping::open(path, kSize - 1).value();
    const MutableByteSpan memory = mapping->get_memory();
    struct stat status{};
    ASSERT_EQ(stat(path.c_str(), &status), 0);
    EXPECT_EQ(status.st_mode & 0777, 0600);
    EXPECT_EQ(status.st_size, kSize);
    EXPECT_GT(status.st_blocks * 512, kSize);  // With the truncation marker.
    EXPECT_EQ(std::ranges::count(memory.subspan(kBlockSize), std::byte{0}), kSize - kBlockSize);
    format_cache(*mapping);
    memory.back() = std::byte{7};
  }
  EXPECT_EQ(CacheMapping::open(path, kSize).value()->get_memory().back(), std::byte{7});
}

TEST_F(CacheMappingTest, OnlyAnotherWriterChangesTheExternalChangeTime) {
  auto mapping = CacheMapping::open(path, kSize).value();
  format_cache(*mapping);
  const auto reopen = [&] {
    const uint64_t change_time = mapping->get_external_change_time();
    mapping.reset();
    mapping = CacheMapping::open(path, kSize).value();
    return mapping->get_external_change_time() == change_time;
  };
  std::this_thread::sleep_for(kClockTick);
  std::ranges::fill(mapping->get_memory().subspan(kBlockSize), std::byte{7});
  EXPECT_TRUE(reopen());
  std::this_thread::sleep_for(kClockTick);
  std::ofstream(path, std::ios::in).seekp(kBlockSize) << "old";
  EXPECT_FALSE(reopen());
  // The evidence outlasts a process that is never admitted.
  std::this_thread::sleep_for(kClockTick);
  EXPECT_TRUE(reopen());
}

TEST_F(CacheMappingTest, ChangeTimeThatARunningControllerHasSeenIsNoEvidence) {
  auto mapping = CacheMapping::open(path, kSize).value();
  format_cache(*mapping);
  const uint64_t change_time = mapping->get_external_change_time();
  std::this_thread::sleep_for(kClockTick);
  ASSERT_EQ(chmod(path.c_str(), 0640), 0);
  const SequenceNumber number = mapping->update_header(7);
  mapping.reset();
  mapping = CacheMapping::open(path, kSize).value();
  EXPECT_EQ(mapping->get_external_change_time(), change_time);
  EXPECT_EQ(mapping->update_header(0), number);
  EXPECT_GT(mapping->update_header(7), number);
}

TEST_F(CacheMappingTest, ChangeOfAttributesIsNoEvidenceUnlikeAnOverwriteThatKeepsTheTimes) {
  auto mapping = CacheMapping::open(path, kSize).value();
  format_cache(*mapping);
  const uint64_t change_time = mapping->get_external_change_time();
  mapping.reset();
  std::this_thread::sleep_for(kClockTick);
  ASSERT_EQ(chmod(path.c_str(), 0600), 0);
  EXPECT_EQ(CacheMapping::open(path, kSize).value()->get_external_change_time(), change_time);

  const auto copy_path = directory.get_path() / "copy";
  const auto write_time = last_write_time(path);
  copy_file(path, copy_path);
  std::this_thread::sleep_for(kClockTick);
  copy_file(copy_path, path, std::filesystem::copy_options::overwrite_existing);
  last_write_time(path, write_time);
  EXPECT_NE(CacheMapping::open(path, kSize).value()->get_external_change_time(), change_time);
}

TEST(CacheHistory, CrashWhileTheFileIsBeingMappedIsNoEvidence) {
  ByteVector header(kBlockSize);
  CacheHistory(header, 10).record_change_time(11);
  EXPECT_EQ(CacheHistory(header, 11).get_external_change_time(), 10U);
  EXPECT_EQ(CacheHistory(header, 12).get_external_change_time(), 10U);
}

TEST_F(CacheMappingTest, RefusesASecondUser) {
  const auto mapping = CacheMapping::open(path, kSize).value();
  EXPECT_THAT(CacheMapping::open(path, kSize).error().message, HasSubstr("another process"));
  EXPECT_EQ(std::filesystem::file_size(path), kSize);
}

TEST_F(CacheMappingTest, RefusesAnotherSizeAndKeepsTheFile) {
  format_cache(*CacheMapping::open(path, kSize).value());
  EXPECT_THAT(CacheMapping::open(path, 2 * kSize).error().message, HasSubstr("cache_size is 8MiB"));
  EXPECT_EQ(std::filesystem::file_size(path), kSize);
}

TEST_F(CacheMappingTest, ReplacesAnUnformattedFileUnlessItHasDataAndAnotherSize) {
  ASSERT_TRUE(CacheMapping::open(path, 2 * kSize));
  CacheMapping::open(path, kSize).value()->get_memory()[kBlockSize] = std::byte{7};
  EXPECT_FALSE(CacheMapping::open(path, 2 * kSize));
  EXPECT_EQ(std::filesystem::file_size(path), kSize);
  EXPECT_EQ(CacheMapping::open(path, kSize).value()->get_memory()[kBlockSize], std::byte{0});
}

TEST_F(CacheMappingTest, DoesNotAdviseDeletingAFileThatIsNoCache) {
  std::ofstream(path) << "text";
  EXPECT_THAT(CacheMapping::open(path, kSize).error().message, HasSubstr("not a symblock cache"));
}

TEST_F(CacheMappingTest, TooLittleSharedMemoryLeavesNoFile) {
  const auto mapping = CacheMapping::open(path, uint64_t{1} << 50);
  EXPECT_THAT(mapping.error().message, HasSubstr("cache_size is 1 PiB"));
  EXPECT_FALSE(std::filesystem::exists(path));
}

TEST_F(CacheMappingTest, RefusesASymbolicLink) {
  std::filesystem::create_symlink(directory.get_path() / "target", path);
  EXPECT_FALSE(CacheMapping::open(path, kSize));
  EXPECT_FALSE(std::filesystem::exists(directory.get_path() / "target"));
}

}  // namespace
}  // namespace symblock
