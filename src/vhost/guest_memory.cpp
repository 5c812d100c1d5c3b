#include "vhost/guest_memory.hpp"

#include <algorithm>
#include <cerrno>

#include "base/test_hooks.hpp"

namespace symblock::vhost {
namespace {

// A process has 128 TiB of addresses, which one connection must not use up.
constexpr uint64_t kMaxGuestMemorySize = uint64_t{8} << 40;
constexpr uint64_t kMaxLogSize = uint64_t{1} << 32;

// Calls `copy_part` with a guest address and the part of `buffer` that belongs there.
template <typename Span>
void split_by_segments(std::span<const Segment> segments, uint64_t offset, Span buffer,
                       auto copy_part) {
  for (const Segment& segment : segments) {
    if (buffer.empty()) return;
    if (offset >= segment.size) {
      offset -= segment.size;
      continue;
    }
    const size_t size = std::min(segment.size - offset, buffer.size());
    copy_part(segment.address + std::exchange(offset, 0), buffer.first(size));
    buffer = buffer.subspan(size);
  }
  SYMBLOCK_CHECK(buffer.empty());
}

}  // namespace

Result<void> GuestMemory::set_regions(std::span<const MemoryRegion> regions,
                                      std::span<const FileDescriptor> files) {
  SYMBLOCK_CHECK(regions.size() == files.size());
  std::vector<MappedRegion> mapped_regions;
  uint64_t total_size = 0;
  for (size_t index = 0; index < regions.size(); ++index) {
    const MemoryRegion& region = regions[index];
    if (region.size > kMaxGuestMemorySize - total_size ||
        std::max(region.guest_address, region.user_address) > UINT64_MAX - region.size) {
      return make_error(EPROTO, "region {} of {} bytes wraps around, or the total exceeds {} bytes",
                        index, region.size, kMaxGuestMemorySize);
    }
    total_size += region.size;
    auto mapping =
        SharedMapping::create(files[index], {region.size, region.file_offset}, fault_flag_);
    if (!mapping) return tl::unexpected(mapping.error());
    mapped_regions.push_back({region, std::move(*mapping)});
  }
  regions_ = std::move(mapped_regions);
  return {};
}

Result<void> GuestMemory::set_log(const FileDescriptor& file, FileRange range) {
  if (range.size > kMaxLogSize) {
    return make_error(EPROTO, "the log has {} bytes; the limit is {}", range.size, kMaxLogSize);
  }
  return SharedMapping::create(file, range, fault_flag_).map([this](auto mapping) {
    // QEMU discards its log when a connection closes. If the migration is older than this
    // connection, an earlier one may have changed any page since QEMU copied it.
    const bool has_lost_pages = is_awaiting_log() && is_rule_enabled("vhost.restore_dirty_log");
    log_ = std::move(mapping);
    if (!has_lost_pages) return;
    for (const MappedRegion& region : regions_) {
      set_log_bits(region.range.guest_address, region.range.size);
    }
  });
}

std::byte* GuestMemory::find_user_range(uint64_t user_address, uint64_t size) const {
  for (const auto& [range, mapping] : regions_) {
    const uint64_t offset = user_address - range.user_address;
    if (offset < range.size && size <= range.size - offset) return &mapping->get_bytes()[offset];
  }
  return nullptr;
}

MutableByteSpan GuestMemory::get_guest_bytes(uint64_t guest_address, uint64_t max_size) {
  for (const auto& [range, mapping] : regions_) {
    const uint64_t offset = guest_address - range.guest_address;
    if (offset >= range.size) continue;
    return mapping->get_bytes().subspan(offset, std::min(max_size, range.size - offset));
  }
  record_error(make_error(EFAULT, "address {:#x} is outside the guest's memory", guest_address));
  return {};
}

void GuestMemory::prefetch_bytes(uint64_t guest_address) const {
  for (const auto& [range, mapping] : regions_) {
    const uint64_t offset = guest_address - range.guest_address;
    if (offset < range.size) return __builtin_prefetch(&mapping->get_bytes()[offset]);
  }
}

void GuestMemory::read_bytes(uint64_t guest_address, MutableByteSpan destination) {
  while (!destination.empty()) {
    const MutableByteSpan source = get_guest_bytes(guest_address, destination.size());
    if (source.empty()) return;
    store_bytes(destination.data(), source);
    guest_address += source.size();
    destination = destination.subspan(source.size());
  }
}

void GuestMemory::write_bytes(uint64_t guest_address, ByteSpan source) {
  while (!source.empty() && !has_error()) {
    const MutableByteSpan destination = get_guest_bytes(guest_address, source.size());
    if (destination.empty()) return;
    store_bytes(destination.data(), source.first(destination.size()));
    log_write(guest_address, destination.size());
    guest_address += destination.size();
    source = source.subspan(destination.size());
  }
}

void GuestMemory::read_segments(std::span<const Segment> segments, uint64_t offset,
                                MutableByteSpan destination) {
  split_by_segments(segments, offset, destination,
                    [this](uint64_t address, MutableByteSpan part) { read_bytes(address, part); });
}

void GuestMemory::write_segments(std::span<const Segment> segments, uint64_t offset,
                                 ByteSpan source) {
  split_by_segments(segments, offset, source,
                    [this](uint64_t address, ByteSpan part) { write_bytes(address, part); });
}

void GuestMemory::set_log_bits(uint64_t guest_address, uint64_t size) {
  const MutableByteSpan log = log_ != nullptr ? log_->get_bytes() : MutableByteSpan();
  const uint64_t first_page = guest_address / kLogPageSize;
  const uint64_t last_page = first_page + (guest_address % kLogPageSize + size - 1) / kLogPageSize;
  if (last_page / 8 >= log.size()) {
    return record_error(make_error(EPROTO, "the dirty log of {} bytes does not cover address {:#x}",
                                   log.size(), guest_address));
  }
  for (uint64_t page = first_page; page <= last_page;) {
    const uint64_t page_count = std::min(8 - page % 8, last_page + 1 - page);
    std::atomic_ref(reinterpret_cast<uint8_t&>(log[page / 8]))
        .fetch_or(((1 << page_count) - 1) << (page % 8));
    page += page_count;
  }
}

Error GuestMemory::get_error() const {
  return fault_flag_.is_set() ? Error{EFAULT, "a shared memory file was truncated, or has no space"}
                              : error_;
}

void GuestMemory::record_error(const tl::unexpected<Error>& error) {
  if (error_.code == 0) error_ = error.value();
}

}  // namespace symblock::vhost
