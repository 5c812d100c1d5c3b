#include "bench/load_driver.hpp"

#include <pthread.h>
#include <boost/asio/post.hpp>

#include <algorithm>
#include <cerrno>

#include "base/cpu_claims.hpp"
#include "bench/resource_monitor.hpp"

namespace symblock::bench {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(5);
// Per thread.
constexpr uint64_t kMaxTrafficBytes = uint64_t{64} << 20;
constexpr uint64_t kMaxScanBytes = uint64_t{8} << 20;

}  // namespace

std::atomic<int> interrupt_count{0};

LoadDriver::LoadDriver(const BenchOptions& options, ClusterAdmin& admin, Verifier& verifier,
                       history::HistoryWriter* history_writer,
                       std::vector<std::unique_ptr<Transport>> transports, uint64_t seed)
    : options_(options), admin_(admin), layout_(verifier.get_state().layout), seed_(seed) {
  const Timestamp origin = read_clock();
  for (uint32_t index = 0; index < transports.size(); ++index) {
    Worker& worker = workers_.emplace_back();
    worker.load = std::make_unique<LoadThread>(index, std::move(transports[index]), verifier,
                                               history_writer, origin, seed);
    worker.load->set_equal_checksums(options.has_equal_checksums);
    boost::asio::post(worker.thread, [index, thread_count = transports.size()] {
      pthread_setname_np(pthread_self(), "hosts");
      // Without a spare CPU, a thread that migrates shares one with another.
      if (const auto cpus = list_allowed_cpus(); cpus.size() == thread_count) {
        set_allowed_cpus({cpus[index]});
      }
    });
  }
}

LoadDriver::~LoadDriver() {
  for (Worker& worker : workers_) {
    boost::asio::post(worker.thread, [&worker] {
      worker.load->finish_history();
      worker.load.reset();
    });
  }
  for (Worker& worker : workers_) worker.thread.join();
}

void LoadDriver::run_phase(Phase& phase, const std::vector<RequestSource*>& sources,
                           const WindowHandler& handle_window,
                           const std::function<void()>& handle_tick) {
  phase.timeout = convert_seconds(options_.timeout_seconds);
  phase.max_in_flight_count = options_.queue_depth;
  WindowCollector collector(workers_.size());
  for (size_t index = 0; index < workers_.size(); ++index) {
    boost::asio::post(workers_[index].thread, [&, index] {
      workers_[index].load->run_phase(phase, *sources[index], collector);
    });
  }
  Duration elapsed{};
  for (bool is_finished = false; !is_finished;) {
    admin_.poll(kTickInterval);
    is_finished = collector.is_finished();
    if (interrupt_count > handled_interrupt_count_) {
      ++handled_interrupt_count_;
      phase.end_time = std::min(phase.end_time.load(), read_clock());
    }
    handle_tick();
    while (const auto window = collector.take_window()) {
      const Duration limit = std::min(phase.end_time.load(), read_clock()) - phase.start_time;
      const Duration length = std::clamp(limit - elapsed, Duration{}, kWindowLength);
      elapsed += length;
      totals_.add_window(*window);
      handle_window(*window, length, elapsed);
    }
  }
}

bool LoadDriver::has_unanswered_requests() const {
  return std::ranges::any_of(
      workers_, [](const Worker& worker) { return worker.load->get_in_flight_count() > 0; });
}

bool LoadDriver::scan_volumes(RequestClass request_class) {
  VolumeScan scan(layout_, request_class);
  Phase phase{.start_time = read_clock(), .max_in_flight_bytes = kMaxScanBytes};
  uint64_t byte_count = 0;
  const uint64_t initial_error_count = totals_.error_count;
  const bool is_prefill = request_class == RequestClass::kWrite;
  const auto handle_window = [&](const Window& window, Duration length, Duration elapsed) {
    byte_count += window.byte_count;
    print_progress(options_.progress_format, is_prefill ? "prefill" : "read-back", elapsed,
                   describe_window(window, length));
    if (is_prefill && totals_.error_count > initial_error_count) phase.end_time = read_clock();
  };
  run_phase(phase, {workers_.size(), &scan}, handle_window, [] {});
  return byte_count == layout_.get_total_size();
}

Result<Timestamp> LoadDriver::wait_for_start() {
  if (!options_.start_unix_seconds) return read_clock();
  const Duration delay = convert_seconds(*options_.start_unix_seconds) -
                         std::chrono::system_clock::now().time_since_epoch();
  if (delay < Duration{}) {
    return make_error(ETIMEDOUT, "the prefill ended {:.1f} s after --start-time",
                      -std::chrono::duration<double>(delay).count());
  }
  // The hosts send nothing but keep running, so that they complete their handshakes and follow the
  // map.
  VolumeScan source(layout_, RequestClass::kRead);
  Phase phase{.start_time = read_clock(), .max_in_flight_bytes = 0};
  phase.end_time = phase.start_time + delay;
  run_phase(phase, {workers_.size(), &source}, [](const Window&, Duration, Duration) {}, [] {});
  if (phase.end_time.load() < phase.start_time + delay) {
    return make_error(EINTR, "interrupted before --start-time");
  }
  return read_clock();
}

Result<Json> LoadDriver::measure_traffic(const Workload& workload) {
  TrafficPosition position;
  std::deque<TrafficGenerator> generators;
  std::vector<RequestSource*> sources;
  for (uint64_t index = 0; index < workers_.size(); ++index) {
    std::seed_seq seed{seed_, seed_ >> 32, index};
    const ThreadPosition thread{static_cast<uint32_t>(index),
                                static_cast<uint32_t>(workers_.size())};
    sources.push_back(&generators.emplace_back(workload, layout_, position, seed, thread));
  }

  const auto start_time = wait_for_start();
  if (!start_time) return tl::unexpected(start_time.error());
  Phase phase{.start_time = *start_time, .max_in_flight_bytes = kMaxTrafficBytes};
  const auto thread_count = static_cast<double>(workers_.size() * options_.part.second);
  if (options_.rate > 0) phase.rates[Duration{}] = options_.rate / thread_count;
  for (const auto& [seconds, rate] : options_.rate_changes) {
    phase.rates[workload.warmup + convert_seconds(seconds)] = rate / thread_count;
  }
  const Timestamp measure_time = phase.start_time + workload.warmup;
  phase.end_time = measure_time + convert_seconds(options_.duration_seconds);

  Window measured;
  Json windows = Json::array();
  const auto handle_window = [&](const Window& window, Duration length, Duration elapsed) {
    Json fields = describe_window(window, length);
    if (elapsed <= workload.warmup) {
      print_progress(options_.progress_format, "warmup", elapsed, fields);
      return;
    }
    print_progress(options_.progress_format, "measure", elapsed - workload.warmup, fields);
    measured.add_window(window);
    windows.push_back(std::move(fields));
  };
  // The cluster's metrics are the same for all parts, and each request for them reaches every node.
  ResourceMonitor monitor(admin_, options_.part.first == 0);
  Timestamp sample_time = measure_time;
  const auto sample_resources = [&] {
    const Timestamp end_time = phase.end_time;
    while (sample_time != Timestamp::max() && read_clock() >= std::min(sample_time, end_time)) {
      monitor.request_sample();
      sample_time = sample_time < end_time ? sample_time + kWindowLength : Timestamp::max();
    }
  };
  run_phase(phase, sources, handle_window, sample_resources);
  if (windows.empty()) return make_error(EINTR, "interrupted during the warm-up");

  const std::vector<ResourceSample> samples = monitor.collect_samples();
  for (size_t index = 0; index < windows.size(); ++index) {
    const ResourceSample& sample = samples[std::min(index + 1, samples.size() - 1)];
    windows[index]["dirty_bytes"] = sum_controller_gauge(sample, &ShardSample::dirty_bytes);
    windows[index]["single_copy_bytes"] =
        sum_controller_gauge(sample, &ShardSample::single_copy_bytes);
  }
  const Duration duration = phase.end_time.load() - measure_time;
  const double seconds = std::chrono::duration<double>(duration).count();
  Json report{{"start_monotonic_ns", measure_time.count()}, {"duration_seconds", seconds}};
  report.update(describe_window(measured, duration));
  report.erase("in_flight");
  report.update(summarize_resources(
      samples, static_cast<double>(measured.operation_count) / seconds, options_.part.second));
  report["windows"] = std::move(windows);
  return report;
}

std::vector<std::string> LoadDriver::list_problems() const {
  std::vector<std::string> problems;
  for (const Worker& worker : workers_) {
    std::ranges::copy(worker.load->get_problems(), std::back_inserter(problems));
  }
  return problems;
}

}  // namespace symblock::bench
