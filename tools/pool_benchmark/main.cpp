// Measures one pool shard's storage on a real disk, without the network.
#include <malloc.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <filesystem>
#include <random>

#include "base/checksum.hpp"
#include "io/uring_reactor.hpp"
#include "map/map_format.hpp"
#include "map/map_store.hpp"
#include "pool/pool_store.hpp"

namespace symblock::pool {
namespace {

using Clock = std::chrono::steady_clock;
constexpr uint32_t kBaseSliceCount = 512;
constexpr uint32_t kWriterCount = 128;
constexpr uint32_t kDestageBatchSize = 32;

double get_elapsed_seconds(Clock::time_point start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

double get_heap_size() {
  const struct mallinfo2 heap = mallinfo2();
  return static_cast<double>(heap.uordblks + heap.hblkhd);
}

class StoreBenchmark {
 public:
  StoreBenchmark(UringReactor& reactor, const std::string& path, uint64_t capacity)
      : reactor_(reactor), file_(reactor.open_file(path, capacity).value()) {
    const double heap_size = get_heap_size();
    const auto start = Clock::now();
    Task<Result<uint64_t>> opening = store_.open(1, 0);
    while (!opening.await_ready()) reactor_.run_once(std::chrono::milliseconds(1));
    opening.await_resume().value();
    const double seconds = get_elapsed_seconds(start);
    MapStore maps;
    SYMBLOCK_CHECK(maps.apply_update(encode_genesis_map(1, kBaseSliceCount).value()));
    store_.set_map(maps.get_map());
    store_.handle_tick();
    if (const auto size = static_cast<double>(metrics_.used_bytes); size != 0) {
      fmt::print("open: {:.3f} s for {:.2f} GiB; index {:.2f} bytes per block\n", seconds,
                 size / (1 << 30), (get_heap_size() - heap_size) / size * kBlockSize);
    }
    for (uint32_t index = 0; index < kBaseSliceCount; ++index) {
      store_.raise_state(index, {.since_epoch = 1});
    }
    timer_ = reactor.add_timer(scheduler_.get_tick_interval(), [this] {
      scheduler_.notify_change();
      store_.handle_tick();
    });
    hook_ = reactor.add_batch_hook([this] {
      scheduler_.resume_waiters();
      store_.flush();
      scheduler_.resume_waiters();
    });
    std::ranges::generate(block_, [this] { return static_cast<std::byte>(random_()); });
    checksum_ = compute_checksum(block_);
  }
  ~StoreBenchmark() {
    file_.reset();
    scheduler_.destroy_tasks();
  }

  // Writes `total_count` blocks among the first `range_count`.
  void measure_writes(const char* name, uint64_t total_count, uint64_t range_count,
                      bool is_random) {
    remaining_count_ = static_cast<int64_t>(total_count);
    const uint64_t relocated_size = metrics_.pool_relocated_bytes;
    const std::clock_t cpu_time = std::clock();
    const double seconds =
        run_writers(kWriterCount, [&] { return write_blocks(range_count, is_random); });
    const auto size = static_cast<double>(total_count * kBlockSize);
    fmt::print("{}: {:.0f} MB/s, {:.2f} us of CPU per block, write amplification {:.2f}\n", name,
               size / seconds / 1e6,
               static_cast<double>(std::clock() - cpu_time) * 1e6 / CLOCKS_PER_SEC / total_count,
               1 + (metrics_.pool_relocated_bytes - relocated_size) / size);
  }

  // Commits single urgent blocks, one after the other, beside `writer_count` saturating writers.
  void measure_latency(const char* name, uint64_t range_count, uint32_t writer_count) {
    remaining_count_ = INT64_MAX;
    const uint64_t written_count = version_;
    std::vector<double> latencies;
    const Task<> urgent_writer = write_urgent_blocks(range_count, latencies);
    const double seconds =
        run_writers(writer_count, [&] { return write_blocks(range_count, true); }, &urgent_writer);
    std::ranges::sort(latencies);
    fmt::print("{}: p50 {:.0f} us, p99 {:.0f} us, at {:.0f} MB/s\n", name,
               latencies[latencies.size() / 2] * 1e6, latencies[latencies.size() * 99 / 100] * 1e6,
               static_cast<double>((version_ - written_count) * kBlockSize) / seconds / 1e6);
  }

  void measure_discard(uint64_t extent_count) {
    const double heap_size = get_heap_size();
    const double seconds = run_writers(1, [&] { return delete_extents(extent_count); });
    fmt::print("discard of {} extents: {:.2f} s, {:.0f} bytes per tombstone\n", extent_count,
               seconds, (get_heap_size() - heap_size) / extent_count);
  }

 private:
  double run_writers(uint32_t count, const std::function<Task<>()>& start_writer,
                     const Task<>* other_task = nullptr) {
    const auto start = Clock::now();
    std::vector<Task<>> writers;
    std::generate_n(std::back_inserter(writers), count, start_writer);
    while (!std::ranges::all_of(writers, &Task<>::await_ready) ||
           (other_task != nullptr && !other_task->await_ready())) {
      reactor_.run_once(std::chrono::milliseconds(1));
    }
    return get_elapsed_seconds(start);
  }

  // As in vireo-sustained, 80% of the writes go to the first 20% of each extent.
  uint64_t draw_block(uint64_t range_count) {
    constexpr uint32_t kHotCount = kBlocksPerExtent / 5;
    const uint64_t index = random_() % 5 != 0
                               ? random_() % kHotCount
                               : kHotCount + random_() % (kBlocksPerExtent - kHotCount);
    return random_() % (range_count / kBlocksPerExtent) * kBlocksPerExtent + index;
  }

  Task<> write_blocks(uint64_t range_count, bool is_random) {
    while (remaining_count_ > 0) {
      remaining_count_ -= kDestageBatchSize;
      co_await store_.wait_for_space(estimate_slot_count(kDestageBatchSize, 0));
      for (uint32_t count = 0; count < kDestageBatchSize; ++count) {
        append_block(is_random ? draw_block(range_count) : next_block_++ % range_count);
      }
      const int error = co_await store_.get_log().commit();
      SYMBLOCK_CHECK(error == 0);
    }
  }

  Task<> write_urgent_blocks(uint64_t range_count, std::vector<double>& latencies) {
    constexpr double kSeconds = 2;
    for (const auto first_start = Clock::now(); get_elapsed_seconds(first_start) < kSeconds;) {
      const auto start = Clock::now();
      store_.record_urgent_write();
      while (!store_.has_space(estimate_slot_count(1, 0), true)) {
        co_await scheduler_.wait_for_change();
      }
      append_block(draw_block(range_count));
      const int error = co_await store_.get_log().commit();
      SYMBLOCK_CHECK(error == 0);
      latencies.push_back(get_elapsed_seconds(start));
    }
    remaining_count_ = 0;
  }

  void append_block(uint64_t block) {
    store_.get_log().append_block(block / kBlocksPerExtent % kBaseSliceCount, {1, block},
                                  ++version_, {checksum_, block_.data()});
  }

  Task<> delete_extents(uint64_t extent_count) {
    constexpr uint32_t kCommitSize = 4096;
    for (uint64_t extent = 0; extent < extent_count;) {
      co_await store_.wait_for_space(estimate_slot_count(0, kCommitSize));
      for (uint32_t count = 0; count < kCommitSize; ++count, ++extent) {
        store_.get_log().append_operation({OperationType::kDelete,
                                           static_cast<uint32_t>(extent % kBaseSliceCount),
                                           {2, extent * kBlocksPerExtent},
                                           1,
                                           0,
                                           kBlocksPerExtent});
      }
      const int error = co_await store_.get_log().commit();
      SYMBLOCK_CHECK(error == 0);
    }
  }

  UringReactor& reactor_;
  std::unique_ptr<File> file_;
  Scheduler scheduler_{reactor_, std::chrono::milliseconds(20)};
  ShardMetrics metrics_;
  PoolOptions options_;
  PoolStore store_{*file_, scheduler_, metrics_, options_};
  std::unique_ptr<Registration> timer_;
  std::unique_ptr<Registration> hook_;
  std::mt19937_64 random_{std::random_device()()};
  std::array<std::byte, kBlockSize> block_{};
  // The index is smaller for low versions, so these are of an old cluster under heavy load.
  WriteVersion version_ = get_first_write_version(1'000'000) + 500'000'000;
  uint32_t checksum_ = 0;
  uint64_t next_block_ = 0;
  int64_t remaining_count_ = 0;
};

void run_benchmarks(const std::string& path, uint64_t capacity, double fill_ratio,
                    uint32_t round_count) {
  const auto reactor = UringReactor::create({.max_poll_time = {}}).value();
  const auto block_count = static_cast<uint64_t>(capacity * fill_ratio) / kBlockSize;
  {
    StoreBenchmark benchmark(*reactor, path, capacity);
    benchmark.measure_writes("fill", block_count, block_count, false);
    benchmark.measure_latency("urgent write, new space", block_count, 0);
    for (uint32_t round = 0; round < round_count; ++round) {
      benchmark.measure_writes("skewed overwrite", capacity / kBlockSize, block_count, true);
    }
    benchmark.measure_latency("urgent write beside destage", block_count, kWriterCount);
  }
  StoreBenchmark(*reactor, path, capacity).measure_discard(1 << 20);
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
      ->check(CLI::Range(0.01, 0.75));
  CLI11_PARSE(app, argc, argv);
  int status = 0;
  try {
    symblock::pool::run_benchmarks(path, capacity_gib << 30, fill_ratio, round_count);
  } catch (const tl::bad_expected_access<symblock::Error>& failure) {
    fmt::print(stderr, "{}\n", failure.error().message);
    status = 1;
  }
  std::filesystem::remove(path);
  return status;
}
