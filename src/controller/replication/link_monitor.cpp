#include "controller/replication/link_monitor.hpp"

#include <algorithm>
#include <utility>

#include "map/drain_transitions.hpp"

namespace symblock {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration kReportInterval = 10 * kTickInterval;
// The probe interval is a fraction of the time since the last operation, up to a limit.
constexpr int kIdleTimeDivisor = 4;
constexpr int kMaxProbeIntervalFactor = 64;
// A drained node needs a sample in each window of the SlowNodeDetector.
constexpr int kMaxDrainedProbeIntervalFactor = 10;

}  // namespace

void LinkMonitor::handle_tick() {
  const Timestamp now = context_.reactor.get_time();
  const uint64_t operation_count =
      context_.metrics.host_operation_count + context_.metrics.mirrored_record_count;
  if (std::exchange(operation_count_, operation_count) != operation_count) {
    operation_time_ = now;
  }
  for (auto& [shard, link] : context_.peer_links) monitor_peer_link(*link);
  context_.pool.for_each_link([this](Link& link) { collect_sample(link, kTickInterval); });
  if (latencies_.empty() || now - report_time_ < kReportInterval) return;
  report_time_ = now;
  context_.control.report_latencies(std::exchange(latencies_, {}));
}

Duration LinkMonitor::get_probe_interval(bool is_drained) const {
  const Duration min_interval = context_.options.probe_interval;
  return std::clamp(
      (context_.reactor.get_time() - operation_time_) / kIdleTimeDivisor, min_interval,
      (is_drained ? kMaxDrainedProbeIntervalFactor : kMaxProbeIntervalFactor) * min_interval);
}

void LinkMonitor::monitor_peer_link(PeerLink& link) {
  const NodeId node = link.get_shard().node;
  const bool is_drained = is_drained_as_slow(context_.get_map().find_node(node));
  const Duration probe_interval = get_probe_interval(is_drained);
  collect_sample(link, std::max(kTickInterval, probe_interval / 2));
  const Duration age = context_.reactor.get_time() - link.sampler.get_start_time();
  if (link.sampler.is_timing()) {
    const Duration silence = kTickInterval * static_cast<int64_t>(link.get_silent_tick_count());
    if (link.is_witness() && silence > kTickInterval) {
      context_.control.report_wait(node, std::min(age, silence));
    }
  } else if (probe_interval != Duration() && age >= probe_interval &&
             (link.is_witness() || is_drained)) {
    // Hosts whose requests all wait for the peer send none that would show its delay here.
    link.request_barrier();
  }
}

void LinkMonitor::collect_sample(Link& link, Duration min_weight) {
  if (const auto sample = link.sampler.take_sample()) {
    const double latency = Seconds(sample->latency).count();
    const double weight = std::max(latency, Seconds(min_weight).count());
    latencies_[{sample->kind, link.get_shard().node}] += {latency * weight, weight, latency};
  }
  link.sampler.request_sample(context_.reactor);
}

}  // namespace symblock
