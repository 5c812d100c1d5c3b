#include "nbd/nbd_connection.hpp"

#include <utility>

#include "base/test_hooks.hpp"
#include "frontend/export_lookup.hpp"
#include "map/data_loss.hpp"
#include "map/map_check.hpp"

namespace symblock::nbd {
namespace {

// No further option is handled while more than this is unsent.
constexpr size_t kMaxNegotiationOutput = size_t{64} << 10;

// A process whose connection ended with its session got no error for its writes, and repeats them.
Result<void> check_grant_of_predecessors(const ClusterMap& map, const Attachment& attachment) {
  const Host* host = map.find_host(attachment.host_id);
  const Grant* grant = host != nullptr ? host->find_grant(attachment.volume_id) : nullptr;
  if (grant == nullptr || !attachment.is_writable) return {};
  // Unlike list_predecessors, this includes the attachments of a deleted host.
  for (const Attachment* predecessor : list_attachments(map, attachment.volume_id)) {
    if (predecessor->export_name == attachment.export_name && predecessor->is_writable &&
        !predecessor->is_dropped && !grant->allows_writes(predecessor->since_version) &&
        map.find_session(predecessor->session_id) == nullptr &&
        compare_clients(*predecessor, attachment) == ClientMatch::kCertain) {
      return make_error(
          EACCES, "this process opened volume {:?} before its host lost write access to it; {}",
          attachment.export_name, describe_detachment(map, *predecessor));
    }
  }
  return {};
}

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
  return attachment_id_ != 0 ? finish_negotiation(input) : negotiate(input);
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
  const uint64_t process_namespace = context_.options.process_namespace;
  process_id_ = process_namespace != 0 ? socket_->get_remote_process_id() : 0;
  attachment_id_ = context_.cluster.get_session()->attachments.record_open(
      {.volume_id = target.volume.id,
       .export_name = target.name,
       .is_writable = !target.is_read_only,
       .process_id = process_id_,
       .process_namespace = process_namespace});
}

// Only a committed attachment shows that the name is current, and keeps it from being reused.
bool NbdConnection::finish_negotiation(ByteSpan& input) {
  AttachmentRecorder& attachments = context_.cluster.get_session()->attachments;
  if (attachments.is_open_pending(attachment_id_)) return false;
  const MapPointer map = context_.store.get_map();
  const Attachment* attachment = map->find_attachment(attachment_id_);
  if (const auto checked = check_export(*map, attachment); !checked) {
    attachments.record_close(std::exchange(attachment_id_, 0));
    is_closing_ = negotiation_.refuse_export(checked.error()) == Negotiation::Step::kClose;
    return !is_closing_ && negotiate(input);
  }
  start_transmission(*attachment, input.size());
  return transmit(input);
}

// The name may have passed to another volume before the attachment reserved it.
Result<void> NbdConnection::check_export(const ClusterMap& map,
                                         const Attachment* attachment) const {
  const Export& target = negotiation_.get_export();
  const auto volume = find_export({map, context_.cluster.get_host_name()}, target.name);
  if (!volume) return tl::unexpected(volume.error());
  if ((*volume)->id != target.volume.id) {
    return make_error(ENOENT, "name {:?} passed to another volume during the handshake",
                      target.name);
  }
  if (attachment == nullptr) {
    return make_error(ENOSPC,
                      "cannot attach volume {:?}: its grant has just changed, or there are {} "
                      "attachments, or {} of this host; 'symblock volume detach' erases "
                      "interrupted ones",
                      target.name, kMaxAttachmentCount, kMaxHostAttachmentCount);
  }
  // An open attachment counts too, because its server may not have noticed that it has ended.
  const Attachment& first = find_first_attachment(map, *attachment);
  if (!is_opened_before_recovery(**volume, get_open_version(first))) {
    return check_grant_of_predecessors(map, *attachment);
  }
  return make_error(
      EACCES,
      "a loss of volume {:?} was accepted since a client opened it that may be this one; {}",
      target.name, describe_detachment(map, first));
}

void NbdConnection::start_transmission(const Attachment& attachment, size_t unconsumed_size) {
  Export target = negotiation_.get_export();
  target.volume.handle_id = attachment.id;
  target.volume.earlier_open_version =
      get_open_version(find_first_attachment(*context_.store.get_map(), attachment));
  FrontEndSession& session = *context_.cluster.get_session();
  // A client that reconnects has had the volume open since its previous connection.
  open_volume_ = context_.cluster.get_open_volume_reporter().add_open_volume(
      target.volume.id, target.volume.earlier_open_version);
  const auto order =
      WriteOrder::create(context_.write_orders, context_.reactor, attachment, [this]() -> uint64_t {
        if (!transmission_) return 0;
        return transmission_->get_input_position() + backlog_.size() - backlog_position_ +
               socket_->measure_undelivered_input();
      });
  // A write that precedes the end of the handshake may have waited through other connections'
  // barriers, even before this connection was accepted.
  if (is_rule_enabled("nbd.revoke_early_input")) {
    order->revoke_input(unconsumed_size + socket_->measure_undelivered_input());
  }
  check_process();
  negotiation_.accept_export();
  const auto close_connection = [this](bool is_revoked) {
    if (is_revoked) {
      context_.record_refusal(
          fmt::format("another connection to {:?} may have overtaken a write that stalled, was "
                      "abandoned, or was sent during the handshake",
                      negotiation_.get_export().name));
    }
    close();
  };
  transmission_.emplace(*socket_, target, attachment, session, context_.pool, context_.host_budget,
                        order, close_connection, context_.metrics);
  if (target.is_read_only) {
    session.attachments.record_reconnection(attachment_id_, [](SessionId /*id*/) { return false; });
  } else {
    session.barrier_requester.start_barrier(attachment, order);
  }
}

void NbdConnection::end_attachment_if_closed() {
  if (socket_ != nullptr || attachment_id_ == 0) return;
  if (transmission_ && transmission_->has_unfinished_requests()) return;
  FrontEndSession& session = *context_.cluster.get_session();
  session.barrier_requester.cancel_barrier(attachment_id_);
  const AttachmentId id = std::exchange(attachment_id_, 0);
  if (!transmission_) return session.attachments.record_close(id);
  // Only NBD_CMD_DISC shows that a client that has used the volume will not reconnect.
  if (!is_closing_) return session.attachments.record_interruption(id, process_id_);
  session.attachments.record_disconnection(id, process_id_);
}

// A client such as nbd-client passes its socket on, and another process may then reconnect for it.
void NbdConnection::check_process() {
  if (process_id_ == 0 || !context_.options.has_process_exited(process_id_)) return;
  if (socket_->poll_peer_check() != PeerState::kOpen) return;
  process_id_ = 0;
  context_.cluster.get_session()->attachments.record_orphan(attachment_id_);
}

bool NbdConnection::transmit(ByteSpan& input) {
  const Transmission::Step step = transmission_->consume_input(input);
  if (step == Transmission::Step::kAbort) close();
  is_closing_ = step == Transmission::Step::kClose;
  return step == Transmission::Step::kNeedsInput;
}

void NbdConnection::check_timeouts() {
  if (socket_ == nullptr) return end_attachment_if_closed();
  if (transmission_) check_process();
  const Timestamp now = context_.reactor.get_time();
  if (!transmission_) {
    const bool is_denied = needs_map_ && context_.cluster.is_denied_since(handshake_start_time_);
    if (!is_denied && now - handshake_start_time_ < context_.options.handshake_timeout) return;
    record_probe("nbd.handshake_timeout");
    if (needs_map_ || attachment_id_ != 0) {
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
  open_volume_.reset();
  unlink();
  end_attachment_if_closed();
}

}  // namespace symblock::nbd
