// A vhost-user worker on the simulated network, and a scripted front end with one queue. Only the
// socket pair, the events and the memory files between them are real.
#pragma once

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include "unit/client/fake_cluster.hpp"
#include "vhost/vhost_worker.hpp"

namespace symblock::vhost {

class SimulatedAgent {
 public:
  static constexpr uint64_t kVolumeSize = kExtentSize + 8 * kBlockSize;

  explicit SimulatedAgent(FrontEndOptions options = {}) : options_(std::move(options)) {
    options_.cluster_id = fake::kClusterId;
    options_.control_endpoints = cluster.get_control_endpoints();
    options_.owner_name = "agent";
    access_.emplace(reactor_, store_, options_, "", startup_, metrics_, [] {});
    worker_.emplace(reactor_, std::bind_front(&SimulatedAgent::watch_descriptor, this), *access_,
                    metrics_);
    access_->handle_tick();
  }

  // Returns the front end's socket.
  MessageSocket connect(SocketTarget target) {
    std::array<int, 2> sockets{};
    SYMBLOCK_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) == 0);
    worker_->accept(FileDescriptor(sockets[0]), std::move(target));
    return MessageSocket(FileDescriptor(sockets[1]));
  }
  MessageSocket connect() { return connect({"volume", volume_id}); }
  void settle() { world.run_for(std::chrono::milliseconds(20)); }

  simulation::World world;
  fake::Cluster cluster{world, 1};
  const VolumeId volume_id = cluster.create_volume("volume", kVolumeSize);
  bool delivers_events = true;  // Otherwise the agent learns of a close only by asking.

 private:
  std::unique_ptr<Registration> watch_descriptor(int descriptor, const Reactor::Task& task) {
    return reactor_.add_timer(std::chrono::milliseconds(2), [=, this] {
      pollfd entry{.fd = descriptor, .events = POLLIN};
      if (delivers_events && poll(&entry, 1, 0) == 1) task();
    });
  }

  simulation::Process process_{world, "agent"};
  Reactor& reactor_ = process_.add_reactor();
  MapStore store_;
  FrontEndOptions options_;
  ClusterAccess::Startup startup_;
  RequestMetrics metrics_;
  std::optional<VhostWorker> worker_;
  std::optional<ClusterAccess> access_;
};

// An offset in its memory is both a guest address and a front end's address.
class ScriptedGuest {
 public:
  static constexpr uint16_t kQueueSize = 16;
  static constexpr uint16_t kSlotCount = kQueueSize / 4;  // Slot N has the head descriptor 4 * N.
  static constexpr uint64_t kAvailableAddress = kQueueSize * sizeof(vring_desc);
  static constexpr uint64_t kUsedAddress = kAvailableAddress + 64;
  static constexpr uint64_t kHeaderAddress = kUsedAddress + 192;
  static constexpr uint64_t kStatusAddress = kHeaderAddress + kSlotCount * 16;
  static constexpr uint64_t kBufferAddress = kStatusAddress + 64;
  static constexpr uint64_t kMemorySize = 1 << 20;
  static constexpr uint64_t kBufferSize = kMemorySize / (kSlotCount + 1);

  enum class File : uint8_t { kNone, kMemory, kEvent, kInflight, kLog };

  struct Setting {
    MessageCode code{};
    ByteVector payload;
    File file = File::kNone;
  };

  explicit ScriptedGuest(VolumeId volume_id)
      : files_{FileDescriptor(), *create_sealed_memory_file("guest", kMemorySize),
               FileDescriptor(eventfd(1, EFD_CLOEXEC)),  // It always reads as a kick.
               *InflightTable::create_file({fake::kClusterId, volume_id}, 1),
               *create_sealed_memory_file("log", kMemorySize / kLogPageSize / 8)},
        mapping_(*SharedMapping::create(get_file(File::kMemory), {kMemorySize}, fault_flag_)),
        memory_(mapping_->get_bytes()) {}

  template <PackedValue... Values>
  static Setting make_setting(MessageCode code, File file, const Values&... values) {
    Setting setting{.code = code, .file = file};
    (append_value(setting.payload, values), ...);
    return setting;
  }

  // As QEMU's after a reconnection.
  [[nodiscard]] std::vector<Setting> list_start_settings(uint64_t features) const {
    using enum MessageCode;
    using enum File;
    return {make_setting(kSetFeatures, kNone, features),
            make_setting(kSetInflightDescriptor, kInflight,
                         InflightDescription{{InflightTable::compute_file_size(1)}, 1, kQueueSize}),
            make_setting(kSetMemoryTable, kMemory, MemoryTableHeader{1},
                         MemoryRegion{.size = kMemorySize}),
            make_setting(kSetRingSize, kNone, RingState{0, kQueueSize}),
            make_setting(kSetRingBase, kNone, RingState{0, get_used_index()}),
            make_setting(
                kSetRingAddresses, kNone,
                RingAddresses{0, kRingLogFlag, 0, kUsedAddress, kAvailableAddress, kUsedAddress}),
            make_setting(kSetRingKick, kEvent, uint64_t{0})};
  }

  // The agent may have closed the connection.
  void send_setting(const MessageSocket& socket, const Setting& setting, uint32_t flags = 0) const {
    const int descriptor = get_file(setting.file).get();
    (void)socket.send_message(setting.code, flags, setting.payload,
                              std::span(&descriptor, setting.file == File::kNone ? 0 : 1));
  }

  void start_queue(const MessageSocket& socket,
                   uint64_t features = make_feature(VIRTIO_BLK_F_FLUSH)) const {
    for (const Setting& setting : list_start_settings(features)) send_setting(socket, setting);
  }

  void add_request(uint16_t slot, uint32_t type, uint64_t offset, uint32_t length) {
    const uint16_t head = 4 * slot;
    const uint64_t header_address = kHeaderAddress + slot * sizeof(virtio_blk_outhdr);
    const uint16_t data_flags =
        VRING_DESC_F_NEXT | (type == VIRTIO_BLK_T_IN ? VRING_DESC_F_WRITE : 0);
    store_value(&memory_[header_address], virtio_blk_outhdr{type, 0, offset / kSectorSize});
    store_value(&memory_[head * sizeof(vring_desc)],
                std::array<vring_desc, 3>{{{header_address, sizeof(virtio_blk_outhdr),
                                            VRING_DESC_F_NEXT, static_cast<uint16_t>(head + 1)},
                                           {kBufferAddress + slot * kBufferSize, length, data_flags,
                                            static_cast<uint16_t>(head + 2)},
                                           {kStatusAddress + slot, 1, VRING_DESC_F_WRITE, 0}}});
    store_value(
        &memory_[kAvailableAddress + get_available_entry_offset(available_index_++ % kQueueSize)],
        head);
    store_value(&memory_[kAvailableAddress + kRingIndexOffset], available_index_);
  }

  // Both rings continue at `index`.
  void set_ring_indices(uint16_t index) {
    available_index_ = first_index_ = index;
    store_value(&memory_[kAvailableAddress + kRingIndexOffset], index);
    store_value(&memory_[kUsedAddress + kRingIndexOffset], index);
    store_value(&memory_[kUsedAddress + get_used_entry_offset(kQueueSize)], index);
  }

  [[nodiscard]] uint16_t get_used_index() const {
    return load_value<uint16_t>(&memory_[kUsedAddress + kRingIndexOffset]);
  }

  [[nodiscard]] std::vector<int> list_used_slots() const {
    std::vector<int> slots;
    for (uint16_t index = first_index_; index != get_used_index(); ++index) {
      slots.push_back(
          load_value<int>(&memory_[kUsedAddress + get_used_entry_offset(index % kQueueSize)]) / 4);
    }
    return slots;
  }

  [[nodiscard]] MutableByteSpan get_memory() const { return memory_; }
  [[nodiscard]] MutableByteSpan get_buffer(uint16_t slot, size_t size) const {
    return memory_.subspan(kBufferAddress + slot * kBufferSize, size);
  }
  [[nodiscard]] const FileDescriptor& get_file(File file) const {
    return files_.at(static_cast<size_t>(file));
  }

 private:
  std::array<FileDescriptor, 5> files_;
  FaultFlag fault_flag_;
  std::unique_ptr<SharedMapping> mapping_;
  MutableByteSpan memory_;
  uint16_t first_index_ = 0;
  uint16_t available_index_ = 0;
};

}  // namespace symblock::vhost
