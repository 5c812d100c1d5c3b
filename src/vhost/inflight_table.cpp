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
  uint64_t cluster_id = 0;
  uint64_t volume_id = 0;
  GuestState guest{};
};

Result<void> check_disk_identity(const FileDescriptor& file, const InflightHeader& header,
                                 uint64_t lineage_offset, const DiskIdentity& disk) {
  if (header.cluster_id != disk.cluster_id || header.volume_id != disk.volume_id) {
    return make_error(EACCES,
                      "the guest was using volume {} of cluster {:#x}, and this is volume {}; "
                      "restart the guest",
                      header.volume_id, header.cluster_id, disk.volume_id);
  }
  VolumeLineage lineage = disk.lineage;  // A file of 0.4.0 ends at lineage_offset.
  if (pread(file.get(), &lineage, sizeof lineage, static_cast<off_t>(lineage_offset)) < 0) {
    return make_file_error("read", "the in-flight table");
  }
  if (lineage == disk.lineage) return {};
  return make_error(EACCES,
                    "the guest was using another volume with ID {}, from before the cluster was "
                    "created again or restored; restart the guest",
                    disk.volume_id);
}

// The ReceiptTable's attachment ID, with padding.
constexpr uint64_t kReceiptHeaderSize = 64;

uint64_t compute_receipt_offset(uint16_t queue_count) {
  const uint64_t end = InflightTable::compute_file_size(queue_count) + sizeof(VolumeLineage);
  return (end / kReceiptHeaderSize + 1) * kReceiptHeaderSize;
}

}  // namespace

uint64_t ReceiptTable::compute_size(uint16_t queue_count) {
  return kReceiptHeaderSize + queue_count * sizeof(QueueReceipts);
}

std::shared_ptr<ReceiptTable> ReceiptTable::open_file(const FileDescriptor& file, uint64_t offset,
                                                      uint16_t queue_count) {
  auto table = std::make_shared<ReceiptTable>();
  auto mapping = SharedMapping::create(file, {.size = compute_size(queue_count), .offset = offset},
                                       table->fault_flag_);
  if (!mapping) return nullptr;
  table->mapping_ = std::move(*mapping);
  return table;
}

std::span<QueueReceipts> ReceiptTable::get_queues() const {
  const MutableByteSpan bytes = mapping_->get_bytes().subspan(kReceiptHeaderSize);
  return {reinterpret_cast<QueueReceipts*>(bytes.data()), bytes.size() / sizeof(QueueReceipts)};
}

uint64_t& ReceiptTable::get_attachment_id() const {
  return *reinterpret_cast<uint64_t*>(mapping_->get_bytes().data());
}

uint64_t InflightTable::compute_file_size(uint16_t queue_count) {
  return sizeof(InflightHeader) + queue_count * sizeof(InflightEntries);
}

Result<FileDescriptor> InflightTable::create_file(const DiskIdentity& disk, uint16_t queue_count) {
  if (queue_count > kMaxQueueCount) {
    return make_error(EPROTO, "{} queues exceed the limit of {}", queue_count, kMaxQueueCount);
  }
  const InflightHeader header{.cluster_id = disk.cluster_id, .volume_id = disk.volume_id};
  ByteVector bytes(compute_file_size(queue_count));
  append_value(bytes, disk.lineage);
  auto file =
      create_sealed_memory_file("symblock-inflight", compute_receipt_offset(queue_count) +
                                                         ReceiptTable::compute_size(queue_count));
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
  if (auto checked = check_disk_identity(file, header, range.size, disk);
      !checked && is_rule_enabled("vhost.check_disk_identity")) {
    return tl::unexpected(checked.error());
  }
  return InflightTable(
      std::move(*mapping),
      ReceiptTable::open_file(file, compute_receipt_offset(description.queue_count),
                              description.queue_count));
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
