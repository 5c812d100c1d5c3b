// Encodes the other commands of an NVMe/TCP host.
#pragma once

#include "nvme/host_encoding.hpp"

namespace symblock::nvme {

inline constexpr uint8_t kBothDigests = kPduHeaderDigest | kPduDataDigest;

inline Command make_identify(uint8_t selector, uint32_t namespace_id = 0) {
  return {.opcode = nvme_admin_identify,
          .namespace_id = namespace_id,
          .data = {.length = NVME_IDENTIFY_DATA_SIZE},
          .dword10 = selector};
}

inline Command make_get_log_page(uint8_t log_id, uint32_t size, uint32_t offset = 0) {
  const uint32_t last_dword = size / 4 - 1;
  return {.opcode = nvme_admin_get_log_page,
          .data = {.length = size},
          .dword10 = log_id | (last_dword << 16),
          .dword11 = last_dword >> 16,
          .dword12 = offset};
}

inline Command make_deallocation(uint32_t namespace_id, uint32_t range_count) {
  return {.opcode = nvme_cmd_dsm,
          .namespace_id = namespace_id,
          .data = {.length = range_count * uint32_t{sizeof(nvme_dsm_range)},
                   .type = DescriptorType::kInCapsule},
          .dword10 = range_count - 1,
          .dword11 = NVME_DSMGMT_AD};
}

inline Command make_authentication(uint8_t type, uint32_t size) {
  const bool is_send = type == nvme_fabrics_type_auth_send;
  return {.opcode = nvme_admin_fabrics,
          .namespace_id = type,
          .data = {.length = size,
                   .type = is_send ? DescriptorType::kInCapsule : DescriptorType::kTransport},
          .dword10 = 0xe9010100,
          .dword11 = size};
}

// Offers DH-HMAC-CHAP with one hash and one group, whose IDs are both 1.
inline ByteVector encode_chap_negotiation() {
  ByteVector message(72);
  for (const size_t offset : {7, 8, 10, 11, 12, 42}) message[offset] = std::byte{1};
  return message;
}

// Its response is all zeros.
inline ByteVector encode_chap_reply(uint8_t public_key) {
  ByteVector message(16 + 2 * 32 + 256);
  store_value(message.data(), std::array<uint16_t, 6>{0x0201, 0, 0, 32, 0, 256});
  message.back() = std::byte{public_key};
  return message;
}

}  // namespace symblock::nvme
