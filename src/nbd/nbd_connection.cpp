#include "nbd/nbd_connection.hpp"

#include <utility>

#include "base/test_hooks.hpp"

namespace symblock::nbd {
namespace {

// No further option is handled while more than this is unsent.
constexpr size_t kMaxNegotiationOutput = size_t{64} << 10;
// The siblings' reports need etcd, which an open connection should not. Slower ones delay only
// writes.
constexpr Duration kMaxSiblingWait = std::chrono::milliseconds(200);

}  // namespace

NbdConnection::NbdConnection(const ThreadContext& context, std::unique_ptr<Connection> socket)
    : context_(context),
      socket_(std::move(socket)),
      negotiation_(*socket_, context.record_refusal),
      handshake_start_time_(context.reactor.get_time()),
      progress_time_(handshake_start_time_) {
  socket_->set_handler(*this);
}

void NbdConnection::handle_input(ByteSpan bytes) {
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

MutableByteSpan NbdConnection::get_input_destination() {
  return transmission_ && backlog_.empty() ? transmission_->get_missing_payload()
                                           : MutableByteSpan();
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
  if (transmission_) return transmit(input);
  return is_attached_ ? finish_negotiation(input) : negotiate(input);
}

bool NbdConnection::negotiate(ByteSpan& input) {
  while (socket_->get_unsent_size() <= kMaxNegotiationOutput) {
    MapPointer map;
    std::optional<VolumeView> view;
    if (needs_map_) {
      if (!context_.cluster.is_fetch_finished(fetch_number_)) return false;
      map = context_.store.get_map();
      if (map == nullptr) return false;
      view.emplace(*map, context_.cluster.get_host_name());
      // A blocked host gets no session and no export.
      if (context_.cluster.get_session() == nullptr && !view->is_blocked()) return false;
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
        // Over TCP, nbdinfo and qemu-nbd delay their options by 40 to 200 ms per listed export.
        if (negotiation_.has_listed_exports()) handshake_start_time_ = context_.reactor.get_time();
        return false;
      case Negotiation::Step::kClose:
        is_closing_ = true;
        return false;
      case Negotiation::Step::kSelected:
        start_attachment();
        return false;
    }
  }
  return false;
}

void NbdConnection::start_attachment() {
  const Export& target = negotiation_.get_export();
  volume_.emplace(context_.cluster, context_.metrics,
                  AttachedVolume::Target{.export_name = target.name,
                                         .volume = target.volume,
                                         .is_writable = !target.is_read_only,
                                         .is_ordered = !target.is_read_only});
  is_attached_ = true;
}

bool NbdConnection::finish_negotiation(ByteSpan& input) {
  if (!member_) {
    if (volume_->is_open_pending()) return false;
    const Result<void> opening = volume_->finish_open();
    if (!opening) {
      end_attachment();
      is_closing_ = negotiation_.refuse_export(opening.error()) == Negotiation::Step::kClose;
      return !is_closing_ && negotiate(input);
    }
    if (!negotiation_.get_export().is_read_only) {
      member_.emplace(context_.cluster.get_session()->connection_order,
                      volume_->get_attachment_id());
      sibling_deadline_ = context_.reactor.get_time() + kMaxSiblingWait;
    }
  }
  if (member_ && member_->is_blocked() && context_.reactor.get_time() < sibling_deadline_) {
    return false;
  }
  start_transmission(input.size());
  return transmit(input);
}

void NbdConnection::start_transmission(size_t unconsumed_size) {
  const auto measure_input = [this] {
    return backlog_.size() - backlog_position_ + socket_->measure_undelivered_input();
  };
  transmission_.emplace(context_.cluster.get_session()->context, *socket_, negotiation_, *volume_,
                        member_ ? &*member_ : nullptr, context_.pool, context_.host_budget,
                        unconsumed_size + socket_->measure_undelivered_input(), measure_input,
                        [this](std::string_view reason) {
                          if (!reason.empty()) {
                            context_.record_refusal(fmt::format(
                                "export {:?}: {}", negotiation_.get_export().name, reason));
                          }
                          close();
                        });
}

void NbdConnection::end_attachment_if_closed() {
  if (socket_ == nullptr && is_attached_ && volume_->is_drained()) end_attachment();
}

void NbdConnection::end_attachment() {
  is_attached_ = false;
  if (member_) member_->leave();
  // Only NBD_CMD_DISC shows that a client that has used the volume will not reconnect.
  volume_->close(is_closing_ ? AttachedVolume::CloseReason::kDetached
                             : AttachedVolume::CloseReason::kInterrupted);
}

bool NbdConnection::transmit(ByteSpan& input) {
  const Transmission::Step step = transmission_->consume_input(input);
  if (step == Transmission::Step::kAbort) close();
  is_closing_ = step == Transmission::Step::kClose;
  return step == Transmission::Step::kNeedsInput;
}

void NbdConnection::check_timeouts() {
  if (socket_ == nullptr) return end_attachment_if_closed();
  const Timestamp now = context_.reactor.get_time();
  if (!transmission_) {
    const bool is_denied = needs_map_ && context_.cluster.is_denied_since(handshake_start_time_);
    if (!is_denied && now - handshake_start_time_ < context_.options.handshake_timeout) return;
    record_probe("nbd.handshake_timeout");
    if (needs_map_ || is_attached_) {
      context_.record_refusal(context_.cluster.describe_wait());
    }
    close();
  } else if (!transmission_->is_waiting_for_client()) {
    progress_time_ = now;
  } else if (transmission_->is_memory_exhausted() &&
             now - progress_time_ >= context_.options.stall_timeout) {
    record_probe("nbd.stall_timeout");
    context_.record_refusal(
        fmt::format("a client of {:?} stalled with memory that other requests wait for",
                    negotiation_.get_export().name));
    close();
  }
}

// Requests that have not been started are dropped.
void NbdConnection::close() {
  if (socket_ == nullptr) return;
  if (transmission_) transmission_->close_output();
  socket_.reset();
  if (is_attached_) volume_->handle_disconnection();
  unlink();
  end_attachment_if_closed();
}

}  // namespace symblock::nbd
