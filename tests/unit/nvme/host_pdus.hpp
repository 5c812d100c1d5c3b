// Encodes what an NVMe/TCP host sends.
#pragma once

#include <algorithm>
#include <string_view>

#include "base/checksum.hpp"
#include "base/types.hpp"
#include "nvme/protocol.hpp"

namespace symblock::nvme {

inline constexpr uint8_t kBothDigests = kPduHeaderDigest | kPduDataDigest;

template <PackedValue Header>
ByteVector encode_pdu(PduType type, Header header, ByteSpan data = {}, uint8_t digest_flags = 0) {
  if (data.empty()) digest_flags &= ~kPduDataDigest;
  const bool has_header_digest = (digest_flags & kPduHeaderDigest) != 0;
  const bool has_data_digest = (digest_flags & kPduDataDigest) != 0;
  const uint8_t header_end = sizeof header + (has_header_digest ? kDigestSize : 0);
  header.common = {
      type, digest_flags, sizeof header, data.empty() ? uint8_t{0} : header_end,
      static_cast<uint32_t>(header_end + data.size() + (has_data_digest ? kDigestSize : 0))};
  ByteVector bytes;
  append_value(bytes, header);
  if (has_header_digest) append_value(bytes, compute_checksum(bytes));
  append_bytes(bytes, data);
  if (has_data_digest) append_value(bytes, compute_checksum(data));
  return bytes;
}

inline ByteVector encode_capsule(const Command& command, uint8_t digest_flags = 0,
                                 ByteSpan data = {}) {
  return encode_pdu(PduType::kCommandCapsule, CommandCapsule{.command = command}, data,
                    digest_flags);
}

struct ConnectParameters {
  std::string subsystem_nqn;
  std::string host_nqn = "host";
  uint16_t controller_id = kDynamicControllerId;
  uint16_t queue_id = 0;
  uint16_t depth = 32;
  uint32_t keep_alive_milliseconds = 0;
};

inline ByteVector encode_connect(const ConnectParameters& parameters, uint8_t digest_flags = 0) {
  nvmf_connect_data data{.cntlid = parameters.controller_id};
  std::ranges::copy(parameters.subsystem_nqn, data.subsysnqn);
  std::ranges::copy(parameters.host_nqn, data.hostnqn);
  return encode_capsule({.opcode = nvme_admin_fabrics,
                         .namespace_id = nvme_fabrics_type_connect,
                         .data = {.length = sizeof data, .type = DescriptorType::kInCapsule},
                         .dword10 = uint32_t{parameters.queue_id} << 16,
                         .dword11 = parameters.depth - 1U,
                         .dword12 = parameters.keep_alive_milliseconds},
                        digest_flags, get_value_bytes(data));
}

inline Command make_set_configuration(uint32_t value) {
  return {.opcode = nvme_admin_fabrics,
          .namespace_id = nvme_fabrics_type_property_set,
          .dword11 = NVME_REG_CC,
          .dword12 = value};
}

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

// A read, a write whose data follows an R2T, or Write Zeroes.
inline Command make_transfer(uint8_t opcode, uint32_t namespace_id, uint64_t offset,
                             uint32_t size) {
  return {.opcode = opcode,
          .namespace_id = namespace_id,
          .data = {.length = opcode == nvme_cmd_write_zeroes ? 0 : size},
          .dword10 = static_cast<uint32_t>(offset / kSectorSize),
          .dword12 = size / kSectorSize - 1};
}

inline Command make_capsule_write(uint32_t namespace_id, uint64_t offset, uint32_t size) {
  Command command = make_transfer(nvme_cmd_write, namespace_id, offset, size);
  command.data.type = DescriptorType::kInCapsule;
  return command;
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
