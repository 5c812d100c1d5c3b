// The PDUs of NVMe/TCP, and the commands that they carry. libnvme's header has the other structures
// and constants. All integers are little-endian.
#pragma once

#include <nvme/types.h>

#include <array>
#include <cstdint>

#include "base/bytes.hpp"

namespace symblock::nvme {

// The target's limits.
inline constexpr uint32_t kMaxCapsuleDataSize = 16 << 10;
inline constexpr uint32_t kMaxHostDataPduSize = 128 << 10;  // Without its header.
inline constexpr uint32_t kMaxTransferSize = 1 << 20;
inline constexpr uint32_t kMaxAdminTransferSize = 64 << 10;
inline constexpr uint32_t kMaxIoOutputSize = 4 << 20;  // Of an I/O queue's unsent data.
inline constexpr uint16_t kMaxIoQueueCount = 4;
inline constexpr uint16_t kMaxQueueDepth = 128;
inline constexpr uint32_t kMaxNamespaceId = NVME_NSID_ALL - 1;

inline constexpr uint32_t kSpecificationVersion = 0x010400;
inline constexpr uint16_t kDynamicControllerId = 0xffff;
inline constexpr uint32_t kAnaGroupId = 1;

enum class PduType : uint8_t {
  kInitializeRequest = 0,
  kInitializeResponse = 1,
  kHostTermination = 2,
  kControllerTermination = 3,
  kCommandCapsule = 4,
  kResponseCapsule = 5,
  kHostData = 6,
  kControllerData = 7,
  kTransferRequest = 9,
};

inline constexpr uint8_t kPduHeaderDigest = 1U << 0;
inline constexpr uint8_t kPduDataDigest = 1U << 1;
inline constexpr uint8_t kPduLast = 1U << 2;
inline constexpr uint32_t kDigestSize = sizeof(uint32_t);

struct CommonHeader {
  PduType type{};
  uint8_t flags = 0;
  uint8_t header_size = 0;  // Without its digest.
  uint8_t data_offset = 0;
  uint32_t pdu_size = 0;
};

struct InitializeHeader {
  CommonHeader common;
  uint16_t format_version = 0;
  uint8_t data_alignment = 0;  // That the sender requires, in units of 4 bytes, minus 1.
  uint8_t digest_flags = 0;    // kPduHeaderDigest and kPduDataDigest.
  uint32_t limit = 0;  // The host's outstanding R2Ts, or the size of a kHostData PDU's data.
  std::array<std::byte, 112> reserved{};
};
static_assert(sizeof(InitializeHeader) == 128);
inline constexpr uint8_t kMaxDataAlignment = 31;

enum class FatalStatus : uint16_t {
  kInvalidField = 1,
  kSequenceError = 2,
  kHeaderDigestError = 3,
  kDataOutOfRange = 4,
  kDataLimitExceeded = 5,
  kUnsupportedParameter = 6,
};

// Followed by the start of the rejected header.
struct TerminationHeader {
  CommonHeader common;
  FatalStatus status{};
  std::array<std::byte, 4> information{};  // The offset of the rejected field, or the digest.
  std::array<std::byte, 10> reserved{};
};
static_assert(sizeof(TerminationHeader) == 24);
inline constexpr uint32_t kMaxTerminationDataSize = 128;

// Also that of kTransferRequest.
struct DataHeader {
  CommonHeader common;
  uint16_t command_id = 0;
  uint16_t transfer_tag = 0;
  uint32_t offset = 0;
  uint32_t length = 0;
  uint32_t reserved = 0;
};
static_assert(sizeof(DataHeader) == 24);

enum class DescriptorType : uint8_t { kInCapsule = 0x01, kTransport = 0x5a };

struct DataDescriptor {
  uint64_t offset = 0;  // In the capsule's data.
  uint32_t length = 0;
  std::array<std::byte, 3> reserved{};
  DescriptorType type = DescriptorType::kTransport;
};

inline constexpr uint8_t kCommandFuseMask = 0x03;

inline constexpr uint32_t kFuaFlag = uint32_t{NVME_IO_FUA} << 16;  // In dword 12.

struct Command {
  uint8_t opcode = 0;
  uint8_t flags = 0;
  uint16_t id = 0;
  uint32_t namespace_id = 0;  // The low byte is the type of a fabrics command.
  std::array<std::byte, 16> reserved{};
  DataDescriptor data;
  uint32_t dword10 = 0;
  uint32_t dword11 = 0;
  uint32_t dword12 = 0;
  uint32_t dword13 = 0;
  uint32_t dword14 = 0;
  uint32_t dword15 = 0;

  [[nodiscard]] bool is_fabrics_command(uint8_t type) const {
    return opcode == nvme_admin_fabrics && static_cast<uint8_t>(namespace_id) == type;
  }
};
static_assert(sizeof(Command) == 64);

struct CommandCapsule {
  CommonHeader common;
  Command command;
};

struct ResponseCapsule {
  CommonHeader common;
  uint64_t result = 0;
  uint16_t queue_head = 0;
  uint16_t queue_id = 0;
  uint16_t command_id = 0;
  uint16_t shifted_status = 0;  // Above the unused phase bit.
};
static_assert(sizeof(ResponseCapsule) == 24);

inline constexpr uint16_t kCommandSpecificStatus = NVME_SCT_CMD_SPECIFIC << NVME_SCT_SHIFT;

struct Response {
  uint16_t status = NVME_SC_SUCCESS;
  uint64_t result = 0;
  ByteVector data{};
};

// For a command that would fail again, so the host must not retry it.
inline Response make_permanent_error(uint16_t status, uint64_t result = 0) {
  return {static_cast<uint16_t>(status | NVME_SC_DNR), result};
}

}  // namespace symblock::nvme
