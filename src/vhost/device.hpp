// What a front end has set up through its messages: features, memory and queues.
#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "frontend/attached_volume.hpp"
#include "vhost/message_socket.hpp"
#include "vhost/virtqueue.hpp"

namespace symblock::vhost {

// As UringReactor::watch_descriptor.
using DescriptorWatcher =
    std::function<std::unique_ptr<Registration>(int descriptor, Reactor::Task task)>;

struct DeviceQueue {
  // Sends the guest an interrupt.
  void notify_guest() const;

  uint32_t index = 0;
  uint16_t size = 0;
  uint16_t base_index = 0;
  RingAddresses addresses;
  FileDescriptor kick_event;
  FileDescriptor call_event;
  std::unique_ptr<Registration> kick_watch;
  std::optional<Virtqueue> ring;  // Set while the queue is started.
  bool is_enabled = false;
  bool may_have_requests = false;  // Otherwise the guest sends a kick for the next one.
};

class Device {
 public:
  // `handle_kick` runs when a queue's may_have_requests has been set.
  Device(const DiskIdentity& disk, const MessageSocket& socket, const DescriptorWatcher& watcher,
         Reactor::Task handle_kick)
      : disk_(disk), socket_(socket), watcher_(watcher), handle_kick_(std::move(handle_kick)) {}

  // Returns false if the message must be passed again after more requests have finished. After a
  // failure, only the destructor and the const functions may run.
  Result<bool> handle_message(Message& message, const AttachedVolume::Status& volume,
                              bool is_volume_open);
  // That of the volume when it was opened. A guest continues only with the one that it had.
  void set_recovery_version(MapVersion version);
  [[nodiscard]] uint32_t get_disk_tag() const { return disk_tag_; }
  // Tells the front end if it may not know this size. Call it only while no message is expected.
  void announce_size(uint64_t volume_size);

  [[nodiscard]] const DiskIdentity& get_disk() const { return disk_; }
  GuestMemory& get_memory() { return memory_; }
  std::deque<DeviceQueue>& get_queues() { return queues_; }
  GuestState& get_guest_state() {
    return inflight_table_ ? inflight_table_->get_guest_state() : initial_guest_state_;
  }
  // Returns null without an in-flight table, or with one of 0.4.0.
  [[nodiscard]] std::shared_ptr<ReceiptTable> get_receipts() const {
    return inflight_table_ ? inflight_table_->get_receipts() : nullptr;
  }
  // Whether the queue may take another request.
  [[nodiscard]] bool can_take_request(const DeviceQueue& queue) const;
  // A driver that cannot flush expects each write to be durable.
  [[nodiscard]] bool is_write_through() const { return !has_feature(VIRTIO_BLK_F_FLUSH); }
  [[nodiscard]] bool has_started_queue() const;
  [[nodiscard]] bool has_unfinished_requests() const;
  [[nodiscard]] bool has_ever_started() const { return has_ever_started_; }

 private:
  [[nodiscard]] bool has_feature(int bit) const { return (features_ & make_feature(bit)) != 0; }
  Result<DeviceQueue*> get_queue(uint32_t index);

  // These handle the messages that have no reply of their own.
  Result<void> apply_setting(Message& message);
  Result<void> set_features(uint64_t features);
  Result<void> set_memory_table(const Message& message);
  Result<void> set_ring_state(MessageCode code, RingState state);
  Result<void> set_ring_addresses(const RingAddresses& addresses);
  Result<void> set_ring_event(Message& message, uint64_t payload);
  Result<void> start_queue(DeviceQueue& queue, uint32_t index);
  Result<void> set_inflight_table(const Message& message);

  Result<bool> stop_queue(const Message& message, bool is_volume_open);
  Result<void> set_log(const Message& message);
  Result<void> send_config(const Message& message, uint64_t volume_size);
  Result<void> send_inflight_table(const Message& message) const;
  Result<void> send_number(const Message& message, uint64_t number) const;

  const DiskIdentity disk_;
  const MessageSocket& socket_;
  const DescriptorWatcher& watcher_;
  const Reactor::Task handle_kick_;
  uint32_t disk_tag_ = 0;
  uint64_t features_ = 0;
  uint64_t protocol_features_ = 0;
  GuestMemory memory_;
  std::optional<InflightTable> inflight_table_;
  GuestState initial_guest_state_;  // Used while there is no table.
  std::deque<DeviceQueue> queues_;
  std::optional<MessageSocket> back_end_channel_;
  uint64_t reported_size_ = 0;   // In the last reply with the configuration.
  uint64_t announced_size_ = 0;  // Since a queue was last started.
  bool has_ever_started_ = false;
  // The front end has created the device or stopped a queue on this connection. Only a running
  // guest starts a queue after that, whereas a reconnection starts it without one.
  bool needs_guest_to_start_ = false;
};

}  // namespace symblock::vhost
