// A guest's memory, and the log of the pages that this server changes during a live migration.
// The guest can change its memory at any time, so read each value once, and then check the copy.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "vhost/shared_mapping.hpp"

namespace symblock::vhost {

// A buffer in guest memory.
struct Segment {
  uint64_t address = 0;
  uint32_t size = 0;
};

// The first invalid access is recorded as the error, and later writes do nothing.
class GuestMemory {
 public:
  // Invalidates the results of find_user_range.
  Result<void> set_regions(std::span<const MemoryRegion> regions,
                           std::span<const FileDescriptor> files);
  Result<void> set_log(const FileDescriptor& file, FileRange range);
  void set_logging(bool is_logging) { is_logging_ = is_logging; }
  [[nodiscard]] bool is_logging() const { return is_logging_; }
  // When QEMU starts the queues during a migration, it enables logging before it sends the log.
  [[nodiscard]] bool is_awaiting_log() const { return is_logging_ && log_ == nullptr; }

  // Returns null unless one region has all these addresses of the front end.
  [[nodiscard]] std::byte* find_user_range(uint64_t user_address, uint64_t size) const;

  // Does nothing for an invalid address.
  void prefetch_bytes(uint64_t guest_address) const;
  // After an error, `destination` may be incomplete.
  void read_bytes(uint64_t guest_address, MutableByteSpan destination);
  // These two start at `offset` of the concatenated `segments`, which must be long enough.
  void read_segments(std::span<const Segment> segments, uint64_t offset,
                     MutableByteSpan destination);
  void write_segments(std::span<const Segment> segments, uint64_t offset, ByteSpan source);
  // Call it after the write.
  void log_write(uint64_t guest_address, uint64_t size) {
    if (is_logging_) [[unlikely]]
      set_log_bits(guest_address, size);
  }

  // While this is false, all earlier accesses were valid and reached the guest's memory.
  [[nodiscard]] bool has_error() const { return error_.code != 0 || fault_flag_.is_set(); }
  // Requires has_error.
  [[nodiscard]] Error get_error() const;
  // Also for the other users of this memory, when they find it malformed.
  void record_error(const tl::unexpected<Error>& error);
  FaultFlag& get_fault_flag() { return fault_flag_; }

 private:
  struct MappedRegion {
    MemoryRegion range;
    std::unique_ptr<SharedMapping> mapping;
  };

  // Returns the bytes from `guest_address` on, up to `max_size` or the region's end. Records an
  // error and returns none if no region has that address.
  MutableByteSpan get_guest_bytes(uint64_t guest_address, uint64_t max_size);
  void write_bytes(uint64_t guest_address, ByteSpan source);
  void set_log_bits(uint64_t guest_address, uint64_t size);

  FaultFlag fault_flag_;
  Error error_;
  std::vector<MappedRegion> regions_;
  std::unique_ptr<SharedMapping> log_;
  bool is_logging_ = false;
};

}  // namespace symblock::vhost
