// The copies that a shard holds, kept equal to what the adopted map lists for it.
#pragma once

#include <absl/container/inlined_vector.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "cache/cached_slice.hpp"
#include "controller/replication/peer_link.hpp"
#include "controller/request/request.hpp"
#include "map/cluster_map.hpp"
#include "wire/io_messages.hpp"

namespace symblock {

enum class CopyRole : uint8_t { kHome, kMirror, kSyncing, kRetained };

struct LocalCopy {
  RoutingKey first_key = 0;
  RoutingKey last_key = 0;
  HomePointer home;  // Null unless the role is kHome.
  std::unique_ptr<CachedSlice> cache;
  MapVersion epoch = 0;  // 0 for a recovered copy that no map has confirmed yet.
  CopyRole role = CopyRole::kRetained;
  ShardId home_shard;
  std::optional<Timestamp> last_move_time;  // The end of the slice's last move.
  uint16_t max_restart_count = 0;           // Of the requests that hosts have sent since then.
  // If not 0, every write of another home that may take effect was submitted before this time, or
  // before the last barrier of `home_shard` arrived. It is current only for a mirror.
  ShardTime other_home_time = 0;
};

class SliceTable {
 public:
  explicit SliceTable(ShardContext& context);
  ~SliceTable();

  LocalCopy* find_copy(RoutingKey key) {
    if (buckets_.empty()) return nullptr;
    for (LocalCopy& copy : buckets_[key >> key_shift_]) {
      if (key <= copy.last_key) return key >= copy.first_key ? &copy : nullptr;
    }
    return nullptr;
  }
  void prefetch_bucket(RoutingKey key) const {
    if (!buckets_.empty()) prefetch_object(&buckets_[key >> key_shift_]);
  }
  SliceHome* find_home(RoutingKey key) {
    const LocalCopy* copy = find_copy(key);
    return copy == nullptr ? nullptr : copy->home.get();
  }
  // In key order. Changes only inside adopt_map and restart_homes.
  [[nodiscard]] const std::vector<SliceHome*>& get_homes() const { return homes_; }

  // Returns whether the shard became the home of a slice that had none.
  bool adopt_map(const ClusterMap* previous);
  // Activates the selected homes again, at the same epoch.
  void restart_homes(const std::function<bool(SliceHome&)>& is_selected);
  // By first key, how many of this shard's last moves of a slice have timed out on its requests. An
  // entry outlives the copy, because the slice may return.
  std::map<RoutingKey, uint32_t>& get_move_timeout_counts() { return move_timeout_counts_; }

 private:
  using Bucket = absl::InlinedVector<LocalCopy, 1>;

  void distribute_recovered_copies();
  void adopt_base_slice(const BaseSlice& base, Bucket& bucket, MapVersion previous_version);
  void adopt_slice(const Slice& slice, Bucket& old_copies, Bucket& bucket,
                   MapVersion previous_version);
  std::unique_ptr<CachedSlice> take_range(Bucket& copies, const Slice& slice,
                                          MapVersion since_epoch, MapVersion previous_version);
  void refuse_logged_requests(CachedSlice& cache);
  void report_retained_copy(const Slice& slice, const CacheCopy& entry, const CachedSlice& cache);
  [[nodiscard]] ShardTime get_other_home_time(const LocalCopy& copy) const;
  void open_home(LocalCopy& copy, bool is_copy_complete);
  void close_home(LocalCopy& copy);
  void finish_changes();

  ShardContext& context_;
  std::vector<std::unique_ptr<CachedSlice>> recovered_copies_;
  std::vector<Bucket> buckets_;  // One per base slice, ordered by key.
  unsigned key_shift_ = 0;
  std::vector<SliceHome*> homes_;
  RequestQueue displaced_requests_;
  std::map<RoutingKey, uint32_t> move_timeout_counts_;
};

}  // namespace symblock
