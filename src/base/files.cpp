#include "base/files.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <optional>
#include <tuple>

#include "base/file_descriptor.hpp"
#include "base/resource_shortage.hpp"

namespace symblock {
namespace {

std::filesystem::path get_parent_directory(const std::filesystem::path& path) {
  return path.has_parent_path() ? path.parent_path() : ".";
}

std::filesystem::path get_hidden_path(const std::filesystem::path& path, std::string_view suffix) {
  return path.parent_path() / fmt::format(".{}.{}", path.filename().string(), suffix);
}

std::array<std::filesystem::path, 2> list_reserve_paths(const std::filesystem::path& path) {
  return {get_hidden_path(path, "reserve-0"), get_hidden_path(path, "reserve-1")};
}

// Returns nothing if the file has another link. A missing file has size 0.
std::optional<struct stat> get_unused_status(const std::filesystem::path& reserve_path) {
  struct stat status{};
  if (::stat(reserve_path.c_str(), &status) == 0 && status.st_nlink > 1) return std::nullopt;
  return status;
}

// The sync keeps a power loss from restoring a removed link to the file while it is modified.
Result<FileDescriptor> open_reserve_file(const std::filesystem::path& reserve_path) {
  if (auto synced = sync_directory(get_parent_directory(reserve_path)); !synced) {
    return tl::unexpected(synced.error());
  }
  FileDescriptor file(::open(reserve_path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_open()) return make_file_error("open", reserve_path);
  return file;
}

// Syncs each new directory in its parent, because a power loss could otherwise remove it with all
// its synced files.
Result<void> create_durable_directory(const std::filesystem::path& path, mode_t mode) {
  if (!path.has_filename() && path.has_relative_path()) {
    return create_durable_directory(path.parent_path(), mode);
  }
  const std::filesystem::path parent = get_parent_directory(path);
  if (parent != path && ::access(parent.c_str(), F_OK) != 0 && errno == ENOENT) {
    if (auto created = create_durable_directory(parent, 0777); !created) return created;
  }
  if (::mkdir(path.c_str(), mode) == 0) return sync_directory(parent);
  if (errno != EEXIST) return make_file_error("create the directory", path);
  return {};
}

Result<void> write_durably(const FileDescriptor& file, const std::filesystem::path& path,
                           std::span<const ByteSpan> parts) {
  for (ByteSpan part : parts) {
    while (!part.empty()) {
      const ssize_t size = ::write(file.get(), part.data(), part.size());
      if (size < 0) return make_file_error("write", path);
      part = part.subspan(static_cast<size_t>(size));
    }
  }
  if (::fsync(file.get()) != 0) return make_file_error("sync", path);
  return {};
}

struct ReserveFile {
  std::filesystem::path path;
  size_t size = 0;
};

Result<ReserveFile> find_unused_reserve(const std::filesystem::path& path) {
  ::unlink(get_hidden_path(path, "tmp").c_str());
  for (const std::filesystem::path& reserve_path : list_reserve_paths(path)) {
    if (const auto status = get_unused_status(reserve_path)) {
      return ReserveFile{reserve_path, static_cast<size_t>(status->st_size)};
    }
  }
  return make_error(ENOSPC, "cannot replace {}: both reserve files have other hard links",
                    path.string());
}

Result<void> replace_file_by_link(const std::filesystem::path& path,
                                  const std::filesystem::path& reserve_path,
                                  std::span<const ByteSpan> parts) {
  auto written = open_reserve_file(reserve_path).and_then([&](const FileDescriptor& file) {
    return write_durably(file, reserve_path, parts);
  });
  if (!written) return written;
  const std::filesystem::path temporary_path = get_hidden_path(path, "tmp");
  if (::link(reserve_path.c_str(), temporary_path.c_str()) != 0 ||
      ::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_file_error("replace", path);
  }
  return sync_directory(get_parent_directory(path));
}

}  // namespace

tl::unexpected<Error> make_file_error(std::string_view operation,
                                      const std::filesystem::path& path) {
  const int code = errno;
  return make_error(code, "cannot {} {}: {}", operation, path.string(),
                    describe_system_error(code));
}

Result<std::string> read_file(const std::filesystem::path& path, size_t max_size) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) return make_file_error("open", path);
  std::string contents;
  std::array<char, 16384> buffer{};
  while (contents.size() <= max_size) {
    const ssize_t size = ::read(file.get(), buffer.data(), buffer.size());
    if (size < 0) return make_file_error("read", path);
    if (size == 0) return contents;
    contents.append(buffer.data(), static_cast<size_t>(size));
  }
  return make_error(EFBIG, "{} exceeds the limit of {} bytes", path.string(), max_size);
}

Result<void> replace_file(const std::filesystem::path& path, std::string_view contents) {
  return replace_file_with_parts(path, std::array{std::as_bytes(std::span(contents))});
}

Result<void> replace_file_with_parts(const std::filesystem::path& path,
                                     std::span<const ByteSpan> parts) {
  const std::filesystem::path temporary_path = get_hidden_path(path, "tmp");
  // An existing file would keep its mode and its owner.
  ::unlink(temporary_path.c_str());
  const FileDescriptor file(
      ::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file.is_open()) return make_file_error("create", temporary_path);
  if (auto written = write_durably(file, temporary_path, parts); !written) {
    ::unlink(temporary_path.c_str());
    return written;
  }
  if (::rename(temporary_path.c_str(), path.c_str()) != 0) return make_file_error("replace", path);
  return sync_directory(get_parent_directory(path));
}

Result<void> allocate_reserve_files(const std::filesystem::path& path, size_t size) {
  for (const std::filesystem::path& reserve_path : list_reserve_paths(path)) {
    const auto status = get_unused_status(reserve_path);
    // A copy of the file may have holes.
    if (!status || static_cast<size_t>(status->st_blocks) * S_BLKSIZE >= size) continue;
    const auto file = open_reserve_file(reserve_path);
    if (!file) return tl::unexpected(file.error());
    errno = ::posix_fallocate(file->get(), 0, static_cast<off_t>(size));
    if (errno == 0 && ::fsync(file->get()) == 0) continue;
    auto error = make_file_error("allocate", reserve_path);
    // A partial allocation would leave the file system full.
    std::ignore = ::ftruncate(file->get(), status->st_size);
    return error;
  }
  return {};
}

Result<void> replace_file_from_reserve(const std::filesystem::path& path,
                                       const std::function<ByteVector(size_t)>& make_contents) {
  return find_unused_reserve(path).and_then([&](const ReserveFile& reserve) {
    const ByteVector contents = make_contents(reserve.size);
    return replace_file_by_link(path, reserve.path, std::array{ByteSpan(contents)});
  });
}

Result<void> replace_file_from_reserve(const std::filesystem::path& path,
                                       std::span<const ByteSpan> parts) {
  return find_unused_reserve(path).and_then(
      [&](const ReserveFile& reserve) { return replace_file_by_link(path, reserve.path, parts); });
}

Result<void> create_private_directory(const std::filesystem::path& path) {
  return create_durable_directory(path, 0700);
}

Result<void> sync_directory(const std::filesystem::path& path) {
  const FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_open() || ::fsync(directory.get()) != 0) return make_file_error("sync", path);
  return {};
}

}  // namespace symblock
