/* libsymblock: block I/O on the volumes of a symblock cluster.
 *
 * Functions return 0 or a count on success, and a negative errno value on failure. `error` may be
 * NULL; otherwise it receives the code and a message on failure.
 *
 * A cluster and its volumes may be used from any thread. A queue is used by one thread at a time.
 * No handle may be used in a child process after fork().
 */
#ifndef SYMBLOCK_SYMBLOCK_H
#define SYMBLOCK_SYMBLOCK_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* NOLINTBEGIN(modernize-*,readability-identifier-naming): this is a C header. */

#define SYMBLOCK_API __attribute__((visibility("default")))

/* Offsets and lengths are multiples of this. */
#define SYMBLOCK_SECTOR_SIZE 512
/* The longest read or write, and the longest trim that is atomic. */
#define SYMBLOCK_MAX_REQUEST_SIZE 33554432

/* A flag of symblock_submit_write_with_flags: force unit access. The write is durable when it
 * completes, as if a flush covered it. */
#define SYMBLOCK_WRITE_FUA 0x1U

/* The snapshot is on two disks. As a flag of symblock_create_snapshots: wait until it is. */
#define SYMBLOCK_SNAPSHOT_DURABLE 0x1U
/* An administrator has protected the snapshot from deletion. */
#define SYMBLOCK_SNAPSHOT_HELD 0x2U

typedef struct symblock_cluster symblock_cluster;
typedef struct symblock_volume symblock_volume;
typedef struct symblock_queue symblock_queue;

typedef struct symblock_error {
  int code; /* A negative errno value. */
  char message[508];
} symblock_error;

typedef struct symblock_completion {
  void* user_data;
  /* 0, or -ENODEV (deleted), -ESHUTDOWN (session closed), -EACCES (no grant, or a write
   * whose handle and queue both predate the grant), -ENOSPC, -EIO, or -EMFILE or -ENFILE (the
   * queue has had no connection for 10 s, for lack of descriptors; a write was not sent). */
  int result;
} symblock_completion;

typedef struct symblock_snapshot_info {
  char name[64];          /* Without the volume's name and the '@'. */
  uint64_t size;          /* The volume's size at the time, in bytes. */
  uint64_t creation_time; /* In nanoseconds since the Unix epoch, by its creator's clock. */
  uint32_t flags;         /* SYMBLOCK_SNAPSHOT_DURABLE and SYMBLOCK_SNAPSHOT_HELD. */
} symblock_snapshot_info;

/* Returns the library's version, such as "0.1.0". */
SYMBLOCK_API const char* symblock_get_version(void);
/* Returns a static description of a completion's result. */
SYMBLOCK_API const char* symblock_describe_result(int result);

/* Connects to the cluster that the file `config_path` describes. If `config_path` is NULL, the
 * environment variable SYMBLOCK_CONFIG names the file. */
SYMBLOCK_API int symblock_open_cluster(const char* config_path, symblock_cluster** cluster,
                                       symblock_error* error);
/* Close the cluster's queues and volumes first. NULL is ignored by all three close functions. */
SYMBLOCK_API void symblock_close_cluster(symblock_cluster* cluster);

/* Fails with -ENOENT if there is no volume `name`, and with -EACCES if the client file is a host's
 * that has no such grant. The handle follows the volume through renames, and never refers to a
 * later volume of the same name. Once an operator accepts a loss of the volume's data, requests
 * through older handles fail with -EIO. Fails with -EBUSY while the volume is being deleted.
 *
 * VOLUME@NAME opens a snapshot, and first waits until it is durable. Writes, trims and flushes
 * through its handle are refused with -EROFS. */
SYMBLOCK_API int symblock_open_volume(symblock_cluster* cluster, const char* name,
                                      symblock_volume** volume, symblock_error* error);
/* Asks the cluster for the current size in bytes. Requests may use the new range afterward. */
SYMBLOCK_API int symblock_get_volume_size(symblock_volume* volume, uint64_t* size,
                                          symblock_error* error);
SYMBLOCK_API void symblock_close_volume(symblock_volume* volume);

/* Each of the `count` names is VOLUME@NAME, and each call changes all snapshots or none.
 *
 * The new snapshots share one instant during the call. `flags` is 0 or SYMBLOCK_SNAPSHOT_DURABLE.
 * Fails with -EEXIST, with -ENOSPC at a limit, or with -EACCES if a host's grant is read-only or
 * lacks --snapshots. After -ETIMEDOUT the snapshots may exist, and after -ECANCELED some may. */
SYMBLOCK_API int symblock_create_snapshots(symblock_cluster* cluster, const char* const* names,
                                           size_t count, uint32_t flags, symblock_error* error);
/* Needs an administrator's client file. Fails with -EBUSY if a snapshot is open, with -EAGAIN if
 * that is unknown, or with -ETXTBSY if one is held. */
SYMBLOCK_API int symblock_delete_snapshots(symblock_cluster* cluster, const char* const* names,
                                           size_t count, symblock_error* error);
/* Creates the writable volume `new_name` with the contents of the snapshot VOLUME@NAME, once that
 * is durable. It copies no data. Needs an administrator's client file. Fails with -EEXIST if the
 * name is taken, or with -ENOSPC at a limit on clones. */
SYMBLOCK_API int symblock_clone_volume(symblock_cluster* cluster, const char* snapshot_name,
                                       const char* new_name, symblock_error* error);
/* Describes up to `capacity` snapshots of the volume, oldest first. Returns how many it has, which
 * is at most 256 and may exceed `capacity`. */
SYMBLOCK_API int symblock_list_snapshots(symblock_volume* volume, symblock_snapshot_info* infos,
                                         size_t capacity, symblock_error* error);

/* Opens a queue with its own session and connections. It holds up to `depth` requests (1 to 65536),
 * each from its submission until symblock_poll_completions has returned it. */
SYMBLOCK_API int symblock_open_queue(symblock_cluster* cluster, uint32_t depth,
                                     symblock_queue** queue, symblock_error* error);
/* Abandons unfinished requests, closes the session and frees the queue, even on failure. After a
 * success, no abandoned write can take effect any more. */
SYMBLOCK_API int symblock_close_queue(symblock_queue* queue, symblock_error* error);

/* Each starts a request. `buffer` stays valid, and unmodified by the caller, until the completion.
 * A request that is refused has no effect and no completion: -EAGAIN if the queue is full, -EINVAL
 * for a bad alignment or length, -ERANGE past the end of the volume, or -ENODEV.
 *
 * A completed write survives the failure of any one controller. It survives the loss of every
 * cache once it is durable: see symblock_submit_flush. A trimmed range reads as zeros. Requests
 * wait through failovers without a timeout. */
SYMBLOCK_API int symblock_submit_read(symblock_queue* queue, const symblock_volume* volume,
                                      uint64_t offset, size_t length, void* buffer, void* user_data,
                                      symblock_error* error);
SYMBLOCK_API int symblock_submit_write(symblock_queue* queue, const symblock_volume* volume,
                                       uint64_t offset, size_t length, const void* buffer,
                                       void* user_data, symblock_error* error);
SYMBLOCK_API int symblock_submit_trim(symblock_queue* queue, const symblock_volume* volume,
                                      uint64_t offset, uint64_t length, void* user_data,
                                      symblock_error* error);
/* `flags` is 0 or SYMBLOCK_WRITE_FUA. Any other bit is refused with -EINVAL. */
SYMBLOCK_API int symblock_submit_write_with_flags(symblock_queue* queue,
                                                  const symblock_volume* volume, uint64_t offset,
                                                  size_t length, const void* buffer, uint32_t flags,
                                                  void* user_data, symblock_error* error);
/* Makes durable every write and trim of `volume` that completed before this call, on any queue or
 * host. Durable means on two disks, or in two caches if the volume's policy is battery-backed. */
SYMBLOCK_API int symblock_submit_flush(symblock_queue* queue, const symblock_volume* volume,
                                       void* user_data, symblock_error* error);

/* Stores up to `capacity` completions and returns their number. Waits up to `timeout_ms` for the
 * first one, or without limit if `timeout_ms` is negative. Returns 0 at once if the queue is
 * empty. */
SYMBLOCK_API int symblock_poll_completions(symblock_queue* queue, symblock_completion* completions,
                                           int capacity, int timeout_ms);
/* Returns a descriptor, owned by the queue, that is readable while completions are waiting. Only
 * wait on it: do not read or close it. */
SYMBLOCK_API int symblock_get_queue_fd(const symblock_queue* queue);

/* Each submits a request and waits for it. Other requests' completions stay in the queue. */
SYMBLOCK_API int symblock_read(symblock_queue* queue, const symblock_volume* volume,
                               uint64_t offset, size_t length, void* buffer, symblock_error* error);
SYMBLOCK_API int symblock_write(symblock_queue* queue, const symblock_volume* volume,
                                uint64_t offset, size_t length, const void* buffer,
                                symblock_error* error);
SYMBLOCK_API int symblock_trim(symblock_queue* queue, const symblock_volume* volume,
                               uint64_t offset, uint64_t length, symblock_error* error);
SYMBLOCK_API int symblock_flush(symblock_queue* queue, const symblock_volume* volume,
                                symblock_error* error);

/* NOLINTEND(modernize-*,readability-identifier-naming) */

#ifdef __cplusplus
}
#endif

#endif
