#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <vector>

#include "base/files.hpp"
#include "unit/support/temporary_directory.hpp"

namespace {

thread_local std::vector<std::filesystem::path>* synced_paths = nullptr;

}  // namespace

// Replaces the C library's function in this test program.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) {
  if (synced_paths != nullptr) {
    synced_paths->push_back(
        std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor)));
  }
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}

namespace symblock {
namespace {

TEST(DirectorySyncTest, EveryNewDirectoryIsSyncedInItsParent) {
  const TemporaryDirectory directory;
  const std::filesystem::path root = std::filesystem::canonical(directory.get_path());
  std::vector<std::filesystem::path> paths;
  synced_paths = &paths;
  EXPECT_TRUE(create_private_directory(root / "a" / "b" / "c"));
  synced_paths = nullptr;
  EXPECT_THAT(paths, testing::IsSupersetOf({root, root / "a", root / "a" / "b"}));
  EXPECT_EQ(std::filesystem::status(root / "a" / "b" / "c").permissions(),
            std::filesystem::perms::owner_all);
}

}  // namespace
}  // namespace symblock
