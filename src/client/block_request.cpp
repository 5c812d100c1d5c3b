#include "client/block_request.hpp"

#include <cerrno>

namespace symblock {
namespace {

bool is_within(const BlockRequest& request, uint64_t volume_size) {
  return request.length <= volume_size && request.offset <= volume_size - request.length;
}

}  // namespace

Result<void> validate_request(const BlockRequest& request, const MapStore& store) {
  const bool is_snapshot = request.volume.cut_version != 0;
  if (is_snapshot && request.type != RequestType::kRead &&
      request.type != RequestType::kQueryAllocation) {
    return make_error(EROFS, "a snapshot is read-only");
  }
  if (request.type == RequestType::kFlush) {
    if (request.offset == 0 && request.length == 0) return {};
    return make_error(EINVAL, "a flush has offset {} and length {} instead of 0", request.offset,
                      request.length);
  }
  if (request.offset % kSectorSize != 0) {
    return make_error(EINVAL, "offset {} is not a multiple of {}", request.offset, kSectorSize);
  }
  if (request.length == 0 || request.length % kSectorSize != 0) {
    return make_error(EINVAL, "length {} is not a positive multiple of {}", request.length,
                      kSectorSize);
  }
  const bool has_data = request.type == RequestType::kRead || request.type == RequestType::kWrite;
  if (has_data && request.length > kMaxRequestSize) {
    return make_error(EINVAL, "length {} exceeds the maximum of {} bytes", request.length,
                      kMaxRequestSize);
  }
  if (request.buffer == nullptr && (has_data || (request.type == RequestType::kQueryAllocation &&
                                                 request.max_examined_extent_count != 0))) {
    return make_error(EINVAL, "buffer is null");
  }
  if (is_within(request, request.volume.size)) return {};
  if (is_snapshot) {
    return make_error(ERANGE, "offset {} plus length {} exceeds the snapshot's size {}",
                      request.offset, request.length, request.volume.size);
  }

  const MapPointer map = store.get_map();
  const Volume* volume = map->find_live_volume(request.volume.id);
  if (volume == nullptr) return make_error(ENODEV, "volume {} does not exist", request.volume.id);
  if (!is_within(request, volume->size)) {
    return make_error(ERANGE, "offset {} plus length {} exceeds the size {} of volume '{}'",
                      request.offset, request.length, volume->size, volume->name);
  }
  return {};
}

const char* describe_completion_error(int error) {
  switch (error) {
    case 0:
      return "success";
    case ENODEV:
      return "the volume or the snapshot was deleted";
    case ESHUTDOWN:
      return "the session was closed";
    case EACCES:
      return "the host has no grant that allows the request";
    case ENOSPC:
      return "the pool is full";
    case EIO:
      return "the data was lost or repeatedly failed its checksum, or the volume was opened before "
             "a loss was accepted";
    case EMFILE:
      return "no connection can be opened: out of file descriptors (ulimit -n, or LimitNOFILE in "
             "systemd)";
    case ENFILE:
      return "no connection can be opened: out of the machine's file descriptors (sysctl "
             "fs.file-max)";
    case EINVAL:
      return "a controller refused the request as invalid";
    default:
      return "unknown error";
  }
}

}  // namespace symblock
