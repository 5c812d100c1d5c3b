#include "bench/benchmark.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <numeric>
#include <random>

#include "base/cpu_claims.hpp"
#include "base/huge_pages.hpp"
#include "base/machine_resources.hpp"
#include "base/units.hpp"
#include "bench/state_file.hpp"
#include "cli/output.hpp"
#include "client/operation.hpp"

namespace symblock::bench {
namespace {

constexpr uint32_t kMaxDefaultThreadCount = 8;
constexpr uint32_t kCoresPerDefaultThread = 4;
constexpr uint64_t kCopyCount = 2;

uint32_t get_thread_count(const BenchOptions& options) {
  return options.thread_count.value_or(
      choose_thread_count(kCoresPerDefaultThread, kMaxDefaultThreadCount));
}

// Returns `first` if it failed, and then prints the error of `second`, if any.
Result<void> combine_results(const Result<void>& first, const Result<void>& second) {
  if (!first && !second) fmt::print(stderr, "{}\n", second.error().message);
  return first ? second : first;
}

void ignore_reply(const AdminReply& /*reply*/) {}

}  // namespace

Benchmark::Benchmark(const BenchOptions& options, ClusterAdmin& admin)
    : options_(options),
      admin_(admin),
      seed_(options.seed.value_or(std::random_device()())),
      run_name_(fmt::format("bench-{:08x}", std::random_device()())) {}

void Benchmark::set_host_count(uint32_t host_count) {
  host_count_ = host_count;
  thread_count_ = std::min(get_thread_count(options_), host_count);
  avoid_claimed_cpus(thread_count_);
}

Result<void> Benchmark::run_workload(const Workload& workload) {
  set_host_count(workload.host_count);
  const auto layout = plan_data(workload);
  if (!layout) return tl::unexpected(layout.error());
  const bool has_bulk_requests =
      std::max(workload.max_request_size, workload.log_write_size) > kMaxSmallCost;
  if (auto checked = check_open_file_limit(layout->volume_sizes.size(), has_bulk_requests);
      !checked) {
    return checked;
  }
  const auto volume_ids = create_volumes(workload, *layout);
  if (!volume_ids) return combine_results(tl::unexpected(volume_ids.error()), delete_volumes());

  Verifier verifier(make_verifier_state(*layout, *volume_ids, thread_count_));
  const auto save_state = [&] {
    return save_state_file(options_.keep_path, admin_.get_identity().cluster_id,
                           verifier.get_state());
  };
  // Saving first finds an unusable path before the run instead of after it.
  if (auto saved = options_.keep_path.empty() ? Result<void>() : save_state(); !saved) {
    return combine_results(saved, delete_volumes());
  }
  const auto result = drive_load(
      verifier, [&](LoadDriver& driver) { return run_workload_stages(driver, workload); });
  if (!measurement_.is_null()) {
    Json report{{"workload", workload.name},
                {"seed", seed_},
                {"hosts", host_count_},
                {"threads", thread_count_},
                {"volumes", layout->data_volume_count},
                {"volume_prefix", run_name_},
                {"data_bytes", layout->get_total_size()},
                {"offered_rate", options_.rate > 0 ? Json(options_.rate) : Json()}};
    report.update(measurement_);
    report["io_errors"] = error_count_;
    report["wrong_answers"] = wrong_answer_count_;
    options_.prints_json ? print_json(report) : fmt::print("{}\n", format_report(report));
    std::fflush(stdout);
  }
  return combine_results(combine_results(check_answers(), result),
                         options_.keep_path.empty() ? delete_volumes() : save_state());
}

Result<void> Benchmark::run_workload_stages(LoadDriver& driver, const Workload& workload) {
  if (!driver.scan_volumes(RequestClass::kWrite)) {
    return make_error(EIO, "the prefill did not complete");
  }
  disable_huge_page_faults();
  auto measurement = driver.measure_traffic(workload);
  if (!measurement) return tl::unexpected(measurement.error());
  measurement_ = std::move(*measurement);
  if (driver.has_unanswered_requests()) {
    return make_error(ETIMEDOUT, "requests had no response for --timeout {} s",
                      options_.timeout_seconds);
  }
  if (options_.reads_back && !driver.scan_volumes(RequestClass::kRead)) {
    return make_error(EIO, "the read-back did not complete");
  }
  return {};
}

Result<void> Benchmark::verify_kept_volumes() {
  auto state = load_state_file(options_.verify_path, admin_.get_identity().cluster_id);
  if (!state) return tl::unexpected(state.error());
  const MapPointer map = admin_.get_store().get_map();
  for (const VolumeId id : state->volume_ids) {
    const Volume* volume = map->find_volume(id);
    if (volume == nullptr) {
      return make_error(ENODEV, "volume ID {} of {} no longer exists", id, options_.verify_path);
    }
    volume_names_.push_back(volume->name);
  }
  set_host_count(get_thread_count(options_));
  if (auto checked = check_open_file_limit(volume_names_.size(), false); !checked) return checked;

  Verifier verifier(std::move(*state));
  uint64_t verified_size = 0;
  const auto scan_result = drive_load(verifier, [&](LoadDriver& driver) -> Result<void> {
    const bool is_complete = driver.scan_volumes(RequestClass::kRead);
    verified_size = driver.get_totals().byte_count;
    if (!is_complete) return make_error(EIO, "not all kept data could be read");
    return {};
  });
  const Json report{{"volumes", volume_names_.size()},
                    {"verified_bytes", verified_size},
                    {"io_errors", error_count_},
                    {"wrong_answers", wrong_answer_count_}};
  options_.prints_json ? print_json(report)
                       : fmt::print("Read {} in {} volumes: {} I/O errors, {} wrong answers\n",
                                    format_size(verified_size), volume_names_.size(), error_count_,
                                    wrong_answer_count_);
  auto result = combine_results(check_answers(), scan_result);
  return result && options_.removes_volumes ? delete_volumes() : result;
}

Result<DataLayout> Benchmark::plan_data(const Workload& workload) {
  const auto reply = admin_.send_request({.operation = AdminOperation::kGetMetrics});
  if (!reply) return tl::unexpected(reply.error());
  const MapPointer map = admin_.get_store().get_map();
  uint64_t cache_capacity = 0;
  uint64_t pool_capacity = 0;
  for (const NodeMetrics& metrics : reply->metrics) {
    const Node* node = map->find_node(metrics.node);
    if (node == nullptr || !node->is_up) continue;
    (node->role == NodeRole::kPool ? pool_capacity : cache_capacity) +=
        metrics.total.capacity_bytes;
  }
  auto layout = plan_layout(workload, cache_capacity);
  if (!layout) return layout;
  if (layout->get_total_size() > pool_capacity / kCopyCount) {
    return make_error(ENOSPC,
                      "two copies of {} of data exceed the pool's {}; use --set data_size=SIZE",
                      format_size(layout->get_total_size()), format_size(pool_capacity));
  }
  if (layout->data_volume_count < workload.volume_count) {
    fmt::print(
        stderr, "Using {} volumes instead of {}, because {} of data is too little for more.\n",
        layout->data_volume_count, workload.volume_count, format_size(layout->get_total_size()));
  }
  return layout;
}

Result<void> Benchmark::check_open_file_limit(size_t volume_count, bool has_bulk_requests) {
  uint64_t shard_count = 0;
  for (const auto& [id, node] : *admin_.get_store().get_map()->nodes) {
    if (node.role == NodeRole::kController) shard_count += node.shard_count;
  }
  if (!options_.nvme_address.empty()) return {};
  const bool is_per_volume = options_.connects_per_volume();
  const uint64_t connection_count = is_per_volume
                                        ? uint64_t{thread_count_} * volume_count
                                        : host_count_ * shard_count * (has_bulk_requests ? 2 : 1);
  // A vhost-user connection also has two events and two memory files.
  const uint64_t other_file_count =
      32 + (uint64_t{4} * thread_count_) +
      (options_.vhost_user_directory.empty() ? 0 : 4 * connection_count);
  const uint64_t limit = raise_open_file_limit();
  if (connection_count + other_file_count <= limit) return {};
  return make_error(
      EMFILE, "{} need {} connections, but the open-file limit is {}; raise it, or lower {}",
      is_per_volume ? fmt::format("{} threads on {} volumes", thread_count_, volume_count)
                    : fmt::format("{} hosts on {} shards", host_count_, shard_count),
      connection_count, limit, is_per_volume ? "--threads or --volumes" : "--hosts");
}

Result<std::vector<VolumeId>> Benchmark::create_volumes(const Workload& workload,
                                                        const DataLayout& layout) {
  const auto get_suffix = [&](size_t index) -> std::string {
    if (index < layout.data_volume_count) return std::to_string(index);
    return index == layout.data_volume_count && workload.log_fraction > 0 ? "log" : "hot-spot";
  };
  std::vector<VolumeId> ids;
  const std::vector<uint64_t>& sizes = layout.volume_sizes;
  while (ids.size() < sizes.size()) {
    if (ids.size() == layout.data_volume_count && !options_.log_volume_name.empty()) {
      const auto id = find_log_volume(workload);
      if (!id) return tl::unexpected(id.error());
      ids.push_back(*id);
      continue;
    }
    AdminRequest request{.operation = AdminOperation::kCreateVolumes, .size = sizes[ids.size()]};
    const size_t end_index = std::max<size_t>(ids.size() + 1, layout.data_volume_count);
    for (size_t index = ids.size(); index < end_index && sizes[index] == request.size; ++index) {
      request.names.push_back(fmt::format("{}-{}", run_name_, get_suffix(index)));
    }
    const auto reply = admin_.send_request(request);
    if (!reply) return tl::unexpected(reply.error());
    for (size_t index = 0; index < request.names.size(); ++index) {
      ids.push_back(reply->first_id + index);
      volume_names_.push_back(request.names[index]);
    }
  }
  return ids;
}

Result<VolumeId> Benchmark::find_log_volume(const Workload& workload) {
  const MapPointer map = admin_.get_store().get_map();
  const Volume* volume = map->find_volume(std::string_view(options_.log_volume_name));
  const uint64_t min_size = workload.log_offset + workload.log_size;
  if (volume != nullptr && volume->size >= min_size) return volume->id;
  return make_error(ENODEV, "--log-volume {:?} is not an existing volume of at least {}",
                    options_.log_volume_name, format_size(min_size));
}

Result<void> Benchmark::delete_volumes() {
  if (volume_names_.empty()) return {};
  const auto reply = admin_.send_request(
      {.operation = AdminOperation::kDeleteVolumes, .names = volume_names_, .purges = true});
  if (reply) return {};
  return make_error(reply.error().code, "cannot delete the volumes {} to {}: {}",
                    volume_names_.front(), volume_names_.back(), reply.error().message);
}

Result<std::vector<std::unique_ptr<Transport>>> Benchmark::create_nvme_transports() {
  const auto granted =
      admin_
          .send_request({.operation = AdminOperation::kCreateHost,
                         .host_name = run_name_,
                         .nvme = {"nqn.2014-08.org.example:" + run_name_, {options_.nvme_address}}})
          .and_then([&](const AdminReply&) {
            return admin_.send_request({.operation = AdminOperation::kGrantVolumes,
                                        .names = volume_names_,
                                        .host_name = run_name_});
          });
  if (!granted) return tl::unexpected(granted.error());
  const MapPointer map = admin_.get_store().get_map();
  const Result<const Host*> host = get_host(*map, run_name_);
  std::vector<std::unique_ptr<Transport>> transports;
  while (transports.size() < thread_count_) {
    auto transport =
        host.and_then([&](const Host* own) { return create_nvme_transport(*map, *own); });
    if (!transport) return tl::unexpected(transport.error());
    transports.push_back(std::move(*transport));
  }
  return transports;
}

Result<std::vector<std::unique_ptr<Transport>>> Benchmark::create_transports() {
  if (!options_.nvme_address.empty()) return create_nvme_transports();
  std::vector<SessionId> session_ids(host_count_);
  if (!options_.connects_per_volume()) {
    const auto reply = admin_.send_request(
        {.operation = AdminOperation::kOpenSessions, .name = run_name_, .count = host_count_});
    if (!reply) return tl::unexpected(reply.error());
    std::iota(session_ids.begin(), session_ids.end(), reply->first_id);
  }
  std::vector<std::unique_ptr<Transport>> transports;
  for (size_t index = 0; index < thread_count_; ++index) {
    const size_t first_host = index * host_count_ / thread_count_;
    const size_t host_count = ((index + 1) * host_count_ / thread_count_) - first_host;
    const auto create_transport = [&] {
      if (!options_.vhost_user_directory.empty()) {
        return create_vhost_transport(options_.vhost_user_directory, volume_names_);
      }
      return !options_.nbd_uris.empty()
                 ? create_nbd_transport(options_.nbd_uris, volume_names_, index)
                 : create_library_transport(admin_.get_store(), admin_.get_identity(),
                                            std::span(session_ids).subspan(first_host, host_count));
    };
    auto transport = create_transport();
    if (!transport) return tl::unexpected(transport.error());
    transports.push_back(std::move(*transport));
  }
  return transports;
}

Result<void> Benchmark::drive_load(Verifier& verifier, const Stages& stages) {
  const bool has_history = !options_.history_path.empty();
  history::HistoryWriter history_writer;
  if (auto opened = has_history ? history_writer.open(options_.history_path) : Result<void>();
      !opened) {
    return opened;
  }
  auto result = create_transports().and_then([&](auto transports) {
    LoadDriver driver(options_, admin_, verifier, has_history ? &history_writer : nullptr,
                      std::move(transports), seed_);
    auto stage_result = stages(driver);
    error_count_ = driver.get_totals().error_count;
    wrong_answer_count_ = driver.get_totals().wrong_answer_count;
    for (const std::string& problem : driver.list_problems()) fmt::print(stderr, "{}\n", problem);
    return stage_result;
  });
  if (has_history) result = combine_results(result, history_writer.close());
  if (options_.connects_per_volume()) return result;
  const AdminRequest cleanup =
      admin_.get_store().get_map()->find_host(run_name_) != nullptr
          ? AdminRequest{.operation = AdminOperation::kDeleteHost, .host_name = run_name_}
          : AdminRequest{.operation = AdminOperation::kCloseSessions, .name = run_name_};
  return combine_results(result, admin_.send_request(cleanup).map(ignore_reply));
}

Result<void> Benchmark::check_answers() const {
  if (wrong_answer_count_ == 0) return {};
  return make_error(EIO, "{} reads returned wrong answers", wrong_answer_count_);
}

}  // namespace symblock::bench
