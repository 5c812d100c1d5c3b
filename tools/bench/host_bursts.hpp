// Hosts that have volumes of their own, and send several requests at once.
#pragma once

#include <boost/random/discrete_distribution.hpp>

#include <cstdint>
#include <random>
#include <span>
#include <vector>

#include "bench/workload.hpp"

namespace symblock::bench {

struct ThreadPosition {
  uint32_t index = 0;
  uint32_t count = 1;
};

struct OwnedVolume {
  uint32_t volume_index = 0;
  uint32_t host_index = 0;  // In the thread.
};

// The bursts of one thread's hosts. Over all threads, each volume keeps its share of the requests.
class HostBursts {
 public:
  // `thread.count` is at most `workload.host_count`.
  HostBursts(const Workload& workload, std::span<const double> volume_weights,
             ThreadPosition thread);

  // Continues the current burst, or starts the next. Returns its host's index in the thread.
  uint32_t start_request(std::mt19937_64& random);
  // Returns one of the current host's volumes.
  uint32_t choose_volume(std::mt19937_64& random) const;
  // Returns the current request's RequestPlan::interval_factor.
  [[nodiscard]] double get_interval_factor() const {
    return remaining_count_ > 0 ? 0 : burst_interval_factor_;
  }
  // In ascending order. Of the hosts that share a volume, only the first owns it.
  [[nodiscard]] const std::vector<OwnedVolume>& get_owned_volumes() const { return owned_volumes_; }

 private:
  struct Host {
    std::vector<uint32_t> volume_indexes;
    boost::random::discrete_distribution<uint32_t> volume_distribution;
  };

  std::vector<Host> hosts_;
  std::vector<OwnedVolume> owned_volumes_;
  boost::random::discrete_distribution<uint32_t> host_distribution_;
  std::uniform_int_distribution<uint32_t> length_distribution_;
  double burst_interval_factor_ = 0;
  uint32_t host_index_ = 0;
  uint32_t remaining_count_ = 0;
};

}  // namespace symblock::bench
