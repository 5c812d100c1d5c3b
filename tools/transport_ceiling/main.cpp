// Measures the transport ceiling of a mirrored write cache on loopback TCP.
//
// Hosts send 4 KiB requests (70% writes, open loop) to controller shards. A shard copies each write
// into its cache, mirrors it to a partner shard and replies after the partner's acknowledgement.
// There is no map, index, checksum, deduplication or destage, so the result bounds the product from
// above for this I/O strategy (io_uring, multishot receive, one send per connection per loop).
#include <arpa/inet.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <CLI/CLI.hpp>

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <random>
#include <thread>

#include "transport.hpp"

namespace symblock::ceiling {
namespace {

using namespace std::chrono_literals;

constexpr size_t kCacheBlockCount = size_t{64} * 1024;
constexpr size_t kHugePageSize = size_t{2} << 20;
constexpr size_t kMaxPartnerCount = 7;
constexpr size_t kMaxInFlightPerHostThread = 4096;
constexpr Duration kSetupTime = 2s;
constexpr Duration kWarmupTime = 2s;

struct Options {
  size_t shard_count = 0;
  size_t host_thread_count = 0;
  size_t host_count = 0;
  double ops_per_second = 0;
  double seconds = 0;
  bool confirms_reads = false;
  bool is_busy_polling = false;
  Timestamp start_time{};
  Timestamp measurement_time{};
  Timestamp end_time{};
};

struct Worker {
  Transport transport;
  std::vector<size_t> partner_indexes;
  std::vector<int64_t> latencies_ns;
  double cpu_seconds = 0;
};

Timestamp get_time() { return std::chrono::steady_clock::now().time_since_epoch(); }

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
  worker.latencies_ns.reserve(ops_per_ns * (options.end_time - options.start_time).count());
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
    for (; send_time <= time && in_flight_count < kMaxInFlightPerHostThread; ++in_flight_count) {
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

void connect_workers(std::vector<Worker>& shards, std::vector<Worker>& host_threads,
                     size_t host_count) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);

  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t address_size = sizeof address;
  check_system_call(bind(listener, generic_address, address_size) == 0 &&
                        listen(listener, 16) == 0 &&
                        getsockname(listener, generic_address, &address_size) == 0,
                    "listen");
  const auto connect_pair = [&](Worker& client, Worker& server) {
    const int descriptor = socket(AF_INET, SOCK_STREAM, 0);
    check_system_call(descriptor >= 0 && connect(descriptor, generic_address, address_size) == 0,
                      "connect (check ulimit -n)");
    server.transport.add_connection(accept(listener, nullptr, nullptr));
    return client.transport.add_connection(descriptor);
  };
  for (size_t index = 0; index < shards.size(); ++index) {
    for (size_t step = 1; step <= std::min(kMaxPartnerCount, shards.size() - 1); ++step) {
      shards[index].partner_indexes.push_back(
          connect_pair(shards[index], shards[(index + step) % shards.size()]));
    }
    for (size_t host = 0; host < host_count; ++host) {
      connect_pair(host_threads[host % host_threads.size()], shards[index]);
    }
  }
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

int run_benchmark(Options options) {
  std::vector<Worker> shards(options.shard_count);
  std::vector<Worker> host_threads(std::min(options.host_thread_count, options.host_count));
  options.host_thread_count = host_threads.size();
  connect_workers(shards, host_threads, options.host_count);
  options.start_time = get_time() + kSetupTime;
  options.measurement_time = options.start_time + kWarmupTime;
  options.end_time =
      options.measurement_time + Duration(static_cast<int64_t>(options.seconds * 1e9));
  {
    std::vector<std::jthread> threads;
    threads.reserve(shards.size() + host_threads.size());
    for (Worker& worker : shards) threads.emplace_back([&] { run_shard(worker, options); });
    for (Worker& worker : host_threads) {
      threads.emplace_back([&, seed = threads.size()] { run_hosts(worker, options, seed); });
    }
  }
  return print_results(shards, host_threads, options.seconds);
}

}  // namespace
}  // namespace symblock::ceiling

int main(int argument_count, char** arguments) {
  symblock::ceiling::Options options;
  CLI::App parser("Measures the transport ceiling of a mirrored write cache on loopback TCP.");
  const auto add_argument = [&](const char* name, auto& value, auto minimum, auto maximum) {
    parser.add_option(name, value)->required()->check(CLI::Range(minimum, maximum));
  };
  add_argument("SHARDS", options.shard_count, 2, 1024);
  add_argument("HOST_THREADS", options.host_thread_count, 1, 1024);
  add_argument("HOSTS", options.host_count, 1, 100'000);
  add_argument("OPS_PER_SECOND", options.ops_per_second, 1.0, 1e8);
  add_argument("SECONDS", options.seconds, 0.1, 600.0);
  add_argument("CONFIRM_READS", options.confirms_reads, 0, 1);
  add_argument("BUSY_POLL", options.is_busy_polling, 0, 1);
  try {
    parser.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return parser.exit(error) == 0 ? 0 : 2;
  }
  return symblock::ceiling::run_benchmark(options);
}
