#include "nbd/nbd_connection.hpp"

#include <utility>

#include "base/test_hooks.hpp"

namespace symblock::nbd {
namespace {

// No further option is handled while more than this is unsent.
constexpr size_t kMaxNegotiationOutput = size_t{64} << 10;

}  // namespace

NbdConnection::NbdConnection(const ThreadContext& context, std::unique_ptr<Connection> socket)
    : context_(context),
      socket_(std::move(socket)),
      negotiation_(*socket_),
      handshake_start_time_(context.reactor.get_time()),
      progress_time_(handshake_start_time_) {
  socket_->set_handler(*this);
}

void NbdConnection::handle_input(ByteSpan bytes) {
  progress_time_ = context_.reactor.get_time();
  if (is_closing_) return;
  if (backlog_.empty() && !is_input_paused_) {
    const bool needs_input = consume_input(bytes);
    backlog_.append(bytes);
    set_waiting(!needs_input);
    return;
  }
  backlog_.append(bytes);
  if (!is_input_paused_) consume_backlog();
}

void NbdConnection::handle_close(int /*error*/) { close(); }

void NbdConnection::handle_drain() {
  progress_time_ = context_.reactor.get_time();
  if (transmission_) transmission_->measure_output();
}

void NbdConnection::resume() {
  if (socket_ != nullptr && !is_closing_) consume_backlog();
  if (socket_ != nullptr && is_closing_ && socket_->get_unsent_size() == 0 &&
      !(transmission_ && transmission_->has_unfinished_requests())) {
    close();
  }
}

void NbdConnection::consume_backlog() {
  ByteSpan input = backlog_.get_bytes().subspan(backlog_position_);
  const bool needs_input = consume_input(input);
  backlog_position_ = backlog_.size() - input.size();
  if (needs_input && backlog_position_ != 0) {
    ByteBuffer remainder;
    remainder.append(input);
    backlog_ = std::move(remainder);
    backlog_position_ = 0;
  }
  set_waiting(!needs_input);
}

void NbdConnection::set_waiting(bool is_waiting) {
  if (socket_ == nullptr || is_waiting == is_input_paused_) return;
  is_input_paused_ = is_waiting;
  socket_->set_input_paused(is_waiting);
  if (is_waiting) {
    context_.waiting_connections.push_back(*this);
  } else {
    unlink();
  }
}

bool NbdConnection::consume_input(ByteSpan& input) {
  return transmission_ ? transmit(input) : negotiate(input);
}

bool NbdConnection::negotiate(ByteSpan& input) {
  while (socket_->get_unsent_size() <= kMaxNegotiationOutput) {
    MapPointer map;
    std::optional<VolumeView> view;
    Client* client = context_.cluster.get_client();
    if (needs_map_) {
      if (!context_.cluster.is_fetch_finished(fetch_number_)) return false;
      map = context_.store.get_map();
      if (map == nullptr) return false;
      view.emplace(*map, context_.cluster.get_host_name());
      // A blocked host gets no session and no export.
      if (client == nullptr && !view->is_blocked()) return false;
      needs_map_ = false;
    }
    switch (negotiation_.consume_input(input, view ? &*view : nullptr)) {
      case Negotiation::Step::kContinue:
        break;
      case Negotiation::Step::kNeedsInput:
        return true;
      case Negotiation::Step::kNeedsMap:
        fetch_number_ = context_.cluster.request_fetch();
        needs_map_ = true;
        return false;
      case Negotiation::Step::kNeedsKnownMap:
        // Over TCP, nbdinfo and qemu-nbd delay their options by 40 to 200 ms per listed export.
        handshake_start_time_ = context_.reactor.get_time();
        needs_map_ = true;
        break;
      case Negotiation::Step::kClose:
        is_closing_ = true;
        return false;
      case Negotiation::Step::kTransmit:
        const Export& target = negotiation_.get_export();
        open_volume_ = context_.cluster.get_open_volume_reporter().add_open_volume(
            target.volume.id, target.volume.open_version);
        transmission_.emplace(
            *socket_, target, *client, context_.pool, context_.store,
            WriteOrder::create(context_.write_orders, context_.reactor, target.volume.id),
            [this] { close(); }, context_.reactor, context_.metrics);
        return transmit(input);
    }
  }
  return false;
}

bool NbdConnection::transmit(ByteSpan& input) {
  const Transmission::Step step = transmission_->consume_input(input);
  if (step == Transmission::Step::kAbort) close();
  is_closing_ = step == Transmission::Step::kClose;
  return step == Transmission::Step::kNeedsInput;
}

void NbdConnection::check_timeouts() {
  if (socket_ == nullptr) return;
  const Timestamp now = context_.reactor.get_time();
  if (!transmission_) {
    if (now - handshake_start_time_ < context_.options.handshake_timeout) return;
    record_probe("nbd.handshake_timeout");
    close();
  } else if (!transmission_->is_waiting_for_client()) {
    progress_time_ = now;
  } else if (context_.pool.is_exhausted() &&
             now - progress_time_ >= context_.options.stall_timeout) {
    record_probe("nbd.stall_timeout");
    close();
  }
}

// Requests that have not been started are dropped.
void NbdConnection::close() {
  if (socket_ == nullptr) return;
  if (transmission_) transmission_->close_output();
  socket_.reset();
  open_volume_.reset();
  unlink();
}

}  // namespace symblock::nbd
