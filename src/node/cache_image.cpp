#include "node/cache_image.hpp"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cerrno>
#include <fstream>

#include "base/checksum.hpp"
#include "base/files.hpp"
#include "base/units.hpp"
#include "cache/cache_file.hpp"
#include "cache/header_copy.hpp"
#include "cache/image_hashes.hpp"
#include "cache/slot_arena.hpp"
#include "node/preallocation.hpp"

namespace symblock {
namespace {

namespace fs = std::filesystem;

constexpr Duration kRemovalPollInterval = std::chrono::milliseconds(50);
constexpr size_t kMaxRangeSize = size_t{1} << 30;
// The shard count, the cluster ID, the cache ID and the size in a cache's header.
constexpr size_t kIdentityOffset = 12;
constexpr size_t kIdentitySize = 28;

struct ImageHeader {
  uint64_t magic = 0x4547414d'494d5953;  // "SYMIMAGE"
  uint32_t format_version = 1;
  uint32_t table_checksum = 0;
  uint64_t cache_size = 0;
  uint64_t range_count = 0;
};

struct ImageRange {
  uint64_t offset = 0;
  uint32_t size = 0;
  uint32_t checksum = 0;
};

// Returns the cache's header and then the other ranges in use, or nothing if all slots are free.
std::vector<ImageRange> list_used_ranges(MutableByteSpan memory, uint32_t shard_count) {
  std::vector<ImageRange> ranges{{.size = kBlockSize}};
  const auto add_bytes = [&](ByteSpan bytes) {
    const auto offset = static_cast<uint64_t>(bytes.data() - memory.data());
    const ImageRange& last = ranges.back();
    if (last.offset == 0 || last.offset + last.size != offset || last.size >= kMaxRangeSize) {
      ranges.push_back({.offset = offset});
    }
    ranges.back().size += bytes.size();
  };
  bool is_empty = true;
  for (uint32_t shard_index = 0; shard_index < shard_count; ++shard_index) {
    const MutableByteSpan region = get_shard_region(memory, shard_count, shard_index);
    store_image_hashes(region);
    const std::span<const StoredSlot> slots = locate_slots(region);
    for (const StoredSlot& slot : slots) add_bytes(std::as_bytes(std::span(&slot, 1)));
    const ByteSpan blocks = region.last(slots.size() * kBlockSize);
    DamageCounts counts;
    for (size_t index = 0; index < slots.size(); ++index) {
      StoredSlot slot = slots[index];
      if (repair_entry(slot, counts) && slot.tag.get_kind() == SlotState::kFree) continue;
      add_bytes(blocks.subspan(index * kBlockSize, kBlockSize));
      is_empty = false;
    }
  }
  if (is_empty) return {};
  for (ImageRange& range : ranges) {
    range.checksum = compute_checksum(memory.subspan(range.offset, range.size));
  }
  return ranges;
}

bool is_image_preallocated(const ClusterConfig& config, const ControllerConfig& controller) {
  return is_preallocation_enabled(config.preallocates_cache_images,
                                  controller.control_endpoint.host);
}

bool is_formatted(ByteSpan memory) { return load_value<uint64_t>(memory.data()) != 0; }

bool read_bytes(std::istream& input, MutableByteSpan output) {
  return input
      .read(reinterpret_cast<char*>(output.data()), static_cast<std::streamsize>(output.size()))
      .good();
}

Result<std::vector<ImageRange>> read_range_table(std::istream& input, uint64_t cache_size) {
  const ImageHeader expected;
  ImageHeader header;
  if (!read_bytes(input, std::as_writable_bytes(std::span(&header, 1))) ||
      header.magic != expected.magic) {
    return make_error(EBADMSG, "its header cannot be read");
  }
  if (header.format_version != expected.format_version) {
    return make_error(EPROTO, "it has format version {}, and this release reads only {}",
                      header.format_version, expected.format_version);
  }
  if (header.cache_size != cache_size) {
    return make_error(EINVAL, "it needs a cache_size of {}", format_exact_size(header.cache_size));
  }
  std::vector<ImageRange> ranges(std::min(header.range_count, cache_size / kBlockSize));
  const MutableByteSpan table = std::as_writable_bytes(std::span(ranges));
  const auto is_in_cache = [&](const ImageRange& range) {
    return range.offset <= cache_size && range.size <= cache_size - range.offset;
  };
  if (!read_bytes(input, table) || compute_checksum(table) != header.table_checksum ||
      ranges.empty() || !std::ranges::all_of(ranges, is_in_cache)) {
    return make_error(EBADMSG, "its table of {} ranges is damaged", header.range_count);
  }
  return ranges;
}

Result<void> read_image(std::istream& input, CacheMapping& cache) {
  const MutableByteSpan memory = cache.get_memory();
  const auto ranges = read_range_table(input, memory.size());
  if (!ranges) return tl::unexpected(ranges.error());
  std::array<std::byte, kBlockSize> header_block{};
  const MutableByteSpan header = header_block;
  if (!read_bytes(input, header) || compute_checksum(header) != ranges->front().checksum) {
    return make_error(EBADMSG, "its copy of the cache's header is damaged");
  }
  repair_cache_header(header);
  if (is_formatted(memory)) {
    if (std::ranges::equal(header.subspan(kIdentityOffset, kIdentitySize),
                           memory.subspan(kIdentityOffset, kIdentitySize))) {
      return {};
    }
    return make_error(EEXIST, "cache_path has another cache");
  }
  for (const ImageRange& range : std::span(*ranges).subspan(1)) {
    const MutableByteSpan bytes = memory.subspan(range.offset, range.size);
    if (!read_bytes(input, bytes)) {
      return make_error(EBADMSG, "its data for cache offset {} cannot be read", range.offset);
    }
    // Each entry and block has its own check value, so damage affects only that one.
    if (compute_checksum(bytes) != range.checksum) {
      spdlog::warn("the cache image is damaged in the {} bytes from cache offset {}", range.size,
                   range.offset);
    }
  }
  const auto shard_count = load_value<uint32_t>(&header[kIdentityOffset]);
  for (uint32_t shard_index = 0; shard_index < shard_count; ++shard_index) {
    const size_t count =
        invalidate_replaced_blocks(get_shard_region(memory, shard_count, shard_index));
    if (count != 0) spdlog::warn("{} blocks in the cache image do not match their hashes", count);
  }
  // The magic string and its copy come last, so the next start repeats an interrupted restore.
  const auto magic = load_value<uint64_t>(header.data());
  store_value(header.data(), uint64_t{0});
  std::ranges::fill(header.subspan(kIdentityPart.copy_offset, kIdentityPart.size), std::byte{0});
  store_bytes(memory.data(), header);
  cache.adopt_restored_header();
  order_stores();
  store_value(memory.data(), magic);
  spdlog::info("restored the cache from its image");
  return {};
}

bool has_recovered_copies(const ClusterMap* map, std::string_view node_name, uint64_t incarnation) {
  const Node* node = map == nullptr ? nullptr : map->find_node(node_name);
  if (node == nullptr || node->incarnation != incarnation) return false;
  // A listed home is no evidence of another copy, because it may have lost power too.
  const auto is_from_image = [&](const CacheCopy& copy) {
    return copy.shard.node == node->id && get_complete_epoch(copy) < node->start_version;
  };
  return std::ranges::none_of(
      map->get_slices(), [&](const Slice& slice) { return has_copy_if(slice, is_from_image); });
}

}  // namespace

fs::path get_cache_image_path(const fs::path& data_directory) {
  return data_directory / "cache-image";
}

bool may_need_cache(const ClusterMap* map, std::string_view node_name, uint64_t incarnation) {
  if (map == nullptr) return true;
  const Node* node = map->find_node(node_name);
  if (node == nullptr) return false;
  // The map of a process that was not admitted may be older than its cache.
  return node->incarnation != incarnation ||
         std::ranges::any_of(map->get_slices(), [&](const Slice& slice) {
           // A clean slice's syncing copy may have become its mirror in a later version.
           return (slice.may_be_dirty || slice.syncing) && has_copy_on_node(slice, node->id);
         });
}

// The previous image stays until the next one is complete, or its slices have other copies.
Result<void> preallocate_cache_images(const ClusterConfig& config,
                                      const ControllerConfig& controller) {
  if (!is_image_preallocated(config, controller)) return {};
  const uint64_t size = sizeof(ImageHeader) + controller.cache_size +
                        controller.cache_size / kBlockSize * sizeof(ImageRange);
  const Result<void> allocated =
      allocate_reserve_files(get_cache_image_path(controller.data_directory), size);
  if (allocated) return {};
  return make_error(
      allocated.error().code,
      "data_dir {} needs {} for two cache images, which keep the dirty data if a shutdown "
      "cannot destage it; free that space, or move data_dir: {}",
      controller.data_directory.string(), format_size(2 * size), allocated.error().message);
}

Result<void> save_cache_image(const ClusterConfig& config, const ControllerConfig& controller,
                              MutableByteSpan memory) {
  const std::vector<ImageRange> ranges = list_used_ranges(memory, controller.shard_count);
  if (ranges.empty()) return {};
  const ByteSpan table = std::as_bytes(std::span(ranges));
  const ImageHeader header{.table_checksum = compute_checksum(table),
                           .cache_size = memory.size(),
                           .range_count = ranges.size()};
  std::vector<ByteSpan> parts{std::as_bytes(std::span(&header, 1)), table};
  uint64_t size = 0;
  for (const ImageRange& range : ranges) {
    parts.emplace_back(memory.subspan(range.offset, range.size));
    size += range.size;
  }
  const fs::path path = get_cache_image_path(controller.data_directory);
  spdlog::info("saving {} of the cache to {}, because the pool may lack its data",
               format_size(size), path.string());
  const Result<void> saved = is_image_preallocated(config, controller)
                                 ? replace_file_from_reserve(path, parts)
                                 : replace_file_with_parts(path, parts);
  if (saved) return {};
  return make_error(saved.error().code,
                    "the cache is not saved, so a power-off may lose unflushed writes: {}",
                    saved.error().message);
}

Result<void> restore_cache_image(const ControllerConfig& controller, CacheMapping& cache) {
  const fs::path path = get_cache_image_path(controller.data_directory);
  std::ifstream input(path, std::ios::binary);
  if (!input) return errno == ENOENT ? Result<void>() : make_file_error("open", path);
  const Result<void> restored = read_image(input, cache);
  if (restored) return {};
  if (!is_formatted(cache.get_memory()) && !cache.has_lost_header()) {
    unlink(controller.cache_path.c_str());
  }
  return make_error(restored.error().code,
                    "cannot restore the cache from {}: {}. It may have the only copy of "
                    "acknowledged writes; move it away to start without them",
                    path.string(), restored.error().message);
}

Result<void> remove_cache_image(const fs::path& data_directory, const fs::path& storage_id_path) {
  for (const fs::path& path : {get_cache_image_path(data_directory), absolute(storage_id_path)}) {
    if (unlink(path.c_str()) != 0) {
      if (errno != ENOENT) return make_file_error("delete", path);
    } else if (auto synced = sync_directory(path.parent_path()); !synced) {
      return synced;
    }
  }
  return {};
}

std::jthread start_cache_image_removal(const ControllerConfig& controller,
                                       const fs::path& storage_id_path, const MapStore& store,
                                       uint64_t incarnation) {
  if (!exists(get_cache_image_path(controller.data_directory))) return {};
  return std::jthread([&, incarnation](const std::stop_token& stop_token) {
    while (!has_recovered_copies(store.get_map().get(), controller.name, incarnation)) {
      if (stop_token.stop_requested()) return;
      std::this_thread::sleep_for(kRemovalPollInterval);
    }
    if (const auto removed = remove_cache_image(controller.data_directory, storage_id_path);
        !removed) {
      spdlog::warn("{}", removed.error().message);
    }
  });
}

}  // namespace symblock
