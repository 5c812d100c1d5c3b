// Divides a shard's budget of unanswered requests among volumes, and each share among its flows.
#pragma once

#include <tsl/robin_map.h>

#include <cstdint>

#include "base/hash.hpp"
#include "cache/shard_cache.hpp"
#include "controller/request/hot_key_detector.hpp"
#include "map/cluster_map.hpp"
#include "wire/io_messages.hpp"

namespace symblock {

// A flow within kInitialCredit has no entry. The credits keep an overloaded shard's backlog in the
// hosts, and not ahead of its mirroring and heartbeats (journal/scheduler.md).
class CreditTable {
 public:
  static constexpr uint32_t kHeavyVolumeRate = 32 * kExtentSize;  // Per second.
  // For all heavy volumes together, while a light one is active or their weights differ. It bounds
  // the length of a batch.
  static constexpr uint32_t kHeavyVolumeBudget = 64 * kBlockSize;

  static bool exceeds_initial_credit(const IoRequest& header) {
    return (header.flags & kIoNeedsCredit) != 0 || header.outstanding_cost >= kInitialCredit;
  }
  // For a request that exceeds the initial credit. Returns whether it must get a kPending reply.
  // `connection_cost` is the cost of the connection's requests in this shard.
  bool update_flow(const ReplyTarget& target, const IoRequest& header, uint32_t connection_cost);

  // A volume is heavy while its sampled requests cost kHeavyVolumeRate, and otherwise light.
  void add_volume_load(VolumeId volume_id, uint64_t cost);
  [[nodiscard]] bool is_heavy(VolumeId volume_id) const { return heavy_volumes_.is_hot(volume_id); }
  [[nodiscard]] bool has_light_volume() const { return light_volume_tick_count_ != 0; }
  // For every request, since a light volume may have no sample.
  void record_volume(VolumeId volume_id) {
    if (light_volume_tick_count_ != kLightVolumeTickCount && !is_heavy(volume_id)) {
      light_volume_tick_count_ = kLightVolumeTickCount;
    }
  }

  void set_limits(EntryTable<VolumeId, VolumeLimits> limits) { limits_ = std::move(limits); }
  [[nodiscard]] uint32_t get_weight(VolumeId volume_id) const {
    const VolumeLimits* limits = limits_ != nullptr ? limits_->find_value(volume_id) : nullptr;
    return limits != nullptr ? limits->weight : kDefaultVolumeWeight;
  }

  void add_request(uint32_t cost) { held_cost_ += cost; }
  void remove_requests(uint64_t cost) {
    held_cost_ -= cost;
    answered_cost_ += cost;
  }
  [[nodiscard]] uint32_t get_credit(const ReplyTarget& target, uint32_t connection_cost) const {
    return flows_.empty() ? kInitialCredit : compute_credit(target, connection_cost);
  }
  // For a request with kIoNeedsConnectionCredit.
  void update_connection(uint64_t channel_id);
  // Bounds the sum of the initial credits of a host with many volumes. Requests that wait in the
  // shard count only while it is congested, since they would otherwise stop other volumes.
  [[nodiscard]] uint32_t get_connection_credit(uint64_t channel_id, uint32_t connection_cost) const;
  void set_congested(bool is_congested) { is_congested_ = is_congested; }
  void handle_tick();

 private:
  static constexpr uint32_t kLightVolumeTickCount = 50;

  struct FlowKey {
    explicit FlowKey(const ReplyTarget& target)
        : channel_id(target.channel_id), volume_id(target.volume_id), is_write(target.is_write) {}
    friend bool operator==(const FlowKey&, const FlowKey&) = default;

    uint64_t channel_id;
    uint64_t volume_id : 63;
    uint64_t is_write : 1;
  };

  struct FlowKeyHash {
    size_t operator()(const FlowKey& key) const {
      return IntegerHash()(key.channel_id << 32 ^ uint64_t{key.volume_id} << 1 ^ key.is_write);
    }
  };

  struct FlowState {
    uint32_t outstanding_cost = 0;  // As last reported.
    uint32_t request_cost = 0;      // Of that request.
    uint32_t request_tick = 0;
    bool is_competing = false;  // It has had several requests at once.
  };

  struct ConnectionState {
    uint32_t transit_credit = kInitialCredit;
    uint32_t request_tick = 0;
  };

  [[nodiscard]] uint32_t compute_credit(const ReplyTarget& target, uint32_t connection_cost) const;
  void erase_idle_entries();
  [[nodiscard]] double compute_credit_per_weight() const;

  uint64_t held_cost_ = 0;
  uint64_t answered_cost_ = 0;  // Since the last update of transit_budget_.
  uint32_t transit_budget_ = kShardBudget;
  uint32_t tick_ = 0;
  uint32_t light_volume_tick_count_ = 0;  // Counts down from the last request of a light volume.
  HotKeyDetector<VolumeId> heavy_volumes_{kHeavyVolumeRate};
  uint64_t total_load_ = 0;  // In the current window of heavy_volumes_.
  uint64_t flood_load_ = 0;  // Its part from volumes with enough flows for a flood.
  bool may_be_flooded_ = true;
  bool is_congested_ = false;
  double credit_per_weight_ = 0;  // 0 unless heavy volumes with different weights compete.
  EntryTable<VolumeId, VolumeLimits> limits_;
  tsl::robin_map<uint64_t, ConnectionState, IntegerHash> connections_;  // By channel ID.
  tsl::robin_map<FlowKey, FlowState, FlowKeyHash> flows_;
  tsl::robin_map<VolumeId, uint32_t, IntegerHash> competing_flow_counts_;
};

}  // namespace symblock
