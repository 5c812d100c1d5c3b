// Sequences of requests: a workload's traffic, or one pass over all data.
#pragma once

#include <boost/random/discrete_distribution.hpp>

#include <atomic>
#include <cstdint>
#include <optional>
#include <random>
#include <vector>

#include "bench/host_bursts.hpp"
#include "bench/workload.hpp"

namespace symblock::bench {

enum class RequestClass : uint8_t { kRead, kWrite, kLogWrite, kFlush };
inline constexpr size_t kRequestClassCount = 4;

struct RequestPlan {
  RequestClass request_class = RequestClass::kRead;
  uint32_t volume_index = 0;  // In DataLayout::volume_sizes.
  uint64_t offset = 0;
  uint32_t length = 0;
  bool is_fua = false;
  bool is_commit = false;              // A write to a commit log, or the flush that follows it.
  std::optional<uint32_t> host_index;  // In the thread. Without one, any host sends the request.
  // The mean time until the next request, over the mean interval at the thread's offered rate.
  double interval_factor = 1;
};

class RequestSource {
 public:
  virtual ~RequestSource() = default;
  // `elapsed` is the time since the start of the phase. Returns nothing at the end.
  virtual std::optional<RequestPlan> generate_request(Duration elapsed) = 0;
  // Returns the first request of each commit log.
  virtual std::vector<RequestPlan> start_commits() { return {}; }
  // Returns the request that follows the completion of `plan` in its commit log.
  virtual RequestPlan continue_commits(RequestPlan plan) { return plan; }
};

// Reads or writes every volume once, in order. Threads share one scan.
class VolumeScan final : public RequestSource {
 public:
  VolumeScan(const DataLayout& layout, RequestClass request_class);
  std::optional<RequestPlan> generate_request(Duration elapsed) override;

 private:
  const DataLayout& layout_;
  RequestClass request_class_;
  std::vector<uint64_t> first_indexes_;  // Of each volume's requests, and then the total.
  std::atomic<uint64_t> next_index_{0};
};

// Shared by all threads, so that the log is sequential and each flush is sent once.
struct TrafficPosition {
  std::atomic<uint64_t> log_offset{0};
  // Read at every request, so it is in another cache line.
  alignas(64) std::atomic<uint64_t> flush_count{0};
};

// One thread's endless traffic.
class TrafficGenerator final : public RequestSource {
 public:
  TrafficGenerator(const Workload& workload, const DataLayout& layout, TrafficPosition& position,
                   std::seed_seq& seed, ThreadPosition thread = {});
  std::optional<RequestPlan> generate_request(Duration elapsed) override;
  std::vector<RequestPlan> start_commits() override;
  RequestPlan continue_commits(RequestPlan plan) override;

 private:
  std::optional<RequestPlan> take_due_flush(Duration elapsed);
  // Both return the next volume whose turn is before `due_count`, which counts all volumes' turns.
  std::optional<RequestPlan> take_shared_turn(double due_count);
  std::optional<RequestPlan> take_owned_turn(double due_count);
  RequestPlan generate_read_or_write(Duration elapsed);
  double generate_fraction();
  bool generate_chance(double probability);
  uint64_t generate_below(uint64_t limit);
  uint32_t choose_volume(Duration elapsed);
  // Sets the length, and an offset within the `region_size` bytes at `region_offset`.
  void choose_range(uint64_t region_offset, uint64_t region_size, RequestPlan& plan);

  const Workload& workload_;
  const DataLayout& layout_;
  TrafficPosition& position_;
  std::mt19937_64 random_;
  boost::random::discrete_distribution<uint32_t> volume_distribution_;  // An alias table.
  uint64_t data_size_;                                                  // Of each data volume.
  uint64_t hot_data_size_;
  std::optional<HostBursts> host_bursts_;
  std::vector<OwnedVolume> flushed_volumes_;  // With host_bursts_. In ascending order.
  uint64_t owned_turn_count_ = 0;
};

}  // namespace symblock::bench
