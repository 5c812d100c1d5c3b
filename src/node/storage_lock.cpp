#include "node/storage_lock.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include "base/files.hpp"

namespace symblock {

Result<void> lock_file(const FileDescriptor& file, const std::filesystem::path& path) {
  return retry_while_locked([&]() -> Result<void> {
    if (flock(file.get(), LOCK_EX | LOCK_NB) == 0) return {};
    if (errno != EWOULDBLOCK) return make_file_error("lock", path);
    return make_error(EWOULDBLOCK, "{} is locked by another process; is this node already running?",
                      path.string());
  });
}

Result<FileDescriptor> lock_data_directory(const std::filesystem::path& path) {
  if (auto created = create_private_directory(path); !created) {
    return tl::unexpected(created.error());
  }
  FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_open()) return make_file_error("open the directory", path);
  return lock_file(directory, path).map([&directory] { return std::move(directory); });
}

}  // namespace symblock
