#include "nvme/io_command.hpp"

#include <algorithm>
#include <cerrno>

namespace symblock::nvme {
namespace {

constexpr uint16_t kMediaStatus = NVME_SCT_MEDIA << NVME_SCT_SHIFT;

uint32_t get_sector_count(const Command& command) { return (command.dword12 & 0xffff) + 1; }
uint32_t get_dataset_range_count(const Command& command) { return (command.dword10 & 0xff) + 1; }

uint16_t check_io_data(const Command& command) {
  const DataDescriptor& data = command.data;
  if (command.opcode == nvme_cmd_dsm) {
    // Linux may send a buffer for the highest number of ranges.
    return data.length >= get_dataset_range_count(command) * sizeof(nvme_dsm_range) &&
                   data.length <= NVME_DSM_MAX_RANGES * sizeof(nvme_dsm_range)
               ? NVME_SC_SUCCESS
               : NVME_SC_SGL_INVALID_DATA;
  }
  const uint32_t size = get_sector_count(command) * kSectorSize;
  if (size > kMaxTransferSize) return NVME_SC_INVALID_FIELD;
  if (command.opcode == nvme_cmd_read && data.type != DescriptorType::kTransport) {
    return NVME_SC_SGL_INVALID_TYPE;
  }
  return data.length == size ? NVME_SC_SUCCESS : NVME_SC_SGL_INVALID_DATA;
}

bool has_io_data(const Command& command) {
  return command.opcode == nvme_cmd_read || command.opcode == nvme_cmd_write ||
         command.opcode == nvme_cmd_dsm;
}

// A sector whose offset would overflow stays beyond the end of every volume.
void set_sector_range(BlockRequest& request, uint64_t first_sector, uint64_t sector_count) {
  request.offset = std::min(first_sector, UINT64_MAX / kSectorSize) * kSectorSize;
  request.length = sector_count * kSectorSize;
}

bool advance_dataset_range(IoRequest& request) {
  // The other attributes are only hints.
  if ((request.command.dword11 & NVME_DSMGMT_AD) == 0) return false;
  uint32_t& index = request.command_progress.next_range_index;
  while (index < get_dataset_range_count(request.command)) {
    const auto range =
        load_value<nvme_dsm_range>(request.buffer + index++ * sizeof(nvme_dsm_range));
    set_sector_range(request, range.slba, range.nlb);
    if (range.nlb != 0) return true;
  }
  return false;
}

}  // namespace

uint16_t check_io_command(const Command& command, const Namespace* entry) {
  const uint8_t opcode = command.opcode;
  if (!has_io_data(command) && opcode != nvme_cmd_flush && opcode != nvme_cmd_write_zeroes) {
    return NVME_SC_INVALID_OPCODE;
  }
  if (entry == nullptr) return NVME_SC_INVALID_NS;
  if (!entry->is_writable && opcode != nvme_cmd_read && opcode != nvme_cmd_flush) {
    return NVME_SC_NS_WRITE_PROTECTED;
  }
  return has_io_data(command) ? check_io_data(command) : uint16_t{NVME_SC_SUCCESS};
}

uint32_t get_data_size(const Command& command) {
  return has_io_data(command) ? command.data.length : 0;
}

bool advance_range(IoRequest& request) {
  const Command& command = request.command;
  request.type = RequestType::kTrim;
  if (command.opcode == nvme_cmd_dsm) return advance_dataset_range(request);
  if (request.command_progress.next_range_index++ != 0) return false;
  if (command.opcode == nvme_cmd_flush) {
    request.type = RequestType::kFlush;
    return true;
  }
  if (command.opcode == nvme_cmd_read) request.type = RequestType::kRead;
  if (command.opcode == nvme_cmd_write) request.type = RequestType::kWrite;
  request.is_fua = command.opcode != nvme_cmd_read && (command.dword12 & kFuaFlag) != 0;
  set_sector_range(request, (uint64_t{command.dword11} << 32) | command.dword10,
                   get_sector_count(command));
  return true;
}

uint16_t translate_error(const IoRequest& request, int error) {
  switch (error) {
    case ERANGE:
      return NVME_SC_LBA_RANGE;
    case ENOSPC:
      return NVME_SC_CAP_EXCEEDED;
    case ENODEV:
    case EACCES:
      return NVME_SC_INVALID_NS;
    case EIO:
      return kMediaStatus |
             (request.type == RequestType::kRead ? NVME_SC_READ_ERROR : NVME_SC_WRITE_FAULT);
    default:
      return NVME_SC_INTERNAL;
  }
}

}  // namespace symblock::nvme
