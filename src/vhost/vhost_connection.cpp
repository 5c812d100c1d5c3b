#include "vhost/vhost_connection.hpp"

#include <sys/socket.h>

#include <cerrno>

#include "base/test_hooks.hpp"
#include "vhost/successor_check.hpp"

namespace symblock::vhost {
namespace {

constexpr uint32_t kMaxPassMessageCount = 64;
// The features depend on the grant, so the first reply waits this long for a current map.
constexpr Duration kMaxFeatureDelay = std::chrono::seconds(2);

tl::unexpected<Error> make_disconnection_error() {
  return make_error(ECONNRESET, "the front end has closed the connection");
}

}  // namespace

VhostConnection::Transport::Transport(VhostConnection& connection, FileDescriptor descriptor)
    : socket(std::move(descriptor)),
      device({connection.context_.options.cluster_id, connection.opener_.get_target().volume_id,
              connection.opener_.get_target().lineage},
             socket, connection.context_.watch_descriptor, [&] { connection.schedule(); }),
      socket_watch(connection.context_.watch_descriptor(socket.get_descriptor(), [&] {
        connection.has_socket_event_ = true;
        connection.schedule();
      })) {}

// The reactor's watch may keep the socket open for longer.
VhostConnection::Transport::~Transport() { shutdown(socket.get_descriptor(), SHUT_RDWR); }

VhostConnection::VhostConnection(const WorkerContext& context, FileDescriptor socket,
                                 SocketTarget target)
    : context_(context),
      opener_(context.reactor, context.cluster, context.store, context.metrics, std::move(target)),
      start_time_(context.reactor.get_time()),
      message_time_(start_time_) {
  transport_.emplace(*this, std::move(socket));
  schedule();
}

void VhostConnection::schedule() { context_.schedule_connection(*this); }

void VhostConnection::resume() {
  if (transport_) {
    if (const Result<void> served = serve_front_end(); !served) close(served.error());
  }
  if (transport_ || (volume_ != nullptr && !volume_->is_drained())) return;
  executor_.reset();
  volume_ = nullptr;
  opener_.close(close_reason_);
}

Result<void> VhostConnection::serve_front_end() {
  if (has_socket_event_ && transport_->socket.is_closed_by_peer()) {
    return make_disconnection_error();
  }
  Result<void> result = volume_ == nullptr ? open_volume() : Result<void>();
  if (result && volume_ != nullptr &&
      (std::exchange(is_probe_due_, false) || volume_->get_writer().needs_probe())) {
    result = probe_front_end();
  }
  if (result) result = handle_messages();
  if (result && executor_) {
    const QueueExecutor::Step step = executor_->process_queues();
    if (step == QueueExecutor::Step::kContinue) schedule();
    if (step == QueueExecutor::Step::kBlocked) context_.defer_connection(*this);
    if (transport_->message) {
      // It stops a queue, which waits for no rate limit, and may have been waiting for the
      // requests that were just published.
      volume_->release_throttled_requests();
      result = handle_messages();
    }
  }
  const GuestMemory& memory = transport_->device.get_memory();
  return memory.has_error() ? tl::unexpected(memory.get_error()) : result;
}

Result<void> VhostConnection::open_volume() {
  volume_ = opener_.try_open();
  if (volume_ == nullptr) {
    if (opener_.get_refusal().empty()) context_.defer_connection(*this);
    return {};
  }
  transport_->device.set_recovery_version(opener_.get_recovery_version());
  executor_.emplace(context_.reactor, transport_->device, context_.cluster, *volume_,
                    !opener_.is_writable(), context_.pool, [this] { schedule(); });
  return probe_front_end();  // For the writer's first evidence.
}

// A guest's memory outlives its process, so an available request proves nothing.
Result<void> VhostConnection::probe_front_end() {
  volume_->get_writer().start_probe();
  const MapVersion other_guest_version = get_other_guest_version(transport_->device, *volume_);
  if (transport_->socket.is_closed_by_peer() && is_rule_enabled("vhost.probe_front_end")) {
    return make_disconnection_error();
  }
  record_concurrent_guest(transport_->device, other_guest_version);
  return executor_->check_unfinished_writes().map([this] { volume_->confirm_probe(); });
}

Result<void> VhostConnection::handle_messages() {
  std::optional<Message>& message = transport_->message;
  for (uint32_t count = 0; count < kMaxPassMessageCount; ++count) {
    if (!message) {
      if (!has_socket_event_) return {};
      auto received = transport_->socket.receive_message();
      if (!received) return tl::unexpected(received.error());
      message = std::move(*received);
      has_socket_event_ = message.has_value();
      if (!message) return {};
      message_time_ = context_.reactor.get_time();
    }
    transport_->device.set_recovery_version(opener_.get_recovery_version());
    const Result<bool> is_handled = is_message_blocked().and_then([&](bool is_blocked) {
      return is_blocked ? false
                        : transport_->device.handle_message(*message, opener_.get_status(),
                                                            volume_ != nullptr);
    });
    if (!is_handled) {
      return make_error(is_handled.error().code, "message {} failed: {}",
                        static_cast<uint32_t>(message->header.code), is_handled.error().message);
    }
    if (!*is_handled) return {};
    message.reset();
    if (executor_) executor_->adopt_receipts();
    // The message may have started a queue, or made requests available.
    is_probe_due_ = true;
    schedule();
  }
  return {};
}

// Only a front end that is creating its device reads the configuration unasked, so a refusal fails
// that start. A queue cannot stop without its volume if it has recovered requests.
Result<bool> VhostConnection::is_message_blocked() const {
  if (volume_ != nullptr) return false;
  const std::string& refusal = opener_.get_refusal();
  const Timestamp now = context_.reactor.get_time();
  switch (transport_->message->header.code) {
    case MessageCode::kGetFeatures:
      return refusal.empty() && now - start_time_ < kMaxFeatureDelay;
    case MessageCode::kGetRingBase:
      if (!transport_->device.has_unfinished_requests()) return false;
      [[fallthrough]];
    case MessageCode::kGetConfig:
      if (!refusal.empty()) return make_error(EACCES, "{}", refusal);
      if (now - message_time_ < context_.options.handshake_timeout) return true;
      return make_error(ETIMEDOUT, "{}", context_.cluster.describe_wait());
    default:
      return false;
  }
}

void VhostConnection::handle_tick() {
  if (!transport_) return;
  const Timestamp now = context_.reactor.get_time();
  if (volume_ == nullptr) {
    schedule();
    std::string wait = opener_.get_refusal();
    if (wait.empty() && now - start_time_ >= kMaxFeatureDelay) {
      wait = context_.cluster.describe_wait();
    }
    if (std::exchange(logged_wait_, wait) != wait && !wait.empty()) {
      log_problem("its requests wait: " + wait);
    }
    return;
  }
  executor_->update_retentions();
  if (has_unrecorded_guest(transport_->device, *volume_)) {
    is_probe_due_ = true;
    schedule();
  }
  if (!transport_->message && now - message_time_ >= context_.options.check_interval) {
    // Some versions of QEMU would handle the notice in the middle of another exchange.
    const MapPointer map = context_.store.get_map();
    const Volume* volume = map->find_volume(opener_.get_target().volume_id);
    if (volume != nullptr) transport_->device.announce_size(volume->size);
  }
}

// A front end stops its queues before it exits or removes the device. After any other end, its
// guest may return with unfinished writes, so the attachment stays as an interruption mark.
void VhostConnection::close(const Error& error) {
  const bool is_closed_by_peer = error.code == ECONNRESET || error.code == EPIPE;
  if (!is_closed_by_peer) log_problem("it was closed: " + error.message);
  const Device& device = transport_->device;
  if (!(is_closed_by_peer ? device.has_started_queue() : device.has_ever_started())) {
    close_reason_ = AttachedVolume::CloseReason::kDetached;
  }
  if (volume_ != nullptr) {
    executor_->release_device();
    volume_->handle_disconnection();
  }
  transport_.reset();
}

void VhostConnection::log_problem(std::string_view text) const {
  context_.log_problem(
      fmt::format("vhost-user connection to {:?}: {}", opener_.get_target().export_name, text));
}

}  // namespace symblock::vhost
