#include "etcd/member_data.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>
#include <sstream>

#include <absl/time/time.h>
#include "base/file_descriptor.hpp"
#include "base/files.hpp"
#include "etcd/etcd_gateway.hpp"

namespace symblock {
namespace {

namespace fs = std::filesystem;

// Relative to the data directory.
constexpr const char* kMemberPath = "member";
constexpr const char* kLogPath = "member/wal";
constexpr const char* kDatabasePath = "member/snap/db";
// An empty file. No call can set its change time, so a copy of it has another one.
constexpr const char* kMarkerPath = "member/symblock-marker";
// "FORMAT CHANGE_TIME PEER_URL", with the marker's change time in nanoseconds.
constexpr const char* kStartRecordPath = "member/symblock-start";
constexpr int kStartRecordFormatVersion = 1;
constexpr size_t kMaxStartRecordSize = 256;

int64_t get_nanoseconds(const timespec& time) {
  return absl::ToUnixNanos(absl::TimeFromTimespec(time));
}

bool has_change_time(const fs::path& path, int64_t change_time) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 && get_nanoseconds(status.st_ctim) == change_time;
}

// A restore that skips unchanged files leaves the marker, but sets the modification time of the
// others. etcd's own writes set both times to one value.
bool has_restored_modification_time(const fs::path& path) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 &&
         get_nanoseconds(status.st_mtim) != get_nanoseconds(status.st_ctim);
}

// Keeps an existing marker, so that a power loss during a start leaves it matching the record.
Result<int64_t> create_marker(const fs::path& path) {
  const FileDescriptor marker(open(path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600));
  struct stat status{};
  if (!marker.is_open() || fsync(marker.get()) != 0 || fstat(marker.get(), &status) != 0) {
    return make_file_error("create", path);
  }
  return get_nanoseconds(status.st_ctim);
}

}  // namespace

MemberDataState inspect_member_data(const EtcdConfig& member) {
  const fs::path& directory = member.data_directory;
  std::error_code error;
  if (!fs::exists(directory / kLogPath, error)) return {};
  const auto record = read_file(directory / kStartRecordPath, kMaxStartRecordSize);
  // Release 0.1.0 wrote no record.
  if (!record && record.error().code == ENOENT) return {.has_data = true};
  int format_version = 0;
  int64_t change_time = 0;
  std::string peer_url;
  std::istringstream(record.value_or("")) >> format_version >> change_time >> peer_url;
  if (format_version != kStartRecordFormatVersion) return {.has_data = true, .is_modified = true};
  return {.has_data = true,
          .is_modified = !has_change_time(directory / kMarkerPath, change_time) ||
                         has_restored_modification_time(directory / kDatabasePath),
          .previous_peer_url = peer_url == get_peer_url(member) ? "" : peer_url};
}

Result<void> record_member_start(const EtcdConfig& member) {
  const fs::path& directory = member.data_directory;
  return create_private_directory(directory / kMemberPath)
      .and_then([&] { return create_marker(directory / kMarkerPath); })
      .and_then([&](int64_t change_time) {
        return replace_file(directory / kStartRecordPath,
                            fmt::format("{} {} {}\n", kStartRecordFormatVersion, change_time,
                                        get_peer_url(member)));
      });
}

Result<void> copy_member_data(const EtcdConfig& member, const fs::path& directory) try {
  fs::remove_all(directory);
  for (const fs::path& path : {fs::path(kLogPath), fs::path(kDatabasePath).parent_path()}) {
    fs::create_directories(directory / path);
    fs::permissions(directory / path, fs::perms::owner_all);
    for (const fs::path& file : fs::directory_iterator(member.data_directory / path)) {
      // etcd preallocates its next log file.
      if (file.extension() != ".tmp") fs::copy_file(file, directory / path / file.filename());
    }
  }
  fs::permissions(directory / kMemberPath, fs::perms::owner_all);
  fs::permissions(directory, fs::perms::owner_all);
  return {};
} catch (const fs::filesystem_error& error) {
  return make_error(error.code().value(), "cannot copy the data of {}: {}", member.name,
                    error.what());
}

Result<fs::path> detach_member_data(const EtcdConfig& member) {
  std::string directory = member.data_directory / "detached-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) return make_file_error("create", directory);
  const fs::path source = member.data_directory / kMemberPath;
  if (rename(source.c_str(), (fs::path(directory) / kMemberPath).c_str()) != 0) {
    return make_file_error("move", source);
  }
  return sync_directory(directory)
      .and_then([&] { return sync_directory(member.data_directory); })
      .map([&] { return fs::path(directory); });
}

Result<void> replace_previous_data(const EtcdConfig& member, const fs::path& directory) {
  const fs::path previous_directory = member.data_directory / "previous";
  std::error_code error;
  fs::remove_all(previous_directory, error);
  if (!error) fs::rename(directory, previous_directory, error);
  if (!error) return {};
  return make_error(EIO, "cannot replace {}: {}", previous_directory.string(), error.message());
}

}  // namespace symblock
