// Measures one pool shard's storage on a real disk, without the network.
#include <CLI/CLI.hpp>
#include <ctime>
#include <filesystem>

#include "benchmark_store.hpp"
#include "index_benchmark.hpp"

namespace symblock::pool {
namespace {

constexpr uint32_t kWriterCount = 128;
constexpr uint32_t kDestageBatchSize = 32;

class StoreBenchmark : public BenchmarkStore {
 public:
  using BenchmarkStore::BenchmarkStore;

  // Writes `total_count` blocks among the first `range_count`.
  void measure_writes(const char* name, uint64_t total_count, uint64_t range_count,
                      bool is_random) {
    remaining_count_ = static_cast<int64_t>(total_count);
    const uint64_t slot_count = store.get_log().get_committed_slot_count();
    const std::clock_t cpu_time = std::clock();
    const double seconds =
        run_tasks(kWriterCount, [&] { return write_blocks(range_count, is_random); });
    const auto size = static_cast<double>(total_count * kBlockSize);
    fmt::print("{}: {:.0f} MB/s, {:.2f} us of CPU per block, write amplification {:.2f}, {}\n",
               name, size / seconds / 1e6,
               static_cast<double>(std::clock() - cpu_time) * 1e6 / CLOCKS_PER_SEC / total_count,
               (store.get_log().get_committed_slot_count() - slot_count) * kSlotSize / size,
               describe_steps());
  }

  // Few writes are in flight, so that they rarely share an index page, as in a large file.
  void measure_random_writes(uint64_t total_count, uint64_t range_count, bool is_uniform) {
    constexpr uint32_t kRandomWriterCount = 4;
    is_uniform_ = is_uniform;
    remaining_count_ = static_cast<int64_t>(total_count);
    const uint64_t slot_count = store.get_log().get_committed_slot_count();
    const uint64_t relocated_bytes = metrics.pool_relocated_bytes;
    const std::clock_t cpu_time = std::clock();
    file->take_read_totals();
    const double seconds =
        run_tasks(kRandomWriterCount, [&] { return write_blocks(range_count, true); });
    const auto count = static_cast<double>(total_count);
    const SyntheticFile::ReadTotals reads = file->take_read_totals();
    fmt::print(
        "{:.0f} writes/s; per write: {:.1f} us of CPU, {:.2f} slots written, {:.2f} relocations, "
        "{:.2f} reads of {:.1f} KiB in all\n",
        count / seconds,
        static_cast<double>(std::clock() - cpu_time) * 1e6 / CLOCKS_PER_SEC / count,
        (store.get_log().get_committed_slot_count() - slot_count) / count,
        (metrics.pool_relocated_bytes - relocated_bytes) / count / kBlockSize,
        reads.read_count / count, reads.byte_count / count / 1024);
    std::fflush(stdout);
  }

  // Commits single urgent blocks, one after the other, beside `writer_count` saturating writers.
  void measure_latency(const char* name, uint64_t range_count, uint32_t writer_count) {
    remaining_count_ = INT64_MAX;
    const uint64_t written_count = version;
    std::vector<double> latencies;
    uint32_t task_count = 0;
    const double seconds = run_tasks(writer_count + 1, [&] {
      return task_count++ == 0 ? write_urgent_blocks(range_count, latencies)
                               : write_blocks(range_count, true);
    });
    std::ranges::sort(latencies);
    fmt::print("{}: p50 {:.0f} us, p99 {:.0f} us, at {:.0f} MB/s\n", name,
               latencies[latencies.size() / 2] * 1e6, latencies[latencies.size() * 99 / 100] * 1e6,
               static_cast<double>((version - written_count) * kBlockSize) / seconds / 1e6);
  }

  void measure_discard(uint64_t extent_count) {
    const double heap_size = get_heap_size();
    const double seconds = run_tasks(1, [&] { return delete_extents(extent_count); });
    fmt::print("discard of {} extents: {:.2f} s, {:.0f} bytes per tombstone, {}\n", extent_count,
               seconds, (get_heap_size() - heap_size) / extent_count, describe_steps());
  }

 private:
  // As in vireo-sustained, 80% of the writes go to the first 20% of each extent.
  uint64_t draw_block(uint64_t range_count) {
    if (is_uniform_) return random() % range_count;
    constexpr uint32_t kHotCount = kBlocksPerExtent / 5;
    const uint64_t index = random() % 5 != 0
                               ? random() % kHotCount
                               : kHotCount + random() % (kBlocksPerExtent - kHotCount);
    return random() % (range_count / kBlocksPerExtent) * kBlocksPerExtent + index;
  }

  Task<> write_blocks(uint64_t range_count, bool is_random) {
    while (remaining_count_ > 0) {
      remaining_count_ -= kDestageBatchSize;
      co_await store.wait_for_space(estimate_slot_count(kDestageBatchSize, 0),
                                    kDestageBatchSize * kBlockCost);
      for (uint32_t count = 0; count < kDestageBatchSize; ++count) {
        append_block(is_random ? draw_block(range_count) : next_block_++ % range_count);
      }
      const int error = co_await store.get_log().commit();
      SYMBLOCK_CHECK(error == 0);
    }
  }

  Task<> write_urgent_blocks(uint64_t range_count, std::vector<double>& latencies) {
    constexpr double kSeconds = 2;
    for (const auto first_start = Clock::now(); get_elapsed_seconds(first_start) < kSeconds;) {
      const auto start = Clock::now();
      store.get_host_activity().record_urgent_write();
      while (!store.has_space(estimate_slot_count(1, 0), true)) {
        co_await scheduler.wait_for_change();
      }
      append_block(draw_block(range_count));
      const int error = co_await store.get_log().commit();
      SYMBLOCK_CHECK(error == 0);
      latencies.push_back(get_elapsed_seconds(start));
    }
    remaining_count_ = 0;
  }

  Task<> delete_extents(uint64_t extent_count) {
    constexpr uint32_t kCommitSize = 1024;
    for (uint64_t extent = 0; extent < extent_count;) {
      co_await store.wait_for_space(estimate_slot_count(0, kCommitSize));
      for (uint32_t count = 0; count < kCommitSize; ++count, ++extent) {
        store.get_log().append_operation({OperationType::kDelete,
                                          static_cast<uint32_t>(extent % kBaseSliceCount),
                                          {2, extent * kBlocksPerExtent},
                                          1,
                                          0,
                                          kBlocksPerExtent});
        store.get_log().end_transaction();
      }
      const int error = co_await store.get_log().commit();
      SYMBLOCK_CHECK(error == 0);
    }
  }

  bool is_uniform_ = false;
  uint64_t next_block_ = 0;
  int64_t remaining_count_ = 0;
};

void run_benchmarks(const std::string& path, uint64_t capacity, double fill_ratio,
                    uint32_t round_count, const PoolOptions& options) {
  const auto block_count = static_cast<uint64_t>(capacity * fill_ratio) / kBlockSize;
  {
    StoreBenchmark benchmark(path, capacity, options);
    benchmark.start_store();
    benchmark.measure_writes("fill", block_count, block_count, false);
    benchmark.measure_latency("urgent write, new space", block_count, 0);
    for (uint32_t round = 0; round < round_count; ++round) {
      benchmark.measure_writes("skewed overwrite", capacity / kBlockSize, block_count, true);
    }
    benchmark.measure_latency("urgent write beside destage", block_count, kWriterCount);
  }
  StoreBenchmark benchmark(path, capacity, options);
  benchmark.start_store();
  benchmark.measure_discard(1 << 20);
}

void run_random_writes(const std::string& path, uint64_t capacity, double fill_ratio,
                       uint32_t round_count, const PoolOptions& options, bool is_uniform) {
  const auto block_count = static_cast<uint64_t>(capacity * fill_ratio) / kBlockSize;
  StoreBenchmark benchmark(path, capacity, options);
  benchmark.start_store();
  benchmark.measure_writes("fill", block_count, block_count, false);
  for (uint32_t round = 0; round < round_count; ++round) {
    benchmark.measure_random_writes(block_count / 2, block_count, is_uniform);
  }
}

}  // namespace
}  // namespace symblock::pool

int main(int argc, char** argv) {
  CLI::App app("Measures a pool shard's storage in a temporary file.");
  std::string path;
  uint64_t capacity_gib = 4;
  double fill_ratio = 0.4;
  uint32_t round_count = 3;
  app.add_option("--rounds", round_count, "How often to overwrite as much as the capacity");
  app.add_option("file", path, "The file to create")->required()->check(CLI::NonexistentPath);
  app.add_option("--capacity-gib", capacity_gib)->check(CLI::Range(1, 1 << 14));
  app.add_option("--fill-ratio", fill_ratio, "Live data as a share of the capacity")
      ->check(CLI::Range(0.01, 1.0));
  symblock::PoolOptions options;
  app.add_option("--index-cache-size", options.index_cache_bytes)
      ->transform(CLI::AsSizeValue(false));
  std::string mode = "data";
  app.add_option(
         "--mode", mode,
         "uniform and skewed overwrite half of the data per round, with few writes in "
         "flight; index omits the blocks; synthetic also generates the initial index pages; "
         "snapshots is like index, for a volume with snapshots")
      ->check(CLI::IsMember({"data", "uniform", "skewed", "index", "synthetic", "snapshots"}));
  uint32_t snapshot_count = 1;
  app.add_option("--snapshots", snapshot_count, "For --mode snapshots")
      ->check(CLI::Range(size_t{0}, symblock::kMaxVolumeSnapshotCount));
  uint64_t delta_ratio = symblock::kPageDeltaCacheRatio;
  app.add_option("--delta-ratio", delta_ratio, "Memory for page deltas per byte of the index cache")
      ->check(CLI::Range(0, 64));
  CLI11_PARSE(app, argc, argv);
  options.page_delta_bytes = delta_ratio * options.index_cache_bytes;
  if (fill_ratio > 0.75 && mode != "synthetic") {
    return app.exit(CLI::ValidationError("--fill-ratio", "at most 0.75 without --mode synthetic"));
  }
  int status = 0;
  try {
    const uint64_t capacity = capacity_gib << 30;
    const uint64_t extent_count = capacity_gib << 10;
    if (mode == "data") {
      symblock::pool::run_benchmarks(path, capacity, fill_ratio, round_count, options);
    } else if (mode == "uniform" || mode == "skewed") {
      symblock::pool::run_random_writes(path, capacity, fill_ratio, round_count, options,
                                        mode == "uniform");
    } else if (mode == "snapshots") {
      symblock::pool::run_snapshot_benchmarks(path, capacity,
                                              static_cast<uint64_t>(extent_count * fill_ratio),
                                              options, snapshot_count);
    } else {
      symblock::pool::run_index_benchmarks(path, capacity,
                                           static_cast<uint64_t>(extent_count * fill_ratio),
                                           options, mode == "synthetic");
    }
  } catch (const tl::bad_expected_access<symblock::Error>& failure) {
    fmt::print(stderr, "{}\n", failure.error().message);
    status = 1;
  }
  std::filesystem::remove(path);
  return status;
}
