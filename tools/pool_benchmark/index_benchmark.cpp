#include "index_benchmark.hpp"

#include "benchmark_store.hpp"
#include "map/map_editor.hpp"
#include "map/map_format.hpp"
#include "map/map_store.hpp"
#include "pool/checkpoint.hpp"

namespace symblock::pool {
namespace {

constexpr uint32_t kBatchSize = 32;
constexpr int kIndexWriterCount = 16;
constexpr uint64_t kLookupCount = 100'000;
constexpr uint64_t kPermutationPrime = 2'654'435'761;

class IndexBenchmark : public BenchmarkStore {
 public:
  IndexBenchmark(const std::string& path, uint64_t capacity, uint64_t extent_count,
                 const PoolOptions& options, bool is_synthetic)
      : BenchmarkStore(path, capacity, options, is_synthetic ? extent_count : 0),
        extent_count_(extent_count) {
    start_store();
  }

  void measure_fill() {
    print_result("fill", extent_count_, run_tasks(1, [this] { return fill_extents(); }));
  }

  // Ends with a crash just before the second checkpoint is complete.
  void measure_writes() {
    remaining_count_ = INT64_MAX;
    const uint64_t slot_count = store.get_log().get_committed_slot_count();
    const WriteVersion first_version = version;
    scheduler.add_task(crash_at_second_checkpoint());
    for (int count = 0; count < kIndexWriterCount; ++count) scheduler.add_task(write_blocks());
    const double seconds = run_until([this] { return file->has_crashed(); });
    print_result("uniform writes", version - first_version, seconds);
    fmt::print("slots per block: {:.2f}\n",
               static_cast<double>(store.get_log().get_committed_slot_count() - slot_count) /
                   static_cast<double>(version - first_version));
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
                 run_until([this] { return store.get_segments().is_counted(); }));
  }

  void measure_deletion() {
    create_volume();
    edit_map([](MapEditor& editor) { editor.erase_volume(1); });
    print_result("volume deletion", extent_count_,
                 run_until([this] { return store.get_index().get_block_count() == 0; }));
  }

  void create_volume() {
    SYMBLOCK_CHECK(maps_.apply_update(encode_map_snapshot(*map)));
    edit_map([](MapEditor& editor) {
      editor.put_volume({.id = editor.edit_settings().next_volume_id++,
                         .name = "volume",
                         .size = kMaxVolumeSize});
    });
  }

  void create_snapshot() {
    edit_map([](MapEditor& /*editor*/) {});
    edit_map([](MapEditor& editor) {
      const MapVersion close_version = editor.get_map().version;
      editor.put_snapshot({.id = editor.edit_settings().next_snapshot_id++,
                           .name = "snapshot",
                           .state = SnapshotState::kDurable,
                           .prepare_version = close_version - 2,
                           .cut_version = close_version - 1,
                           .close_version = close_version,
                           .volume_ids = {1}});
    });
    run_tasks(1, [this] { return overwrite_extents(); });
  }

  void measure_fixed_writes(uint64_t write_count) {
    const uint64_t slot_count = store.get_log().get_committed_slot_count();
    const std::clock_t cpu_time = std::clock();
    remaining_count_ = static_cast<int64_t>(write_count / kBatchSize);
    print_result("uniform writes", write_count,
                 run_tasks(kIndexWriterCount, [this] { return write_blocks(); }));
    fmt::print(
        "slots per block: {:.2f}, CPU per block: {:.1f} us\n",
        static_cast<double>(store.get_log().get_committed_slot_count() - slot_count) / write_count,
        static_cast<double>(std::clock() - cpu_time) * 1e6 / CLOCKS_PER_SEC / write_count);
  }

  void measure_snapshot_deletion() {
    edit_map([this](MapEditor& editor) {
      for (const auto& [id, snapshot] : *map->snapshots) editor.erase_snapshot(id);
      Volume volume = *map->find_volume(VolumeId{1});
      volume.prune_version = editor.get_map().version;
      editor.put_volume(volume);
    });
    print_result("snapshot deletion", extent_count_, run_until([this] {
                   return store.get_index().get_block_count() == extent_count_ * kBlocksPerExtent;
                 }));
  }

  // The index ignores kListPages until the next replay.
  void write_directory() {
    run_tasks(1, [this] { return list_pages(); });
  }

 private:
  void print_result(const char* name, uint64_t count, double seconds) {
    fmt::print("{}: {:.2f} s, {:.0f} per second, heap {:.0f} MiB, {}\n", name, seconds,
               static_cast<double>(count) / seconds, get_heap_size() / (1 << 20), describe_steps());
  }

  // Later writes have the new map version.
  void edit_map(const std::function<void(MapEditor&)>& edit) {
    MapEditor editor(maps_.get_map());
    edit(editor);
    SYMBLOCK_CHECK(maps_.apply_update(editor.encode_delta()));
    map = maps_.get_map();
    store.set_map(map);
    version = get_first_write_version(map->version);
  }

  // The log grows from the other end of the file.
  [[nodiscard]] uint32_t get_unwritten_slot(uint64_t extent) const {
    return store.get_slot_count() - (extent + 1) * kBlocksPerExtent;
  }

  Task<> commit_group() {
    const int error = co_await store.get_log().commit();
    SYMBLOCK_CHECK(error == 0);
    co_await store.wait_for_space(estimate_slot_count(kBatchSize, 0),
                                  kBatchSize * (kLookupCost + kBlockCost));
  }

  Task<> fill_extents() {
    for (uint64_t count = 1; count <= extent_count_; ++count) {
      const uint64_t extent = count * kPermutationPrime % extent_count_;
      const uint64_t block = extent * kBlocksPerExtent;
      store.get_log().append_operation({OperationType::kPut, get_base_index(block),
                                        BlockAddress{1, block}, ++version,
                                        get_unwritten_slot(extent), kBlocksPerExtent});
      store.get_log().end_transaction();
      if (count % kBatchSize == 0 || count == extent_count_) co_await commit_group();
    }
  }

  Task<> overwrite_extents() {
    constexpr uint16_t kChangedCount = 4;
    for (uint64_t extent = 0; extent < extent_count_; ++extent) {
      const uint64_t block =
          extent * kBlocksPerExtent + random() % (kBlocksPerExtent - kChangedCount + 1);
      store.get_log().append_operation({OperationType::kPut, get_base_index(block),
                                        BlockAddress{1, block}, ++version,
                                        get_unwritten_slot(extent), kChangedCount});
      store.get_log().end_transaction();
      if ((extent + 1) % kBatchSize == 0 || extent + 1 == extent_count_) co_await commit_group();
    }
  }

  // The last four fifths of the file.
  void list_used_segments() {
    const uint32_t segment_count = store.get_segments().get_segment_count();
    for (uint32_t first = segment_count / 5 - 1; first < segment_count;) {
      const ByteVector bitmap(std::min(segment_count / 64, 2000U), std::byte{0xff});
      first = std::min<uint32_t>(first, segment_count - bitmap.size() * CHAR_BIT);
      store.get_log().append_operation({.type = OperationType::kListUsedSegments, .slot = first},
                                       bitmap);
      first += bitmap.size() * CHAR_BIT;
    }
  }

  Task<> list_pages() {
    list_used_segments();
    co_await file->write_backing_range();
    std::vector<PageRecord> records;
    for (uint32_t base_index = 0; base_index < kBaseSliceCount; ++base_index) {
      for (uint64_t extent = base_index; extent < extent_count_; extent += kBaseSliceCount) {
        records.push_back(file->make_page_record(extent));
        if (records.size() < kPageRecordsPerOperation && extent + kBaseSliceCount < extent_count_)
          continue;
        store.get_log().append_snapshot(OperationType::kListPages, base_index,
                                        std::as_bytes(std::span(records)));
        records.clear();
      }
      co_await commit_group();
    }
  }

  Task<> crash_at_second_checkpoint() {
    co_await store.wait_for_new_checkpoint();
    file->crash_at_checkpoint();
  }

  Task<> write_blocks() {
    while (remaining_count_-- > 0) {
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
      const bool is_loaded = co_await store.get_loader().load_newest_entries(id);
      SYMBLOCK_CHECK(is_loaded &&
                     store.get_index().get_replica(id.base_index).get_entry({1, block}).has_data());
    }
  }

  MapStore maps_;
  uint64_t extent_count_;
  int64_t remaining_count_ = 0;
};

}  // namespace

void run_index_benchmarks(const std::string& path, uint64_t capacity, uint64_t extent_count,
                          const PoolOptions& options, bool is_synthetic) {
  std::optional<IndexBenchmark> benchmark;
  const auto restart_store = [&](const PoolOptions& next_options) {
    benchmark.emplace(path, capacity, extent_count, next_options, is_synthetic);
  };
  if (is_synthetic) {
    restart_store({.checkpoint_interval_bytes = capacity});
    benchmark->write_directory();
  }
  restart_store(options);
  if (!is_synthetic) benchmark->measure_fill();
  benchmark->measure_writes();
  restart_store(options);
  benchmark->measure_counting();
  benchmark->measure_checkpoint();
  benchmark->measure_lookups(kLookupCount);
  benchmark->measure_deletion();
}

void run_snapshot_benchmarks(const std::string& path, uint64_t capacity, uint64_t extent_count,
                             const PoolOptions& options, uint32_t snapshot_count) {
  constexpr uint64_t kWriteCount = 32'768;
  IndexBenchmark benchmark(path, capacity, extent_count, options, false);
  benchmark.create_volume();
  benchmark.measure_fill();
  for (uint32_t count = 0; count < snapshot_count; ++count) benchmark.create_snapshot();
  benchmark.measure_checkpoint();
  benchmark.measure_lookups(kLookupCount);
  benchmark.measure_fixed_writes(kWriteCount);
  benchmark.measure_snapshot_deletion();
}

}  // namespace symblock::pool
