#include "benchmark_store.hpp"

#include <malloc.h>

#include <ctime>

#include "base/checksum.hpp"
#include "map/map_format.hpp"
#include "map/map_store.hpp"

namespace symblock::pool {
namespace {

std::clock_t get_thread_microseconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1'000'000 + time.tv_nsec / 1000;
}

}  // namespace

double get_elapsed_seconds(Clock::time_point start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

double get_heap_size() {
  const struct mallinfo2 heap = mallinfo2();
  return static_cast<double>(heap.uordblks + heap.hblkhd);
}

BenchmarkStore::BenchmarkStore(const std::string& path, uint64_t capacity,
                               const PoolOptions& options, uint64_t synthetic_extent_count)
    : file(std::make_unique<SyntheticFile>(reactor->open_file(path, capacity).value(),
                                           synthetic_extent_count)),
      options(options) {
  const double heap_size = get_heap_size();
  Task<Result<uint64_t>> opening = store.open(1, 0);
  const double seconds = run_until([&] { return opening.await_ready(); });
  opening.await_resume().value();
  if (const uint64_t size = store.get_index().get_block_count() * kBlockSize; size != 0) {
    fmt::print("open: {:.3f} s and {:.1f} MiB for {:.1f} GiB\n", seconds,
               (get_heap_size() - heap_size) / (1 << 20), static_cast<double>(size) / (1 << 30));
  }
  std::ranges::generate(block_, [this] { return static_cast<std::byte>(random()); });
  checksum_ = compute_checksum(block_);
}

BenchmarkStore::~BenchmarkStore() {
  file.reset();
  scheduler.destroy_tasks();
}

void BenchmarkStore::start_store() {
  timer_ = reactor->add_timer(scheduler.get_tick_interval(), [this] {
    scheduler.notify_change();
    store.handle_tick();
  });
  hook_ = reactor->add_batch_hook([this] {
    scheduler.resume_waiters();
    store.flush();
    scheduler.resume_waiters();
  });
  MapStore maps;
  SYMBLOCK_CHECK(maps.apply_update(encode_genesis_map(1, kBaseSliceCount).value()));
  map = maps.get_map();
  store.set_map(map);
  for (uint32_t index = 0; index < kBaseSliceCount; ++index) {
    store.raise_state(index, {.since_epoch = 1});
  }
}

double BenchmarkStore::run_until(const std::function<bool()>& is_done) {
  const auto start = Clock::now();
  step_times_.clear();
  std::clock_t step_time = get_thread_microseconds();
  bool is_stopping = false;
  const auto hook = reactor->add_batch_hook([&] {
    const std::clock_t previous_time = std::exchange(step_time, get_thread_microseconds());
    step_times_.push_back(step_time - previous_time);
    if (is_done() && !std::exchange(is_stopping, true)) reactor->stop();
  });
  reactor->run_until_stopped();
  return get_elapsed_seconds(start);
}

double BenchmarkStore::run_tasks(uint32_t count, const std::function<Task<>()>& start_task) {
  std::vector<Task<>> tasks;
  std::generate_n(std::back_inserter(tasks), count, start_task);
  return run_until([&] { return std::ranges::all_of(tasks, &Task<>::await_ready); });
}

std::string BenchmarkStore::describe_steps() {
  if (step_times_.empty()) return "no step";
  std::ranges::sort(step_times_);
  return fmt::format("steps p99 {} us, p99.9 {} us, max {} us, {} of {} above 1 ms",
                     step_times_[step_times_.size() * 99 / 100],
                     step_times_[step_times_.size() * 999 / 1000], step_times_.back(),
                     step_times_.end() - std::ranges::upper_bound(step_times_, 1000),
                     step_times_.size());
}

void BenchmarkStore::append_block(uint64_t block) {
  store.get_log().append_block(get_base_index(block), {1, block}, ++version,
                               {checksum_, block_.data()});
}

}  // namespace symblock::pool
