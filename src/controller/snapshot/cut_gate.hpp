// Keeps the records of a shard's homes on the correct side of a snapshot's instant, at which the
// arbiter adopts the cut_version (docs/protocol.md, "Snapshots").
#pragma once

#include <tsl/robin_set.h>

#include <vector>

#include "base/hash.hpp"
#include "controller/replication/peer_link.hpp"
#include "map/cluster_map.hpp"

namespace symblock {

class HomeContext;
struct Request;

class CutGate {
 public:
  explicit CutGate(ShardContext& context);
  ~CutGate();

  [[nodiscard]] bool is_cut_in_progress() const { return prepare_version_ != 0; }
  // 0 unless the cut in progress has one.
  [[nodiscard]] MapVersion get_cut_version() const { return cut_version_; }
  [[nodiscard]] bool has_volume(VolumeId id) const { return volume_ids_.contains(id); }

  // Whether `home` may log a host's write or trim, or its intent, in this step. Otherwise the home
  // runs again once that may have changed.
  [[nodiscard]] bool try_pass(HomeContext& home, const Request& request) {
    return !is_cut_in_progress() || try_pass_cut(home, request);
  }
  // Returns the version of a record of the volume. `intent_version` is the map version of the
  // intent's record if this one applies a part of it, and otherwise 0.
  WriteVersion allocate_write_version(VolumeId volume_id, MapVersion intent_version);

  void handle_map(const ClusterMap* previous);
  void handle_tick();
  void finish_batch() {
    if (!waiting_homes_.empty()) send_ping();
  }

 private:
  bool try_pass_cut(HomeContext& home, const Request& request);
  void send_ping();
  void wake_homes();

  ShardContext& context_;
  // Of the cut in progress.
  MapVersion prepare_version_ = 0;
  MapVersion cut_version_ = 0;
  ShardId arbiter_;
  tsl::robin_set<VolumeId, IntegerHash> volume_ids_;

  // This shard's arrival count and map version when it sent the last ping that was answered.
  uint64_t confirmed_arrival_count_ = 0;
  MapVersion confirmed_map_version_ = 0;
  enum class PingState : uint8_t { kIdle, kInFlight, kFailed } ping_state_ = PingState::kIdle;
  int64_t waited_tick_count_ = 0;  // Since the last answer.
  std::vector<HomePointer> waiting_homes_;
};

}  // namespace symblock
