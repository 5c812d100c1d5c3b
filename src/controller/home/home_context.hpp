// What the components of one SliceHome share: the slice, its life cycle and its scheduling.
#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <utility>

#include "cache/cached_slice.hpp"
#include "controller/durability/home_space.hpp"
#include "controller/durability/pool_client.hpp"
#include "map/cluster_map.hpp"
#include "map/slice_report.hpp"

namespace symblock {

class SliceHome;
struct ShardContext;

enum class HomeState : uint8_t {
  kActivating,
  kActive,  // Orders new records.
  kClosed,  // Whatever was in flight is void, and `cache` may be destroyed.
};

class HomeContext : public boost::intrusive_ref_counter<HomeContext, boost::thread_unsafe_counter> {
 public:
  virtual ~HomeContext() = default;

  [[nodiscard]] bool is_active() const { return state_ == HomeState::kActive; }
  [[nodiscard]] bool is_closed() const { return state_ == HomeState::kClosed; }
  [[nodiscard]] bool has_mirror() const { return slice.mirror.has_value(); }
  // Whether the pool may have a valid shutdown marker, which a cached write would make false.
  [[nodiscard]] bool is_caching_stopped() const {
    return cache.get_markers().started_version > slice.void_marker_version;
  }
  [[nodiscard]] RoutingKey get_first_key() const { return slice.first_key; }
  // Unlike `slice`, it changes without a new epoch.
  [[nodiscard]] const BaseSlice& get_base_slice() const;
  [[nodiscard]] SliceHome& get_home();
  // Has the map complete `step` for this epoch of the slice.
  void report_step(SliceStep step) const;

  // Makes the home run at the end of the batch.
  void schedule_run();
  // Makes the next run advance every component, instead of only commits and confirmed reads.
  void request_full_run() { needs_full_run_ = true; }
  void schedule_full_run() {
    request_full_run();
    schedule_run();
  }
  // Makes the home run once this cache or a follower's has new space.
  void block_on_space();
  [[nodiscard]] bool is_blocked_on_space() const { return is_blocked_; }

  // After a failed pool request, no other is sent until the next tick or map version.
  void start_pool_backoff() { is_pool_backing_off_ = needs_full_run_ = true; }
  [[nodiscard]] bool is_pool_backing_off() const { return is_pool_backing_off_; }

  // Wraps a callback, so that it is skipped for a closed home and followed by a full run.
  auto bind_callback(auto callback) {
    return [home = boost::intrusive_ptr(this),
            callback = std::move(callback)](const auto&... arguments) {
      if (home->is_closed()) return;
      callback(arguments...);
      home->schedule_full_run();
    };
  }
  // As bind_callback, and backs off after a failure.
  PoolClient::Callback bind_pool_callback(auto callback) {
    return bind_callback([this, callback = std::move(callback)](PoolStatus status, ByteSpan body) {
      if (status != PoolStatus::kOk) start_pool_backoff();
      callback(status, body);
    });
  }

  ShardContext& shard;
  CachedSlice& cache;
  const Slice slice;
  HomeSpace space{*this};

 private:
  friend class SliceHome;

  HomeContext(ShardContext& shard_context, CachedSlice& cached_slice);

  HomeState state_ = HomeState::kActivating;
  bool is_scheduled_ = false;  // In ShardContext::runnable_homes.
  bool is_blocked_ = false;    // In ShardContext::blocked_homes.
  bool needs_full_run_ = true;
  bool is_pool_backing_off_ = false;
};

}  // namespace symblock
