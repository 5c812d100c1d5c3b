#include "node/preallocation.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "base/file_descriptor.hpp"
#include "base/files.hpp"
#include "base/units.hpp"

namespace symblock {
namespace {

// Holds the map's files, or two of etcd's log files and a copy of its data.
constexpr uint64_t kMinAvailableSize = uint64_t{256} << 20;
constexpr uint64_t kEtcdReserveSize = 2 * kMinAvailableSize;
// Small enough that the concurrent steps of several processes fit into kMinAvailableSize.
constexpr off_t kAllocationStepSize = off_t{16} << 20;

}  // namespace

bool is_preallocation_enabled(std::optional<bool> setting, std::string_view address) {
  return setting.value_or(!address.starts_with("127.") && address != "::1");
}

Result<void> check_available_space(const std::filesystem::path& directory, uint64_t size) {
  const uint64_t available_size = std::filesystem::space(directory).available;
  if (available_size >= size + kMinAvailableSize) return {};
  return make_error(ENOSPC, "the file system of {} has {} available, and needs {}",
                    directory.string(), format_size(available_size),
                    format_size(size + kMinAvailableSize));
}

uint64_t get_allocated_size(const std::filesystem::path& path) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 ? static_cast<uint64_t>(status.st_blocks) * S_BLKSIZE : 0;
}

Result<void> allocate_file(const std::filesystem::path& path, uint64_t initial_size) {
  const FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_open()) return make_file_error("open", path);
  // The size is set first, because an interrupted allocation would leave a smaller one.
  const off_t existing_size = lseek(file.get(), 0, SEEK_END);
  const off_t size = existing_size == 0 ? static_cast<off_t>(initial_size) : existing_size;
  if (existing_size == 0 && ftruncate(file.get(), size) != 0) {
    return make_file_error("allocate", path);
  }
  // Other nodes may be allocating too, and together they must not fill the file system.
  for (off_t offset = 0; offset < size; offset += kAllocationStepSize) {
    const int64_t missing_size = size - static_cast<int64_t>(get_allocated_size(path));
    if (missing_size <= 0) break;
    if (auto checked = check_available_space(path, missing_size); !checked) return checked;
    if (fallocate(file.get(), 0, offset, std::min(kAllocationStepSize, size - offset)) != 0) {
      return make_file_error("allocate", path);
    }
  }
  return {};
}

void maintain_etcd_reserve(const ClusterConfig& config, const EtcdConfig& member) {
  const std::filesystem::path& directory = member.data_directory;
  const std::filesystem::path path = directory / "reserve";
  if (const auto checked = check_available_space(directory, 0); !checked && remove(path)) {
    spdlog::warn("{}, so the reserve is deleted; free space, and restart {}",
                 checked.error().message, member.name);
  } else if (is_preallocation_enabled(config.preallocates_etcd_reserve, member.address) &&
             get_allocated_size(path) < kEtcdReserveSize) {
    const auto allocated = check_available_space(directory, kEtcdReserveSize).and_then([&] {
      return allocate_file(path, kEtcdReserveSize);
    });
    if (!allocated) spdlog::warn("{} has no reserve: {}", member.name, allocated.error().message);
  }
}

}  // namespace symblock
