#include "wire/channel_state.hpp"

#include "wire/datagram_requester.hpp"
#include "wire/datagram_responder.hpp"

namespace symblock {

std::byte* Channel::append_held_output(size_t size) {
  if (is_closed_) held_output_.clear();
  return held_output_.append(size);
}

std::byte* Channel::begin_segmented_frame(MessageType type, size_t body_size) {
  finish_frame();
  std::byte* frame = segment_link_->try_append_frame(type, get_frame_header_size(type) + body_size);
  return frame != nullptr ? store_frame_header(frame, type, body_size)
                          : begin_frame(output_, type, body_size);
}

void Channel::store_blocks(std::byte* destination, std::span<const ByteSpan> blocks) {
  if (output_ == nullptr || blocks.empty() || !is_within(destination, unfinished_frame_) ||
      !has_verified_blocks(load_value<FrameHeader>(unfinished_frame_.data()).type,
                           is_host_channel_)) {
    if (is_host_channel_) {
      const auto& channel = static_cast<ChannelState&>(*this);
      if (channel.requester_link != nullptr) channel.requester_link->limit_checksum(destination);
      if (channel.responder_link != nullptr) channel.responder_link->limit_checksum(destination);
    }
    for (const ByteSpan block : blocks) destination = store_bytes(destination, block);
    return;
  }
  const MutableByteSpan frame = std::exchange(unfinished_frame_, {});
  const auto block_offset = static_cast<size_t>(destination - frame.data());
  if (segment_link_ != nullptr) segment_link_->mark_block_bytes(frame.subspan(block_offset));
  const ChecksumScope scope =
      choose_prefix_scope(block_offset - sizeof(ChecksummedHeader), protocol_version_);
  if (scope.mode == ChecksumMode::kMaskedPrefix) {
    toggle_block_mask(destination, compute_block_mask(blocks));
  }
  store_frame_checksums(frame, scope);
  output_->store_output(destination, blocks);
}

ByteBuffer Channel::take_message_buffer(ByteSpan body) {
  return static_cast<ChannelState&>(*this).assembler.take_buffer(body.data());
}

size_t Channel::measure_output() const {
  const size_t size = output_ != nullptr ? output_->get_unsent_size() : held_output_.size();
  may_have_output_ = size != 0;
  return size;
}

size_t Channel::get_unsent_segment_size() const { return segment_link_->get_unsent_size(); }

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

void ChannelState::prefetch_state(PrefetchStage stage) const {
  if (stage == PrefetchStage::kEntries) return prefetch_range(this, &limits.pending_address);
  DatagramRequester::prefetch_link(*this);
  DatagramResponder::prefetch_link(*this);
  __builtin_prefetch(limits.host_usage);
  __builtin_prefetch(context);
}

void ChannelState::mark_established() {
  phase = ChannelPhase::kEstablished;
  is_established_ = true;
  is_host_channel_ |= peer_.kind == PeerKind::kHost;
  finish_frame();
  output_ = connection.get();
  const ByteBuffer held_output = std::move(held_output_);
  if (held_output.empty()) return;
  may_have_output_ = true;
  MutableByteSpan frames(output_->append_output(held_output.size()), held_output.size());
  store_bytes(frames.data(), held_output.get_bytes());
  // They got their checksums before the protocol version was known.
  while (!frames.empty()) {
    const auto header = load_value<FrameHeader>(frames.data());
    const size_t size = get_frame_header_size(header.type) + header.body_size;
    if (has_frame_checksums(header.type)) finish_whole_frame(frames.first(size));
    frames = frames.subspan(size);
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
  segment_link_ = nullptr;
}

void ChannelState::add_segment_link(SegmentContext& segment_context) {
  owned_segment_link_ = std::make_unique<SegmentLink>(segment_context, *this);
  segment_link_ = owned_segment_link_.get();
}

}  // namespace symblock
