#include "wire/channel_state.hpp"

namespace symblock {

std::byte* Channel::append_held_output(size_t size) {
  if (is_closed_) held_output_.clear();
  return held_output_.append(size);
}

ChannelState::ChannelState(MessengerCore& owner, ChannelId id, const MapReference& adopted_map,
                           PeerKind own_kind, bool is_outgoing)
    : core(owner) {
  id_ = id;
  adopted_map_ = &adopted_map;
  is_host_channel_ = own_kind == PeerKind::kHost;
  is_outgoing_ = is_outgoing;
}

std::byte* ChannelState::append_internal_frame(MessageType type, size_t body_size) {
  return begin_frame(is_closed_ ? nullptr : connection.get(), type, body_size);
}

void ChannelState::mark_established() {
  phase = ChannelPhase::kEstablished;
  is_established_ = true;
  is_host_channel_ |= peer_.kind == PeerKind::kHost;
  finish_frame();
  output_ = connection.get();
  const ByteBuffer held_output = std::move(held_output_);
  if (!held_output.empty()) {
    store_bytes(output_->append_output(held_output.size()), held_output.get_bytes());
  }
}

void ChannelState::set_close_reason(int error, std::string reason) {
  if (!close_reason_.empty()) return;
  close_error_ = error;
  close_reason_ = std::move(reason);
}

void ChannelState::mark_closed() {
  is_closed_ = true;
  finish_frame();
  output_ = nullptr;
}

}  // namespace symblock
