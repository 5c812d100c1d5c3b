#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <optional>

#include "base/file_descriptor.hpp"
#include "unit/io/reactor_fixture.hpp"

namespace symblock {
namespace {

constexpr uint64_t kFileSize = uint64_t{8} << 30;

struct alignas(kBlockSize) Block {
  std::array<std::byte, kBlockSize> bytes{};
};

// The parameter is the directory: a disk file system, and tmpfs.
class FileTest : public ReactorFixture, public testing::WithParamInterface<const char*> {
 protected:
  FileTest() { written_block.bytes.fill(std::byte{0x5a}); }
  ~FileTest() override { std::filesystem::remove(path); }

  File::Callback record_result() {
    return [this](int error) { last_error = error; };
  }
  int wait_for_result() {
    EXPECT_TRUE(run_until([&] { return last_error.has_value(); }));
    return std::exchange(last_error, std::nullopt).value_or(-1);
  }
  Block read_block(uint64_t offset) {
    Block block;
    block.bytes.fill(std::byte{1});
    file->read(offset, block.bytes, record_result());
    EXPECT_EQ(wait_for_result(), 0);
    return block;
  }
  [[nodiscard]] uint64_t get_allocated_size() const {
    struct stat status{};
    EXPECT_EQ(stat(path.c_str(), &status), 0);
    return status.st_blocks * 512;
  }

  Block written_block;
  const std::filesystem::path path = fmt::format("{}/symblock-file-{}", GetParam(), getpid());
  std::unique_ptr<File> file = reactor->open_file(path, kFileSize).value();
  std::optional<int> last_error;
};

TEST_P(FileTest, IsSparseAndKeepsItsDataAndSize) {
  file->write(kFileSize - kBlockSize, written_block.bytes, record_result());
  ASSERT_EQ(wait_for_result(), 0);
  file->sync(record_result());
  ASSERT_EQ(wait_for_result(), 0);
  EXPECT_LT(get_allocated_size(), kExtentSize);

  file.reset();
  EXPECT_EQ(reactor->open_file(path, 2 * kFileSize).value()->get_size(), kFileSize);
  file = reactor->open_file(path, kBlockSize).value();
  EXPECT_EQ(file->get_size(), kFileSize);
  EXPECT_EQ(read_block(kFileSize - kBlockSize).bytes, written_block.bytes);
  EXPECT_EQ(read_block(0).bytes, Block().bytes);
}

TEST_P(FileTest, WritesDurably) {
  file->write_durably(kBlockSize, written_block.bytes, record_result());
  ASSERT_EQ(wait_for_result(), 0);
  EXPECT_EQ(read_block(kBlockSize).bytes, written_block.bytes);
}

TEST_P(FileTest, DeallocatesOnlyTheGivenRange) {
  constexpr uint64_t kOffset = uint64_t{5} << 30;
  constexpr int kBlockCount = 200;  // More than the submission queue holds.
  int completed_count = 0;
  for (int index = 0; index < kBlockCount; ++index) {
    file->write(kOffset + index * kBlockSize, written_block.bytes,
                [&](int error) { completed_count += error == 0 ? 1 : 0; });
  }
  ASSERT_TRUE(run_until([&] { return completed_count == kBlockCount; }));
  file->deallocate(kOffset + kBlockSize, kExtentSize, record_result());
  ASSERT_EQ(wait_for_result(), 0);
  EXPECT_LT(get_allocated_size(), kBlockCount * kBlockSize / 2);
  EXPECT_EQ(read_block(kOffset).bytes, written_block.bytes);
}

TEST_P(FileTest, ReportsShortReadsAndASecondOpen) {
  Block block;
  file->read(kFileSize, block.bytes, record_result());
  EXPECT_EQ(wait_for_result(), EIO);
  EXPECT_EQ(reactor->open_file(path, kFileSize).error().code, EWOULDBLOCK);
  EXPECT_EQ(reactor->open_file(path / "child", kFileSize).error().code, ENOTDIR);
}

TEST_P(FileTest, ReportsAWriteThatALimitCutsShortAsOutOfSpace) {
  const std::array<Block, 2> blocks{written_block, written_block};
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &original_limit), 0);
  const rlimit limit{kFileSize / 2, original_limit.rlim_max};
  const auto original_handler = std::signal(SIGXFSZ, SIG_IGN);
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &limit), 0);
  file->write(limit.rlim_cur - kBlockSize, std::as_bytes(std::span(blocks)), record_result());
  EXPECT_EQ(wait_for_result(), ENOSPC);
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &original_limit), 0);
  std::signal(SIGXFSZ, original_handler);
  EXPECT_EQ(read_block(limit.rlim_cur - kBlockSize).bytes, written_block.bytes);
}

TEST_P(FileTest, ReportsTheKernelsErrorFromASync) {
  // The kernel refuses to sync a pipe, which replaces the file under its descriptor.
  std::array<int, 2> pipe_descriptors{};
  ASSERT_EQ(pipe(pipe_descriptors.data()), 0);
  const FileDescriptor read_end(pipe_descriptors[0]);
  const FileDescriptor write_end(pipe_descriptors[1]);
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code error;
    if (!std::filesystem::equivalent(entry, path, error)) continue;
    ASSERT_GE(dup2(write_end.get(), std::stoi(entry.path().filename())), 0);
  }
  file->sync(record_result());
  EXPECT_EQ(wait_for_result(), EINVAL);
}

TEST_P(FileTest, DestructionInACallbackFinishesTheOtherWritesSilently) {
  int callback_count = 0;
  for (int index = 0; index < 20; ++index) {
    file->write(index * kBlockSize, written_block.bytes, [&](int /*error*/) {
      file.reset();
      ++callback_count;
    });
  }
  ASSERT_TRUE(run_until([&] { return !file; }));
  file = reactor->open_file(path, kFileSize).value();
  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(read_block(index * kBlockSize).bytes, written_block.bytes);
  }
  EXPECT_EQ(callback_count, 1);
}

INSTANTIATE_TEST_SUITE_P(Directories, FileTest, testing::Values("/var/tmp", "/dev/shm"));

}  // namespace
}  // namespace symblock
