#include "unit/client/fake_cluster.hpp"

#include <algorithm>
#include <random>

#include "base/checksum.hpp"
#include "base/serialization.hpp"
#include "control/node_messages.hpp"
#include "map/map_format.hpp"
#include "wire/extent_list.hpp"
#include "wire/reservation.hpp"
#include "wire/token_messages.hpp"

namespace symblock::fake {
namespace {

constexpr uint32_t kBaseSliceCount = 4;

Node make_node(NodeId id) {
  const std::string name = fmt::format("controller-{}", id);
  return {.id = id,
          .name = name,
          .failure_domain = name,
          .control_endpoint = {name, 1000},
          .shard_count = 1,
          .incarnation = id,
          .storage_id = id,
          .is_up = true};
}

}  // namespace

// A controller's only shard, or its control loop.
class Cluster::Shard final : private MessageHandler {
 public:
  Shard(Cluster& cluster, Reactor& reactor, MapStore& store, const Node& node, uint32_t index)
      : cluster_(cluster),
        node_id_(node.id),
        messenger_(reactor, store,
                   {kClusterId, PeerKind::kNode, node.name, {node.id, index}, node.incarnation},
                   *this) {
    SYMBLOCK_CHECK(messenger_.listen(node.get_endpoint(index)));
  }

  Channel* find_channel(ChannelId id) { return messenger_.find_channel(id); }

  void close_channels() {
    for (const ChannelId id : channel_ids_) messenger_.close(*find_channel(id));
  }

 private:
  bool handle_message(Channel& channel, const Message& message) override {
    channel_ids_.insert(channel.get_id());
    if (message.type == MessageType::kAdminRequest) {
      const auto envelope = decode_value<AdminEnvelope>(message.body, "request").value();
      if (!cluster_.is_admin_available ||
          cluster_.ignored_operations.contains(envelope.request.operation)) {
        return true;
      }
      admin_replies_.emplace_back(channel.get_id(),
                                  AdminReply{.token = envelope.token,
                                             .first_id = cluster_.execute_admin(envelope.request)});
      send_admin_replies();
      return true;
    }
    ByteSpan body = message.body;
    if (message.type == MessageType::kWriteConfirmation) {
      handle_confirmation(channel, consume_value<WriteConfirmation>(body).value());
      return true;
    }
    const IoRequest header = consume_value<IoRequest>(body).value();
    if (header.operation == IoOperation::kPing) {
      channel.send(MessageType::kIoReply, IoReply{.tag = header.tag});
      return true;
    }
    if ((header.flags & kIoNeedsReservation) != 0) {
      const Reservation reservation{header.length};
      channel.send(MessageType::kIoReply, IoReply{header.tag, IoStatus::kReserved, cluster_.credit},
                   get_value_bytes(reservation));
      return true;
    }
    ReceivedRequest& request = cluster_.requests.emplace_back(node_id_, channel.get_id(), header,
                                                              ByteVector(body.begin(), body.end()));
    choose_answer(request);
    // After the final reply, as if that had overtaken it.
    if ((header.flags & kIoNeedsCredit) != 0) {
      channel.send(MessageType::kIoReply, IoReply{header.tag, IoStatus::kPending, cluster_.credit});
    }
    return true;
  }

  void choose_answer(ReceivedRequest& request) {
    const auto status = cluster_.choose_status ? cluster_.choose_status(request) : IoStatus::kOk;
    if (status) cluster_.answer(request, *status);
  }

  void handle_confirmation(const Channel& channel, const WriteConfirmation& confirmation) {
    for (ReceivedRequest& request : cluster_.requests) {
      if (request.node != node_id_ || request.channel_id != channel.get_id() ||
          request.header.tag != confirmation.challenge.tag || !request.is_challenged) {
        continue;
      }
      request.is_challenged = false;
      if (confirmation.is_writer_running == 0)
        return cluster_.answer(request, IoStatus::kUnconfirmed);
      ++request.confirmation_count;
      return choose_answer(request);
    }
  }

  void handle_close(Channel& channel, int /*error*/) override {
    channel_ids_.erase(channel.get_id());
  }

  void handle_map(const ClusterMap* /*previous*/) override {
    send_admin_replies();
    if (!cluster_.is_announcing) return;
    for (const ChannelId id : channel_ids_) messenger_.announce_map(*find_channel(id));
  }

  // A reply carries the adopted map version, which must include the request's change.
  void send_admin_replies() {
    if (messenger_.get_map() == nullptr ||
        messenger_.get_map()->version != cluster_.get_map()->version) {
      return;
    }
    for (const auto& [channel_id, reply] : std::exchange(admin_replies_, {})) {
      Channel* channel = find_channel(channel_id);
      if (channel == nullptr) continue;
      const ByteVector body = encode_value(reply);
      store_bytes(channel->append_frame(MessageType::kAdminReply, body.size()), body);
    }
  }

  Cluster& cluster_;
  NodeId node_id_;
  std::set<ChannelId> channel_ids_;
  std::vector<std::pair<ChannelId, AdminReply>> admin_replies_;
  Messenger messenger_;
};

struct Cluster::Controller {
  Controller(Cluster& cluster, simulation::World& world, const Node& node)
      : process(world, node.name),
        reactor(process.add_reactor()),
        shard(cluster, reactor, store, node, 0),
        control_loop(cluster, reactor, store, node, kControlShardIndex) {}

  simulation::Process process;
  Reactor& reactor;
  MapStore store;
  Shard shard;
  Shard control_loop;
  bool is_frozen = false;
};

Cluster::Cluster(simulation::World& world, uint32_t controller_count, uint32_t cluster_version) {
  const ByteVector genesis = encode_genesis_map(kClusterId, kBaseSliceCount).value();
  ByteSpan update = genesis;
  ClusterMap map = *apply_map_change(nullptr, consume_map_change(update).value()).value();
  map.format_version = map.settings.cluster_version = cluster_version;
  SYMBLOCK_CHECK(store_.apply_update(
      cluster_version == kMaxClusterVersion ? genesis : encode_map_snapshot(map)));
  for (NodeId id = 1; id <= controller_count; ++id) {
    controllers_.push_back(std::make_unique<Controller>(*this, world, make_node(id)));
  }
  edit_map([&](MapEditor& editor) {
    for (NodeId id = 1; id <= controller_count; ++id) editor.put_node(make_node(id));
    editor.edit_settings().next_node_id = controller_count + 1;
  });
  set_home(1);
  world.run_for(std::chrono::milliseconds(1));
}

Cluster::~Cluster() = default;

void Cluster::edit_map(const std::function<void(MapEditor&)>& edit) {
  MapEditor editor(get_map());
  edit(editor);
  SYMBLOCK_CHECK(store_.apply_update(editor.encode_delta()));
  for (const auto& controller : controllers_) {
    if (!controller->is_frozen) copy_map(controller->store);
  }
}

void Cluster::copy_map(MapStore& destination) const {
  const MapPointer known = destination.get_map();
  SYMBLOCK_CHECK(destination.apply_update(store_.encode_update(known ? known->version : 0)));
}

void Cluster::set_home(std::optional<NodeId> node) {
  edit_map([&](MapEditor& editor) {
    for (const MapPointer map = get_map(); const auto& base_slice : map->base_slices) {
      for (const Slice& slice : base_slice->slices) {
        auto& home = editor.edit_slice(slice.first_key).home;
        home.reset();
        if (node) home = CacheCopy{{*node, 0}, editor.get_map().version};
      }
    }
  });
}

VolumeId Cluster::create_volume(const std::string& name, uint64_t size) {
  const VolumeId id = get_map()->settings.next_volume_id;
  edit_map([&](MapEditor& editor) {
    ++editor.edit_settings().next_volume_id;
    editor.put_volume({.id = id, .name = name, .size = size});
  });
  return id;
}

SessionId Cluster::open_session(const std::string& owner_name, NodeId owner_node) {
  const SessionId id = SessionId{get_map()->version + 1} << 32;
  edit_map([&](MapEditor& editor) { editor.put_session({id, owner_name, owner_node}); });
  return id;
}

void Cluster::set_node_up(NodeId node, bool is_up) {
  edit_map([&](MapEditor& editor) {
    Node entry = make_node(node);
    entry.is_up = is_up;
    editor.put_node(entry);
    for (const auto& [id, session] : *get_map()->sessions) {
      if (session.owner_node == node) editor.erase_session(id);
    }
  });
}

void Cluster::freeze_map(NodeId node) { controllers_[node - 1]->is_frozen = true; }

void Cluster::close_connections(NodeId node) { controllers_[node - 1]->shard.close_channels(); }

simulation::Process& Cluster::get_process(NodeId node) { return controllers_[node - 1]->process; }

std::vector<Endpoint> Cluster::get_control_endpoints() const {
  std::vector<Endpoint> endpoints;
  for (const auto& [id, node] : *get_map()->nodes) endpoints.push_back(node.control_endpoint);
  return endpoints;
}

void Cluster::answer(ReceivedRequest& request, IoStatus status) {
  request.is_answered = true;
  const ByteVector payload = status == IoStatus::kOk ? execute(request) : ByteVector();
  if (Channel* channel = controllers_[request.node - 1]->shard.find_channel(request.channel_id)) {
    channel->send(MessageType::kIoReply,
                  IoReply{.tag = request.header.tag,
                          .status = status,
                          .credit = credit,
                          .shard_time = shard_time},
                  payload);
  }
}

void Cluster::challenge(ReceivedRequest& request) {
  request.is_challenged = true;
  if (Channel* channel = controllers_[request.node - 1]->shard.find_channel(request.channel_id)) {
    channel->send(MessageType::kWriteChallenge, WriteChallenge{.tag = request.header.tag});
  }
}

void Cluster::answer_all() {
  choose_status = nullptr;
  for (ReceivedRequest& request : requests) {
    if (!request.is_answered && !request.is_challenged) answer(request);
  }
}

ByteVector Cluster::read_bytes(VolumeId volume_id, uint64_t offset, size_t length) const {
  ByteVector bytes(length);
  for (size_t position = 0; position < length; position += kSectorSize) {
    const auto block = blocks_.find({volume_id, (offset + position) / kBlockSize});
    if (block == blocks_.end()) continue;
    std::copy_n(&block->second[(offset + position) % kBlockSize], kSectorSize, &bytes[position]);
  }
  return bytes;
}

ByteVector Cluster::execute(const ReceivedRequest& request) {
  const IoRequest& header = request.header;
  if (header.operation == IoOperation::kFlush) return {};
  const uint64_t first_block = header.offset / kBlockSize;
  const size_t block_count = count_touched_blocks(header.offset, header.length);
  if (header.operation == IoOperation::kRead) {
    const ByteVector data =
        read_bytes(header.volume_id, first_block * kBlockSize, block_count * kBlockSize);
    ByteVector reply(block_count * sizeof(uint32_t) + data.size());
    std::byte* output = reply.data();
    for (size_t index = 0; index < block_count; ++index) {
      output = store_value(output, compute_checksum({&data[index * kBlockSize], kBlockSize}));
    }
    store_bytes(output, data);
    if (corrupt_read_count != 0) {
      --corrupt_read_count;
      reply.back() ^= std::byte{1};
    } else if (marked_read_count != 0) {
      --marked_read_count;
      store_value(reply.data(), ~load_value<uint32_t>(reply.data()));
    }
    return reply;
  }
  if (header.operation == IoOperation::kAcquireTokens) {
    TokenGrant grant{.tokens = {1, 0}, .limits_version = get_map()->version};
    if (prompt_grant_count != 0) {
      --prompt_grant_count;
    } else {
      grant.delay_nanoseconds = Duration(std::chrono::hours(1)).count();
    }
    ByteVector reply(sizeof grant);
    store_value(reply.data(), grant);
    return reply;
  }
  if (header.operation == IoOperation::kListExtents) {
    ExtentList extents(header.offset / kExtentSize, header.length);
    for (const auto& [volume_id, block_index] : std::views::keys(blocks_)) {
      if (volume_id == header.volume_id) extents.add_extent(block_index / kBlocksPerExtent);
    }
    ByteVector reply = extents.encode();
    reply.resize(kBlockSize);
    return reply;
  }
  if (header.operation == IoOperation::kQueryAllocation) {
    BlockBitmap bitmap;
    for (uint32_t index = 0; index < block_count; ++index) {
      if (blocks_.contains({header.volume_id, first_block + index})) bitmap.set(index);
    }
    ByteVector reply(sizeof bitmap);
    store_value(reply.data(), bitmap);
    return reply;
  }
  if (applied_requests_.emplace(header.session_id, header.request_id).second) {
    apply_mutation(request);
  }
  return {};
}

void Cluster::apply_mutation(const ReceivedRequest& request) {
  const IoRequest& header = request.header;
  const uint64_t first_block = header.offset / kBlockSize;
  const size_t block_count = count_touched_blocks(header.offset, header.length);
  if (header.operation == IoOperation::kTrim) {
    const uint64_t end = header.offset + header.length;
    const auto last = blocks_.lower_bound({header.volume_id, first_block + block_count});
    for (auto block = blocks_.lower_bound({header.volume_id, first_block}); block != last;) {
      const auto& [volume_id, block_index] = block->first;
      const uint64_t start = std::max(header.offset, block_index * kBlockSize);
      const uint64_t length = std::min(end, (block_index + 1) * kBlockSize) - start;
      std::fill_n(&block->second[start % kBlockSize], length, std::byte{0});
      block = length == kBlockSize ? blocks_.erase(block) : std::next(block);
    }
    return;
  }
  ByteSpan checksums = request.payload;
  ByteSpan data = checksums.subspan(block_count * sizeof(uint32_t));
  SYMBLOCK_CHECK(data.size() == header.length);
  for (size_t index = 0; index < block_count; ++index) {
    const size_t start = index == 0 ? header.offset % kBlockSize : 0;
    const ByteSpan part = data.first(std::min(data.size(), kBlockSize - start));
    SYMBLOCK_CHECK(compute_checksum(part) == consume_value<uint32_t>(checksums));
    ByteVector& block = blocks_[{header.volume_id, first_block + index}];
    block.resize(kBlockSize);
    store_bytes(&block[start], part);
    data = data.subspan(part.size());
  }
}

uint64_t Cluster::execute_admin(const AdminRequest& request) {
  if (request.operation == AdminOperation::kOpenSessions) {
    return open_session(request.name, request.owner_node);
  }
  if (request.operation == AdminOperation::kUpdateAttachments) {
    edit_map([&](MapEditor& editor) {
      std::ignore = update_attachments(editor, request.ids.front(), request.attachments);
    });
  }
  if (request.operation == AdminOperation::kCloseSessions) {
    edit_map([&](MapEditor& editor) {
      for (const auto& [id, session] : *get_map()->sessions) {
        if (session.owner_name == request.name || std::ranges::count(request.ids, id) != 0) {
          editor.erase_session(id);
        }
      }
    });
  }
  return 0;
}

ByteVector make_pattern(size_t size, uint32_t seed) {
  ByteVector bytes(size);
  std::minstd_rand generator(seed + 1);
  std::ranges::generate(bytes, [&] { return static_cast<std::byte>(generator() >> 8); });
  return bytes;
}

}  // namespace symblock::fake
