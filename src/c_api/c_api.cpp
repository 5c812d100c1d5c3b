// The C boundary: checks pointers, and turns results and exceptions into error codes.
#include <atomic>
#include <cerrno>
#include <cstdio>
#include <memory>
#include <new>
#include <system_error>

#include "base/resource_shortage.hpp"
#include "c_api/cluster_handle.hpp"
#include "c_api/request_queue.hpp"
#include "map/volume_access.hpp"
#include "symblock/symblock.h"

static_assert(SYMBLOCK_SECTOR_SIZE == symblock::kSectorSize);
static_assert(SYMBLOCK_MAX_REQUEST_SIZE == symblock::kMaxRequestSize);

struct symblock_cluster {
  std::unique_ptr<symblock::ClusterHandle> handle;
};

struct symblock_volume {
  symblock::ClusterHandle* cluster = nullptr;
  symblock::VolumeId id = 0;
  std::atomic<uint64_t> size;
  symblock::OpenVolumePointer open_volume;
};

struct symblock_queue {
  std::unique_ptr<symblock::RequestQueue> requests;
};

namespace symblock {
namespace {

int report_error(symblock_error* error, int code, const char* message) noexcept {
  if (error != nullptr) {
    error->code = -code;
    std::snprintf(error->message, sizeof error->message, "%s", message);
  }
  return -code;
}

struct RequiredArgument {
  RequiredArgument(const auto* pointer, const char* argument_name)
      : is_null(pointer == nullptr), name(argument_name) {}

  bool is_null;
  const char* name;
};

// Runs `function`, which returns Result<void>, unless one of `arguments` is null.
int run_checked(symblock_error* error, std::initializer_list<RequiredArgument> arguments,
                const auto& function) noexcept {
  try {
    for (const auto& [is_null, name] : arguments) {
      if (is_null) return report_error(error, EINVAL, fmt::format("{} is null", name).c_str());
    }
    const Result<void> result = function();
    return result ? 0 : report_error(error, result.error().code, result.error().message.c_str());
  } catch (const std::bad_alloc&) {
    return report_error(error, ENOMEM, "out of memory");
  } catch (const std::system_error& exception) {
    return report_error(error, exception.code().value(), describe_exception(exception).c_str());
  } catch (const std::exception& exception) {
    return report_error(error, EIO, exception.what());
  }
}

// Without `user_data`, waits for the request.
int run_request(symblock_queue* queue, const symblock_volume* volume, BlockRequest request,
                std::optional<void*> user_data, symblock_error* error) {
  return run_checked(error, {{queue, "queue"}, {volume, "volume"}}, [&]() -> Result<void> {
    RequestQueue& requests = *queue->requests;
    if (volume->cluster != &requests.get_cluster()) {
      return make_error(EINVAL, "volume and queue belong to different cluster handles");
    }
    request.volume = {volume->id, volume->size.load(std::memory_order_relaxed),
                      volume->open_volume->open_version};
    request.volume.handle_id = reinterpret_cast<uintptr_t>(volume);
    return user_data ? requests.submit(request, *user_data) : requests.execute(request);
  });
}

BlockRequest make_request(RequestType type, uint64_t offset, uint64_t length, const void* buffer) {
  // A write only reads its buffer.
  return {.type = type,
          .offset = offset,
          .length = length,
          .buffer = static_cast<std::byte*>(const_cast<void*>(buffer))};
}

}  // namespace
}  // namespace symblock

using symblock::make_error;
using symblock::make_request;
using symblock::MapPointer;
using symblock::RequestType;
using symblock::Result;
using symblock::run_checked;
using symblock::run_request;

const char* symblock_get_version() { return SYMBLOCK_VERSION; }

const char* symblock_describe_result(int result) {
  return symblock::describe_completion_error(static_cast<int>(-int64_t{result}));
}

int symblock_open_cluster(const char* config_path, symblock_cluster** cluster,
                          symblock_error* error) {
  return run_checked(error, {{cluster, "cluster"}}, [&] {
    return symblock::ClusterHandle::open(config_path != nullptr ? config_path : "")
        .map([&](auto handle) { *cluster = new symblock_cluster{std::move(handle)}; });
  });
}

void symblock_close_cluster(symblock_cluster* cluster) { delete cluster; }

int symblock_open_volume(symblock_cluster* cluster, const char* name, symblock_volume** volume,
                         symblock_error* error) {
  return run_checked(error, {{cluster, "cluster"}, {name, "name"}, {volume, "volume"}}, [&] {
    return cluster->handle->fetch_map().and_then([&](const MapPointer& map) {
      const symblock::VolumeView view(*map, cluster->handle->get_identity().get_host_name());
      return view.get_volume(name).map([&](const symblock::Volume* entry) {
        *volume = new symblock_volume{
            cluster->handle.get(), entry->id, entry->size,
            cluster->handle->get_open_volume_reporter().add_open_volume(entry->id, map->version)};
      });
    });
  });
}

int symblock_get_volume_size(symblock_volume* volume, uint64_t* size, symblock_error* error) {
  return run_checked(error, {{volume, "volume"}, {size, "size"}}, [&] {
    return volume->cluster->fetch_map().and_then([&](const MapPointer& map) -> Result<void> {
      const symblock::Volume* entry = map->find_volume(volume->id);
      if (entry == nullptr) return make_error(ENODEV, "volume {} was deleted", volume->id);
      volume->size = entry->size;
      *size = entry->size;
      return {};
    });
  });
}

void symblock_close_volume(symblock_volume* volume) { delete volume; }

int symblock_open_queue(symblock_cluster* cluster, uint32_t depth, symblock_queue** queue,
                        symblock_error* error) {
  return run_checked(error, {{cluster, "cluster"}, {queue, "queue"}}, [&] {
    return symblock::RequestQueue::open(*cluster->handle, depth).map([&](auto requests) {
      *queue = new symblock_queue{std::move(requests)};
    });
  });
}

int symblock_close_queue(symblock_queue* queue, symblock_error* error) {
  if (queue == nullptr) return 0;
  const std::unique_ptr<symblock_queue> owner(queue);
  return run_checked(error, {}, [&] { return queue->requests->close(); });
}

int symblock_submit_read(symblock_queue* queue, const symblock_volume* volume, uint64_t offset,
                         size_t length, void* buffer, void* user_data, symblock_error* error) {
  return run_request(queue, volume, make_request(RequestType::kRead, offset, length, buffer),
                     user_data, error);
}

int symblock_submit_write(symblock_queue* queue, const symblock_volume* volume, uint64_t offset,
                          size_t length, const void* buffer, void* user_data,
                          symblock_error* error) {
  return symblock_submit_write_with_flags(queue, volume, offset, length, buffer, 0, user_data,
                                          error);
}

int symblock_submit_write_with_flags(symblock_queue* queue, const symblock_volume* volume,
                                     uint64_t offset, size_t length, const void* buffer,
                                     uint32_t flags, void* user_data, symblock_error* error) {
  if ((flags & ~SYMBLOCK_WRITE_FUA) != 0) {
    return run_checked(error, {}, [&]() -> Result<void> {
      return make_error(EINVAL, "flags {:#x} has a bit other than SYMBLOCK_WRITE_FUA", flags);
    });
  }
  symblock::BlockRequest request = make_request(RequestType::kWrite, offset, length, buffer);
  request.is_fua = (flags & SYMBLOCK_WRITE_FUA) != 0;
  return run_request(queue, volume, request, user_data, error);
}

int symblock_submit_flush(symblock_queue* queue, const symblock_volume* volume, void* user_data,
                          symblock_error* error) {
  return run_request(queue, volume, {.type = RequestType::kFlush}, user_data, error);
}

int symblock_submit_trim(symblock_queue* queue, const symblock_volume* volume, uint64_t offset,
                         uint64_t length, void* user_data, symblock_error* error) {
  return run_request(queue, volume, make_request(RequestType::kTrim, offset, length, nullptr),
                     user_data, error);
}

int symblock_poll_completions(symblock_queue* queue, symblock_completion* completions, int capacity,
                              int timeout_ms) {
  if (queue == nullptr || completions == nullptr || capacity <= 0) return -EINVAL;
  return static_cast<int>(queue->requests->poll({completions, static_cast<size_t>(capacity)},
                                                std::chrono::milliseconds(timeout_ms)));
}

int symblock_get_queue_fd(const symblock_queue* queue) {
  return queue != nullptr ? queue->requests->get_descriptor() : -EINVAL;
}

int symblock_read(symblock_queue* queue, const symblock_volume* volume, uint64_t offset,
                  size_t length, void* buffer, symblock_error* error) {
  return run_request(queue, volume, make_request(RequestType::kRead, offset, length, buffer),
                     std::nullopt, error);
}

int symblock_write(symblock_queue* queue, const symblock_volume* volume, uint64_t offset,
                   size_t length, const void* buffer, symblock_error* error) {
  return run_request(queue, volume, make_request(RequestType::kWrite, offset, length, buffer),
                     std::nullopt, error);
}

int symblock_trim(symblock_queue* queue, const symblock_volume* volume, uint64_t offset,
                  uint64_t length, symblock_error* error) {
  return run_request(queue, volume, make_request(RequestType::kTrim, offset, length, nullptr),
                     std::nullopt, error);
}

int symblock_flush(symblock_queue* queue, const symblock_volume* volume, symblock_error* error) {
  return run_request(queue, volume, {.type = RequestType::kFlush}, std::nullopt, error);
}
