#include "wire/messenger.hpp"

#include <fmt/format.h>

#include <vector>

#include "base/resource_shortage.hpp"
#include "wire/datagram_requester.hpp"
#include "wire/datagram_responder.hpp"
#include "wire/frame_reader.hpp"
#include "wire/handshake.hpp"
#include "wire/io_messages.hpp"

namespace symblock {

// Passes each frame to the handshake, the catch-up or the handler, and orders the handler's
// callbacks. Each event holds a reference to the core, so that a handler may destroy the Messenger.
class MessengerCore final : public std::enable_shared_from_this<MessengerCore>,
                            private CatchUpHandler,
                            private DatagramHandler,
                            private DatagramFrameHandler {
 public:
  MessengerCore(Reactor& reactor, MapStore& store, Identity identity, MessageHandler& handler,
                const MessengerOptions& options)
      : reactor_(reactor),
        handler_(&handler),
        adopted_(store, std::move(identity)),
        channels_(reactor, adopted_, *this,
                  [this](ChannelState& channel) { release_channel(channel); }),
        options_(options),
        frame_reader_(channels_, handler, options.damaged_frame_count),
        limits_(reactor, channels_, options_),
        catch_up_(reactor, store, adopted_, channels_, *this, options_),
        handshake_(reactor, adopted_, channels_, limits_, catch_up_, *this, options_) {}

  [[nodiscard]] const AdoptedMap& get_adopted_map() const { return adopted_; }
  ChannelTable& get_channels() { return channels_; }
  Handshake& get_handshake() { return handshake_; }

  void subscribe_to_maps(MapStore& store) {
    registrations_.push_back(store.subscribe(reactor_, [this] { run_event(); }));
    schedule_event();
  }

  void shut_down() {
    handler_ = nullptr;
    registrations_.clear();
    channels_.for_each_channel(&ChannelState::cancel_input);
  }

  Result<void> listen(const Endpoint& endpoint) {
    SYMBLOCK_CHECK(adopted_.get_identity().credential.role == CredentialRole::kNode);
    auto listener = reactor_.listen(endpoint, [this](std::unique_ptr<Connection> connection) {
      handshake_.accept_connection(std::move(connection));
    });
    if (!listener) return tl::unexpected(listener.error());
    registrations_.push_back(std::move(*listener));
    return {};
  }

  // Connects to `target` at the port of `shard`.
  Channel& open_channel(ShardId shard, ShardId target) {
    const MapPointer& map = adopted_.get_map();
    const Node* node = map ? map->find_node(shard.node) : nullptr;
    SYMBLOCK_CHECK(node != nullptr);
    return handshake_.open_channel(node->get_endpoint(shard.index), target, node->incarnation);
  }

  void share_port(const std::shared_ptr<MessengerCore>& worker) {
    worker_ = worker;
    worker_reactor_ = &worker->reactor_;
  }

  Result<void> listen_for_datagrams(const Endpoint& endpoint) {
    return responder_.open_socket(reactor_, endpoint, *this).map([this] {
      segment_context_.socket = responder_.find_socket();
      segment_context_.socket->prioritize_datagrams(offsetof(SegmentHeader, kind),
                                                    static_cast<uint8_t>(PacketKind::kSegment));
    });
  }
  [[nodiscard]] const DatagramMetrics& get_datagram_metrics() const { return datagram_metrics_; }

  void offer_datagrams(ChannelState& channel) {
    if (channel.requester_link != nullptr || channel.is_closed()) return;
    const ShardId shard = channel.get_peer().shard;
    const MapPointer& map = adopted_.get_map();
    if (const Node* node = map ? map->find_node(shard.node) : nullptr) {
      requester_.add_link(channel, node->get_endpoint(shard.index));
    }
  }

  // Returns null if the channel cannot have one.
  SegmentLink* get_or_add_segment_link(ChannelState& channel) {
    if (channel.find_segment_link() == nullptr && segment_context_.socket != nullptr &&
        channel.is_established() && channel.get_peer().kind == PeerKind::kNode) {
      offer_datagrams(channel);
      if (channel.requester_link != nullptr) channel.add_segment_link(segment_context_);
    }
    return channel.find_segment_link();
  }

  std::byte* append_request(ChannelState& channel, size_t body_size, size_t reply_size,
                            size_t outstanding_count) {
    const bool is_small = std::max(body_size, reply_size) <= kMaxDatagramBodySize;
    if (channel.requester_link != nullptr) {
      std::byte* body =
          requester_.try_append_request(channel, body_size, is_small, outstanding_count);
      if (body != nullptr) return body;
    } else if (is_small) {
      offer_datagrams(channel);
    }
    return channel.append_frame(MessageType::kIoRequest, body_size);
  }

  [[nodiscard]] bool has_backlog() const {
    const DatagramSocket* socket = responder_.find_socket();
    return reactor_.get_input_delay() != Duration() || (socket != nullptr && socket->has_backlog());
  }
  bool try_send_challenge(ChannelState& channel, const WriteChallenge& challenge) {
    return responder_.try_send_challenge(channel, challenge, has_backlog());
  }
  bool try_send_confirmation(ChannelState& channel, const WriteConfirmation& confirmation) {
    return requester_.try_send_confirmation(channel, confirmation);
  }

  std::byte* append_reply(ChannelState& channel, uint64_t tag, size_t body_size) {
    if (channel.responder_link != nullptr) {
      if (std::byte* body = responder_.try_append_reply(channel, tag, body_size)) return body;
    }
    return channel.append_frame(MessageType::kIoReply, body_size);
  }

  void handle_input(ChannelState& channel, ByteSpan bytes) {
    if (channel.is_closed()) return;
    const auto reference = shared_from_this();
    consume_frames(channel, channel.assembler, bytes);
    if (channel.limits.host_usage != nullptr && !channel.is_closed()) {
      if (adopted_.get_identity().shard.index == kControlShardIndex) {
        limits_.limit_control_input(channel, bytes.size());
      }
      limits_.limit_host_memory(channel);
    } else if (channel.limits.pending_address && !channel.is_closed()) {
      limits_.limit_handshake_memory(channel);
    } else if (channel.catch_up.timer != nullptr && !channel.is_closed() &&
               adopted_.get_identity().kind == PeerKind::kHost) {
      catch_up_.record_progress(channel);
    }
    finish_event();
  }

 private:
  static bool is_handler_message(MessageType type) { return type >= MessageType::kIoRequest; }

  // `assembler` is that of the connection, or that of the segments.
  void consume_frames(ChannelState& channel, MessageAssembler& assembler, ByteSpan bytes) {
    if (channel.is_closed()) return;
    channel.record_input(bytes.size());
    frame_reader_.consume_input(
        channel, assembler, bytes, [&](const FrameHeader& header, ByteSpan body) {
          if (channel.phase == ChannelPhase::kEstablished && is_handler_message(header.type) &&
              MapCatchUp::is_frame_current(channel, header)) [[likely]] {
            deliver_message(channel, header, body);
          } else if (header.type == MessageType::kSegment && &assembler != &channel.assembler) {
            close_for_invalid_message(channel, header.type);
          } else {
            route_frame(channel, header, body);
          }
        });
  }

  void handle_segment_packet(const SegmentPacket& packet) {
    ChannelState* channel = channels_.find_channel(packet.header.channel_id);
    const bool is_authentic =
        channel != nullptr && channel->responder_link != nullptr &&
        is_packet_authentic(packet, channel->responder_link->keys.requester_key);
    if (SegmentLink* link = is_authentic ? get_or_add_segment_link(*channel) : nullptr) {
      link->handle_packet(
          packet, std::bind_front(&MessengerCore::consume_frames, this, std::ref(*channel)));
    } else {
      record_probe("segment.rejected");
      ++datagram_metrics_.rejected_count;
    }
  }

  bool handle_segment_frame(ChannelState& channel, ByteSpan body) {
    SegmentLink* link = get_or_add_segment_link(channel);
    return link != nullptr &&
           link->handle_frame(
               body, std::bind_front(&MessengerCore::consume_frames, this, std::ref(channel)));
  }

  void prefetch_datagram(ByteSpan bytes, PrefetchStage stage) override {
    const auto header = consume_value<PacketHeader>(bytes);
    if (!header || handler_ == nullptr) return;
    channels_.prefetch_channel(header->channel_id, stage);
    if (header->kind == PacketKind::kRequest && header->fragment_index == 0 &&
        consume_value<FrameHeader>(bytes)) {
      handler_->prefetch_request(header->channel_id, bytes, stage);
    }
  }

  void handle_datagram(const DatagramAddress& source, ByteSpan bytes) override {
    const auto reference = shared_from_this();
    if (const std::optional<SegmentPacket> packet = parse_segment_packet(bytes)) {
      handle_segment_packet(*packet);
      return finish_event();
    }
    while (!bytes.empty() && handler_ != nullptr) {
      const std::optional<Packet> packet = consume_packet(bytes);
      if (!packet) {
        ++datagram_metrics_.rejected_count;
        break;
      }
      ChannelState* channel = channels_.find_channel(packet->header.channel_id);
      if (packet->header.is_from_requester()) {
        responder_.handle_packet(channel, *packet, source);
      } else {
        requester_.handle_packet(channel, *packet);
      }
    }
    finish_event();
  }

  void produce_output() override {
    for_each_output_link([this](ChannelState& channel, SegmentLink& link) {
      link.set_size_class(requester_.probe_path(channel, link.claim_path_search()));
    });
    // Segments go first, so that a mirror can work while this shard sends its replies.
    send_segments();
    requester_.produce_output();
    responder_.produce_output();
    send_segments();  // With the frames that those two have appended.
  }

  void for_each_output_link(const auto& visit) {
    for (const ChannelId id : segment_context_.output_channel_ids) {
      ChannelState* channel = channels_.find_channel(id);
      if (SegmentLink* link = channel != nullptr ? channel->find_segment_link() : nullptr) {
        visit(*channel, *link);
      }
    }
  }

  void send_segments() {
    for_each_output_link([](ChannelState&, SegmentLink& link) { link.produce_output(); });
    segment_context_.output_channel_ids.clear();
  }

  void handle_slot_frame(ChannelState& channel, MessageType type, ByteSpan frame,
                         bool is_datagram) override {
    const auto header = consume_value<FrameHeader>(frame);
    if (!header || header->type != type || header->body_size != frame.size()) [[unlikely]] {
      return close_for_invalid_message(channel, type);
    }
    is_handling_datagram_ = is_datagram;
    if (MapCatchUp::is_frame_current(channel, *header)) [[likely]] {
      deliver_message(channel, *header, frame);
    } else {
      catch_up_.deliver_or_defer(channel, *header, frame);
    }
    is_handling_datagram_ = false;
    if (is_datagram && channel.limits.host_usage != nullptr && !channel.is_closed()) {
      limits_.limit_host_memory(channel);
    }
  }

  // Returns whether the hello is for the worker, which then gets it with its connection.
  bool transfer_to_worker(ChannelState& channel, const FrameHeader& header, ByteSpan body) {
    ByteSpan input = body;
    const auto sender = consume_value<HandshakeHeader>(input);
    const auto hello = consume_value<HelloRequest>(input);
    if (worker_reactor_ == nullptr || channel.phase != ChannelPhase::kUnidentified ||
        channel.is_outgoing() || !sender || !hello ||
        hello->target != get_worker_id(adopted_.get_identity().shard)) {
      return false;
    }
    ByteVector frame;
    append_value(frame, header);
    append_bytes(frame, body);
    channel.connection->transfer_to(
        *worker_reactor_, [weak_worker = worker_, frame](std::unique_ptr<Connection> connection) {
          const auto worker = weak_worker.lock();
          if (!worker) return;
          ChannelState* accepted = worker->handshake_.accept_connection(std::move(connection));
          if (accepted != nullptr) worker->handle_input(*accepted, frame);
        });
    channels_.close_channel(channel, 0, "transferred to the worker");
    return true;
  }

  void route_frame(ChannelState& channel, const FrameHeader& header, ByteSpan body) {
    if (header.type == MessageType::kHello && transfer_to_worker(channel, header, body)) return;
    bool is_valid = false;
    switch (header.type) {
      case MessageType::kHello:
      case MessageType::kChallenge:
      case MessageType::kProof:
      case MessageType::kHelloReply:
      case MessageType::kRefusal:
        is_valid = handshake_.handle_frame(channel, header, body);
        break;
      case MessageType::kMapRequest:
        is_valid = catch_up_.handle_map_request(channel, body);
        break;
      case MessageType::kMapUpdate:
        is_valid = catch_up_.handle_map_update(channel, body);
        break;
      case MessageType::kDatagramOffer:
        is_valid = channel.is_established() && responder_.handle_offer(channel, body);
        break;
      case MessageType::kDatagramAccept:
        is_valid = requester_.handle_accept(channel, body);
        break;
      case MessageType::kDatagramReport:
        is_valid = responder_.handle_report(channel, body);
        break;
      case MessageType::kSlotRequest:
        is_valid = responder_.handle_stream_request(channel, body);
        break;
      case MessageType::kSlotReply:
        is_valid = requester_.handle_stream_reply(channel, body);
        break;
      case MessageType::kSegment:
        is_valid = handle_segment_frame(channel, body);
        break;
      default:
        is_valid = channel.phase == ChannelPhase::kEstablished;
        if (is_valid) catch_up_.deliver_or_defer(channel, header, body);
    }
    if (!is_valid) {
      channels_.close_for_violation(channel, fmt::format("unexpected or malformed frame of type {}",
                                                         static_cast<int>(header.type)));
    }
  }

  void deliver_frame(ChannelState& channel, const FrameHeader& header, ByteSpan body) override {
    if (header.type == MessageType::kHello) {
      handshake_.verify_hello(channel, header.map_version);
    } else if (header.type == MessageType::kRefusal) {
      channels_.close_channel(channel, 0, {});
    } else if (catch_up_.verify_map_history(channel, header) &&
               header.type != MessageType::kHelloReply && header.type != MessageType::kMapNotice) {
      deliver_message(channel, header, body);
    }
  }

  [[nodiscard]] bool is_independent_of_map(const Message& message) const override {
    return handler_->is_independent_of_map(message);
  }

  void deliver_message(ChannelState& channel, const FrameHeader& header, ByteSpan body) override {
    const Message message{header.type, header.map_version, body, is_handling_datagram_};
    if (!handler_->handle_message(channel, message)) [[unlikely]] {
      close_for_invalid_message(channel, header.type);
    }
  }

  [[gnu::cold]] void close_for_invalid_message(ChannelState& channel, MessageType type) {
    channels_.close_for_violation(
        channel, fmt::format("unexpected or malformed message of type {}", static_cast<int>(type)));
  }

  void adopt_newest_map() override {
    if (handler_ == nullptr) return;
    const std::optional<MapPointer> replaced_map = adopted_.adopt_newest_version();
    if (!replaced_map) return;
    const ClusterMap* previous = replaced_map->get();
    const auto check_channel = [this, previous](ChannelState& channel) {
      has_resumable_channels_ = true;
      handshake_.verify_peer(channel, previous);
    };
    const ClusterMap& map = *adopted_.get_map();
    if (previous != nullptr && previous->nodes == map.nodes && previous->hosts == map.hosts &&
        previous->administrators == map.administrators) {
      catch_up_.for_each_waiting_channel(check_channel);
    } else {
      channels_.for_each_channel(check_channel);
    }
    handler_->handle_map(previous);
  }

  void release_channel(ChannelState& channel) {
    catch_up_.remove_channel(channel);
    limits_.remove_pending_channel(channel);
    limits_.remove_host_channel(channel);
    requester_.remove_link(channel);
    responder_.remove_link(channel);
    schedule_event();
    handshake_.handle_close(channel);
  }

  void schedule_event() {
    if (std::exchange(is_event_scheduled_, true)) return;
    reactor_.post([weak_core = weak_from_this()] {
      if (const auto core = weak_core.lock()) {
        core->is_event_scheduled_ = false;
        core->run_event();
      }
    });
  }

  void run_event() {
    const auto reference = shared_from_this();
    adopt_newest_map();
    finish_event();
  }

  // Runs the callbacks that may not run inside another one.
  void finish_event() {
    while (handler_ != nullptr && (has_resumable_channels_ || channels_.has_closed_channels())) {
      channels_.remove_closed_channels([this](ChannelState& channel) {
        if (handler_ != nullptr && (channel.is_outgoing() || channel.is_established())) {
          handler_->handle_close(channel, channel.get_close_error());
        }
      });
      if (!std::exchange(has_resumable_channels_, false)) continue;
      catch_up_.resume_channels();
    }
  }

  Reactor& reactor_;
  MessageHandler* handler_;  // Null after shut_down.
  bool has_resumable_channels_ = false;
  bool is_event_scheduled_ = false;
  bool is_handling_datagram_ = false;
  AdoptedMap adopted_;
  ChannelTable channels_;
  DatagramMetrics datagram_metrics_;
  DatagramRequester requester_{reactor_, *this, *this, datagram_metrics_};
  DatagramResponder responder_{*this, datagram_metrics_};
  SegmentContext segment_context_{reactor_, datagram_metrics_};
  MessengerOptions options_;
  FrameReader frame_reader_;
  HostLimits limits_;
  MapCatchUp catch_up_;
  Handshake handshake_;
  std::vector<std::unique_ptr<Registration>> registrations_;
  std::weak_ptr<MessengerCore> worker_;  // Locked only on the thread of worker_reactor_.
  Reactor* worker_reactor_ = nullptr;
};

void Channel::offer_datagrams() {
  auto& channel = static_cast<ChannelState&>(*this);
  channel.core.offer_datagrams(channel);
}

void Channel::enable_segments() {
  auto& channel = static_cast<ChannelState&>(*this);
  channel.core.get_or_add_segment_link(channel);
}

std::byte* Channel::append_request(size_t body_size, size_t reply_size, size_t outstanding_count) {
  auto& channel = static_cast<ChannelState&>(*this);
  return channel.core.append_request(channel, body_size, reply_size, outstanding_count);
}

bool Channel::try_send_datagram(const WriteChallenge& challenge) {
  auto& channel = static_cast<ChannelState&>(*this);
  return channel.core.try_send_challenge(channel, challenge);
}

bool Channel::try_send_datagram(const WriteConfirmation& confirmation) {
  auto& channel = static_cast<ChannelState&>(*this);
  return channel.core.try_send_confirmation(channel, confirmation);
}

std::byte* Channel::append_reply(uint64_t tag, size_t body_size) {
  auto& channel = static_cast<ChannelState&>(*this);
  return channel.core.append_reply(channel, tag, body_size);
}

void ChannelState::handle_input(ByteSpan bytes) { core.handle_input(*this, bytes); }

void ChannelState::handle_close(int error) {
  // A route or a firewall causes a socket's EACCES, which handlers would take for a refused key.
  core.get_channels().close_channel(
      *this, error == EACCES ? EHOSTUNREACH : error,
      error == 0 ? "the peer closed the connection" : describe_system_error(error));
}

Messenger::Messenger(Reactor& reactor, MapStore& store, Identity identity, MessageHandler& handler,
                     const MessengerOptions& options)
    : core_(
          std::make_shared<MessengerCore>(reactor, store, std::move(identity), handler, options)) {
  core_->subscribe_to_maps(store);
}

Messenger::~Messenger() { core_->shut_down(); }

bool Messenger::has_backlog() const { return core_->has_backlog(); }

Result<void> Messenger::listen(const Endpoint& endpoint) { return core_->listen(endpoint); }

Result<void> Messenger::listen_for_datagrams(const Endpoint& endpoint) {
  return core_->listen_for_datagrams(endpoint);
}

const DatagramMetrics& Messenger::get_datagram_metrics() const {
  return core_->get_datagram_metrics();
}

void Messenger::share_port(const Messenger& worker) { core_->share_port(worker.core_); }

Channel& Messenger::connect(ShardId shard) { return core_->open_channel(shard, shard); }

Channel& Messenger::connect_worker(ShardId shard) {
  return core_->open_channel(shard, get_worker_id(shard));
}

Channel& Messenger::connect_shared(ShardId shard) {
  if (shard == get_identity().shard) return connect(shard);
  Handshake& handshake = core_->get_handshake();
  if (Channel* channel = handshake.find_shard_channel(shard)) return *channel;
  Channel& channel = connect(shard);
  handshake.set_shard_channel(channel);
  return channel;
}

Channel& Messenger::connect(const Endpoint& endpoint) {
  return core_->get_handshake().open_channel(endpoint, {}, 0);
}

void Messenger::close(Channel& channel) {
  core_->get_channels().close_channel(static_cast<ChannelState&>(channel), 0, "closed locally");
}

Channel* Messenger::find_channel(ChannelId id) { return core_->get_channels().find_channel(id); }

void Messenger::announce_map(Channel& channel) { channel.append_frame(MessageType::kMapNotice, 0); }

const MapPointer& Messenger::get_map() const { return core_->get_adopted_map().get_map(); }

const Identity& Messenger::get_identity() const { return core_->get_adopted_map().get_identity(); }

}  // namespace symblock
