#include "controller/replication/copy_worker.hpp"

#include <utility>

#include "base/checksum.hpp"
#include "base/test_hooks.hpp"

namespace symblock {
namespace {

Identity make_worker_identity(Identity identity) {
  identity.shard = get_worker_id(identity.shard);
  return identity;
}

}  // namespace

CopyWorker::CopyWorker(Reactor& reactor, MapStore& store, Identity identity,
                       MutableByteSpan cache_region, Duration timeout)
    : reactor_(reactor),
      cache_region_(cache_region),
      timeout_(timeout),
      messenger_(reactor, store, make_worker_identity(std::move(identity)), *this),
      timer_(reactor.add_timer(timeout, [this] { close_silent_links(); })) {}

void CopyWorker::fetch_blocks(ShardId source, std::vector<BlockTransfer> transfers,
                              FetchCallback callback) {
  reactor_.post([this, source, fetch = Fetch{std::move(transfers), std::move(callback)}]() mutable {
    start_fetch(source, std::move(fetch));
  });
}

void CopyWorker::start_fetch(ShardId source, Fetch fetch) {
  if (const MapPointer& map = messenger_.get_map(); !map || !map->is_node_up(source.node)) {
    return fetch.callback(std::move(fetch.transfers));
  }
  SourceLink& link = links_.try_emplace(source, source).first->second;
  if (link.find_channel() == nullptr) link.attach_channel(messenger_.connect_worker(source));
  if (link.fetches.empty()) link.record_progress(reactor_.get_time());
  std::byte* output = link.find_channel()->append_frame(
      MessageType::kCopyRead, fetch.transfers.size() * sizeof(ListedBlock));
  for (const BlockTransfer& transfer : fetch.transfers)
    output = store_value(output, transfer.block);
  link.fetches.push_back(std::move(fetch));
}

bool CopyWorker::handle_message(Channel& channel, const Message& message) {
  if (channel.get_peer().kind != PeerKind::kNode) return false;
  if (message.type == MessageType::kCopyRead) return handle_read(channel, message.body);
  auto* link = find_link<SourceLink>(channel);
  return message.type == MessageType::kCopyBlock && link != nullptr &&
         handle_block(*link, message.body);
}

bool CopyWorker::handle_read(Channel& channel, ByteSpan body) {
  if (body.size() > kMaxCopyReadBlockCount * sizeof(ListedBlock)) return false;
  while (const auto block = consume_value<ListedBlock>(body)) {
    std::byte* output = channel.append_frame(MessageType::kCopyBlock, kBlockSize + 1);
    output[kBlockSize] = std::byte{read_dirty_block(cache_region_, *block, output)};
  }
  return body.empty();
}

bool CopyWorker::handle_block(SourceLink& link, ByteSpan body) {
  if (link.fetches.empty() || body.size() != kBlockSize + 1) return false;
  link.record_progress(reactor_.get_time());
  Fetch& fetch = link.fetches.front();
  BlockTransfer& transfer = fetch.transfers[fetch.reply_count++];
  const ByteSpan contents = body.first(kBlockSize);
  transfer.is_complete =
      (body.back() == std::byte{1} && compute_checksum(contents) == transfer.block.checksum) ||
      !is_rule_enabled("verify_fetched_blocks");
  if (transfer.is_complete) store_bytes(transfer.destination, contents);
  if (fetch.reply_count < fetch.transfers.size()) return true;
  fetch.callback(std::move(fetch.transfers));
  link.fetches.pop_front();
  return true;
}

void CopyWorker::handle_close(Channel& channel, int /*error*/) {
  auto* link = find_link<SourceLink>(channel);
  if (link == nullptr) return;
  link->detach_channel();
  for (Fetch& fetch : std::exchange(link->fetches, {})) fetch.callback(std::move(fetch.transfers));
}

void CopyWorker::handle_map(const ClusterMap* /*previous*/) {
  const ClusterMap& map = *messenger_.get_map();
  const bool is_evicted = !map.is_node_up(messenger_.get_identity().shard.node);
  for (const auto& [source, link] : links_) {
    if (is_evicted || !map.is_node_up(source.node)) link.close_channel(messenger_);
  }
}

void CopyWorker::close_silent_links() {
  for (auto& [source, link] : links_) {
    if (!link.fetches.empty() && link.claim_timeout(reactor_.get_time(), timeout_)) {
      link.close_channel(messenger_);
    }
  }
}

}  // namespace symblock
