#include "index_benchmark.hpp"

#include "benchmark_store.hpp"
#include "pool/checkpoint.hpp"

namespace symblock::pool {
namespace {

constexpr uint32_t kBatchSize = 32;
constexpr uint64_t kPermutationPrime = 2'654'435'761;

class IndexBenchmark : public BenchmarkStore {
 public:
  IndexBenchmark(const std::string& path, uint64_t capacity, uint64_t extent_count,
                 const PoolOptions& options)
      : BenchmarkStore(path, capacity, options), extent_count_(extent_count) {}

  void measure_fill() {
    const double heap_size = get_heap_size();
    print_result("fill", extent_count_, run_tasks(1, [this] { return fill_extents(); }));
    fmt::print("memory with the cache: {:.1f} MiB\n", (get_heap_size() - heap_size) / (1 << 20));
  }

  void measure_writes(uint64_t block_count) {
    remaining_count_ = static_cast<int64_t>(block_count);
    const uint64_t slot_count = store.get_log().get_committed_slot_count();
    print_result("uniform writes", block_count, run_tasks(16, [this] { return write_blocks(); }));
    fmt::print("slots per block: {:.2f}\n",
               static_cast<double>(store.get_log().get_committed_slot_count() - slot_count) /
                   static_cast<double>(block_count));
  }

  void measure_lookups(uint64_t lookup_count) {
    remaining_count_ = static_cast<int64_t>(lookup_count);
    print_result("uniform lookups", lookup_count,
                 run_tasks(kBatchSize, [this] { return look_up_extents(); }));
  }

  void measure_checkpoint() {
    print_result("checkpoint", extent_count_,
                 run_tasks(1, [this] { return store.wait_for_new_checkpoint(); }));
  }

  void measure_counting() {
    print_result("counting live slots", extent_count_,
                 run_until([this] { return store.are_live_slots_counted(); }));
  }

  void measure_deletion() {
    auto next_map = std::make_shared<ClusterMap>(*map);
    next_map->settings.next_volume_id = 2;
    store.set_map(std::move(next_map));
    print_result("volume deletion", extent_count_,
                 run_until([this] { return store.get_index().get_block_count() == 0; }));
  }

  // The index ignores kListPages until the next replay.
  void write_directory() {
    run_tasks(1, [this] { return list_pages(); });
  }

 private:
  void print_result(const char* name, uint64_t count, double seconds) {
    fmt::print("{}: {:.2f} s, {:.0f} per second, {}\n", name, seconds,
               static_cast<double>(count) / seconds, describe_steps());
  }

  // The log grows from the other end of the file.
  [[nodiscard]] uint32_t get_unwritten_slot(uint64_t extent) const {
    return store.get_slot_count() - (extent + 1) * kBlocksPerExtent;
  }

  Task<> commit_group() {
    const int error = co_await store.get_log().commit();
    SYMBLOCK_CHECK(error == 0);
    co_await store.wait_for_space(estimate_slot_count(kBatchSize, 0));
  }

  Task<> fill_extents() {
    for (uint64_t count = 1; count <= extent_count_; ++count) {
      const uint64_t extent = count * kPermutationPrime % extent_count_;
      const uint64_t block = extent * kBlocksPerExtent;
      store.get_log().append_operation({OperationType::kPut, get_base_index(block),
                                        BlockAddress{1, block}, ++version,
                                        get_unwritten_slot(extent), kBlocksPerExtent});
      if (count % kBatchSize == 0 || count == extent_count_) co_await commit_group();
    }
  }

  Task<> list_pages() {
    std::vector<PageRecord> records;
    for (uint32_t base_index = 0; base_index < kBaseSliceCount; ++base_index) {
      for (uint64_t extent = base_index; extent < extent_count_; extent += kBaseSliceCount) {
        records.push_back({{1, extent * kBlocksPerExtent}, random(), {{0, 2}}, kBlocksPerExtent});
        if (records.size() < kPageRecordsPerOperation && extent + kBaseSliceCount < extent_count_)
          continue;
        store.get_log().append_snapshot(OperationType::kListPages, base_index,
                                        std::as_bytes(std::span(records)));
        records.clear();
      }
      co_await commit_group();
    }
  }

  Task<> write_blocks() {
    while (remaining_count_ > 0) {
      remaining_count_ -= kBatchSize;
      for (uint32_t count = 0; count < kBatchSize; ++count) {
        append_block(random() % (extent_count_ * kBlocksPerExtent));
      }
      co_await commit_group();
    }
  }

  Task<> look_up_extents() {
    while (remaining_count_-- > 0) {
      const uint64_t block = random() % extent_count_ * kBlocksPerExtent;
      const ExtentId id{get_base_index(block), {block, 1}};
      const bool is_loaded = co_await store.get_loader().load_extent(id);
      SYMBLOCK_CHECK(is_loaded &&
                     store.get_index().get_replica(id.base_index).get_entry({1, block}).has_data());
    }
  }

  uint64_t extent_count_;
  int64_t remaining_count_ = 0;
};

}  // namespace

void run_index_benchmarks(const std::string& path, uint64_t capacity, uint64_t extent_count,
                          const PoolOptions& options) {
  constexpr uint64_t kOperationCount = 100'000;
  std::optional<IndexBenchmark> benchmark(std::in_place, path, capacity, extent_count, options);
  benchmark->start_store();
  benchmark->measure_fill();
  benchmark->measure_checkpoint();
  benchmark->measure_lookups(kOperationCount);
  benchmark->measure_writes(kOperationCount);
  benchmark.emplace(path, capacity, extent_count, options);
  benchmark->start_store();
  benchmark->measure_counting();
  benchmark->measure_deletion();
}

void run_directory_benchmark(const std::string& path, uint64_t capacity, uint64_t extent_count,
                             const PoolOptions& options) {
  std::optional<IndexBenchmark> benchmark(std::in_place, path, capacity, extent_count,
                                          PoolOptions{.checkpoint_interval_bytes = capacity});
  benchmark->start_store();
  benchmark->write_directory();
  benchmark->measure_writes(kCheckpointIntervalFactor * extent_count * sizeof(PageRecord) /
                            kSlotSize);
  benchmark.emplace(path, capacity, extent_count, options);
}

}  // namespace symblock::pool
