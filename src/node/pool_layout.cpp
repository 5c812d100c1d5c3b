#include "node/pool_layout.hpp"

#include <spdlog/spdlog.h>

#include <cerrno>

#include "base/byte_string.hpp"
#include "base/serialization.hpp"
#include "base/units.hpp"
#include "node/preallocation.hpp"
#include "node/storage_lock.hpp"
#include "node/stored_file.hpp"

namespace symblock {
namespace {

constexpr StoredFileType kLayoutFile{
    .file_name = "layout", .magic = "SYMBLPOL", .format_version = 1};
constexpr StoredFileType kFinalRecordFile{
    .file_name = "final-record", .magic = "SYMBLSEQ", .format_version = 1};

// The body of the layout file, where the node's name follows it.
struct PoolLayout {
  uint64_t cluster_id = 0;
  uint64_t capacity = 0;
  uint64_t shard_count = 0;

  friend bool operator==(const PoolLayout&, const PoolLayout&) = default;
};

std::string describe_layout(const PoolLayout& layout) {
  return fmt::format("cluster_id = {:016x}, capacity = {}, shards = {}", layout.cluster_id,
                     format_exact_size(layout.capacity), layout.shard_count);
}

// The free space that the node reports comes from its capacity, so no alert would precede ENOSPC.
Result<void> check_file_system_size(const PoolConfig& pool) {
  const auto space = std::filesystem::space(pool.data_directory);
  const uint64_t size = space.capacity - (space.free - space.available);
  if (pool.capacity <= size) return {};
  return make_error(
      ENOSPC,
      "capacity is {}, but the file system of data_dir {} has a size of {} without its reserved "
      "blocks; mount "
      "the pool's disk there, or lower the capacity, whose suffixes are binary (TB is TiB)",
      format_size(pool.capacity), pool.data_directory.string(), format_size(size));
}

std::filesystem::path get_shard_path(const PoolConfig& pool, uint32_t shard_index) {
  return pool.data_directory / fmt::format("shard-{}.pool", shard_index);
}

uint64_t get_shard_file_size(const PoolConfig& pool) {
  return pool.capacity / pool.shard_count / kExtentSize * kExtentSize;
}

// An allocation that fails halfway would leave the file system full.
Result<void> check_space_for_shard_files(const PoolConfig& pool) {
  const uint64_t size = get_shard_file_size(pool);
  uint64_t missing_size = 0;
  for (uint32_t index = 0; index < pool.shard_count; ++index) {
    missing_size += size - std::min(size, get_allocated_size(get_shard_path(pool, index)));
  }
  return missing_size == 0 ? Result<void>()
                           : check_available_space(pool.data_directory, missing_size);
}

}  // namespace

Result<void> check_pool_layout(uint64_t cluster_id, const PoolConfig& pool, bool needs_free_space) {
  const PoolLayout configured{cluster_id, pool.capacity, pool.shard_count};
  const auto body = load_stored_file(pool.data_directory, kLayoutFile);
  if (!body) return tl::unexpected(body.error());
  if (!*body) {
    if (auto checked = check_file_system_size(pool); !checked) return checked;
    if (auto checked = check_space_for_shard_files(pool); !checked && needs_free_space) {
      return make_error(ENOSPC,
                        "cannot preallocate the capacity of {}: {}; free space, or lower it",
                        format_size(pool.capacity), checked.error().message);
    }
    ByteVector contents(sizeof configured + pool.name.size());
    store_bytes(store_value(contents.data(), configured), as_byte_span(pool.name));
    return save_stored_file(pool.data_directory, kLayoutFile, contents);
  }
  ByteSpan input = **body;
  const PoolLayout stored = consume_value<PoolLayout>(input).value_or(PoolLayout{});
  if (stored == configured) {
    if (as_string_view(input) == pool.name) return {};
    return make_error(EINVAL, "data_dir {} belongs to pool node {:?}, not to {:?}",
                      pool.data_directory.string(), as_string_view(input), pool.name);
  }
  return make_error(EINVAL,
                    "data_dir {} was created with {}, but the cluster file has {}; to change "
                    "them, drain the node and erase the directory",
                    pool.data_directory.string(), describe_layout(stored),
                    describe_layout(configured));
}

Result<SequenceRecord> load_final_record(const PoolConfig& pool) {
  return load_stored_file(pool.data_directory, kFinalRecordFile).and_then([](const auto& body) {
    return body ? decode_value<SequenceRecord>(*body, "final record") : SequenceRecord();
  });
}

Result<void> save_final_record(const PoolConfig& pool, const SequenceRecord& record) {
  return save_stored_file(pool.data_directory, kFinalRecordFile, encode_value(record));
}

bool should_preallocate(const ClusterConfig& config, const PoolConfig& pool) {
  return is_preallocation_enabled(config.preallocates_pool_files, pool.control_endpoint.host);
}

bool preallocate_shard_files(const PoolConfig& pool) {
  Result<void> result = check_space_for_shard_files(pool);
  for (uint32_t index = 0; result && index < pool.shard_count; ++index) {
    result = allocate_file(get_shard_path(pool, index), get_shard_file_size(pool));
  }
  if (!result) spdlog::warn("the pool files stay sparse: {}", result.error().message);
  return result.has_value();
}

Result<std::unique_ptr<File>> open_shard_file(UringReactor& reactor, const PoolConfig& pool,
                                              uint32_t shard_index) {
  return retry_while_locked([&] {
    return reactor.open_file(get_shard_path(pool, shard_index), get_shard_file_size(pool));
  });
}

}  // namespace symblock
