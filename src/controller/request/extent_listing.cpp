#include "controller/request/extent_listing.hpp"

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"
#include "map/data_loss.hpp"
#include "map/interim_homes.hpp"
#include "map/pool_replicas.hpp"
#include "map/snapshot_table.hpp"
#include "wire/base_cut.hpp"
#include "wire/extent_list.hpp"

namespace symblock {
namespace {

// Per shard.
constexpr size_t kMaxRunningListingCount = 4;
constexpr size_t kMaxWaitingListingCount = 65536;

// Merges the answers of its parts, and replies after the last one. Its start counts as a part.
class Listing : public std::enable_shared_from_this<Listing> {
 public:
  Listing(ShardContext& shard_context, const ReplyTarget& reply, const IoRequest& header)
      : context(shard_context),
        request(header),
        extents(header.offset / kExtentSize, header.length),
        reply_(reply) {}
  virtual ~Listing() = default;

  void start() { finish_part(start_parts()); }

 protected:
  // Each returns false if the list cannot be completed.
  virtual bool start_parts() = 0;
  virtual bool complete_list() = 0;

  [[nodiscard]] bool is_for_trim() const { return (request.flags & kIoFua) != 0; }

  // Returns the callback of a new part, which takes an IoStatus or a PoolStatus, and a list if any.
  auto add_part() {
    ++pending_part_count_;
    return [self = shared_from_this()]<typename Status>(Status status, ByteSpan body = {}) {
      self->finish_part(status == Status::kOk &&
                        (body.empty() || self->extents.merge_encoded(body)));
    };
  }

  ShardContext& context;
  IoRequest request;
  ExtentList extents;

 private:
  void finish_part(bool is_successful) {
    if (is_finished_ || (--pending_part_count_ != 0 && is_successful)) return;
    is_finished_ = true;
    if (!is_successful || !complete_list()) {
      record_probe("controller.listing_abandoned");
      extents.add_all_extents();
    }
    ByteVector body = extents.encode();
    body.resize(kBlockSize);
    if (std::byte* output = context.router.send_reply(reply_, IoStatus::kOk, body.size())) {
      store_bytes(output, body);
    }
  }

  ReplyTarget reply_;
  size_t pending_part_count_ = 1;
  bool is_finished_ = false;
};

class VolumeListing final : public Listing {
 public:
  using Listing::Listing;

 private:
  bool start_parts() override {
    if (!is_permitted()) return false;
    boost::container::flat_set<ShardId> shards;
    for (const auto& base : map_->base_slices) {
      if (!is_listable(*base)) return false;
      for (const Slice& slice : base->slices) shards.insert(slice.home->shard);
    }
    return std::ranges::all_of(shards, [this](ShardId shard) {
      const auto handle_reply = [callback = add_part()](const IoReply& reply, ByteSpan body) {
        callback(reply.status, body);
      };
      return context.get_peer_link(shard).send_request(MessageType::kShardListExtents, request, 0,
                                                       handle_reply) != nullptr;
    });
  }

  // This shard has adopted the maps of all homes, of their witnesses and of the pool shards that
  // answered. If no epoch has changed, those held their roles throughout.
  bool complete_list() override {
    const ClusterMap& map = context.get_map();
    const auto is_unchanged = [&](size_t index) {
      const BaseSlice& base = *map.base_slices[index];
      return std::max(base.pool_epoch, std::ranges::max(base.slices, {}, &Slice::epoch).epoch) <=
             map_->version;
    };
    return is_permitted() &&
           (std::ranges::all_of(map.list_changed_bases(map_.get()), is_unchanged) ||
            !is_rule_enabled("listing_checks_epochs"));
  }

  // Otherwise the requests for single extents report the error.
  [[nodiscard]] bool is_permitted() const {
    const ClusterMap& map = context.get_map();
    const Volume* volume = map.find_live_volume(request.volume_id);
    return volume != nullptr && is_readable(map, *volume) &&
           context.router.get_access_table().check_request(
               request.session_id, volume->id, is_for_trim(), map.version) == IoStatus::kOk &&
           (request.cut_version == 0 ||
            context.router.get_access_table().allows_snapshots(request.session_id, volume->id));
  }

  // A replica lists every extent of a snapshot's lost range.
  [[nodiscard]] bool is_readable(const ClusterMap& map, const Volume& volume) const {
    if (request.cut_version != 0) {
      return is_snapshot_durable(map, volume.id, request.cut_version) &&
             !is_opened_before_undeletion(volume, request.open_version);
    }
    return !has_unaccepted_loss(map, volume) &&
           !is_opened_before_recovery(volume, request.open_version);
  }

  // A trim may skip an extent only if two disks lack it.
  [[nodiscard]] bool is_listable(const BaseSlice& base) const {
    if (is_for_trim() &&
        (count_active_replicas(base) < kMinPoolReplicaCount || base.destroyed_replica_count != 0)) {
      return false;
    }
    return std::ranges::all_of(base.slices, [this](const Slice& slice) {
      return slice.home && !slice.has_pre_loss_copies &&
             (!is_volume_withheld(*map_, slice, request.volume_id) ||
              !is_rule_enabled("list_withheld_extents"));
    });
  }

  MapPointer map_ = context.messenger.get_map();
};

class ShardListing final : public Listing {
 public:
  using Listing::Listing;

 private:
  bool start_parts() override {
    // The trim sends nothing for the empty extents, where a delayed write may still arrive.
    if (const auto* volume = context.router.find_volume(request.volume_id);
        volume != nullptr && is_for_trim() && is_rule_enabled("listing_is_write")) {
      context.router.get_recent_writes().record_volume_write(volume->writers, request.writer_id);
    }
    boost::container::flat_map<ShardId, std::vector<uint32_t>> base_indexes;
    const ClusterMap& map = context.get_map();
    homes_.assign(context.slices.get_homes().begin(), context.slices.get_homes().end());
    for (const HomePointer& home : homes_) {
      const RoutingKey key = home->get_first_key();
      const std::vector<PoolReplica>& replicas = map.get_base_slice(key).pool_replicas;
      const auto replica = std::ranges::find(replicas, ReplicaState::kInSync, &PoolReplica::state);
      if (!home->is_active() || replica == replicas.end() ||
          (!home->has_mirror() && !context.pool.send_ping(key, add_part()))) {
        return false;
      }
      base_indexes[replica->shard].push_back(static_cast<uint32_t>(map.get_base_index(key)));
    }
    for (const auto& [shard, link] : context.peer_links) {
      if (!link->is_witness()) continue;
      if (link->get_channel() == nullptr) return false;
      link->await_barrier(add_part());
    }
    // These blocks may be destaged after their replica has answered.
    if (is_rule_enabled("list_cache_before_pool")) add_unstored_extents();
    const PoolListRequest pool_request{
        .volume_id = request.volume_id,
        .first_extent = extents.get_first_extent(),
        .extent_count = extents.get_extent_count(),
        .cut_version = is_rule_enabled("list_snapshot_extents") ? request.cut_version : 0,
        .base_cut_version = get_base_cut_version(request)};
    const auto send_listings = [&](const PoolListRequest& listing) {
      return std::ranges::all_of(base_indexes, [&](const auto& entry) {
        return context.pool.send_listing(entry.first, listing, entry.second, add_part());
      });
    };
    const auto list_ancestor = [&](const Ancestor& ancestor) {
      PoolListRequest listing = pool_request;
      listing.volume_id = ancestor.volume_id;
      listing.cut_version = ancestor.cut.cut_version;
      return send_listings(listing);
    };
    // A process that is not admitted yet has none of the homes that the map lists for it.
    return !homes_.empty() && send_listings(pool_request) &&
           (pool_request.base_cut_version != 0 || !is_rule_enabled("list_ancestors") ||
            std::ranges::all_of(map.get_ancestors(request.volume_id), list_ancestor));
  }

  // A replica may have applied a trim that has not committed yet.
  bool complete_list() override {
    if (std::ranges::any_of(homes_, &SliceHome::is_closed)) return false;
    add_unstored_extents();
    return true;
  }

  void add_unstored_extents() {
    if (request.cut_version != 0) return;
    const auto add_range = [this](const BlockRange& range) {
      if (range.volume_id == request.volume_id) {
        extents.add_extent(range.first_block / kBlocksPerExtent);
      }
    };
    for (const HomePointer& home : homes_) {
      for (const LogRecord& record : home->cache.get_log()) add_range(get_range(record.header));
      for (const LockValue& lock : home->get_locks()) add_range(get_range(lock));
      if (!is_rule_enabled("list_held_writes")) continue;
      home->get_executor().get_held_writes().for_each_write(
          [&](const Request& write) { add_range(write.get_range()); });
    }
    const DirtyVolumeIndex& index = context.cache.dirty_volumes;
    for (auto entry = index.lower_bound({request.volume_id, 0});
         entry != index.end() && entry->first == request.volume_id; ++entry) {
      const SliceHome* home = context.slices.find_home(entry->second);
      if (home == nullptr) continue;
      const DirtyBlockIndex& blocks = home->cache.get_dirty_index();
      for (auto extent = blocks.find_extent(request.volume_id, extents.get_first_extent());
           extent && *extent < extents.get_end_extent();
           extent = blocks.find_extent(request.volume_id, *extent + 1)) {
        extents.add_extent(*extent);
      }
    }
  }

  std::vector<HomePointer> homes_;
};

bool is_well_formed(const IoRequest& request) {
  return request.length != 0 && request.offset % kExtentSize == 0 &&
         request.offset < kMaxVolumeSize && has_valid_base_cut(request) &&
         (request.cut_version == 0 || (request.flags & kIoFua) == 0);
}

template <typename Kind>
std::weak_ptr<void> start_listing(ShardContext& context, const ReplyTarget& reply,
                                  const IoRequest& request) {
  if (!is_well_formed(request)) {
    context.router.send_reply(reply, IoStatus::kInvalid);
    return {};
  }
  const auto listing = std::make_shared<Kind>(context, reply, request);
  listing->start();
  return listing;
}

}  // namespace

void ListingQueue::add_request(const ReplyTarget& reply, const IoRequest& request) {
  if (waiting_requests_.size() < kMaxWaitingListingCount) {
    waiting_requests_.emplace_back(reply, request);
    start_listings();
  } else {
    context_.router.send_reply(reply, IoStatus::kRetry);
  }
}

void ListingQueue::start_listings() {
  while (!waiting_requests_.empty()) {
    std::erase_if(running_listings_, [](const auto& listing) { return listing.expired(); });
    if (running_listings_.size() >= kMaxRunningListingCount && is_rule_enabled("limit_listings")) {
      return;
    }
    const auto [reply, request] = waiting_requests_.front();
    waiting_requests_.pop_front();
    if (context_.admission.is_connected(reply)) {
      running_listings_.push_back(start_listing<VolumeListing>(context_, reply, request));
    }
  }
}

void list_volume_extents(ShardContext& context, const ReplyTarget& reply,
                         const IoRequest& request) {
  context.listing_queue.add_request(reply, request);
}

void list_shard_extents(ShardContext& context, const ReplyTarget& reply, const IoRequest& request) {
  start_listing<ShardListing>(context, reply, request);
}

}  // namespace symblock
