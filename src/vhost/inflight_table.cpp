#include "vhost/inflight_table.hpp"

#include <cerrno>

#include "base/files.hpp"
#include "base/test_hooks.hpp"

namespace symblock::vhost {
namespace {

constexpr std::array<char, 16> kInflightMagic{"symblock-vhost2"};

// The entries of each queue follow it.
struct InflightHeader {
  std::array<char, 16> magic = kInflightMagic;
  DiskIdentity disk;
  GuestState guest{};
};

}  // namespace

uint64_t InflightTable::compute_file_size(uint16_t queue_count) {
  return sizeof(InflightHeader) + queue_count * sizeof(InflightEntries);
}

Result<FileDescriptor> InflightTable::create_file(const DiskIdentity& disk, uint16_t queue_count) {
  if (queue_count > kMaxQueueCount) {
    return make_error(EPROTO, "{} queues exceed the limit of {}", queue_count, kMaxQueueCount);
  }
  auto file = create_sealed_memory_file("symblock-inflight", compute_file_size(queue_count));
  const InflightHeader header{.disk = disk};
  ByteVector bytes(compute_file_size(queue_count));
  store_value(bytes.data(), header);
  for (uint16_t index = 0; index < queue_count; ++index) {
    store_value(&bytes[compute_file_size(index)], kEntryUnstarted);
  }
  if (file && pwrite(file->get(), bytes.data(), bytes.size(), 0) != std::ssize(bytes)) {
    return make_file_error("write", "the in-flight table");
  }
  return file;
}

Result<InflightTable> InflightTable::open_file(const FileDescriptor& file,
                                               const InflightDescription& description,
                                               const DiskIdentity& disk, FaultFlag& fault_flag) {
  const FileRange range = description.range;
  if (range.offset != 0 || range.size != compute_file_size(description.queue_count)) {
    return make_error(EPROTO, "{} bytes at offset {} are no in-flight table for {} queues",
                      range.size, range.offset, description.queue_count);
  }
  auto mapping = SharedMapping::create(file, range, fault_flag);
  if (!mapping) return tl::unexpected(mapping.error());
  const auto header = load_value<InflightHeader>((*mapping)->get_bytes().data());
  if (header.magic != kInflightMagic) {
    return make_error(EPROTO, "another kind of server has created the in-flight table");
  }
  if (header.disk != disk && is_rule_enabled("vhost.check_disk_identity")) {
    return make_error(EACCES,
                      "the guest was using volume {} of cluster {:#x}, and this is volume {}; "
                      "restart the guest",
                      header.disk.volume_id, header.disk.cluster_id, disk.volume_id);
  }
  return InflightTable(std::move(*mapping));
}

GuestState& InflightTable::get_guest_state() const {
  return reinterpret_cast<InflightHeader*>(mapping_->get_bytes().data())->guest;
}

InflightEntries* InflightTable::find_entries(uint32_t queue_index) const {
  const MutableByteSpan bytes = mapping_->get_bytes().subspan(sizeof(InflightHeader));
  if (queue_index >= bytes.size() / sizeof(InflightEntries)) return nullptr;
  return reinterpret_cast<InflightEntries*>(bytes.data()) + queue_index;
}

}  // namespace symblock::vhost
