#include "fuzz/native_peer.hpp"

#include <deque>

#include "controller/replication/peer_messages.hpp"
#include "fuzz/fuzz_target.hpp"
#include "fuzz/raw_stream.hpp"
#include "wire/pool_messages.hpp"

namespace symblock::fuzz {
namespace {

// Answers as a healthy node without any data. Returns false if it has no answer to `message`.
bool answer_request(Channel& channel, const Message& message, uint64_t tag) {
  switch (message.type) {
    case MessageType::kIoRequest:
      if (load_value<IoRequest>(message.body.data()).operation != IoOperation::kPing) return false;
      channel.send(MessageType::kIoReply, IoReply{tag});
      return true;
    case MessageType::kActivate:
      channel.send(MessageType::kActivateReply, load_value<Activation>(message.body.data()));
      return true;
    case MessageType::kMirrorBarrier:
      channel.send(MessageType::kMirrorAck, MirrorAck{tag, kBlocksPerExtent});
      return true;
    case MessageType::kPoolRead:
      channel.send(MessageType::kPoolReply, PoolReply{tag}, pack_values(BlockBitmap{}));
      return true;
    case MessageType::kPoolReserve:
      channel.send(MessageType::kPoolReply, PoolReply{tag}, pack_values(uint64_t{0}));
      return true;
    case MessageType::kPoolWrite:
    case MessageType::kPoolPing:
    case MessageType::kPoolRecover:
      channel.send(MessageType::kPoolReply, PoolReply{tag});
      return true;
    default:
      return false;
  }
}

class FramePeer final : public Peer, private MessageHandler {
 public:
  FramePeer(simulation::World& world, MapStore& store, PeerId id, ShardId target)
      : process_(world, make_node(id).name),
        messenger_(reactor_, store, make_identity(id, target.index), *this),
        target_(target) {
    if (id != PeerId::kHost) {
      SYMBLOCK_CHECK(messenger_.listen(make_node(id).get_endpoint(target.index)));
    }
  }
  ~FramePeer() override { process_.kill(); }

  void take_step(const Step& step, ByteSpan bytes) override {
    reactor_.post([] {});
    if (step.action == Action::kToggleAnswers) {
      is_answering_ = !is_answering_;
    } else if (step.action == Action::kClose) {
      for (const ChannelId id : {incoming_id_, outgoing_id_}) {
        if (Channel* channel = messenger_.find_channel(id)) messenger_.close(*channel);
      }
    } else if (step.action == Action::kSendFrames) {
      send_frames(bytes);
    } else if (Channel* channel = step.action == Action::kSend
                                      ? get_outgoing_channel()
                                      : messenger_.find_channel(incoming_id_)) {
      std::byte* body = channel->append_frame(step.type, bytes.size());
      store_bytes(body, bytes);
      if (step.action != Action::kAnswer || tags_.empty() || bytes.size() < sizeof tags_[0]) return;
      store_value(body, tags_.front());
      tags_.pop_front();
    }
  }

  [[nodiscard]] bool is_rejected() const override { return is_rejected_; }
  [[nodiscard]] bool has_input() const override { return has_input_; }

 private:
  Channel* get_outgoing_channel() {
    Channel* channel = messenger_.find_channel(outgoing_id_);
    if (channel != nullptr || target_.node == 0) return channel;
    channel = &messenger_.connect(target_);
    outgoing_id_ = channel->get_id();
    return channel;
  }

  // Overwrites a whole frame of the same size.
  void send_frames(ByteSpan bytes) {
    Channel* channel =
        target_.node == 0 ? messenger_.find_channel(incoming_id_) : get_outgoing_channel();
    if (channel == nullptr || !channel->is_established() ||
        bytes.size() < sizeof(ChecksummedHeader)) {
      return;
    }
    std::byte* body = channel->append_frame({}, bytes.size() - sizeof(ChecksummedHeader));
    store_bytes(body - sizeof(ChecksummedHeader), bytes);
  }

  bool handle_message(Channel& channel, const Message& message) override {
    has_input_ = true;
    if (channel.is_outgoing()) return true;
    incoming_id_ = channel.get_id();
    ByteSpan body = message.body;
    const std::optional<uint64_t> tag = consume_value<uint64_t>(body);
    if (tag && message.type != MessageType::kMirrorRecord &&
        !(is_answering_ && answer_request(channel, message, *tag))) {
      tags_.push_back(*tag);
    }
    return true;
  }
  void handle_close(Channel& /*channel*/, int /*error*/) override { is_rejected_ = true; }
  void handle_map(const ClusterMap* /*previous*/) override {}

  simulation::Process process_;
  Reactor& reactor_ = process_.add_reactor();
  Messenger messenger_;
  ShardId target_;
  ChannelId incoming_id_ = 0;
  ChannelId outgoing_id_ = 0;
  std::deque<uint64_t> tags_;
  bool is_answering_ = true;
  bool is_rejected_ = false;
  bool has_input_ = false;
};

class RawPeer final : public Peer {
 public:
  RawPeer(simulation::World& world, PeerId id, ShardId target)
      : process_(world, make_node(id).name),
        target_(target),
        listener_(reactor_
                      .listen(make_node(id).get_endpoint(target.index),
                              [this](std::unique_ptr<Connection> connection) {
                                incoming_.emplace(std::move(connection));
                              })
                      .value()) {}

  void take_step(const Step& step, ByteSpan bytes) override {
    reactor_.post([] {});
    if (step.action == Action::kClose) {
      incoming_.reset();
      outgoing_.reset();
    } else if (step.action != Action::kSend) {
      if (incoming_) incoming_->send(bytes);
    } else if (target_.node != 0) {
      if (!outgoing_ || outgoing_->is_closed()) {
        const Node target = make_node(static_cast<PeerId>(target_.node));
        outgoing_.emplace(reactor_, target.get_endpoint(target_.index));
      }
      outgoing_->send(bytes);
    }
  }

  [[nodiscard]] bool is_rejected() const override { return false; }
  [[nodiscard]] bool has_input() const override {
    return outgoing_ && outgoing_->get_received_size() != 0;
  }

 private:
  simulation::Process process_;
  Reactor& reactor_ = process_.add_reactor();
  ShardId target_;
  std::optional<RawStream> incoming_;
  std::optional<RawStream> outgoing_;
  std::unique_ptr<Registration> listener_;
};

}  // namespace

std::unique_ptr<Peer> start_peer(simulation::World& world, MapStore& store, PeerId id,
                                 ShardId target) {
  if (id == PeerId::kRawController) return std::make_unique<RawPeer>(world, id, target);
  return std::make_unique<FramePeer>(world, store, id, target);
}

}  // namespace symblock::fuzz
