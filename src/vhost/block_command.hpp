// The virtio block device (virtio 1.2, section 5.2): its features, its configuration, and the
// translation of its commands to block requests.
#pragma once

#include <array>
#include <optional>

#include "client/block_request.hpp"
#include "vhost/virtqueue.hpp"

namespace symblock::vhost {

struct BlockCommand {
  // If set, the command finishes at once with this status, and the fields below are unused.
  std::optional<uint8_t> status;
  bool returns_serial = false;  // With VIRTIO_BLK_S_OK.
  RequestType type = RequestType::kRead;
  uint64_t offset = 0;
  uint64_t length = 0;

  [[nodiscard]] uint32_t get_data_size() const {
    return !status && (type == RequestType::kRead || type == RequestType::kWrite) ? length : 0;
  }
};

uint64_t get_block_features(bool is_read_only);
// The bytes after the known fields are 0.
std::array<std::byte, kMaxConfigSize> encode_block_config(uint64_t volume_size);
// It differs between volumes, and is the same on every host.
std::array<char, VIRTIO_BLK_ID_BYTES> format_serial(const DiskIdentity& disk);

// Records an error in `memory` if the chain lacks a header or a status byte.
BlockCommand decode_command(GuestMemory& memory, const DescriptorChain& chain, bool is_read_only);

}  // namespace symblock::vhost
