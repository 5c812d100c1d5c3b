#include "cli/local/lock_file.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include "base/files.hpp"
#include "management/command_error.hpp"

namespace symblock {

FileDescriptor open_private_file(const std::filesystem::path& path, int flags) {
  FileDescriptor file(open(path.c_str(), flags | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  if (!file.is_open()) throw_error(make_file_error("open", path));
  return file;
}

FileDescriptor acquire_lock_file(const std::filesystem::path& path) {
  FileDescriptor file = open_private_file(path, O_RDWR);
  if (flock(file.get(), LOCK_EX) != 0) throw_error(make_file_error("lock", path));
  return file;
}

}  // namespace symblock
