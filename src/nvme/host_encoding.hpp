// Encodes what an NVMe/TCP host sends to connect and to transfer data, for the load generator.
#pragma once

#include <algorithm>
#include <string>

#include "base/checksum.hpp"
#include "base/types.hpp"
#include "nvme/protocol.hpp"

namespace symblock::nvme {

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

// A read, a write whose data follows an R2T, or Write Zeroes.
inline Command make_transfer(uint8_t opcode, uint32_t namespace_id, uint64_t offset,
                             uint32_t size) {
  return {.opcode = opcode,
          .namespace_id = namespace_id,
          .data = {.length = opcode == nvme_cmd_write_zeroes ? 0 : size},
          .dword10 = static_cast<uint32_t>(offset / kSectorSize),
          .dword11 = static_cast<uint32_t>(offset / kSectorSize >> 32),
          .dword12 = size / kSectorSize - 1};
}

inline Command make_capsule_write(uint32_t namespace_id, uint64_t offset, uint32_t size) {
  Command command = make_transfer(nvme_cmd_write, namespace_id, offset, size);
  command.data.type = DescriptorType::kInCapsule;
  return command;
}

}  // namespace symblock::nvme
