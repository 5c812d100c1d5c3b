#include "wire/messenger.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>

#include "base/resource_shortage.hpp"
#include "io/endpoint_text.hpp"
#include "wire/messenger_core.hpp"

namespace symblock {
namespace {

// A ChannelId is a counter above an index of this many bits.
constexpr unsigned kChannelIndexBits = 20;
constexpr size_t kMaxChannelCount = size_t{1} << kChannelIndexBits;
constexpr Duration kWarningInterval = std::chrono::seconds(1);

}  // namespace

std::byte* Channel::append_held_output(size_t size) {
  if (is_closed_) held_output_.clear();
  return held_output_.append(size);
}

void ChannelState::handle_input(ByteSpan bytes) { core->handle_input(*this, bytes); }

void ChannelState::finish_output() { MessengerCore::finish_output(*this); }

void ChannelState::handle_close(int error) {
  core->close_channel(*this, error,
                      error == 0 ? "the peer closed the connection" : describe_system_error(error));
}

Messenger::Messenger(Reactor& reactor, MapStore& store, Identity identity, MessageHandler& handler,
                     const MessengerOptions& options)
    : core_(
          std::make_shared<MessengerCore>(reactor, store, std::move(identity), handler, options)) {
  core_->start();
}

Messenger::~Messenger() { core_->shut_down(); }

Result<void> Messenger::listen(const Endpoint& endpoint) { return core_->listen(endpoint); }

Channel& Messenger::connect(ShardId shard) {
  const Node* node = get_map() ? get_map()->find_node(shard.node) : nullptr;
  SYMBLOCK_CHECK(node != nullptr);
  return core_->connect(node->get_endpoint(shard.index), shard, node->incarnation);
}

Channel& Messenger::connect_shared(ShardId shard) {
  if (shard == get_identity().shard) return connect(shard);
  if (Channel* channel = core_->find_shard_channel(shard)) return *channel;
  Channel& channel = connect(shard);
  core_->set_shard_channel(channel);
  return channel;
}

Channel& Messenger::connect(const Endpoint& endpoint) { return core_->connect(endpoint, {}, 0); }

void Messenger::close(Channel& channel) {
  core_->close_channel(static_cast<ChannelState&>(channel), 0, "closed locally");
}

Channel* Messenger::find_channel(ChannelId id) { return core_->find_channel(id); }

void Messenger::announce_map(Channel& channel) { channel.append_frame(MessageType::kMapNotice, 0); }

const MapPointer& Messenger::get_map() const { return core_->get_map(); }

const Identity& Messenger::get_identity() const { return core_->get_identity(); }

MessengerCore::MessengerCore(Reactor& reactor, MapStore& store, Identity identity,
                             MessageHandler& handler, const MessengerOptions& options)
    : reactor_(reactor),
      store_(store),
      handler_(&handler),
      identity_(std::move(identity)),
      options_(options) {}

void MessengerCore::start() {
  registrations_.push_back(store_.subscribe(reactor_, [this] { run_event(); }));
  schedule_event();
}

void MessengerCore::shut_down() {
  handler_ = nullptr;
  registrations_.clear();
  for (const auto& channel : channels_) {
    if (channel) channel->is_closed_ = true;
  }
}

Result<void> MessengerCore::listen(const Endpoint& endpoint) {
  SYMBLOCK_CHECK(identity_.credential.role == CredentialRole::kNode);
  auto listener = reactor_.listen(endpoint, [this](std::unique_ptr<Connection> connection) {
    if (free_indexes_.empty() && channels_.size() >= kMaxChannelCount / 2) return;
    ChannelState& channel = add_channel();
    channel.connection = std::move(connection);
    channel.connection->set_handler(channel);
    add_pending_channel(channel);
  });
  if (!listener) return tl::unexpected(listener.error());
  registrations_.push_back(std::move(*listener));
  return {};
}

Channel& MessengerCore::connect(const Endpoint& endpoint, ShardId target,
                                uint64_t target_incarnation) {
  ChannelState& channel = add_channel();
  channel.is_outgoing_ = true;
  channel.connection = reactor_.connect(endpoint, channel);
  if (target.node != 0) {
    channel.peer_ = {identity_.cluster_id, PeerKind::kNode, map_->find_node(target.node)->name,
                     target, target_incarnation};
    channel.identity_version = adopted_stamp_.version;
  }
  // Starting from the monotonic clock keeps the order if a shard replaces its Messenger.
  last_sequence_ = std::max<uint64_t>(last_sequence_ + 1, reactor_.get_time().count());
  channel.hello = {target, target_incarnation, last_sequence_, map_ ? map_->hash : 0};
  send_hello(channel);
  return channel;
}

ChannelState& MessengerCore::add_channel() {
  if (free_indexes_.empty()) {
    SYMBLOCK_CHECK(channels_.size() < kMaxChannelCount);
    free_indexes_.push_back(channels_.size());
    channels_.emplace_back();
  }
  const size_t index = free_indexes_.back();
  free_indexes_.pop_back();
  channels_[index] = std::make_unique<ChannelState>();
  ChannelState& channel = *channels_[index];
  channel.core = this;
  channel.is_host_channel_ = identity_.kind == PeerKind::kHost;
  channel.adopted_stamp_ = &adopted_stamp_;
  channel.id_ = (++channel_count_ << kChannelIndexBits) | index;
  channel.handshake_timer = add_timeout(channel, options_.handshake_timeout, "the handshake");
  return channel;
}

ChannelState* MessengerCore::find_channel(ChannelId id) const {
  const size_t index = id % kMaxChannelCount;
  ChannelState* channel = index < channels_.size() ? channels_[index].get() : nullptr;
  return channel != nullptr && channel->id_ == id ? channel : nullptr;
}

ChannelState* MessengerCore::find_shard_channel(ShardId shard) const {
  const auto entry = newest_connections_.find(shard);
  if (entry == newest_connections_.end()) return nullptr;
  ChannelState* channel = find_channel(entry->second.channel_id);
  return channel != nullptr && !channel->is_closed_ ? channel : nullptr;
}

void MessengerCore::set_shard_channel(const Channel& channel) {
  newest_connections_[channel.peer_.shard].channel_id = channel.id_;
}

std::unique_ptr<Registration> MessengerCore::add_timeout(ChannelState& channel, Duration timeout,
                                                         const char* operation) {
  return reactor_.add_timer(timeout, [this, &channel, timeout, operation] {
    close_channel(channel, ETIMEDOUT,
                  fmt::format("{} did not complete within {} ms", operation,
                              timeout / std::chrono::milliseconds(1)));
  });
}

void MessengerCore::close_channel(ChannelState& channel, int error, std::string reason) {
  if (std::exchange(channel.is_closed_, true)) return;
  if (channel.close_reason_.empty()) {
    channel.close_error = error;
    channel.close_reason_ = std::move(reason);
  }
  channel.finish_frame();
  channel.output_ = nullptr;
  remove_pending_channel(channel);
  remove_host_channel(channel);
  closed_channels_.push_back(&channel);
  schedule_event();
  if (ChannelState* ignored_channel = find_channel(channel.ignored_channel_id)) {
    close_channel(*ignored_channel, ECONNRESET, "the connection that had priority has closed");
  }
}

void MessengerCore::log_warning(const ChannelState& channel, std::string_view action,
                                std::string_view reason) {
  // A host's Messenger may run in an application, which has not asked for log output.
  if (identity_.kind == PeerKind::kNode && !channel.is_closed_ &&
      reactor_.get_time() >= next_warning_time_) {
    next_warning_time_ = reactor_.get_time() + kWarningInterval;
    const Endpoint endpoint = channel.connection->get_remote_endpoint();
    spdlog::warn("{} the connection with {}: {}", action, format_endpoint_text(endpoint), reason);
  }
}

void MessengerCore::close_for_violation(ChannelState& channel, std::string reason, int error) {
  log_warning(channel, "closing", reason);
  close_channel(channel, error, std::move(reason));
}

void MessengerCore::schedule_event() {
  if (std::exchange(is_event_scheduled_, true)) return;
  reactor_.post([weak_core = weak_from_this()] {
    if (const auto core = weak_core.lock()) {
      core->is_event_scheduled_ = false;
      core->run_event();
    }
  });
}

void MessengerCore::run_event() {
  const auto reference = shared_from_this();
  adopt_newest_map();
  finish_event();
}

// Runs the callbacks that may not run inside another one.
void MessengerCore::finish_event() {
  while (handler_ != nullptr && (has_resumable_channels_ || !closed_channels_.empty())) {
    for (ChannelState* channel : std::exchange(closed_channels_, {})) {
      if (handler_ != nullptr && (channel->is_outgoing_ || channel->is_established_)) {
        handler_->handle_close(*channel, channel->close_error);
      }
      const size_t index = channel->id_ % kMaxChannelCount;
      channels_[index].reset();
      free_indexes_.push_back(index);
    }
    if (!std::exchange(has_resumable_channels_, false)) continue;
    // Handlers may add channels, which invalidates iterators.
    const size_t channel_count = channels_.size();
    for (size_t index = 0; index < channel_count; ++index) {
      if (channels_[index]) resume_channel(*channels_[index]);
    }
  }
}

}  // namespace symblock
