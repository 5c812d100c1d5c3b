#include "pool/peer_links.hpp"

#include "base/test_hooks.hpp"

namespace symblock::pool {
namespace {

// In failure timeouts. A reply waits behind copied blocks, so these exceed a heartbeat's.
constexpr int kReportDelay = 4;
constexpr int kReconnectDelay = 10;
// Added to an interval that must be exceeded, not only reached.
constexpr Duration kClockResolution{1};
constexpr uint64_t kPingTag = 0;

}  // namespace

FetchOutcome PeerReply::get_outcome(size_t index) const {
  return load_value<FetchedBlock>(&payload[index * kFetchedBlockSize]).outcome;
}

BlockData PeerReply::get_block(size_t index) const {
  const std::byte* bytes = &payload[index * kFetchedBlockSize];
  return {load_value<FetchedBlock>(bytes).checksum, bytes + sizeof(FetchedBlock)};
}

template <PackedValue Request>
Task<PeerReply> PeerLinks::send_request(ShardId peer, MessageType type, Request request,
                                        ByteSpan payload) {
  if (!context_.is_serving || !context_.get_map().is_node_up(peer.node)) co_return PeerReply();
  Link& link = links_.try_emplace(peer, peer).first->second;
  Channel& channel = link.get_or_connect(context_.messenger);
  const Timestamp now = context_.scheduler.get_time();
  // Connections that fail one after the other count as one wait.
  if (link.requests.empty() &&
      (!link.is_awaiting_reply || now - link.close_time > context_.options.failure_timeout)) {
    link.record_progress(now);
  }
  link.is_awaiting_reply = true;
  request.tag = next_tag_++;
  Future<PeerReply> reply;
  link.requests.emplace(request.tag, &reply);
  channel.send(type, request, payload);
  co_return co_await reply;
}

Task<PeerReply> PeerLinks::compare_replica(ShardId peer, CompareRequest request,
                                           std::span<const ExtentDigest> digests) {
  return send_request(peer, MessageType::kReplicaCompare, request, std::as_bytes(digests));
}

Task<PeerReply> PeerLinks::fetch_blocks(ShardId peer, std::span<const StoredBlock> blocks) {
  PeerReply reply = co_await send_request(peer, MessageType::kReplicaFetch, FetchRequest(),
                                          std::as_bytes(blocks));
  bool is_valid = reply.payload.size() == blocks.size() * kFetchedBlockSize;
  for (size_t index = 0; is_valid && index < blocks.size(); ++index) {
    is_valid =
        reply.get_outcome(index) != FetchOutcome::kIntact || reply.get_block(index).is_intact();
    if (!is_valid) context_.record_damaged_message(peer, blocks[index].address);
  }
  if (!is_valid) reply.status = PoolStatus::kUnavailable;
  co_return reply;
}

Task<ByteVector> PeerLinks::confirm_overwrites(ShardId peer, ConfirmRequest request,
                                               std::span<const StoredBlock> blocks) {
  PeerReply reply =
      co_await send_request(peer, MessageType::kReplicaConfirm, request, std::as_bytes(blocks));
  reply.payload.resize(blocks.size(), std::byte{0});
  co_return std::move(reply.payload);
}

// NOLINTNEXTLINE(readability-make-member-function-const): changes a link through the channel.
bool PeerLinks::handle_reply(Channel& channel, ByteSpan body) {
  auto* link = find_link<Link>(channel);
  if (link == nullptr) return false;
  link->record_progress(context_.scheduler.get_time());
  return link->assembler.add_frame(body, [link](ByteSpan reply) {
    const auto header = consume_value<PoolReply>(reply);
    if (!header) return false;
    if (header->tag == kPingTag) return true;
    const auto request = link->requests.extract(header->tag);
    if (request.empty()) return false;
    link->is_awaiting_reply = !link->requests.empty();
    request.mapped()->set_value({header->status, {reply.begin(), reply.end()}});
    return true;
  });
}

// NOLINTNEXTLINE(readability-make-member-function-const): changes a link through the channel.
void PeerLinks::handle_close(Channel& channel) {
  auto* link = find_link<Link>(channel);
  if (link == nullptr) return;
  link->detach_channel();
  link->assembler = {};
  link->close_time = context_.scheduler.get_time();
  link->restart_timeout(link->close_time);
  for (const auto& [tag, reply] : std::exchange(link->requests, {})) reply->set_value({});
}

void PeerLinks::handle_tick() {
  const Timestamp now = context_.scheduler.get_time();
  const Duration timeout = context_.options.failure_timeout;
  for (auto& [peer, link] : links_) {
    if (!link.is_awaiting_reply) continue;
    const bool is_usable = context_.is_serving && context_.get_map().is_node_up(peer.node);
    if (link.requests.empty() && (!is_usable || now - link.close_time > timeout)) {
      link.is_awaiting_reply = false;
      continue;
    }
    Channel* channel = link.find_channel();
    // A peer that answers pings waits for its disk, which its own control loop judges.
    if (channel != nullptr && link.claim_probe(now, timeout + kClockResolution) &&
        is_rule_enabled("pool.ping_peers")) {
      channel->send(MessageType::kPoolPing, PoolPingRequest{kPingTag});
    }
    if (is_usable && link.get_silence(now) > kReportDelay * timeout) {
      context_.control.report_unresponsive(peer.node);
    }
    if (!is_usable || link.claim_timeout(now, kReconnectDelay * timeout + kClockResolution)) {
      link.close_channel(context_.messenger);
    }
  }
}

}  // namespace symblock::pool
