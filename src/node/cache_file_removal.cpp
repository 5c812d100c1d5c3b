#include "node/cache_file_removal.hpp"

#include <fcntl.h>
#include <unistd.h>

#include "base/files.hpp"
#include "node/storage_lock.hpp"

namespace symblock {

Result<void> remove_unused_cache_file(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDWR | O_NOFOLLOW | O_CLOEXEC));
  if (!file.is_open()) return make_file_error("open", path);
  if (auto locked = lock_file(file, path); !locked) return locked;
  if (unlink(path.c_str()) != 0) return make_file_error("delete", path);
  return {};
}

}  // namespace symblock
