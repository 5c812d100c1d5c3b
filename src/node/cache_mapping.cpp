#include "node/cache_mapping.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <linux/mman.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <cstring>
#include <thread>
#include <utility>
#include <vector>

#include <absl/time/clock.h>
#include <absl/time/time.h>
#include "base/files.hpp"
#include "base/huge_pages.hpp"
#include "base/machine_resources.hpp"
#include "base/units.hpp"
#include "cache/cache_check.hpp"
#include "cache/cache_file.hpp"
#include "node/storage_lock.hpp"

namespace symblock {
namespace {

constexpr uint64_t kMinBytesPerThread = uint64_t{128} << 20;
constexpr uint32_t kMaxPopulationThreadCount = 16;

uint64_t round_up_to_huge_page(uint64_t value) {
  return (value + kHugePageSize - 1) / kHugePageSize * kHugePageSize;
}

// No call can set the change time, and stores to pages that are mapped already do not update it.
uint64_t get_change_time(const struct stat& status) {
  return absl::ToUnixNanos(absl::TimeFromTimespec(status.st_ctim));
}

uint64_t get_write_time(const struct stat& status) {
  return absl::ToUnixNanos(absl::TimeFromTimespec(status.st_mtim));
}

// `cp -p` over the file keeps its inode and its modification time. But it frees a page that is
// allocated beyond the end, as does every truncation, and no copy has that page.
void add_truncation_marker(const FileDescriptor& file, uint64_t size) {
  struct statfs file_system{};
  if (fstatfs(file.get(), &file_system) != 0 || file_system.f_type != TMPFS_MAGIC) return;
  if (fallocate(file.get(), FALLOC_FL_KEEP_SIZE, static_cast<off_t>(size), 1) != 0) {
    spdlog::debug("the cache has no truncation marker: errno {}", errno);
  }
}

bool has_truncation_marker(const struct stat& status) {
  return status.st_blocks * S_BLKSIZE > status.st_size;
}

// A cache on a disk would survive a power loss with only some of its pages written.
Result<void> check_file_system(const FileDescriptor& file, const std::filesystem::path& path,
                               uint64_t new_size) {
  struct statfs file_system{};
  if (fstatfs(file.get(), &file_system) != 0) return make_file_error("inspect", path);
  if (file_system.f_type == HUGETLBFS_MAGIC) return {};  // mmap reserves the pages or fails.
  if (file_system.f_type != TMPFS_MAGIC) {
    return make_error(EINVAL, "cache_path {} is not on tmpfs or hugetlbfs", path.string());
  }
  // A tmpfs may be unlimited, or larger than the free memory.
  uint64_t available_size = get_available_memory();
  if (file_system.f_blocks != 0) {
    available_size = std::min<uint64_t>(available_size, file_system.f_bavail * file_system.f_bsize);
  }
  if (new_size <= available_size) return {};
  return make_error(ENOSPC,
                    "not enough shared memory for {}: cache_size is {}, and the file system, the "
                    "machine and the cgroup leave {}",
                    path.string(), format_size(new_size), format_size(available_size));
}

// Returns whether the cache is formatted. Reads the file instead of mapping it, which would update
// its change time.
Result<bool> check_format(const FileDescriptor& file, const std::filesystem::path& path) {
  std::array<std::byte, kBlockSize> block{};
  if (pread(file.get(), block.data(), block.size(), 0) < 0) return make_file_error("read", path);
  const Result<void> checked = check_cache_format(block);
  if (checked) return is_cache_formatted(block);
  return make_error(checked.error().code, "cannot use cache_path {}: {}", path.string(),
                    checked.error().message);
}

// Whether an unformatted file is what a process leaves that is killed while it allocates a cache of
// any size, or starts to restore one of `cache_size`. Another program's file may start with zeros
// too, and so does a cache with a zeroed header.
bool is_unfinished_cache(const FileDescriptor& file, const std::filesystem::path& path,
                         uint64_t file_size, uint64_t cache_size) {
  if (!check_file_system(file, path, 0) || file_size % kHugePageSize != 0) return false;
  static constexpr std::array<std::byte, kBlockSize> kZeroBlock{};
  alignas(uint64_t) std::array<std::byte, kBlockSize> block{};
  for (uint64_t offset = kBlockSize; offset < file_size; offset += kBlockSize) {
    if (pread(file.get(), block.data(), block.size(), static_cast<off_t>(offset)) < 0 ||
        (file_size == cache_size ? has_cell_page_header(block)
                                 : std::memcmp(block.data(), kZeroBlock.data(), kBlockSize) != 0)) {
      return false;
    }
  }
  return true;
}

// Allocates and maps every page. Returns the number of huge pages that the kernel provided on
// tmpfs, or nothing if memory ran out.
std::optional<uint64_t> populate_memory(MutableByteSpan memory) {
  std::atomic<uint64_t> next_offset{0};
  std::atomic<uint64_t> huge_page_count{0};
  std::atomic<bool> has_failed{false};
  const auto populate_pages = [&] {
    for (uint64_t offset = 0;
         !has_failed && (offset = next_offset.fetch_add(kHugePageSize)) < memory.size();) {
      std::byte* page = memory.data() + offset;
      // MADV_COLLAPSE works where transparent huge pages are off for tmpfs. It needs one small page
      // to be present, and copies those that are, so it comes before the others are allocated.
      madvise(page, 1, MADV_POPULATE_WRITE);
      if (madvise(page, kHugePageSize, MADV_COLLAPSE) == 0) ++huge_page_count;
      if (madvise(page, kHugePageSize, MADV_POPULATE_WRITE) != 0) has_failed = true;
    }
  };
  const uint64_t thread_count = std::min<uint64_t>(
      1 + (memory.size() / kMinBytesPerThread), choose_thread_count(1, kMaxPopulationThreadCount));
  std::vector<std::jthread> threads(thread_count);
  for (std::jthread& thread : threads) thread = std::jthread(populate_pages);
  threads.clear();
  return has_failed ? std::nullopt : std::optional(huge_page_count.load());
}

}  // namespace

Result<std::unique_ptr<CacheMapping>> CacheMapping::open(const std::filesystem::path& path,
                                                         uint64_t size) {
  size = round_up_to_huge_page(size);
  std::unique_ptr<CacheMapping> mapping(new CacheMapping);
  mapping->lock_ =
      FileDescriptor(::open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  if (!mapping->lock_.is_open()) return make_file_error("open the cache file", path);
  if (auto locked = lock_file(mapping->lock_, path); !locked) return tl::unexpected(locked.error());

  struct stat status{};
  if (fstat(mapping->lock_.get(), &status) != 0) return make_file_error("inspect", path);
  // /dev/shm is writable by all, so another user could have created the file.
  if (!S_ISREG(status.st_mode) || status.st_uid != geteuid()) {
    return make_error(EACCES, "cache_path {} is not a regular file that user {} owns",
                      path.string(), geteuid());
  }
  const Result<bool> is_formatted = check_format(mapping->lock_, path);
  if (!is_formatted) return tl::unexpected(is_formatted.error());
  const bool is_new =
      status.st_size == 0 ||
      (!*is_formatted && is_unfinished_cache(mapping->lock_, path, status.st_size, size));
  if (is_new && ftruncate(mapping->lock_.get(), 0) != 0) return make_file_error("truncate", path);
  if (!is_new && static_cast<uint64_t>(status.st_size) != size) {
    return make_error(EINVAL,
                      "cache_size is {}, but {} has {}; to resize a cache, drain the controller or "
                      "stop the cluster, and then delete the file",
                      format_exact_size(size), path.string(), format_exact_size(status.st_size));
  }
  if (auto mapped = mapping->map_file(path, size, is_new, status); !mapped) {
    if (is_new) unlink(path.c_str());
    return tl::unexpected(mapped.error());
  }
  mapping->is_new_ = is_new;
  add_truncation_marker(mapping->lock_, size);
  mapping->update_header(0);
  set_crash_handler(mapping.get());
  return mapping;
}

SequenceNumber CacheMapping::update_header(MapVersion start_version) {
  const SequenceNumber number = history_->update_sequence_number(start_version);
  struct stat status{};
  if (fstat(lock_.get(), &status) == 0) {
    history_->record_change_time(get_change_time(status), get_write_time(status));
  }
  return number;
}

bool CacheMapping::has_lost_header() const { return !is_new_ && !is_cache_formatted(memory_); }

void CacheMapping::record_damage() {
  std::call_once(damage_flag_, [this] { history_->record_damage(absl::GetCurrentTimeNanos()); });
}

void CacheMapping::adopt_restored_header() {
  // The image may be outdated, so it counts as modified, and is trusted only as a final state.
  history_ = std::make_unique<CacheHistory>(memory_, absl::GetCurrentTimeNanos());
  update_header(0);
}

Result<void> CacheMapping::map_file(const std::filesystem::path& path, uint64_t size, bool is_new,
                                    const struct stat& status) {
  if (auto checked = check_file_system(lock_, path, is_new ? size : 0); !checked) return checked;
  const std::string lock_path = fmt::format("/proc/self/fd/{}", lock_.get());
  const FileDescriptor file(::open(lock_path.c_str(), O_RDWR | O_CLOEXEC));
  if (!file.is_open() || (is_new && ftruncate(file.get(), static_cast<off_t>(size)) != 0)) {
    return make_file_error("set the size of", path);
  }

  const uint64_t reserved_size = size + kHugePageSize;
  void* reserved = mmap(nullptr, reserved_size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (reserved == MAP_FAILED) return make_file_error("reserve address space for", path);
  reservation_ = {static_cast<std::byte*>(reserved), reserved_size};
  const auto address = reinterpret_cast<uintptr_t>(reserved);
  memory_ = reservation_.subspan(round_up_to_huge_page(address) - address, size);
  if (mmap(memory_.data(), size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, file.get(), 0) ==
      MAP_FAILED) {
    return make_file_error(fmt::format("map {} of", format_size(size)), path);
  }
  // A core dump would delay the takeover, and would disclose the volumes' data.
  madvise(memory_.data(), size, MADV_DONTDUMP);
  // Unlike a write fault, this maps the header without updating the change time.
  if (madvise(memory_.data(), kBlockSize, MADV_POPULATE_READ) != 0) {
    return make_file_error("map the header of", path);
  }
  history_ = std::make_unique<CacheHistory>(
      memory_, get_change_time(status), has_truncation_marker(status) ? get_write_time(status) : 0);
  if (repair_cache_header(memory_)) spdlog::warn("repaired the header of {}", path.string());

  const auto huge_page_count = populate_memory(memory_);
  if (!huge_page_count) {
    return make_error(ENOSPC, "not enough shared memory for {}: cache_size is {}", path.string(),
                      format_size(size));
  }
  spdlog::info("{} the cache {}: {}, with {} in transparent huge pages",
               is_new ? "created" : "reopened", path.string(), format_size(size),
               format_size(*huge_page_count * kHugePageSize));
  return {};
}

void CacheMapping::record_exit(const Node* node, MapVersion map_version) {
  struct stat status{};
  if (history_ && fstat(lock_.get(), &status) == 0 &&
      std::cmp_equal(status.st_size, memory_.size())) {
    history_->record_exit(get_change_time(status), node, map_version);
  }
}

CacheMapping::~CacheMapping() {
  record_exit();
  set_crash_handler(nullptr);
  if (!reservation_.empty()) munmap(reservation_.data(), reservation_.size());
}

}  // namespace symblock
