#include "workers.hpp"

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <cstdlib>
#include <random>

namespace symblock::ceiling {
namespace {

using namespace std::chrono_literals;

constexpr size_t kCacheBlockCount = size_t{64} * 1024;
constexpr size_t kHugePageSize = size_t{2} << 20;
constexpr double kMaxReservedSampleCount = 1e8;

double get_thread_cpu_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

// Calls run_iteration until options.end_time and records the CPU time of the measured interval.
void run_loop(Worker& worker, const Options& options, const auto& run_iteration) {
  while (get_time() < options.measurement_time) run_iteration();
  const double initial_cpu_seconds = get_thread_cpu_seconds();
  while (get_time() < options.end_time) run_iteration();
  worker.cpu_seconds = get_thread_cpu_seconds() - initial_cpu_seconds;
}

}  // namespace

void raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

void run_shard(Worker& worker, const Options& options) {
  constexpr size_t kCacheSize = kCacheBlockCount * kBlockSize;
  auto* cache = static_cast<std::byte*>(std::aligned_alloc(kHugePageSize, kCacheSize));
  check_system_call(cache != nullptr, "aligned_alloc");
  madvise(cache, kCacheSize, MADV_HUGEPAGE);
  std::memset(cache, 1, kCacheSize);
  std::minstd_rand random;
  Transport& transport = worker.transport;
  transport.start(options.is_busy_polling);
  const auto handle_message = [&](size_t index, Header header, const std::byte* payload) {
    using enum MessageKind;
    std::byte* block = cache + random() % kCacheBlockCount * kBlockSize;
    std::memcpy(block, payload, header.payload_size);
    if (header.kind == kWrite || header.kind == kRead) header.connection_index = index;
    if (header.kind == kWrite || (header.kind == kRead && options.confirms_reads)) {
      header.kind = kMirror;
      transport.queue_message(worker.partner_indexes[random() % worker.partner_indexes.size()],
                              header, payload);
    } else if (header.kind == kMirror) {
      header.kind = kMirrorAck;
      header.payload_size = 0;
      transport.queue_message(index, header, block);
    } else {
      header.kind = kReply;
      header.payload_size = header.request_kind == kRead ? kBlockSize : 0;
      transport.queue_message(header.connection_index, header, block);
    }
  };
  run_loop(worker, options, [&] { transport.poll_messages(1ms, handle_message); });
  std::free(cache);
}

void run_hosts(Worker& worker, const Options& options, uint64_t seed) {
  const double ops_per_ns = options.ops_per_second * 1e-9 / options.host_thread_count;
  std::mt19937_64 random(seed);
  std::exponential_distribution<double> interval_ns(ops_per_ns);
  const ByteVector block(kBlockSize, std::byte{1});
  worker.latencies_ns.reserve(std::min(
      kMaxReservedSampleCount, ops_per_ns * (options.end_time - options.start_time).count()));
  Transport& transport = worker.transport;
  transport.start(options.is_busy_polling);
  Timestamp send_time = options.start_time;
  size_t in_flight_count = 0;
  const auto handle_reply = [&](size_t /*index*/, Header header, const std::byte* /*payload*/) {
    --in_flight_count;
    const Timestamp reply_time = get_time();
    if (reply_time >= options.measurement_time) {
      worker.latencies_ns.push_back(reply_time.count() - header.intended_send_ns);
    }
  };
  run_loop(worker, options, [&] {
    const Timestamp time = get_time();
    for (; send_time <= time && in_flight_count < options.queue_depth; ++in_flight_count) {
      const bool is_write = random() % 10 < 7;
      const MessageKind kind = is_write ? MessageKind::kWrite : MessageKind::kRead;
      transport.queue_message(random() % transport.get_connection_count(),
                              {kind, kind, is_write ? kBlockSize : 0, 0, send_time.count()},
                              block.data());
      send_time += Duration(static_cast<int64_t>(interval_ns(random)));
    }
    transport.poll_messages(std::clamp<Duration>(send_time - time, 1us, 1ms), handle_reply);
  });
}

int print_results(const std::vector<Worker>& shards, const std::vector<Worker>& host_threads,
                  double seconds) {
  std::vector<int64_t> latencies_ns;
  double shard_cpu_seconds = 0;
  double host_cpu_seconds = 0;
  for (const Worker& worker : shards) shard_cpu_seconds += worker.cpu_seconds;
  for (const Worker& worker : host_threads) {
    host_cpu_seconds += worker.cpu_seconds;
    latencies_ns.insert(latencies_ns.end(), worker.latencies_ns.begin(), worker.latencies_ns.end());
  }
  if (latencies_ns.empty()) {
    fmt::print(stderr, "no operation completed\n");
    return 1;
  }
  std::ranges::sort(latencies_ns);
  const size_t op_count = latencies_ns.size();
  fmt::print(
      R"({{"ops_per_second": {:.0f}, "p50_us": {}, "p99_us": {}, "shard_cpu_us_per_op": {:.2f}, )"
      R"("host_cpu_us_per_op": {:.2f}}})"
      "\n",
      op_count / seconds, latencies_ns[op_count / 2] / 1000,
      latencies_ns[op_count * 99 / 100] / 1000, shard_cpu_seconds * 1e6 / op_count,
      host_cpu_seconds * 1e6 / op_count);
  return 0;
}

}  // namespace symblock::ceiling
