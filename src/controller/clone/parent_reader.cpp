#include "controller/clone/parent_reader.hpp"

#include <boost/container/small_vector.hpp>

#include "base/test_hooks.hpp"
#include "controller/shard_context.hpp"

namespace symblock {
namespace {

// Each returns false if the reply is no answer.

// A lost range counts as allocated, so that its reads report the loss.
bool store_query_reply(ParentBlocks& blocks, uint32_t first_index, uint32_t block_count,
                       IoStatus status, ByteSpan body) {
  const auto bitmap = consume_value<BlockBitmap>(body);
  const bool is_lost = status == IoStatus::kDataLost;
  if (!is_lost && (status != IoStatus::kOk || !bitmap)) return false;
  for (uint32_t index = 0; index < block_count; ++index) {
    if (is_lost || bitmap->test(index)) blocks.marked_blocks.set(first_index + index);
  }
  return true;
}

// A lost range reads like damaged blocks, so the clone can still overwrite it.
bool store_read_reply(ParentBlocks& blocks, uint32_t first_index, uint32_t block_count,
                      IoStatus status, ByteSpan body) {
  constexpr size_t kEntrySize = sizeof(uint32_t) + kBlockSize;
  const bool is_lost = status == IoStatus::kDataLost;
  if (!is_lost && (status != IoStatus::kOk || body.size() != block_count * kEntrySize)) {
    return false;
  }
  blocks.payload.resize(blocks.block_count * kEntrySize);
  std::byte* checksums = blocks.payload.data() + first_index * sizeof(uint32_t);
  std::byte* data = blocks.payload.data() + blocks.block_count * sizeof(uint32_t) +
                    size_t{first_index} * kBlockSize;
  const RecordView reply{{.block_count = block_count}, body.data()};
  for (uint32_t index = 0; index < block_count; ++index) {
    const ByteSpan block = is_lost ? ByteSpan(kZeroBlock) : reply.get_block(index);
    const uint32_t checksum = compute_checksum(block);
    const bool is_damaged = is_lost ? is_rule_enabled("lost_parent_range_is_damaged")
                                    : checksum != reply.get_checksum(index);
    if (is_damaged) blocks.marked_blocks.set(first_index + index);
    checksums = store_value(checksums, is_damaged ? ~checksum : checksum);
    data = store_bytes(data, block);
  }
  return true;
}

}  // namespace

bool ParentReader::start_read(Ancestors ancestors, IoOperation operation, uint64_t first_block,
                              uint32_t block_count, uint16_t restart_count, Callback callback) {
  const Ancestor& parent = ancestors.front();
  const auto [entry, is_new] = reads_.try_emplace(
      {parent.volume_id, parent.cut.cut_version, first_block, block_count, operation});
  PendingRead& read = entry->second;
  read.callbacks.push_back(std::move(callback));
  if (!is_new) {
    record_probe("controller.parent_read_combined");
    return true;
  }
  boost::container::small_vector<std::pair<ShardId, Piece>, 2> pieces;
  for (uint32_t index = 0; index < block_count; index += pieces.back().second.block_count) {
    const RoutingKey key = get_routing_key(parent.volume_id, first_block + index);
    const Slice& slice = context_.get_map().get_slice(key);
    if (!slice.home || context_.get_peer_link(slice.home->shard).get_channel() == nullptr) {
      reads_.erase(entry);
      return false;
    }
    pieces.emplace_back(
        slice.home->shard,
        Piece{entry, index, std::min(block_count - index, count_blocks_in_slice(slice, key))});
  }
  record_probe(pieces.size() == 1 ? "controller.parent_read" : "controller.parent_read_split");
  read.blocks = std::make_shared<ParentBlocks>(ParentBlocks{first_block, block_count});
  read.piece_count = pieces.size();
  read.restart_count = restart_count;
  const size_t level = is_rule_enabled("window_per_clone_level") ? ancestors.size() : 0;
  for (const auto& [shard, piece] : pieces) {
    Window& window = windows_.try_emplace({shard, level}, Window{shard}).first->second;
    window.waiting_pieces.push_back(piece);
    // Otherwise the window is full, or the call that is sending its pieces continues.
    if (window.waiting_pieces.size() == 1) send_pieces(window);
  }
  return true;
}

void ParentReader::send_pieces(Window& window) {
  const size_t max_size =
      context_.router.get_max_forwarded_bytes() / context_.options.memory_divisor;
  while (!window.waiting_pieces.empty() && window.sent_block_count * kBlockSize <= max_size) {
    const Piece piece = window.waiting_pieces.front();
    window.waiting_pieces.pop_front();
    const ReadKey& key = piece.read->first;
    // With that hop count, a shard that is no longer the home answers kRetry.
    const IoRequest header{.volume_id = key.volume_id,
                           .offset = (key.first_block + piece.first_index) * kBlockSize,
                           .length = piece.block_count * kBlockSize,
                           .operation = key.operation,
                           .hop_count = UINT8_MAX,
                           .flags = kIoInherited,
                           .restart_count = piece.read->second.restart_count,
                           .cut_version = key.cut_version};
    const auto handle_reply = [this, &window, piece](const IoReply& reply, ByteSpan body) {
      window.sent_block_count -= piece.block_count;
      send_pieces(window);
      finish_piece(piece, reply.status, body);
    };
    PeerLink& link = context_.get_peer_link(window.shard);
    if (link.send_request(MessageType::kIoRequest, header, 0, handle_reply) != nullptr) {
      window.sent_block_count += piece.block_count;
    } else {
      finish_piece(piece, IoStatus::kRetry, {});
    }
  }
}

void ParentReader::finish_piece(const Piece& piece, IoStatus status, ByteSpan body) {
  PendingRead& read = piece.read->second;
  const auto store_reply =
      piece.read->first.operation == IoOperation::kRead ? store_read_reply : store_query_reply;
  if (read.blocks &&
      !store_reply(*read.blocks, piece.first_index, piece.block_count, status, body)) {
    record_probe("controller.parent_read_failed");
    read.blocks = nullptr;
  }
  if (--read.piece_count != 0) return;
  const PendingRead finished_read = std::move(read);
  reads_.erase(piece.read);
  for (const Callback& callback : finished_read.callbacks) callback(finished_read.blocks);
}

}  // namespace symblock
