// The samples that a controller's shards have taken since its previous load report.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "balancer/load_messages.hpp"
#include "shard/request_sampler.hpp"

namespace symblock {

// Returns the load of one request like `sample`, at its home and at its mirror.
Load estimate_request_load(const RequestSample& sample);

class LoadWindow {
 public:
  explicit LoadWindow(size_t shard_count) : forwarding_work_(shard_count) {}

  void add_sample(uint32_t shard_index, const RequestSample& sample);
  void add_latency(const LatencySample& sample);
  // Returns the rates over `duration`, by the slices of `map`. Reorders the samples.
  LoadReport build_report(const ClusterMap& map, const LoadQuery& query, Duration duration);
  void clear();

 private:
  std::vector<RequestSample> samples_;  // Of the requests that were not forwarded.
  std::vector<float> forwarding_work_;
  std::map<VolumeId, ClientLoad> latency_sums_;
};

}  // namespace symblock
