// One run against a cluster: its volumes, sessions and phases.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "bench/bench_options.hpp"
#include "bench/cluster_admin.hpp"
#include "bench/load_driver.hpp"

namespace symblock::bench {

// Each method prints its report, and fails after a wrong answer. An instance runs one of them once.
class Benchmark {
 public:
  Benchmark(const BenchOptions& options, ClusterAdmin& admin);

  Result<void> run_workload(const Workload& workload);
  Result<void> verify_kept_volumes();

 private:
  using Stages = std::function<Result<void>(LoadDriver&)>;

  Result<DataLayout> plan_data(const Workload& workload);
  Result<void> check_open_file_limit(size_t volume_count, bool has_bulk_requests);
  Result<std::vector<VolumeId>> create_volumes(const Workload& workload, const DataLayout& layout);
  Result<VolumeId> find_log_volume(const Workload& workload);
  Result<void> delete_volumes();
  Result<std::vector<std::unique_ptr<Transport>>> create_transports();
  Result<std::vector<std::unique_ptr<Transport>>> create_nvme_transports();
  // Opens the sessions and the history, runs `stages`, and closes both.
  Result<void> drive_load(Verifier& verifier, const Stages& stages);
  Result<void> run_workload_stages(LoadDriver& driver, const Workload& workload);
  Result<void> check_answers() const;
  void set_host_count(uint32_t host_count);

  const BenchOptions& options_;
  ClusterAdmin& admin_;
  uint64_t seed_;
  std::string run_name_;  // Unique. Prefixes the volumes' names and owns the sessions.
  uint32_t host_count_ = 0;
  uint32_t thread_count_ = 0;
  std::vector<std::string> volume_names_;
  Json measurement_;  // Null until the measured phase has run.
  uint64_t error_count_ = 0;
  uint64_t wrong_answer_count_ = 0;
};

}  // namespace symblock::bench
