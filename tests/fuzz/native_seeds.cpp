// Well-formed exchanges with each component.
#include "control/node_messages.hpp"
#include "controller/replication/peer_messages.hpp"
#include "fuzz/fuzz_target.hpp"
#include "fuzz/native_component.hpp"
#include "fuzz/native_peer.hpp"
#include "pool/replica_messages.hpp"
#include "simulation/engine/network.hpp"
#include "unit/support/frame_encoding.hpp"
#include "wire/handshake_messages.hpp"
#include "wire/pool_messages.hpp"

namespace symblock::fuzz {
namespace {

using enum MessageType;

constexpr WriteVersion kVersion = get_first_write_version(2) + 1;
constexpr uint8_t kSectorsPerBlock = kBlockSize / kSectorSize;

class Seed {
 public:
  explicit Seed(ComponentKind kind) : bytes_(pack_values(kind)) {}

  Seed& add_step(Action action, PeerId peer = {}, MessageType type = {}, ByteSpan body = {},
                 uint8_t padding_sector_count = 0) {
    append_bytes(bytes_, pack_values(Step{action, peer, type, static_cast<uint16_t>(body.size()),
                                          padding_sector_count}));
    append_bytes(bytes_, body);
    return *this;
  }
  Seed& send(PeerId peer, MessageType type, ByteSpan body, uint8_t padding_sector_count = 0) {
    return add_step(Action::kSend, peer, type, body, padding_sector_count);
  }
  Seed& answer(PeerId peer, MessageType type, ByteSpan body, uint8_t padding_sector_count = 0) {
    return add_step(Action::kAnswer, peer, type, body, padding_sector_count);
  }
  [[nodiscard]] ByteVector get_bytes() const { return bytes_; }

 private:
  ByteVector bytes_;
};

RoutingKey get_slice_key(BaseRole role) {
  return get_initial_map()->base_slices[static_cast<size_t>(role)]->slices[0].first_key;
}

IoRequest make_request(IoOperation operation, uint64_t request_id, uint64_t block,
                       uint32_t length = kBlockSize) {
  return {.tag = request_id,
          .session_id = kSessionId,
          .request_id = request_id,
          .watermark = 1,
          .volume_id = kVolumeId,
          .offset = block * kBlockSize,
          .length = length,
          .operation = operation};
}

RecordHeader make_record(BaseRole role, WriteVersion version, uint32_t flags = 0) {
  return {version, kVolumeId, find_block(role), kSessionId, version - kVersion + 1, 1, 1, flags};
}

void add_host_seeds(std::vector<ByteVector>& seeds) {
  for (const BaseRole role :
       {BaseRole::kMirroredHome, BaseRole::kMirror, BaseRole::kUnmirroredHome}) {
    const uint64_t block = find_block(role);
    Seed seed(ComponentKind::kControllerShard);
    const auto write = [&](uint64_t id, uint64_t first_block, uint32_t length) {
      ByteVector body = pack_values(make_request(IoOperation::kWrite, id, first_block, length));
      for (uint32_t index = 0; index < count_touched_blocks(0, length); ++index) {
        append_bytes(body, pack_values(kConstantChecksum));
      }
      seed.send(PeerId::kHost, kIoRequest, body, length / kSectorSize);
    };
    write(1, block, 2 * kBlockSize);
    write(2, block + 2, kSectorSize);
    write(3, block + kBlocksPerExtent - 1, 2 * kBlockSize);
    for (const IoOperation operation : {IoOperation::kRead, IoOperation::kTrim,
                                        IoOperation::kQueryAllocation, IoOperation::kPing}) {
      seed.send(PeerId::kHost, kIoRequest, pack_values(make_request(operation, 4, block)));
    }
    seed.answer(PeerId::kOtherController, kIoReply, pack_values(IoReply{}));
    seeds.push_back(seed.add_step(Action::kWait).add_step(Action::kAdvanceMap).get_bytes());
  }
}

void add_controller_seeds(std::vector<ByteVector>& seeds) {
  const PeerId home = PeerId::kOtherController;
  const RoutingKey key = get_slice_key(BaseRole::kMirror);
  seeds.push_back(
      Seed(ComponentKind::kControllerShard)
          .send(home, kActivate, pack_values(Activation{1, key, kVersion - 1}))
          .send(home, kMirrorRecord,
                pack_values(MirrorRecordHeader{key}, make_record(BaseRole::kMirror, kVersion),
                            kConstantChecksum),
                kSectorsPerBlock)
          .send(home, kSliceProgress, pack_values(SliceProgress{key, kVersion, 1}))
          .add_step(Action::kAdvanceMap)
          .send(home, kMirrorBarrier, pack_values(MirrorBarrier{1}))
          .add_step(Action::kWait)
          .get_bytes());
  const SyncHeader sync{get_slice_key(BaseRole::kSyncing)};
  const uint64_t block = find_block(BaseRole::kMirroredHome);
  Seed seed(ComponentKind::kControllerShard);
  seed.send(home, kSyncBegin, pack_values(sync))
      .send(home, kSyncRecords,
            pack_values(sync, make_record(BaseRole::kSyncing, kVersion), kConstantChecksum),
            kSectorsPerBlock)
      .send(home, kSyncEnd, pack_values(sync));
  for (const auto& [operation, part_operation] :
       {std::pair{IoOperation::kTrim, PartOperation::kLockAndApply},
        std::pair{IoOperation::kTrim, PartOperation::kUnlock},
        std::pair{IoOperation::kRead, PartOperation::kReadPayload}}) {
    seed.send(home, kPartRequest,
              pack_values(make_request(operation, 1, block),
                          PartHeader{find_block(BaseRole::kMirror), 2, part_operation}));
  }
  seeds.push_back(seed.get_bytes());

  seed = Seed(ComponentKind::kControllerShard);
  for (const PeerId peer : {PeerId::kPool, PeerId::kOtherPool, home}) {
    seed.add_step(Action::kToggleAnswers, peer);
  }
  seed.send(PeerId::kHost, kIoRequest, pack_values(make_request(IoOperation::kRead, 1, block)))
      .answer(home, kMirrorAck, pack_values(MirrorAck{0, 1, kMirrorNeedsDestage}));
  for (const PeerId peer : {PeerId::kPool, PeerId::kOtherPool}) {
    seed.answer(peer, kPoolReply, pack_values(PoolReply{}, BlockBitmap{{1}}, kConstantChecksum),
                kSectorsPerBlock);
  }
  seeds.push_back(seed.get_bytes());
}

void add_pool_seeds(std::vector<ByteVector>& seeds) {
  const BaseRole role = BaseRole::kMirroredHome;
  const PoolWriteRequest write{1, get_slice_key(role), 1, kPoolWriteIsUrgent};
  const pool::StoredBlock block{{kVolumeId, find_block(role)}, kVersion};
  seeds.push_back(
      Seed(ComponentKind::kPoolShard)
          .send(PeerId::kController, kPoolWrite,
                pack_values(write, make_record(role, kVersion), kConstantChecksum),
                kSectorsPerBlock)
          .send(PeerId::kController, kPoolRead,
                pack_values(PoolReadRequest{2, kVolumeId, find_block(role), 2}))
          .send(PeerId::kOtherPool, kReplicaFetch, pack_values(pool::FetchRequest{3}, block))
          .send(PeerId::kOtherPool, kReplicaConfirm,
                pack_values(pool::ConfirmRequest{4, pool::kConfirmBlocksWrites}, block))
          .send(PeerId::kOtherPool, kReplicaCompare,
                pack_values(pool::CompareRequest{4}, pool::ExtentDigest{{0, kVolumeId}, 1}))
          .send(PeerId::kController, kPoolWrite,
                pack_values(write, make_record(role, kVersion + 1, kRecordDeletes)))
          .send(PeerId::kController, kPoolPing, pack_values(PoolPingRequest{5}))
          .send(PeerId::kController, kPoolRecover,
                pack_values(PoolRecoverRequest{6, write.slice_key}))
          .get_bytes());
  // The syncing replica compares digests, then extents, and fetches a block.
  const pool::ExtentListing listing{{find_block(BaseRole::kSyncing), kVolumeId}, 2};
  seeds.push_back(
      Seed(ComponentKind::kPoolShard)
          .answer(PeerId::kOtherPool, kPoolReply, pack_values(PoolReply{}, pool::CompareReply{}))
          .answer(PeerId::kOtherPool, kPoolReply,
                  pack_values(PoolReply{}, pool::CompareReply{0, pool::kEndExtentKey, 1}, listing,
                              pool::BlockRun{kVersion, 5, 0, 1},
                              pool::BlockRun{kVersion, pool::kNoSlot, 1, 3},
                              make_record(BaseRole::kSyncing, kVersion)))
          .answer(PeerId::kOtherPool, kPoolReply,
                  pack_values(PoolReply{}, pool::FetchedBlock{{}, kConstantChecksum}),
                  kSectorsPerBlock)
          .add_step(Action::kWait)
          .get_bytes());
}

void add_control_seeds(std::vector<ByteVector>& seeds) {
  const PeerId peer = PeerId::kOtherController;
  const std::vector<NodeId> nodes{2, 4};
  seeds.push_back(
      Seed(ComponentKind::kControlLoop)
          .send(peer, kHeartbeat, encode_value(Heartbeat{.suspects = nodes}))
          .add_step(Action::kWait)
          .add_step(Action::kSendBack, peer, kHeartbeatReply,
                    encode_value(HeartbeatReply{.failed_nodes = nodes, .responsive_nodes = {5}}))
          .send(peer, kMetricsRequest, encode_value(MetricsRequest{1}))
          .send(peer, kSessionRenewal, encode_value(SessionRenewal{{kSessionId}}))
          .send(peer, kAdminRequest,
                encode_value(AdminEnvelope{1, 2, {.operation = AdminOperation::kGetMetrics}}))
          .add_step(Action::kSendBack, peer, kMetricsReply,
                    encode_value(MetricsReply{1, {.node = 3, .shards = {{}}}}))
          .get_bytes());
  constexpr uint8_t kMaxOperation = 64;
  for (uint8_t operation = 1; operation <= kMaxOperation; ++operation) {
    for (const char* name : {"volume", "node-3"}) {
      const AdminRequest request{.operation = AdminOperation{operation},
                                 .name = name,
                                 .new_name = "new",
                                 .names = {"other"},
                                 .ids = {kSessionId},
                                 .size = 2 * kVolumeSize,
                                 .count = 1,
                                 .host_name = "other-host"};
      seeds.push_back(
          Seed(ComponentKind::kControlLoop)
              .send(peer, kMetricsRequest, encode_value(MetricsRequest{1}))
              .send(PeerId::kHost, kAdminRequest, encode_value(AdminEnvelope{1, 2, request}))
              .send(peer, kAdminRequest, encode_value(AdminEnvelope{2, 2, request}))
              .get_bytes());
    }
  }
}

void add_client_seeds(std::vector<ByteVector>& seeds) {
  const PeerId home = PeerId::kOtherController;
  Seed seed(ComponentKind::kClient);
  seed.answer(home, kIoReply,
              pack_values(IoReply{}, kConstantChecksum, kConstantChecksum, kConstantChecksum),
              3 * kSectorsPerBlock)
      .answer(home, kIoReply, pack_values(IoReply{}))
      .answer(home, kIoReply, pack_values(IoReply{.status = IoStatus::kRetry}));
  seeds.push_back(seed.add_step(Action::kWait).get_bytes());
}

// Records both directions of a handshake, for the raw peer to repeat.
void add_handshake_seeds(std::vector<ByteVector>& seeds) {
  simulation::World world;
  std::map<simulation::StreamId, ByteVector> streams;
  world.get_network().set_send_observer([&](const simulation::StreamInfo& stream, ByteSpan bytes) {
    append_bytes(streams[stream.id], bytes);
  });
  MapStore store;
  SYMBLOCK_CHECK(store.apply_update(get_map_updates().front()));
  const ShardId target{static_cast<NodeId>(PeerId::kController), 0};
  const auto listener = start_peer(world, store, PeerId::kController, {});
  const auto host = start_peer(world, store, PeerId::kHost, target);
  const auto node = start_peer(world, store, PeerId::kOtherController, target);
  world.run_for(std::chrono::milliseconds(1));
  const ByteVector request = pack_values(MapRequest{});
  for (Peer* peer : {host.get(), node.get()}) peer->take_step({.type = kMapRequest}, request);
  world.run_for(std::chrono::milliseconds(10));
  for (const auto& [id, bytes] : streams) {
    seeds.push_back(
        Seed(ComponentKind::kControllerShard).send(PeerId::kRawController, {}, bytes).get_bytes());
    seeds.push_back(Seed(ComponentKind::kClient)
                        .add_step(Action::kSendBack, PeerId::kRawController, {}, bytes)
                        .get_bytes());
  }
  const MapReference reference{2, static_cast<uint16_t>(store.get_map()->hash)};
  ByteVector frames = encode_frame(reference.make_header(kPoolPing, sizeof(PoolPingRequest)),
                                   pack_values(PoolPingRequest{}));
  append_bytes(frames, encode_frame(reference.make_header(kMapNotice, 0)));
  seeds.push_back(Seed(ComponentKind::kPoolShard)
                      .add_step(Action::kSendFrames, PeerId::kController, {}, frames)
                      .get_bytes());
}

}  // namespace

std::vector<ByteVector> generate_seeds() {
  std::vector<ByteVector> seeds;
  add_host_seeds(seeds);
  add_controller_seeds(seeds);
  add_pool_seeds(seeds);
  add_control_seeds(seeds);
  add_client_seeds(seeds);
  add_handshake_seeds(seeds);
  return seeds;
}

}  // namespace symblock::fuzz
