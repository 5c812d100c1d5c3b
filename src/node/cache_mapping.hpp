// A controller's cache file, locked and mapped.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <mutex>

#include "base/bytes.hpp"
#include "base/file_descriptor.hpp"
#include "base/result.hpp"
#include "cache/cache_history.hpp"
#include "node/crash_guard.hpp"

namespace symblock {

class CacheMapping final : private CrashHandler {
 public:
  // Opens the file, or creates it with zeros. An unformatted one may keep its slots: see
  // has_lost_header. `size` is rounded up to a multiple of 2 MiB. Every
  // page is allocated and mapped before this returns, so no access can fault or raise SIGBUS. A
  // failure leaves an existing cache's data unchanged, and no new file.
  static Result<std::unique_ptr<CacheMapping>> open(const std::filesystem::path& path,
                                                    uint64_t size);
  CacheMapping(const CacheMapping&) = delete;
  CacheMapping& operator=(const CacheMapping&) = delete;
  ~CacheMapping();

  [[nodiscard]] MutableByteSpan get_memory() const { return memory_; }
  // Whether the file has data and no header. An image may yet restore it.
  [[nodiscard]] bool has_lost_header() const;
  // As in CacheHistory. Any thread may call it, until the controller asks for admission.
  void record_damage();
  // Changes only if another program writes or replaces the file while no controller runs on it.
  [[nodiscard]] uint64_t get_external_change_time() const {
    return history_->get_external_change_time();
  }
  [[nodiscard]] MapVersion get_exited_start_version() const {
    return history_->get_exited_start_version();
  }
  [[nodiscard]] MapVersion get_exit_map_version() const { return history_->get_exit_map_version(); }
  // Records the file's change time, which a page fault after swapping also updates, and calls
  // CacheHistory::update_sequence_number.
  SequenceNumber update_header(MapVersion start_version);
  // Valid until adopt_restored_header.
  CacheHistory& get_history() { return *history_; }
  // Call it after this process has overwritten the header with that of a cache image.
  void adopt_restored_header();
  // Marks the contents as final. No thread may change them afterward.
  // `node` is the controller's entry in the map version `map_version`, or null if unknown.
  void record_exit(const Node* node = nullptr, MapVersion map_version = 0);

 private:
  CacheMapping() = default;
  void handle_crash() override { record_exit(); }
  Result<void> map_file(const std::filesystem::path& path, uint64_t size, bool is_new,
                        const struct stat& status);

  // Opened separately from the mapping, which would hold the lock until it is unmapped.
  FileDescriptor lock_;
  MutableByteSpan reservation_;  // Contains memory_, which is aligned for huge pages.
  MutableByteSpan memory_;
  std::unique_ptr<CacheHistory> history_;
  std::once_flag damage_flag_;
  bool is_new_ = false;
};

}  // namespace symblock
