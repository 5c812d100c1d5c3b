#include "fuzz/native_maps.hpp"

#include "map/catalog_transitions.hpp"
#include "map/host_transitions.hpp"
#include "map/map_format.hpp"
#include "map/node_transitions.hpp"
#include "map/slice_transitions.hpp"

namespace symblock::fuzz {
namespace {

constexpr uint32_t kBaseSliceCount = 4;

ShardId get_shard(PeerId id) { return {static_cast<NodeId>(id), 0}; }

RoutingKey get_first_key(BaseRole role) {
  return get_first_base_key(static_cast<size_t>(role), kBaseSliceCount);
}

void create_cluster(MapEditor& editor) {
  for (uint8_t id = 1; id < static_cast<uint8_t>(PeerId::kCount); ++id) {
    SYMBLOCK_CHECK(admit_node(editor, make_node(PeerId{id})));
  }
  const std::vector<std::string> names{"volume", "other"};
  SYMBLOCK_CHECK(create_volumes(editor, names, kVolumeSize, WritePolicy::kWriteBack));
  SYMBLOCK_CHECK(create_host(editor, "host") && create_host(editor, "other-host"));
  SYMBLOCK_CHECK(grant_volumes(editor, "host", std::span(names).first(1), GrantMode::kExclusive));
  SYMBLOCK_CHECK(open_sessions(editor, "host", 0, 1, "host").value() == kSessionId);
  const MapVersion version = editor.get_map().version;
  const CacheCopy own{get_shard(PeerId::kController), version};
  const CacheCopy other{get_shard(PeerId::kOtherController), version};
  for (uint8_t index = 0; index < kBaseSliceCount; ++index) {
    const BaseRole role{index};
    Slice& slice = editor.edit_slice(get_first_key(role));
    const bool is_home = role == BaseRole::kMirroredHome || role == BaseRole::kUnmirroredHome;
    slice.home = is_home ? own : other;
    if (role == BaseRole::kSyncing) slice.syncing = own;
    if (role <= BaseRole::kMirror) slice.mirror = is_home ? other : own;
    slice.may_be_dirty = slice.mirror.has_value();
    const ReplicaState state =
        role == BaseRole::kSyncing ? ReplicaState::kSyncing : ReplicaState::kInSync;
    editor.edit_pool_placement(index).pool_replicas = {
        {get_shard(PeerId::kOtherPool), ReplicaState::kInSync, version},
        {get_shard(PeerId::kPool), state, version}};
  }
}

std::vector<ByteVector> encode_map_updates() {
  MapStore store;
  SYMBLOCK_CHECK(store.apply_update(encode_genesis_map(kClusterId, kBaseSliceCount).value()));
  const auto commit = [&store](const std::function<void(MapEditor&)>& edit) {
    MapEditor editor(store.get_map());
    edit(editor);
    ByteVector delta = editor.encode_delta();
    SYMBLOCK_CHECK(store.apply_update(delta));
    return delta;
  };
  commit(create_cluster);
  return {encode_map_snapshot(*store.get_map()), commit([](MapEditor& editor) {
            SYMBLOCK_CHECK(swap_home_and_mirror(editor, get_first_key(BaseRole::kMirror)));
            SYMBLOCK_CHECK(add_syncing_copy(editor, get_first_key(BaseRole::kUnmirroredHome),
                                            get_shard(PeerId::kOtherController)));
          }),
          commit([](MapEditor& editor) {
            editor.split_slice(get_routing_key(kVolumeId, find_block(BaseRole::kMirroredHome) + 1));
          }),
          commit([](MapEditor& editor) {
            evict_node(editor, get_shard(PeerId::kOtherController).node);
          }),
          commit([](MapEditor& editor) {
            close_sessions(editor, [](const Session& /*session*/) { return true; });
            editor.erase_volume(kVolumeId);
          })};
}

std::string get_peer_name(PeerId id) {
  return id == PeerId::kHost ? "host" : fmt::format("node-{}", static_cast<int>(id));
}

}  // namespace

const std::vector<ByteVector>& get_map_updates() {
  static const std::vector<ByteVector> updates = encode_map_updates();
  return updates;
}

MapPointer get_initial_map() {
  static const MapPointer map = [] {
    MapStore store;
    SYMBLOCK_CHECK(store.apply_update(get_map_updates().front()));
    return store.get_map();
  }();
  return map;
}

uint64_t find_block(BaseRole role) {
  uint64_t block = 0;
  while (get_routing_key(kVolumeId, block) / get_first_base_key(1, kBaseSliceCount) !=
         static_cast<uint64_t>(role)) {
    block += kBlocksPerExtent;
  }
  return block;
}

Node make_node(PeerId id) {
  const std::string name = get_peer_name(id);
  const bool is_pool = id == PeerId::kPool || id == PeerId::kOtherPool;
  return {.name = name,
          .role = is_pool ? NodeRole::kPool : NodeRole::kController,
          .failure_domain = name,
          .control_endpoint = {name, 100},
          .shard_count = 1,
          .incarnation = 1,
          .storage_id = static_cast<uint64_t>(id),
          .max_cluster_version = kMaxClusterVersion};
}

Identity make_identity(PeerId id, uint32_t shard_index) {
  if (id == PeerId::kHost) {
    return {.cluster_id = kClusterId,
            .name = "host",
            .credential = derive_host_credential({}, "host", get_initial_map()->version)};
  }
  return {.cluster_id = kClusterId,
          .kind = PeerKind::kNode,
          .name = get_peer_name(id),
          .shard = {static_cast<NodeId>(id), shard_index},
          .incarnation = 1};
}

}  // namespace symblock::fuzz
