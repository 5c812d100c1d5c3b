// The vhost-user protocol (QEMU's docs/interop/vhost-user.rst), and the virtio structures that it
// shares. The "front end" is the virtual machine monitor, and the "back end" is this server.
#pragma once

// The legacy helpers of this header are not valid C++.
#define VIRTIO_RING_NO_LEGACY
#include <linux/virtio_blk.h>
#include <linux/virtio_ring.h>

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace symblock::vhost {

inline constexpr std::string_view kSocketSuffix = ".sock";

enum class MessageCode : uint32_t {
  kGetFeatures = 1,
  kSetFeatures = 2,
  kSetOwner = 3,
  kResetOwner = 4,
  kSetMemoryTable = 5,
  kSetLogBase = 6,
  kSetLogDescriptor = 7,
  kSetRingSize = 8,
  kSetRingAddresses = 9,
  kSetRingBase = 10,
  kGetRingBase = 11,
  kSetRingKick = 12,
  kSetRingCall = 13,
  kSetRingError = 14,
  kGetProtocolFeatures = 15,
  kSetProtocolFeatures = 16,
  kGetQueueCount = 17,
  kSetRingEnable = 18,
  kSetBackEndChannel = 21,
  kGetConfig = 24,
  kGetInflightDescriptor = 31,
  kSetInflightDescriptor = 32,
};

// The only message that this server sends on the back-end channel.
inline constexpr auto kConfigChangeCode = static_cast<MessageCode>(2);

inline constexpr uint32_t kVersionMask = 3;
inline constexpr uint32_t kVersion = 1;
inline constexpr uint32_t kReplyFlag = 1 << 2;
inline constexpr uint32_t kNeedsReplyFlag = 1 << 3;

constexpr uint64_t make_feature(int bit) { return uint64_t{1} << bit; }

inline constexpr uint64_t kFeatureLogAll = make_feature(26);
inline constexpr uint64_t kFeatureProtocolFeatures = make_feature(30);

inline constexpr uint64_t kProtocolMultipleQueues = make_feature(0);
inline constexpr uint64_t kProtocolSharedLog = make_feature(1);
inline constexpr uint64_t kProtocolReplyAck = make_feature(3);
inline constexpr uint64_t kProtocolBackEndChannel = make_feature(5);
inline constexpr uint64_t kProtocolConfig = make_feature(9);
inline constexpr uint64_t kProtocolInflight = make_feature(12);

// Of the payload of kSetRingKick, kSetRingCall and kSetRingError.
inline constexpr uint64_t kQueueIndexMask = 0xff;
inline constexpr uint64_t kNoDescriptorFlag = 0x100;

inline constexpr uint32_t kRingLogFlag = 1;
inline constexpr uint32_t kLogPageSize = 4096;

inline constexpr size_t kMaxRegionCount = 8;
inline constexpr uint32_t kMaxConfigSize = 256;
inline constexpr uint32_t kMaxQueueCount = kQueueIndexMask + 1;
inline constexpr uint32_t kMaxQueueSize = 1024;  // Also of one descriptor chain.

struct MessageHeader {
  MessageCode code{};
  uint32_t flags = 0;
  uint32_t payload_size = 0;
};

struct RingState {
  uint32_t index = 0;
  uint32_t value = 0;
};

// The first three addresses are in the front end's address space.
struct RingAddresses {
  uint32_t index = 0;
  uint32_t flags = 0;
  uint64_t descriptor_address = 0;
  uint64_t used_address = 0;
  uint64_t available_address = 0;
  uint64_t log_address = 0;  // The guest address of the used ring.
};

// The regions follow it.
struct MemoryTableHeader {
  uint32_t region_count = 0;
  uint32_t padding = 0;
};

struct MemoryRegion {
  uint64_t guest_address = 0;
  uint64_t size = 0;
  uint64_t user_address = 0;  // In the front end.
  uint64_t file_offset = 0;
};

struct FileRange {
  uint64_t size = 0;
  uint64_t offset = 0;
};

// `size` bytes follow it.
struct ConfigHeader {
  uint32_t offset = 0;
  uint32_t size = 0;
  uint32_t flags = 0;
};

struct InflightDescription {
  FileRange range;
  uint16_t queue_count = 0;
  uint16_t queue_size = 0;
  uint32_t padding = 0;
};

inline constexpr size_t kMaxPayloadSize = sizeof(ConfigHeader) + kMaxConfigSize;
static_assert(sizeof(MemoryTableHeader) + kMaxRegionCount * sizeof(MemoryRegion) <=
              kMaxPayloadSize);

// The available ring and the used ring each have 16 bits of flags, a 16-bit index, their entries,
// and the 16-bit index at which their writer needs a notification.
inline constexpr size_t kRingIndexOffset = 2;

constexpr size_t get_available_entry_offset(size_t index) { return 4 + index * sizeof(uint16_t); }
constexpr size_t get_used_entry_offset(size_t index) { return 4 + index * sizeof(vring_used_elem); }

}  // namespace symblock::vhost
