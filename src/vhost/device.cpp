#include "vhost/device.hpp"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <filesystem>

#include "vhost/block_command.hpp"

namespace symblock::vhost {
namespace {

static_assert(sizeof(DiskIdentity) == 40, "set_recovery_version hashes its bytes");

constexpr uint64_t kTransportFeatures =
    make_feature(VIRTIO_F_VERSION_1) | make_feature(VIRTIO_RING_F_INDIRECT_DESC) |
    make_feature(VIRTIO_RING_F_EVENT_IDX) | kFeatureLogAll | kFeatureProtocolFeatures;
// QEMU also passes on features that only it implements, so other unknown ones are ignored.
constexpr uint64_t kIncompatibleFeatures =
    make_feature(VIRTIO_F_ACCESS_PLATFORM) | make_feature(VIRTIO_F_RING_PACKED);
constexpr uint64_t kProtocolFeatures = kProtocolMultipleQueues | kProtocolSharedLog |
                                       kProtocolReplyAck | kProtocolBackEndChannel |
                                       kProtocolConfig | kProtocolInflight;

Result<void> check_descriptor_count(const Message& message, size_t expected_count) {
  if (message.descriptors.size() == expected_count) return {};
  return make_error(EPROTO, "it has {} file descriptors instead of {}", message.descriptors.size(),
                    expected_count);
}

// A write to any other kind of file could block the thread.
Result<void> prepare_event(const FileDescriptor& event) {
  std::error_code error;
  if (std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", event.get()), error) ==
          "anon_inode:[eventfd]" &&
      fcntl(event.get(), F_SETFL, O_NONBLOCK) == 0) {
    return {};
  }
  return make_error(EPROTO, "its file descriptor is no eventfd");
}

}  // namespace

void DeviceQueue::notify_guest() const {
  if (call_event.is_open()) eventfd_write(call_event.get(), 1);
}

Result<bool> Device::handle_message(Message& message, const AttachedVolume::Status& volume,
                                    bool is_volume_open) {
  Result<void> result;
  switch (message.header.code) {
    case MessageCode::kGetFeatures:
      result =
          send_number(message, kTransportFeatures |
                                   get_block_features(volume.access == VolumeAccess::kReadOnly));
      break;
    case MessageCode::kGetProtocolFeatures:
      result = send_number(message, kProtocolFeatures);
      break;
    case MessageCode::kGetQueueCount:
      result = send_number(message, kMaxQueueCount);
      break;
    case MessageCode::kGetRingBase:
      return stop_queue(message, is_volume_open);
    case MessageCode::kSetLogBase:
      result = set_log(message);
      break;
    case MessageCode::kGetConfig:
      result = send_config(message, volume.size);
      break;
    case MessageCode::kGetInflightDescriptor:
      result = send_inflight_table(message);
      break;
    default:
      result = apply_setting(message);
      if (result && (message.header.flags & kNeedsReplyFlag) != 0 &&
          (protocol_features_ & kProtocolReplyAck) != 0) {
        result = send_number(message, 0);
      }
  }
  return result.map([] { return true; });
}

Result<void> Device::apply_setting(Message& message) {
  const MessageCode code = message.header.code;
  switch (code) {
    case MessageCode::kSetOwner:
    case MessageCode::kResetOwner:
    case MessageCode::kSetLogDescriptor:
      return {};
    case MessageCode::kSetFeatures:
      return message.decode_payload<uint64_t>().and_then(
          [this](uint64_t features) { return set_features(features); });
    case MessageCode::kSetProtocolFeatures:
      return message.decode_payload<uint64_t>().map(
          [this](uint64_t features) { protocol_features_ = features; });
    case MessageCode::kSetMemoryTable:
      return set_memory_table(message);
    case MessageCode::kSetRingSize:
    case MessageCode::kSetRingBase:
    case MessageCode::kSetRingEnable:
      return message.decode_payload<RingState>().and_then(
          [&](RingState state) { return set_ring_state(code, state); });
    case MessageCode::kSetRingAddresses:
      return message.decode_payload<RingAddresses>().and_then(
          [this](const RingAddresses& addresses) { return set_ring_addresses(addresses); });
    case MessageCode::kSetRingKick:
    case MessageCode::kSetRingCall:
    case MessageCode::kSetRingError:
      return message.decode_payload<uint64_t>().and_then(
          [&](uint64_t payload) { return set_ring_event(message, payload); });
    case MessageCode::kSetBackEndChannel:
      return check_descriptor_count(message, 1).map([&] {
        back_end_channel_.emplace(std::move(message.descriptors.front()));
      });
    case MessageCode::kSetInflightDescriptor:
      return set_inflight_table(message);
    default:
      return make_error(EPROTO, "it is not supported");
  }
}

Result<void> Device::set_features(uint64_t features) {
  if ((features & kIncompatibleFeatures) != 0) {
    return make_error(EPROTO, "the features {:#x} were not offered",
                      features & kIncompatibleFeatures);
  }
  features_ = features;
  memory_.set_logging((features & kFeatureLogAll) != 0);
  return {};
}

Result<void> Device::set_memory_table(const Message& message) {
  ByteSpan payload = message.payload;
  const auto header = consume_value<MemoryTableHeader>(payload);
  if (!header || payload.size() < header->region_count * sizeof(MemoryRegion)) {
    return make_error(EPROTO, "its {} bytes do not contain all regions", message.payload.size());
  }
  std::vector<MemoryRegion> regions(header->region_count);
  for (MemoryRegion& region : regions) region = *consume_value<MemoryRegion>(payload);
  Result<void> result = check_descriptor_count(message, regions.size()).and_then([&] {
    return memory_.set_regions(regions, message.descriptors);
  });
  for (DeviceQueue& queue : queues_) {
    if (result && queue.ring) result = queue.ring->map_rings(queue.addresses);
  }
  return result;
}

// A saved guest keeps the tag, so every release must compute the same one.
void Device::set_recovery_version(MapVersion version) {
  disk_tag_ = static_cast<uint32_t>(XXH3_64bits_withSeed(&disk_, sizeof disk_, version));
}

Result<DeviceQueue*> Device::get_queue(uint32_t index) {
  if (index >= kMaxQueueCount) {
    return make_error(EPROTO, "queue index {} is not below {}", index, kMaxQueueCount);
  }
  for (auto next = static_cast<uint32_t>(queues_.size()); next <= index; ++next) {
    queues_.emplace_back().index = next;
  }
  return &queues_[index];
}

Result<void> Device::set_ring_state(MessageCode code, RingState state) {
  return get_queue(state.index).and_then([&](DeviceQueue* queue) -> Result<void> {
    if (code == MessageCode::kSetRingEnable) {
      queue->is_enabled = state.value != 0;
    } else if (queue->ring) {
      return make_error(EPROTO, "queue {} is started", state.index);
    } else if (code == MessageCode::kSetRingBase) {
      queue->base_index = static_cast<uint16_t>(state.value);
    } else if (std::has_single_bit(state.value) && state.value <= kMaxQueueSize) {
      queue->size = static_cast<uint16_t>(state.value);
    } else {
      return make_error(EPROTO, "queue size {} is no power of two up to {}", state.value,
                        kMaxQueueSize);
    }
    return {};
  });
}

Result<void> Device::set_ring_addresses(const RingAddresses& addresses) {
  return get_queue(addresses.index).and_then([&](DeviceQueue* queue) {
    queue->addresses = addresses;
    return queue->ring ? queue->ring->map_rings(addresses) : Result<void>();
  });
}

Result<void> Device::set_ring_event(Message& message, uint64_t payload) {
  const MessageCode code = message.header.code;
  // An error closes the connection instead.
  if (code == MessageCode::kSetRingError) return {};
  // Without a kick event, the queue would have to be polled.
  const bool has_event = (payload & kNoDescriptorFlag) == 0 || code == MessageCode::kSetRingKick;
  if (auto checked = check_descriptor_count(message, has_event ? 1 : 0); !checked) return checked;
  FileDescriptor event;
  if (has_event) {
    event = std::move(message.descriptors.front());
    if (auto prepared = prepare_event(event); !prepared) return prepared;
  }
  const auto index = static_cast<uint32_t>(payload & kQueueIndexMask);
  DeviceQueue& queue = **get_queue(index);
  if (code == MessageCode::kSetRingCall) {
    queue.call_event = std::move(event);
    if (queue.ring) queue.notify_guest();  // The front end may not read the previous event.
    return {};
  }
  queue.kick_watch = watcher_(event.get(), [this, &queue] {
    if (queue.ring) queue.ring->prefetch_available_ring();
    queue.may_have_requests = true;
    handle_kick_();
  });
  queue.kick_event = std::move(event);
  queue.may_have_requests = true;
  return queue.ring ? Result<void>() : start_queue(queue, index);
}

Result<void> Device::start_queue(DeviceQueue& queue, uint32_t index) {
  InflightEntries* entries = inflight_table_ ? inflight_table_->find_entries(index) : nullptr;
  if (queue.size == 0 || (inflight_table_ && entries == nullptr)) {
    return make_error(EPROTO, "queue {} has no size, or is not in the in-flight table", index);
  }
  const std::shared_ptr<ReceiptTable> receipts = get_receipts();
  queue.ring.emplace(memory_, queue.size, has_feature(VIRTIO_RING_F_EVENT_IDX), entries,
                     receipts ? &receipts->get_queues()[index] : nullptr);
  has_ever_started_ = true;
  return queue.ring->map_rings(queue.addresses)
      .and_then([&] { return queue.ring->recover_state(queue.base_index, disk_tag_); })
      .map([&] {
        if (!needs_guest_to_start_) queue.ring->mark_requests_as_inherited();
        queue.notify_guest();  // An earlier server may have crashed just before an interrupt.
        announced_size_ = 0;
      });
}

// The reply waits until the ring is empty: a migration transfers only the index, and both its
// source and its destination could execute a request that stays in the ring.
Result<bool> Device::stop_queue(const Message& message, bool is_volume_open) {
  const Result<RingState> state = message.decode_payload<RingState>();
  if (!state) return tl::unexpected(state.error());
  return get_queue(state->index).and_then([&](DeviceQueue* queue) -> Result<bool> {
    if (queue->ring) {
      queue->ring->begin_stop();
      if (!queue->ring->is_idle() || (is_volume_open && queue->ring->has_requests_before_stop())) {
        return false;
      }
      queue->ring->finish_stop();
      queue->base_index = queue->ring->get_available_index();
      queue->ring.reset();
      queue->kick_watch.reset();
      needs_guest_to_start_ = true;
    }
    const RingState reply{state->index, queue->base_index};
    return socket_.send_message(message.header.code, kReplyFlag, get_value_bytes(reply)).map([] {
      return true;
    });
  });
}

Result<void> Device::set_inflight_table(const Message& message) {
  if (has_started_queue()) return make_error(EPROTO, "a queue is started");
  return check_descriptor_count(message, 1)
      .and_then([&] { return message.decode_payload<InflightDescription>(); })
      .and_then([&](const InflightDescription& description) {
        return InflightTable::open_file(message.descriptors.front(), description, disk_,
                                        memory_.get_fault_flag());
      })
      .map([this](InflightTable table) {
        // A reset of the device replaces the table, but the guest stays in this front end.
        if (has_ever_started_) table.get_guest_state() = GuestState(get_guest_state());
        inflight_table_ = std::move(table);
      });
}

Result<void> Device::set_log(const Message& message) {
  return check_descriptor_count(message, 1)
      .and_then([&] { return message.decode_payload<FileRange>(); })
      .and_then(
          [&](FileRange range) { return memory_.set_log(message.descriptors.front(), range); })
      .and_then([&] { return send_number(message, 0); });
}

Result<void> Device::send_config(const Message& message, uint64_t volume_size) {
  ByteSpan payload = message.payload;
  const auto header = consume_value<ConfigHeader>(payload);
  if (!header || header->size != payload.size() || header->offset > kMaxConfigSize - header->size) {
    return make_error(EPROTO, "its range is not within the first {} bytes", kMaxConfigSize);
  }
  ByteVector reply = message.payload;
  const auto config = encode_block_config(volume_size);
  store_bytes(reply.data() + sizeof *header,
              ByteSpan(config).subspan(header->offset, header->size));
  reported_size_ = volume_size;
  if (!has_ever_started_) needs_guest_to_start_ = true;
  return socket_.send_message(message.header.code, kReplyFlag, reply);
}

Result<void> Device::send_inflight_table(const Message& message) const {
  Result<InflightDescription> description = message.decode_payload<InflightDescription>();
  if (!description) return tl::unexpected(description.error());
  description->range = {.size = InflightTable::compute_file_size(description->queue_count)};
  return InflightTable::create_file(disk_, description->queue_count)
      .and_then([&](const FileDescriptor& file) {
        return socket_.send_message(message.header.code, kReplyFlag, get_value_bytes(*description),
                                    std::array{file.get()});
      });
}

Result<void> Device::send_number(const Message& message, uint64_t number) const {
  return socket_.send_message(message.header.code, kReplyFlag, get_value_bytes(number));
}

// QEMU reads the configuration only when it creates the device, so not after a reconnection. It
// ignores the notice while the device is stopped.
void Device::announce_size(uint64_t volume_size) {
  if (!back_end_channel_ || volume_size == reported_size_ || volume_size == announced_size_ ||
      !has_started_queue()) {
    return;
  }
  if (back_end_channel_->send_message(kConfigChangeCode, 0, {})) announced_size_ = volume_size;
}

bool Device::can_take_request(const DeviceQueue& queue) const {
  if (!queue.ring || memory_.is_awaiting_log()) return false;
  if (queue.ring->is_stopping()) return queue.ring->has_requests_before_stop();
  return queue.may_have_requests &&
         (queue.is_enabled || (features_ & kFeatureProtocolFeatures) == 0);
}

bool Device::has_started_queue() const {
  return std::ranges::any_of(queues_,
                             [](const DeviceQueue& queue) { return queue.ring.has_value(); });
}

bool Device::has_unfinished_requests() const {
  return std::ranges::any_of(
      queues_, [](const DeviceQueue& queue) { return queue.ring && !queue.ring->is_idle(); });
}

}  // namespace symblock::vhost
