#include "management/replica_copier.hpp"

#include "base/units.hpp"
#include "management/command_error.hpp"

namespace symblock {
namespace {

constexpr size_t kConcurrentVolumeCount = 32;
constexpr size_t kScanRangeCount = 16384;
constexpr size_t kBatchRangeCount = size_t{1} << 20;
constexpr Duration kProgressInterval = std::chrono::seconds(10);
constexpr Duration kStallTimeout = std::chrono::seconds(60);

// The arguments and the result are ascending. The result has no adjacent ranges.
std::vector<ByteRange> unite_ranges(const std::vector<ByteRange>& first,
                                    const std::vector<ByteRange>& second) {
  std::vector<ByteRange> merged;
  std::ranges::merge(first, second, std::back_inserter(merged), {}, &ByteRange::offset,
                     &ByteRange::offset);
  std::vector<ByteRange> ranges;
  for (const auto [offset, length] : merged) {
    if (ranges.empty() || ranges.back().offset + ranges.back().length < offset) {
      ranges.push_back({offset, 0});
    }
    ranges.back().length = std::max(ranges.back().length, offset + length - ranges.back().offset);
  }
  return ranges;
}

std::vector<ByteRange> list_damaged_ranges(const ReplicaCopy& copy) {
  std::vector<ByteRange> ranges;
  for (const uint64_t offset : copy.damaged_offsets) {
    if (offset >= copy.target.handle.size) break;
    ranges.push_back({offset, std::min<uint64_t>(kExtentSize, copy.target.handle.size - offset)});
  }
  return ranges;
}

Client make_client(ClusterConnection& connection, SessionId session_id) {
  const ClientConfig& config = connection.get_config();
  return {connection.get_reactor(), connection.get_store(), make_client_identity(config),
          session_id, ClientOptions{.control_endpoints = config.controller_endpoints}};
}

void require_scan_success(const RangeScan& scan, std::string_view side, const std::string& name) {
  if (const Result<void>& result = scan.get_result(); !result) {
    throw CommandError(result.error().code, "cannot list the changes of {} volume '{}': {}", side,
                       name, result.error().message);
  }
}

}  // namespace

ReplicaCopier::ReplicaCopier(ClusterConnection& source, SessionId source_session_id,
                             ClusterConnection& target, SessionId target_session_id)
    : connection_(source),
      source_client_(make_client(source, source_session_id)),
      target_client_(make_client(target, target_session_id)) {}

uint64_t ReplicaCopier::copy_changes(std::span<const ReplicaCopy> copies,
                                     const std::function<void()>& release_targets) {
  for (size_t index = 0; index < copies.size(); index += kConcurrentVolumeCount) {
    scan_group(copies.subspan(index, std::min(kConcurrentVolumeCount, copies.size() - index)));
  }
  if (has_target_changes_) release_targets();
  run_jobs();
  return copied_bytes_;
}

void ReplicaCopier::scan_group(std::span<const ReplicaCopy> copies) {
  scans_.clear();
  for (const ReplicaCopy& copy : copies) {
    scans_.emplace_back(source_client_, copy.source);
    scans_.emplace_back(target_client_, copy.target);
  }
  const auto count_scanned_bytes = [this] {
    uint64_t sum = 0;
    for (const RangeScan& scan : scans_) sum += scan.get_scanned_bytes();
    return sum;
  };
  for (bool is_complete = false; !is_complete;) {
    if (range_count_ >= kBatchRangeCount) run_jobs();
    for (RangeScan& scan : scans_) scan.resume(kScanRangeCount);
    run_until([this] { return std::ranges::none_of(scans_, &RangeScan::is_running); },
              count_scanned_bytes);
    is_complete = true;
    for (size_t index = 0; index < copies.size(); ++index) {
      is_complete &= add_job(copies[index], scans_[2 * index], scans_[2 * index + 1]);
    }
  }
}

bool ReplicaCopier::add_job(const ReplicaCopy& copy, RangeScan& source_scan,
                            RangeScan& target_scan) {
  require_scan_success(source_scan, "source", copy.volume_name);
  require_scan_success(target_scan, "target", copy.volume_name);
  const uint64_t end_offset =
      std::min(source_scan.get_scanned_bytes(), target_scan.get_scanned_bytes());
  const std::vector<ByteRange> target_ranges = target_scan.take_ranges(end_offset);
  has_target_changes_ |= !target_ranges.empty();
  CopyJob job{copy.source.handle, copy.target.handle,
              unite_ranges(source_scan.take_ranges(end_offset), target_ranges),
              copy.is_extent_lost};
  if (end_offset >= copy.source.handle.size) {
    job.ranges = unite_ranges(job.ranges, list_damaged_ranges(copy));
  }
  job.source.base_cut_version = job.target.base_cut_version = job.target.cut_version = 0;
  range_count_ += job.ranges.size();
  for (const ByteRange& range : job.ranges) listed_bytes_ += range.length;
  if (!job.ranges.empty()) jobs_.push_back(std::move(job));
  return end_offset >= copy.source.handle.size;
}

void ReplicaCopier::run_jobs() {
  if (jobs_.empty()) return;
  range_count_ = 0;
  outcome_.reset();
  RangeCopier& copier = copier_.emplace(source_client_, target_client_, std::exchange(jobs_, {}),
                                        [this](const Result<void>& result) { outcome_ = result; });
  require_success(copier.start());
  const auto timer = connection_.get_reactor().add_timer(kProgressInterval, [&] {
    connection_.report_progress(fmt::format("copied {} of {} listed so far",
                                            format_size(copied_bytes_ + copier.get_copied_bytes()),
                                            format_size(listed_bytes_)));
  });
  run_until([this] { return outcome_.has_value(); },
            [&] { return copier.get_completed_request_count(); });
  require_success(outcome_.value_or(Result<void>()));
  copied_bytes_ += copier.get_copied_bytes();
}

void ReplicaCopier::run_until(const std::function<bool()>& is_done,
                              const std::function<uint64_t()>& get_progress) {
  UringReactor& reactor = connection_.get_reactor();
  Timestamp progress_time = reactor.get_time();
  for (uint64_t progress = get_progress(); !is_done();) {
    reactor.run_once(std::chrono::seconds(1));
    if (std::exchange(progress, get_progress()) != get_progress()) {
      progress_time = reactor.get_time();
    } else if (reactor.get_time() - progress_time > kStallTimeout) {
      throw CommandError(ETIMEDOUT,
                         "no request has completed for {}; see 'symblock status' of both clusters",
                         format_duration(kStallTimeout));
    }
  }
}

}  // namespace symblock
