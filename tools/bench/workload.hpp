// A description of traffic, and the volumes that it needs. docs/benchmarking.md has the keys.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.hpp"
#include "base/types.hpp"

namespace symblock::bench {

// The hot spot cycles through this many extents of its own volume.
inline constexpr uint32_t kHotSpotPositionCount = 16;
// The limit on hosts and on volumes.
inline constexpr uint32_t kMaxWorkloadCount = 100'000;

struct Workload {
  std::string name;
  uint32_t host_count = 600;
  uint32_t volume_count = 3000;
  double data_cache_ratio = 0.25;
  uint64_t data_size = 0;  // Replaces data_cache_ratio unless it is 0.
  Duration warmup = std::chrono::seconds(2);

  double write_fraction = 0.7;  // Of all requests, the log's included.
  uint64_t min_request_size = kBlockSize;
  uint64_t max_request_size = kBlockSize;
  uint64_t max_alignment = kBlockSize;  // A request is aligned to its size, up to this.
  double unaligned_fraction = 0;
  double fua_fraction = 0;    // Of the writes, except the log's.
  Duration flush_interval{};  // Of each volume. With 0 there are no flushes.
  double flushed_volume_fraction = 1;
  // The busiest volumes each end with a log of log_size, to which their host commits.
  uint32_t commit_log_count = 0;

  double volume_zipf_exponent = 0;
  double hot_data_fraction = 0;
  double hot_access_fraction = 0;
  double burst_factor = 1;
  double burst_volume_fraction = 0;
  Duration burst_interval = std::chrono::seconds(1);
  uint32_t max_host_burst = 1;  // Above 1, each host also has volumes of its own.

  double log_fraction = 0;
  uint64_t log_size = kExtentSize;
  uint64_t log_write_size = kBlockSize;
  double log_fua_fraction = 0;
  Duration log_delay{};     // From the start of the warm-up. Until then, log_fraction counts as 0.
  uint64_t log_offset = 0;  // Of this part's range in a log volume that several processes share.

  double hot_spot_fraction = 0;
  uint64_t hot_spot_size = kExtentSize;
  Duration hot_spot_jump_interval{};
};

// `source` is the name of a built-in workload or the path of a TOML file. Each override is
// "KEY=VALUE", where a string value needs no quotes.
Result<Workload> load_workload(const std::string& source,
                               const std::vector<std::string>& overrides);

std::vector<std::string> list_workload_names();

// Returns the share of process `index` of `count`. The parts' data is disjoint, so each process can
// verify its reads alone. With `shares_log`, each part has one range of the log.
Result<Workload> select_part(Workload workload, uint32_t index, uint32_t count, bool shares_log);

struct DataLayout {
  // The data volumes, which differ only by their commit logs, then the log's and the hot spot's, if
  // any.
  std::vector<uint64_t> volume_sizes;
  uint32_t data_volume_count = 0;
  uint32_t alignment = kBlockSize;  // Of the offset and length of every request.
  uint64_t log_offset = 0;          // Added to the offsets of the log's requests.

  [[nodiscard]] uint64_t get_total_size() const;
};

// Returns the size of a data volume without its commit log.
uint64_t get_data_size(const Workload& workload, const DataLayout& layout);

// `cache_capacity` is the sum over all controllers. Has fewer data volumes than the workload asks
// for if each would otherwise be smaller than four of the largest requests.
Result<DataLayout> plan_layout(const Workload& workload, uint64_t cache_capacity);

}  // namespace symblock::bench
