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
#include "map/snapshot_table.hpp"
#include "symblock/symblock.h"

static_assert(SYMBLOCK_SECTOR_SIZE == symblock::kSectorSize);
static_assert(SYMBLOCK_MAX_REQUEST_SIZE == symblock::kMaxRequestSize);
static_assert(sizeof(symblock_snapshot_info::name) > symblock::kMaxSnapshotNameSize);

struct symblock_cluster {
  std::unique_ptr<symblock::ClusterHandle> handle;
};

struct symblock_volume {
  symblock::ClusterHandle* cluster = nullptr;
  symblock::VolumeId id = 0;
  std::atomic<uint64_t> size;
  symblock::OpenVolumePointer open_volume;
  symblock::MapVersion cut_version = 0;  // Of a snapshot.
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
    request.volume.cut_version = volume->cut_version;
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

Result<symblock_volume*> open_handle(ClusterHandle& cluster, const ClusterMap& map,
                                     std::string_view name) {
  const VolumeView view(map, cluster.get_identity().get_host_name());
  if (!is_snapshot_name(name)) {
    return view.get_volume(name).map([&](const Volume* volume) {
      return new symblock_volume{
          &cluster, volume->id, volume->size,
          cluster.get_open_volume_reporter().add_open_volume(volume->id, map.version)};
    });
  }
  return get_readable_snapshot(view, name).and_then([&](const VolumeSnapshot& entry) {
    return cluster.open_snapshot(map, entry).map([&](OpenVolumePointer open_volume) {
      return new symblock_volume{&cluster, entry.volume->id, entry.get_size(),
                                 std::move(open_volume), entry.get_cut_version()};
    });
  });
}

// Fails with ENODEV if the handle's volume or snapshot is deleted.
Result<const Volume*> get_handle_volume(const ClusterMap& map, const symblock_volume& handle) {
  const Volume* volume = map.find_live_volume(handle.id);
  if (volume == nullptr) return make_error(ENODEV, "volume {} was deleted", handle.id);
  if (handle.cut_version != 0 && find_cut(map.get_cuts(handle.id), handle.cut_version) == nullptr) {
    return make_error(ENODEV, "the snapshot of volume '{}' was deleted", volume->name);
  }
  return volume;
}

Result<std::vector<std::string>> copy_snapshot_names(const char* const* names, size_t count) {
  const std::span pointers(names, count);
  if (count == 0) return make_error(EINVAL, "count is 0");
  if (const auto name = std::ranges::find(pointers, nullptr); name != pointers.end()) {
    return make_error(EINVAL, "names[{}] is null", name - pointers.begin());
  }
  return std::vector<std::string>(pointers.begin(), pointers.end());
}

// Returns the number of the volume's snapshots, of which it describes those that fit.
int describe_snapshots(const VolumeView& view, VolumeId id,
                       std::span<symblock_snapshot_info> infos) {
  size_t count = 0;
  for (const VolumeSnapshot& entry : list_volume_snapshots(view)) {
    if (entry.volume->id != id || !is_closed(*entry.snapshot) || count++ >= infos.size()) continue;
    const bool is_durable = is_snapshot_durable(view.get_map(), id, entry.get_cut_version());
    symblock_snapshot_info& info = infos[count - 1];
    info = {.size = entry.get_size(),
            .creation_time = entry.snapshot->creation_time,
            .flags = (is_durable ? SYMBLOCK_SNAPSHOT_DURABLE : 0) |
                     (entry.is_held() ? SYMBLOCK_SNAPSHOT_HELD : 0)};
    entry.snapshot->name.copy(info.name, kMaxSnapshotNameSize);
  }
  return static_cast<int>(count);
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
      return symblock::open_handle(*cluster->handle, *map, name).map([&](symblock_volume* handle) {
        *volume = handle;
      });
    });
  });
}

int symblock_get_volume_size(symblock_volume* volume, uint64_t* size, symblock_error* error) {
  return run_checked(error, {{volume, "volume"}, {size, "size"}}, [&] {
    return volume->cluster->fetch_map().and_then([&](const MapPointer& map) {
      return symblock::get_handle_volume(*map, *volume).map([&](const symblock::Volume* entry) {
        if (volume->cut_version == 0) volume->size = entry->size;
        *size = volume->size;
      });
    });
  });
}

void symblock_close_volume(symblock_volume* volume) { delete volume; }

int symblock_create_snapshots(symblock_cluster* cluster, const char* const* names, size_t count,
                              uint32_t flags, symblock_error* error) {
  return run_checked(error, {{cluster, "cluster"}, {names, "names"}}, [&]() -> Result<void> {
    if ((flags & ~SYMBLOCK_SNAPSHOT_DURABLE) != 0) {
      return make_error(EINVAL, "flags {:#x} has a bit other than SYMBLOCK_SNAPSHOT_DURABLE",
                        flags);
    }
    return symblock::copy_snapshot_names(names, count).and_then([&](const auto& list) {
      return cluster->handle->make_snapshot_client().create_snapshots(list, flags != 0);
    });
  });
}

int symblock_delete_snapshots(symblock_cluster* cluster, const char* const* names, size_t count,
                              symblock_error* error) {
  return run_checked(error, {{cluster, "cluster"}, {names, "names"}}, [&] {
    return symblock::copy_snapshot_names(names, count).and_then([&](const auto& list) {
      return cluster->handle->make_snapshot_client().delete_snapshots(list, false);
    });
  });
}

int symblock_clone_volume(symblock_cluster* cluster, const char* snapshot_name,
                          const char* new_name, symblock_error* error) {
  return run_checked(
      error, {{cluster, "cluster"}, {snapshot_name, "snapshot_name"}, {new_name, "new_name"}}, [&] {
        return cluster->handle->make_snapshot_client().create_clone(snapshot_name, new_name);
      });
}

int symblock_list_snapshots(symblock_volume* volume, symblock_snapshot_info* infos, size_t capacity,
                            symblock_error* error) {
  int count = 0;
  const int result = run_checked(error, {{volume, "volume"}}, [&]() -> Result<void> {
    if (infos == nullptr && capacity != 0) return make_error(EINVAL, "infos is null");
    return volume->cluster->fetch_map().and_then([&](const MapPointer& map) {
      const symblock::VolumeView view(*map, volume->cluster->get_identity().get_host_name());
      return symblock::get_handle_volume(*map, *volume)
          .and_then([&](const symblock::Volume* entry) {
            return get_snapshot_volume(view, entry->name, symblock::VolumeAccess::kReadOnly);
          })
          .map([&](const symblock::Volume* entry) {
            count = symblock::describe_snapshots(view, entry->id, {infos, capacity});
          });
    });
  });
  return result != 0 ? result : count;
}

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
