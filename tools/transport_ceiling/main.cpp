// Measures the transport ceiling of a mirrored write cache on loopback TCP.
//
// Hosts send 4 KiB requests (70% writes, open loop) to controller shards. A shard copies each write
// into its cache, mirrors it to a partner shard and replies after the partner's acknowledgement.
// There is no map, index, checksum, deduplication or destage, so the result bounds the product from
// above for this I/O strategy (io_uring, multishot receive, one send per connection per loop).
#include <arpa/inet.h>
#include <CLI/CLI.hpp>

#include <algorithm>
#include <chrono>
#include <thread>

#include "workers.hpp"

namespace symblock::ceiling {
namespace {

constexpr Duration kSetupTime = std::chrono::seconds(2);

void connect_workers(std::vector<Worker>& shards, std::vector<Worker>& host_threads,
                     size_t host_count) {
  raise_open_file_limit();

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
