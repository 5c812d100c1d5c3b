// Measures the transport ceiling between machines. Each machine runs one shard or one host thread,
// and each host process prints its own results.
#include <arpa/inet.h>
#include <poll.h>
#include <CLI/CLI.hpp>

#include <algorithm>
#include <chrono>
#include <random>
#include <string>
#include <thread>

#include "workers.hpp"

namespace symblock::ceiling {
namespace {

// All shards listen from this long before the start, and all processes then connect.
constexpr Duration kConnectTime = std::chrono::seconds(5);
// No process closes a connection that another, whose clock differs, may still use.
constexpr Duration kLingerTime = std::chrono::seconds(2);

struct NetworkOptions : Options {
  std::vector<std::string> addresses;
  uint16_t port = 7900;
  double start_unix_seconds = 0;
  std::optional<size_t> shard_index;
};

Duration convert_seconds(double seconds) { return Duration(static_cast<int64_t>(seconds * 1e9)); }

// `open_socket` is bind or connect.
int create_socket(const std::string& host, uint16_t port, const auto& open_socket) {
  sockaddr_in address{AF_INET, htons(port), {inet_addr(host.c_str())}, {}};
  const int descriptor = socket(AF_INET, SOCK_STREAM, 0);
  const int enabled = 1;
  check_system_call(
      descriptor >= 0 &&
          setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled) == 0 &&
          open_socket(descriptor, reinterpret_cast<sockaddr*>(&address), sizeof address) == 0,
      host.c_str());
  return descriptor;
}

size_t connect_to_shard(Worker& worker, const NetworkOptions& options, size_t index) {
  const std::string& address = options.addresses[index % options.addresses.size()];
  return worker.transport.add_connection(create_socket(address, options.port, connect));
}

void wait_until(Timestamp time) { std::this_thread::sleep_for(time - get_time()); }

void serve_shard(Worker& shard, const NetworkOptions& options, size_t index) {
  pollfd listener{create_socket(options.addresses[index], options.port, bind), POLLIN, 0};
  check_system_call(listen(listener.fd, SOMAXCONN) == 0, "listen");
  wait_until(options.start_time - kConnectTime);
  for (size_t step = 1; step <= std::min(kMaxPartnerCount, options.addresses.size() - 1); ++step) {
    shard.partner_indexes.push_back(connect_to_shard(shard, options, index + step));
  }
  while (get_time() < options.start_time) {
    if (poll(&listener, 1, 10) == 1) {
      shard.transport.add_connection(accept(listener.fd, nullptr, nullptr));
    }
  }
  run_shard(shard, options);
}

void send_requests(Worker& hosts, const NetworkOptions& options) {
  const uint64_t seed = std::random_device()();
  wait_until(options.start_time - kConnectTime);
  for (size_t index = 0; index < options.host_count * options.addresses.size(); ++index) {
    connect_to_shard(hosts, options, seed + index);
  }
  run_hosts(hosts, options, seed);
}

int run_process(NetworkOptions options) {
  raise_open_file_limit();
  options.host_thread_count = 1;
  options.confirms_reads = true;
  options.start_time = get_time() + convert_seconds(options.start_unix_seconds) -
                       std::chrono::system_clock::now().time_since_epoch();
  options.measurement_time = options.start_time + kWarmupTime;
  options.end_time = options.measurement_time + convert_seconds(options.seconds);
  std::vector<Worker> workers(1);
  if (options.shard_index) {
    serve_shard(workers.front(), options, *options.shard_index % options.addresses.size());
  } else {
    send_requests(workers.front(), options);
  }
  wait_until(options.end_time + kLingerTime);
  return options.shard_index ? 0 : print_results({}, workers, options.seconds);
}

}  // namespace
}  // namespace symblock::ceiling

int main(int argument_count, char** arguments) {
  symblock::ceiling::NetworkOptions options;
  options.ops_per_second = 1e7;
  CLI::App parser("Measures the transport ceiling of a mirrored write cache between machines.");
  parser.add_option("ADDRESS", options.addresses, "Of every shard, in the same order everywhere")
      ->required()
      ->expected(2, 1024)
      ->check(CLI::ValidIPV4);
  CLI::App* roles = parser.add_option_group("Role");
  roles->require_option(1);
  roles->add_option("--shard", options.shard_index, "Run the shard at this index of the addresses");
  roles->add_option("--hosts", options.host_count, "Run this many hosts")
      ->check(CLI::Range(1, 100'000));
  parser.add_option("--start-time", options.start_unix_seconds, "Unix time, 6 s or more ahead")
      ->required()
      ->check(CLI::Range(0.0, 4e9));
  parser.add_option("--seconds", options.seconds, "Measured time")
      ->required()
      ->check(CLI::Range(0.1, 600.0));
  parser.add_option("--port", options.port)->capture_default_str();
  parser.add_option("--rate", options.ops_per_second, "Of this process (default: saturation)")
      ->check(CLI::Range(1.0, 1e8));
  parser.add_option("--queue-depth", options.queue_depth, "Of this process")
      ->capture_default_str()
      ->check(CLI::Range(1, 65'536));
  try {
    parser.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return parser.exit(error) == 0 ? 0 : 2;
  }
  return symblock::ceiling::run_process(options);
}
