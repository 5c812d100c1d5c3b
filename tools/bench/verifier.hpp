// Checks every read while the load runs, with one word of state per block and no locks.
//
// A read is stale if it returns write W although some write V was invoked after W's acknowledgement
// and was acknowledged before the read began. So each unit of the data keeps a floor, the latest
// invocation time of its acknowledged writes, which a read samples before it is sent. The read is
// stale if the write that it returns was acknowledged before that floor.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "bench/request_source.hpp"
#include "history/history.hpp"

namespace symblock::bench {

inline constexpr uint32_t kMaxThreadCount = 1024;

// When one thread's writes were acknowledged. Both tables are rings of (lap, time).
struct AcknowledgementLog {
  // Each group is this many consecutive writes.
  static constexpr uint64_t kGroupSize = 4096;

  std::vector<uint64_t> write_times;  // Exact, for the newest writes.
  std::vector<uint64_t> group_times;  // An upper bound for older ones: the group's last.
  std::vector<uint16_t> group_counts;
};

// Everything that is needed to check the data again later.
struct VerifierState {
  DataLayout layout;
  std::vector<VolumeId> volume_ids;
  std::vector<uint64_t> floors;  // One per DataLayout::alignment bytes; 0 before the first write.
  std::vector<AcknowledgementLog> logs;  // One per thread.

  [[nodiscard]] bool is_consistent() const;
};

// `ring_size` is a power of two.
VerifierState make_verifier_state(DataLayout layout, std::vector<VolumeId> volume_ids,
                                  uint32_t thread_count, size_t ring_size = size_t{1} << 18);

constexpr history::WriteId make_write_id(uint32_t thread_index, uint64_t sequence) {
  return (sequence * kMaxThreadCount) + thread_index + 1;
}

// Thread-safe, provided that each thread acknowledges only writes with its own index. Sequence
// numbers count from 0 in each thread. Times are positive and below 13 days.
class Verifier {
 public:
  explicit Verifier(VerifierState state);

  [[nodiscard]] const VerifierState& get_state() const { return state_; }

  void record_acknowledgement(const RequestPlan& write, history::WriteId write_id,
                              Duration invocation_time, Duration response_time);
  // Call before sending the read.
  void sample_floors(const RequestPlan& read, std::vector<uint64_t>& floors);
  // Returns what is wrong with a read that returned `runs`, if anything.
  std::optional<std::string> find_wrong_answer(const RequestPlan& read,
                                               std::span<const uint64_t> floors,
                                               std::span<const history::SectorRun> runs);

 private:
  std::span<uint64_t> get_floors(const RequestPlan& plan);
  // Returns an upper bound, which is UINT64_MAX for a write that may not be acknowledged yet.
  uint64_t get_acknowledgement_time(history::WriteId write_id);

  VerifierState state_;
  std::vector<uint64_t> first_units_;  // Of each volume, in VerifierState::floors.
  int unit_bits_;
};

}  // namespace symblock::bench
