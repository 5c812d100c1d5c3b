#include "control/load_reporter.hpp"

#include <algorithm>

namespace symblock {
namespace {

constexpr double kRateSmoothingTickCount = 8;
// Bounds the window while no balancer asks.
constexpr int kMaxWindowRoundCount = 3;
// A flood that lasts longer cannot be balanced, and must not shorten the rounds forever.
constexpr uint32_t kMaxFloodReportCount = 16;
// Of the flood rate. A home whose network is full serves far fewer requests than its hosts have.
constexpr double kMinBacklogFraction = 1.0 / 3;
constexpr float kMaxDemandFactor = 10;

}  // namespace

LoadReporter::LoadReporter(ControlContext& context)
    : context_(context),
      window_(context.metrics.size()),
      window_start_(context.reactor.get_time()),
      recent_request_counts_(context.metrics.size()) {}

void LoadReporter::handle_tick() {
  drain_samplers();
  const std::chrono::duration<double> period =
      kRateSmoothingTickCount * context_.options.tick_interval;
  for (size_t index = 0; index < context_.metrics.size(); ++index) {
    const double rate = recent_request_counts_[index] / period.count();
    context_.metrics[index].sampler.set_interval(static_cast<uint32_t>(rate / kSamplesPerSecond) +
                                                 1);
    recent_request_counts_[index] =
        std::max(recent_request_counts_[index] * (1 - 1 / kRateSmoothingTickCount), 1.0);
  }
  if (context_.reactor.get_time() - window_start_ >
      kMaxWindowRoundCount * context_.options.planner.balancer.round_interval) {
    last_report_.reset();
    restart_window();
  }
}

std::optional<LoadReport> LoadReporter::take_report(const LoadQuery& query) {
  if (context_.node.role == NodeRole::kPool) return std::nullopt;
  if (query.is_from_standby) return last_report_;
  last_query_ = query;
  const Duration duration = context_.reactor.get_time() - window_start_;
  if (duration < context_.options.planner.balancer.round_interval / kMaxReportsPerRound)
    return std::nullopt;
  drain_samplers();
  last_report_ = window_.build_report(*context_.get_map(), query, duration);
  for (const size_t index : backlogged_base_indexes_) raise_to_assumed_demand(*last_report_, index);
  restart_window();
  return last_report_;
}

std::optional<LoadReport> LoadReporter::take_flood_report() {
  const Timestamp now = context_.reactor.get_time();
  const std::chrono::duration<double> duration = now - flood_check_time_;
  if (duration < context_.options.planner.balancer.round_interval / kMaxReportsPerRound)
    return std::nullopt;
  const double min_request_count = last_query_.flood_rate * duration.count();
  bool is_flooded = false;
  backlogged_base_indexes_.clear();
  for (const auto& [key, counts] : request_counts_) {
    const bool is_backlogged = counts.with_backlog >= kMinBacklogFraction * min_request_count &&
                               last_query_.assumed_flood_demand > last_query_.flood_rate;
    if (is_backlogged && flood_count_ < kMaxFloodReportCount)
      backlogged_base_indexes_.insert(key.second);
    is_flooded |= is_backlogged || counts.total >= min_request_count;
  }
  std::optional<LoadReport> report;
  if (is_flooded && flood_count_ < kMaxFloodReportCount) {
    report = take_report(last_query_);
    if (!report) return report;  // The next tick repeats the check.
  }
  flood_count_ = is_flooded ? flood_count_ + 1 : 0;
  flood_check_time_ = now;
  request_counts_.clear();
  return report;
}

void LoadReporter::raise_to_assumed_demand(LoadReport& report, size_t base_index) const {
  const auto slices = std::ranges::equal_range(
      report.slices, base_index, {},
      [&](const SliceLoad& slice) { return context_.get_map()->get_base_index(slice.first_key); });
  float operations = 1;
  for (const SliceLoad& slice : slices) operations += slice.load.operations;
  const float factor =
      std::clamp(last_query_.assumed_flood_demand / operations, 1.0F, kMaxDemandFactor);
  for (SliceLoad& slice : slices) {
    slice.load = slice.load * factor;
    for (RangeLoad& range : slice.ranges) {
      range.operations *= factor;
      range.work *= factor;
      range.write_work *= factor;
    }
  }
}

void LoadReporter::drain_samplers() {
  for (uint32_t index = 0; index < context_.metrics.size(); ++index) {
    context_.metrics[index].sampler.drain_samples([&](const RequestSample& sample) {
      recent_request_counts_[index] += sample.weight;
      window_.add_sample(index, sample);
      if (last_query_.flood_rate > 0 && !sample.is_forwarded) {
        RequestCounts& counts =
            request_counts_[{index, context_.get_map()->get_base_index(sample.key)}];
        counts.total += sample.weight;
        if (sample.has_backlog) counts.with_backlog += sample.weight;
      }
    });
    context_.metrics[index].sampler.drain_latencies(
        [&](const LatencySample& sample) { window_.add_latency(sample); });
  }
}

void LoadReporter::restart_window() {
  window_.clear();
  window_start_ = context_.reactor.get_time();
}

}  // namespace symblock
