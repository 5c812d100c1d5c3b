// The requests that the server has taken from the queues and not returned. The front end keeps this
// memory file, and passes it to the next connection, which repeats them. The layout is private to
// the server, but must stay compatible: a running guest outlasts an upgrade of the agent.
#pragma once

#include <array>
#include <memory>

#include "base/types.hpp"
#include "client/write_receipt.hpp"
#include "map/volume_entries.hpp"
#include "vhost/shared_mapping.hpp"

namespace symblock::vhost {

// Distinguishes volumes with equal IDs, as in a cluster that was created again or restored.
struct VolumeLineage {
  uint64_t history_id = 0;
  VolumeOrigin origin{};

  bool operator==(const VolumeLineage&) const = default;
};

// The volume that a device stands for.
struct DiskIdentity {
  uint64_t cluster_id = 0;
  uint64_t volume_id = 0;
  VolumeLineage lineage{};
};

// What a reconnection must know for successor_check.hpp. A migration does not transfer it.
struct GuestState {
  uint64_t attachment_id = 0;  // Under which the guest's first write is or will be in the map.
  uint64_t is_recorded = 0;
  // By queue. No guest whose first write is in the map up to this version has copies of its writes.
  std::array<MapVersion, kMaxQueueCount> concurrent_guest_versions{};
};

// One per head descriptor. Each change is a single store, so a crash leaves a consistent state.
using InflightEntry = uint32_t;
using InflightEntries = std::array<InflightEntry, kMaxQueueSize>;

inline constexpr InflightEntry kEntryFree = 0;
inline constexpr InflightEntry kEntryTaken = 1 << 16;
// The low 16 bits are the request's index in the used ring. It is finished once the ring's own
// index has passed that.
inline constexpr InflightEntry kEntryUsed = 2 << 16;
// The first entry of a queue that no server has started with this table.
inline constexpr InflightEntry kEntryUnstarted = 4 << 16;

// One per head descriptor, for the last write or trim that was submitted for it.
using QueueReceipts = std::array<WriteReceipt, kMaxQueueSize>;

// The end of the file. A write's receipt changes until it completes, also after its connection.
class ReceiptTable {
 public:
  static uint64_t compute_size(uint16_t queue_count);
  // Returns null if the file ends at `offset` or earlier, as one of 0.4.0 does.
  static std::shared_ptr<ReceiptTable> open_file(const FileDescriptor& file, uint64_t offset,
                                                 uint16_t queue_count);

  [[nodiscard]] std::span<QueueReceipts> get_queues() const;
  // The attachment of the last connection that has used the table with an open volume, or 0.
  [[nodiscard]] uint64_t& get_attachment_id() const;

 private:
  FaultFlag fault_flag_;  // A truncated table reads as zeros, which are no receipts.
  std::unique_ptr<SharedMapping> mapping_;
};

class InflightTable {
 public:
  // The size that the front end knows. The VolumeLineage and the ReceiptTable follow it, except in
  // files of 0.4.0.
  static uint64_t compute_file_size(uint16_t queue_count);
  static Result<FileDescriptor> create_file(const DiskIdentity& disk, uint16_t queue_count);
  // Fails if the file was created for another disk.
  static Result<InflightTable> open_file(const FileDescriptor& file,
                                         const InflightDescription& description,
                                         const DiskIdentity& disk, FaultFlag& fault_flag);

  // Returns null if the table has fewer queues.
  [[nodiscard]] InflightEntries* find_entries(uint32_t queue_index) const;
  [[nodiscard]] GuestState& get_guest_state() const;
  // May return null.
  [[nodiscard]] const std::shared_ptr<ReceiptTable>& get_receipts() const { return receipts_; }

 private:
  InflightTable(std::unique_ptr<SharedMapping> mapping, std::shared_ptr<ReceiptTable> receipts)
      : mapping_(std::move(mapping)), receipts_(std::move(receipts)) {}

  std::unique_ptr<SharedMapping> mapping_;
  std::shared_ptr<ReceiptTable> receipts_;
};

}  // namespace symblock::vhost
