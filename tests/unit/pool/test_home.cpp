#include "test_home.hpp"

#include "base/checksum.hpp"
#include "map/catalog_transitions.hpp"
#include "map/node_transitions.hpp"
#include "pool/replica_messages.hpp"
#include "wire/extent_list.hpp"

namespace symblock {
namespace {

using namespace std::chrono_literals;
using Block = std::array<uint64_t, kBlockSize / sizeof(uint64_t)>;

// A TestHome sends no kPoolReserve, so every reply has these.
constexpr uint32_t kReservationFlags = kPoolIsRestricted | kPoolExpectsSpace;

Block make_block(uint64_t block_index, WriteVersion version) {
  Block block;
  block.fill(block_index);
  block.front() = block.back() = version;
  return block;
}

const BaseSlice& get_base(const ClusterMap& map, uint64_t block) {
  return map.get_base_slice(get_routing_key(TestHome::kVolume, block));
}

std::vector<NodeId> list_nodes(const BaseSlice& base, ReplicaState last_state) {
  std::vector<NodeId> nodes;
  for (const PoolReplica& replica : base.pool_replicas) {
    if (replica.state <= last_state) nodes.push_back(replica.shard.node);
  }
  return nodes;
}

}  // namespace

TestHome::TestHome(PoolCluster& cluster, const std::string& name)
    : cluster_(cluster),
      process_(cluster.get_world(), name),
      reactor_(process_.add_reactor()),
      identity_{kTestClusterId, PeerKind::kNode, name, {}, 1},
      messenger_(reactor_, store_, identity_, *this) {
  SYMBLOCK_CHECK(cluster.change_map([&](MapEditor& editor) {
    if (editor.get_map().volumes->empty()) {
      const std::vector<std::string> names{"volume", "other"};
      SYMBLOCK_CHECK(create_volumes(editor, names, uint64_t{1} << 40, WritePolicy::kWriteBack));
    }
    session_id_ = open_sessions(editor, "host", 0, 1).value();
    return admit_node(editor, {.name = name,
                               .failure_domain = name,
                               .control_endpoint = {name, 7000},
                               .shard_count = 1,
                               .incarnation = 1,
                               .storage_id = 1,
                               .max_cluster_version = kMaxClusterVersion});
  }));
  take_over();
}

void TestHome::take_over() {
  SYMBLOCK_CHECK(cluster_.change_map([&](MapEditor& editor) {
    const ShardId shard{editor.get_map().find_node(identity_.name)->id, 0};
    for (const RoutingKey key : editor.select_slices([](const Slice&) { return true; })) {
      editor.edit_slice(key).home = {shard, editor.get_map().version};
    }
    return Result<void>();
  }));
  adopt_map();
}

void TestHome::adopt_map() {
  if (!is_following_map_) return;
  const MapVersion version = cluster_.get_map()->version;
  const MapVersion known_version = store_.get_map() ? store_.get_map()->version : 0;
  if (known_version < version) {
    SYMBLOCK_CHECK(store_.apply_update(cluster_.get_store().encode_update(known_version)));
  }
  SYMBLOCK_CHECK(cluster_.get_world().run_until(
      [&] { return messenger_.get_map() && messenger_.get_map()->version >= version; }));
}

std::vector<NodeId> TestHome::list_active_nodes(uint64_t block) const {
  return list_nodes(get_base(*cluster_.get_map(), block), ReplicaState::kSyncing);
}

std::vector<NodeId> TestHome::list_in_sync_nodes(uint64_t block) const {
  return list_nodes(get_base(*cluster_.get_map(), block), ReplicaState::kInSync);
}

RecordHeader TestHome::make_put(uint64_t first_block, uint32_t block_count, WriteVersion version) {
  return {.version = version,
          .volume_id = kVolume,
          .first_block = first_block,
          .block_count = block_count};
}

RecordHeader TestHome::make_trim(uint64_t first_block, uint32_t block_count, WriteVersion version) {
  RecordHeader record = make_put(first_block, block_count, version);
  record.flags = kRecordDeletes;
  return record;
}

uint64_t TestHome::send_request(NodeId node, MessageType type, ByteVector body) {
  Channel* channel = messenger_.find_channel(channels_[node]);
  if (channel == nullptr) {
    channel = &messenger_.connect(ShardId{node, 0});
    channels_[node] = channel->get_id();
  }
  store_value(body.data(), next_tag_);
  store_bytes(channel->append_frame(type, body.size()), body);
  reactor_.post([] {});
  requests_[next_tag_] = {node, channel->get_id()};
  return next_tag_++;
}

uint64_t TestHome::send_write(NodeId node, uint64_t block, const TestWrite& write) {
  ByteVector body;
  const RoutingKey key = cluster_.get_map()->get_slice(get_routing_key(kVolume, block)).first_key;
  append_value(body,
               PoolWriteRequest{0, key, write.version_floor, write.flags, 0, write.marker_version});
  for (const RecordHeader& record : write.records) {
    append_value(body, record);
    std::vector<Block> blocks;
    for (uint32_t index = 0; index < record.get_data_block_count(); ++index) {
      blocks.push_back(make_block(record.first_block + index, record.version));
      const uint32_t checksum = compute_checksum(get_value_bytes(blocks.back()));
      append_value(body, write.marked_block == record.first_block + index ? ~checksum : checksum);
      if (write.damaged_block == record.first_block + index) blocks.back().back() ^= 1;
    }
    append_bytes(body, std::as_bytes(std::span(blocks)));
  }
  return send_request(node, MessageType::kPoolWrite, std::move(body));
}

uint64_t TestHome::send_recover(NodeId node, uint64_t block) {
  ByteVector body;
  const RoutingKey key = cluster_.get_map()->get_slice(get_routing_key(kVolume, block)).first_key;
  append_value(body, PoolRecoverRequest{0, key});
  return send_request(node, MessageType::kPoolRecover, std::move(body));
}

TestReply TestHome::wait_for_reply(uint64_t tag) {
  if (!replies_.contains(tag) &&
      !cluster_.get_world().run_until([&] { return replies_.contains(tag); }, 2s)) {
    if (Channel* channel = messenger_.find_channel(requests_.at(tag).second)) {
      messenger_.close(*channel);
    }
    SYMBLOCK_CHECK(cluster_.get_world().run_until([&] { return replies_.contains(tag); }));
  }
  return std::move(replies_.extract(tag).mapped());
}

TestReply TestHome::write_to(NodeId node, const TestWrite& write) {
  adopt_map();
  return wait_for_reply(send_write(node, write.records.at(0).first_block, write));
}

TestRead TestHome::read_from(NodeId node, uint64_t first_block, uint32_t block_count,
                             VolumeId volume_id, MapVersion cut_version) {
  adopt_map();
  ByteVector body;
  append_value(body, PoolReadRequest{0, volume_id, first_block, block_count, 0, cut_version});
  const TestReply reply = wait_for_reply(send_request(node, MessageType::kPoolRead, body));
  TestRead read{reply.status};
  if (reply.status != PoolStatus::kOk) return read;
  ByteSpan checksums = reply.payload;
  const BlockBitmap bitmap = consume_value<BlockBitmap>(checksums).value();
  ByteSpan data = checksums.subspan(checksums.size() / (4 + kBlockSize) * 4);
  read.versions.resize(block_count);
  for (uint32_t index = 0; index < block_count; ++index) {
    if (!bitmap.test(index)) continue;
    const Block block = consume_value<Block>(data).value();
    SYMBLOCK_CHECK(block == make_block(first_block + index, block.front()));
    SYMBLOCK_CHECK(consume_value<uint32_t>(checksums) == compute_checksum(get_value_bytes(block)));
    read.versions[index] = block.front();
  }
  SYMBLOCK_CHECK(data.empty());
  return read;
}

TestListing TestHome::list_changed_blocks(NodeId node, uint64_t extent, MapVersion base_cut_version,
                                          MapVersion cut_version) {
  adopt_map();
  ByteVector body;
  append_value(body, PoolReadRequest{0, kVolume, extent * kBlocksPerExtent, kBlocksPerExtent,
                                     kPoolReadBitmapOnly, cut_version, base_cut_version});
  const TestReply reply = wait_for_reply(send_request(node, MessageType::kPoolRead, body));
  TestListing listing{reply.status};
  for (uint32_t index = 0; reply.status == PoolStatus::kOk && index < kBlocksPerExtent; ++index) {
    if (load_value<BlockBitmap>(reply.payload.data()).test(index)) listing.indexes.insert(index);
  }
  return listing;
}

TestListing TestHome::list_extents(NodeId node, uint64_t extent, MapVersion base_cut_version,
                                   MapVersion cut_version) {
  constexpr uint32_t kListedCount = 64;
  adopt_map();
  ByteVector body;
  append_value(body,
               PoolListRequest{0, kVolume, 0, kListedCount, 0, cut_version, base_cut_version});
  const RoutingKey key = get_routing_key(kVolume, extent * kBlocksPerExtent);
  append_value(body, static_cast<uint32_t>(cluster_.get_map()->get_base_index(key)));
  const TestReply reply = wait_for_reply(send_request(node, MessageType::kPoolListExtents, body));
  TestListing listing{reply.status};
  if (reply.status != PoolStatus::kOk) return listing;
  ExtentList extents(0, kListedCount);
  SYMBLOCK_CHECK(extents.merge_encoded(reply.payload));
  for (uint64_t index = 0; index < kListedCount; ++index) {
    if (extents.find_next_extent(index) == index) listing.indexes.insert(index);
  }
  return listing;
}

std::vector<TestReply> TestHome::call_all(uint64_t block,
                                          const std::function<uint64_t(NodeId)>& send) {
  simulation::World& world = cluster_.get_world();
  for (const Timestamp deadline = world.get_time() + 30s; world.get_time() < deadline;
       world.run_for(2ms)) {
    adopt_map();
    const MapPointer map = messenger_.get_map();
    const std::vector<NodeId> nodes = list_nodes(get_base(*map, block), ReplicaState::kSyncing);
    if (nodes.size() < 2) continue;
    std::vector<uint64_t> tags;
    std::ranges::transform(nodes, std::back_inserter(tags), send);
    std::vector<TestReply> replies;
    std::ranges::transform(tags, std::back_inserter(replies),
                           std::bind_front(&TestHome::wait_for_reply, this));
    const auto is_final = [](const TestReply& reply) {
      return reply.status != PoolStatus::kStale && reply.status != PoolStatus::kUnavailable;
    };
    if (std::ranges::all_of(replies, is_final) &&
        get_base(*messenger_.get_map(), block).pool_epoch <= map->version) {
      return replies;
    }
  }
  return {TestReply()};
}

void TestHome::stop_following_map() {
  is_following_map_ = false;
  for (const auto& [node, id] : std::exchange(channels_, {})) {
    if (Channel* channel = messenger_.find_channel(id)) messenger_.close(*channel);
  }
}

PoolStatus TestHome::write_all(uint64_t block, const TestWrite& write) {
  const auto replies = call_all(block, [&](NodeId node) { return send_write(node, block, write); });
  return std::ranges::max(replies, {}, &TestReply::status).status;
}

PoolStatus TestHome::write_record(const RecordHeader& record) {
  return write_all(record.first_block, {{record}});
}

std::vector<RecordHeader> TestHome::recover_all(uint64_t block) {
  std::vector<RecordHeader> records;
  for (const TestReply& reply :
       call_all(block, [&](NodeId node) { return send_recover(node, block); })) {
    SYMBLOCK_CHECK(reply.status == PoolStatus::kOk);
    for (ByteSpan rest = reply.payload; !rest.empty();) {
      records.push_back(consume_record(rest).value().header);
    }
  }
  return records;
}

bool TestHome::handle_message(Channel& channel, const Message& message) {
  return assemblers_[channel.get_id()].add_frame(message.body, [this](ByteSpan body) {
    const PoolReply reply = consume_value<PoolReply>(body).value();
    if (reply.tag == 0) return true;
    SYMBLOCK_CHECK(requests_.erase(reply.tag) == 1);
    replies_[reply.tag] = {
        reply.status, reply.flags & ~kReservationFlags, {body.begin(), body.end()}};
    return true;
  });
}

void TestHome::handle_close(Channel& channel, int /*error*/) {
  std::erase_if(requests_, [&](const auto& request) {
    if (request.second.second != channel.get_id()) return false;
    replies_[request.first].is_closed = true;
    return true;
  });
}

}  // namespace symblock
