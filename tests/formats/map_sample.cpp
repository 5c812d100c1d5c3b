#include "formats/samples.hpp"
#include "map/clone_parents.hpp"
#include "map/snapshot_table.hpp"

namespace symblock::formats {
namespace {

constexpr RoutingKey kMiddleKey = RoutingKey{1} << 63;

Node make_node(NodeId id, NodeRole role) {
  return {.id = id,
          .name = fmt::format("node-{}", id),
          .role = role,
          .failure_domain = fmt::format("rack-{}", id),
          .control_endpoint = {.host = fmt::format("host-{}", id), .port = 7000},
          .shard_count = 8,
          .incarnation = 1000 + id,
          .storage_id = 2000 + id,
          .is_up = id != 3,
          .is_draining = id == 2,
          .start_version = 10 + id,
          .unreachable_peer = id == 3 ? 1U : 0U,
          .drain_reason = id == 2 ? DrainReason::kSlow : DrainReason::kShutdown,
          .is_shutting_down = id == 3,
          .slow_drain_count = 20 + id,
          .is_restarting = id == 5,
          .cache_change_times = {.found = 3000 + id, .opened = 4000 + id},
          .cache_modified_version = 5 + id};
}

BaseSlice make_first_base_slice() {
  return {.pool_epoch = 31,
          .pool_replicas = {{.shard = {.node = 4, .index = 1},
                             .state = ReplicaState::kInSync,
                             .since_epoch = 21},
                            {.shard = {5, 2}, .state = ReplicaState::kSyncing, .since_epoch = 22}},
          .slices = {{.first_key = 0,
                      .last_key = 0xfff,
                      .epoch = 32,
                      .home = CacheCopy{.shard = {1, 3}, .since_epoch = 23},
                      .mirror = CacheCopy{.shard = {2, 4}, .since_epoch = 24},
                      .may_be_dirty = true,
                      .split_keys = {0x100, 0x200}},
                     {.first_key = 0x1000,
                      .last_key = 0x1fff,
                      .epoch = 33,
                      .home = CacheCopy{.shard = {1, 3}, .since_epoch = 25},
                      .syncing = CacheCopy{.shard = {2, 5}, .since_epoch = 26},
                      .merges_with_next = true,
                      .target = Placement{.home = {2, 5}, .mirror = {1, 6}}},
                     {.first_key = 0x2000,
                      .last_key = kMiddleKey - 1,
                      .epoch = 34,
                      .home = CacheCopy{.shard = {1, 3}, .since_epoch = 27},
                      .may_be_dirty = true,
                      .is_recovering = true}}};
}

BaseSlice make_second_base_slice() {
  return {.pool_epoch = 35,
          .pool_replicas = {{.shard = {4, 6},
                             .state = ReplicaState::kRetained,
                             .since_epoch = 28,
                             .retained_epoch = 29,
                             .was_last_in_sync = true}},
          .slices = {{.first_key = kMiddleKey,
                      .last_key = UINT64_MAX,
                      .epoch = 36,
                      .retained = {{.shard = {3, 7}, .since_epoch = 30, .shared_version = 12345}},
                      .may_be_dirty = true,
                      .loss_version = 19,
                      .has_pre_loss_copies = true}},
          .destroyed_replica_count = 1,
          .pool_loss_version = 18,
          .sole_replica_digest = 0x1234};
}

ClusterSettings make_settings() {
  return {.cluster_id = kSampleClusterId,
          .next_volume_id = 9,
          .next_node_id = 7,
          .is_stopping = true,
          .stop_version = 16,
          .dropped_receipt_version = 15,
          .is_balancer_paused = true,
          .next_host_id = 12};
}

}  // namespace

ClusterMap make_sample_map() {
  const MapChange change{
      .settings = make_settings(),
      .nodes = {.entries = {make_node(1, NodeRole::kController),
                            make_node(2, NodeRole::kController),
                            make_node(3, NodeRole::kController), make_node(4, NodeRole::kPool),
                            make_node(5, NodeRole::kPool), make_node(6, NodeRole::kPool)}},
      .volumes = {.entries = {{.id = kSampleVolumeId,
                               .name = "database",
                               .size = uint64_t{1} << 40,
                               .policy = WritePolicy::kWriteThrough,
                               .accepted_loss_version = 17},
                              {.id = 4, .name = "erased", .size = 512, .mark = DirtyMark::kSet}}},
      .sessions = {.entries = {{.id = kSampleSessionId,
                                .owner_name = "host",
                                .owner_node = 2,
                                .host_id = 11}}},
      .receipts = {.entries = {{.id = 77,
                                .version = 37,
                                .first_id = 4,
                                .error = {.code = 17, .message = "the volume exists"}}}},
      .base_slices = {{.base_index = 0, .base_slice = make_first_base_slice()},
                      {.base_index = 1, .base_slice = make_second_base_slice()}},
      .hosts = {
          .entries = {
              {.id = 11,
               .name = "host",
               .key_version = 13,
               .is_fenced = true,
               .grants = {{.volume_id = kSampleVolumeId, .is_writable = true, .since_version = 14}},
               .restriction_version = 38}}}};
  ClusterMap map{.version = 40, .hash = 0x4a54, .settings = change.settings};
  const auto make_table = []<typename Entry>(const TableChange<Entry>& table_change) {
    auto table = std::make_shared<PersistentMap<decltype(Entry::id), Entry>>();
    for (const Entry& entry : table_change.entries) table->insert_or_assign(entry.id, entry);
    return table;
  };
  map.nodes = make_table(change.nodes);
  map.volumes = make_table(change.volumes);
  map.sessions = make_table(change.sessions);
  map.receipts = make_table(change.receipts);
  map.hosts = make_table(change.hosts);
  map.attachments = make_table(change.attachments);
  map.proposers = make_table(change.proposers);
  map.snapshots = make_table(change.snapshots);
  map.schedules = make_table(change.schedules);
  map.administrators = make_table(change.administrators);
  map.volume_cuts = index_volume_cuts(map, nullptr);
  map.parents = index_clone_parents(map, nullptr);
  for (const BaseSliceChange& base : change.base_slices) {
    map.base_slices.push_back(std::make_shared<const BaseSlice>(base.base_slice));
  }
  return map;
}

MapChange make_sample_map_change() {
  ClusterSettings settings = make_settings();
  settings.is_stopping = false;
  return {.settings = settings,
          .nodes = {.erased_ids = {6}},
          .volumes = {.entries = {{.id = 8, .name = "created", .size = 4096}}, .erased_ids = {4}},
          .sessions = {.erased_ids = {kSampleSessionId}},
          .receipts = {.erased_ids = {77}},
          .base_slices = {{.base_index = 1, .base_slice = make_second_base_slice()}},
          .hosts = {.erased_ids = {11}}};
}

}  // namespace symblock::formats
