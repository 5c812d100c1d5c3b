// Times the cache operations whose cost grows with a shard's size. Each step blocks the event
// loop. Payloads are never touched, so a shard needs only the RAM of its metadata, about 2%.
#include <fmt/core.h>
#include <sys/mman.h>
#include <CLI/CLI.hpp>

#include <bit>
#include <chrono>
#include <random>

#include "cache/cached_slice.hpp"
#include "cache/dirty_block_cursor.hpp"

namespace symblock {
namespace {

constexpr double kDirtyFraction = 0.6;
constexpr size_t kStepBlockCount = 512;  // As in ControllerOptions.

using Slices = std::vector<std::unique_ptr<CachedSlice>>;

// Calls `run_step` until it returns true.
void print_steps(const char* name, const auto& run_step) {
  using Milliseconds = std::chrono::duration<double, std::milli>;
  Milliseconds total_time{};
  Milliseconds max_time{};
  for (bool is_finished = false; !is_finished;) {
    const auto start_time = std::chrono::steady_clock::now();
    is_finished = run_step();
    const Milliseconds time = std::chrono::steady_clock::now() - start_time;
    total_time += time;
    max_time = std::max(max_time, time);
  }
  fmt::print("{:<38}{:>10.3f} ms, longest step {:>9.3f} ms\n", name, total_time.count(),
             max_time.count());
}

void print_duration(const char* name, const auto& operation) {
  print_steps(name, [&] {
    operation();
    return true;
  });
}

// Random 4 KiB writes scatter each slice's slots over the whole cache.
Slices fill_cache(ShardCache& cache, uint32_t slice_count) {
  const unsigned key_shift = 64 - std::countr_zero(slice_count);
  Slices slices;
  for (RoutingKey index = 0; index < slice_count; ++index) {
    slices.push_back(
        std::make_unique<CachedSlice>(cache, index << key_shift, ((index + 1) << key_shift) - 1));
  }
  std::mt19937_64 random;
  const auto dirty_count =
      static_cast<WriteVersion>(kDirtyFraction * static_cast<double>(cache.arena.get_capacity()));
  for (WriteVersion version = 1; version <= dirty_count; ++version) {
    const uint64_t block_index = random() >> 24;
    CachedSlice& slice = *slices[get_routing_key(1, block_index) >> key_shift];
    slice.append({.version = version, .volume_id = 1, .first_block = block_index, .block_count = 1},
                 [](uint32_t, MutableByteSpan) { return 0U; });
    slice.raise_shared_version(version);
    slice.commit_record(slice.get_log().front(), false);
  }
  return slices;
}

void run_benchmark(MutableByteSpan region, uint32_t slice_count) {
  auto cache = std::make_unique<ShardCache>(region);
  Slices slices = fill_cache(*cache, slice_count);
  fmt::print("{} dirty blocks per slice\n", slices[0]->get_dirty_count());
  DirtyBlockCursor cursor(*slices[0], DirtyBlockCursor::Order::kOldestFirst);
  print_steps("List one slice's dirty blocks", [&] {
    cursor.list_next_blocks(kStepBlockCount);
    return cursor.is_finished();
  });
  print_steps("Mark one mirror's blocks clean",
              [&] { return slices[2]->mark_clean_through(UINT64_MAX, kStepBlockCount); });
  print_duration("Split one slice", [&] {
    slices.push_back(slices[1]->split_at(slices[1]->get_last_key() - kBlocksPerExtent + 1));
  });
  print_duration("Drop one copy", [&] { slices[0]->clear(); });
  print_steps("Release its blocks for a new copy",
              [&] { return slices[0]->release_dropped_slots(kStepBlockCount); });
  slices.clear();
  cache.reset();
  print_duration("Recover the cache after a restart", [&] {
    cache = std::make_unique<ShardCache>(region);
    slices = CachedSlice::recover_slices(*cache);
  });
  print_duration("Drop all copies", [&] {
    for (const auto& slice : slices) slice->discard();
  });
  print_duration("Release one tick's share of their blocks",
                 [&] { cache->release_dropped_batch(); });
}

}  // namespace
}  // namespace symblock

int main(int argument_count, char** arguments) try {
  size_t size_gib = 64;
  uint32_t slice_count = 128;
  CLI::App parser("Times the cache operations whose cost grows with a shard's size.");
  parser.add_option("--gib", size_gib, "The shard's cache size")
      ->capture_default_str()
      ->check(CLI::Range(1, 16'384));
  parser.add_option("--slices", slice_count, "The shard's homes and mirrors")
      ->capture_default_str()
      ->check(CLI::IsMember({16, 32, 64, 128, 256, 512, 1024, 2048, 4096}));
  CLI11_PARSE(parser, argument_count, arguments);
  void* memory = mmap(nullptr, size_gib << 30, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap");
  const symblock::MutableByteSpan region(static_cast<std::byte*>(memory), size_gib << 30);
  madvise(memory, symblock::locate_slots(region).size_bytes(), MADV_HUGEPAGE);
  symblock::run_benchmark(region, slice_count);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
