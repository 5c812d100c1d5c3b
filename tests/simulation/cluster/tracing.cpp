#include "simulation/cluster/tracing.hpp"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/sinks/null_sink.h>
#include <spdlog/spdlog.h>

#include <array>
#include <cstdio>

#include "block/record.hpp"
#include "wire/frame_checksums.hpp"
#include "wire/io_messages.hpp"
#include "wire/pool_messages.hpp"

namespace symblock::simulation {
namespace {

class TraceSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit TraceSink(const World& world) : world_(world) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {  // NOLINT: spdlog's name.
    fmt::print("{:10.6f} {:16} {}\n", std::chrono::duration<double>(world_.get_time()).count(),
               world_.get_reactor_name(), message.payload);
    flush_();
  }
  void flush_() override { std::fflush(stdout); }  // NOLINT: spdlog's name.

  const World& world_;
};

std::string describe_records(ByteSpan input) {
  std::string text;
  while (const auto record = consume_record(input)) {
    const RecordHeader& header = record->header;
    text += fmt::format(" [version {:#x} volume {} blocks {:#x}+{} flags {} request {:#x}/{}]",
                        header.version, header.volume_id, header.first_block, header.block_count,
                        header.flags, header.session_id, header.request_id);
  }
  return text;
}

std::string describe_words(ByteSpan body) {
  std::string text;
  for (int count = 0; count < 8; ++count) {
    if (const auto word = consume_value<uint64_t>(body)) text += fmt::format(" {:#x}", *word);
  }
  return text;
}

std::string describe_body(MessageType type, ByteSpan body) {
  switch (type) {
    case MessageType::kIoRequest: {
      const auto request = load_value<IoRequest>(body.data());
      return fmt::format(
          "IoRequest tag {:#x} operation {} volume {} offset {} length {} request {:#x}/{} "
          "watermark {} hops {}",
          request.tag, static_cast<int>(request.operation), request.volume_id, request.offset,
          request.length, request.session_id, request.request_id, request.watermark,
          request.hop_count);
    }
    case MessageType::kIoReply: {
      const auto reply = load_value<IoReply>(body.data());
      return fmt::format("IoReply tag {:#x} status {}", reply.tag, static_cast<int>(reply.status));
    }
    case MessageType::kPoolWrite: {
      const auto request = consume_value<PoolWriteRequest>(body).value();
      return fmt::format("PoolWrite tag {:#x} slice {:016x} floor {:#x}{}", request.tag,
                         request.slice_key, request.version_floor, describe_records(body));
    }
    case MessageType::kPoolReply: {
      const auto reply = load_value<PoolReply>(body.data());
      return fmt::format("PoolReply tag {:#x} status {} size {}", reply.tag,
                         static_cast<int>(reply.status), body.size());
    }
    case MessageType::kMirrorRecord:
      return "MirrorRecord" + describe_words(body);
    default:
      return fmt::format("type {} size {}{}", static_cast<int>(type), body.size(),
                         describe_words(body));
  }
}

std::string describe_shard(const ClusterMap& map, ShardId shard) {
  return fmt::format("{}/{}", map.find_node(shard.node)->name, shard.index);
}

std::string describe_slice(const ClusterMap& map, const Slice& slice) {
  std::string text = fmt::format("\n  slice {:016x}:", slice.first_key);
  const auto add_copy = [&](std::string_view role, const CacheCopy& copy) {
    text += fmt::format(" {} {}@{}", role, describe_shard(map, copy.shard), copy.since_epoch);
    if (copy.shared_version != 0) text += fmt::format(" (shared {:#x})", copy.shared_version);
  };
  if (slice.home) add_copy(slice.is_recovering ? "recovering" : "home", *slice.home);
  if (slice.mirror) add_copy("mirror", *slice.mirror);
  if (slice.syncing) add_copy("syncing", *slice.syncing);
  for (const CacheCopy& copy : slice.retained) add_copy("retained", copy);
  for (const RoutingKey key : slice.split_keys) text += fmt::format(" split@{:016x}", key);
  if (slice.merges_with_next) text += " merging";
  if (slice.loss_version != 0) text += fmt::format(" lost@{}", slice.loss_version);
  return text + (slice.may_be_dirty ? " dirty" : " clean");
}

std::string describe_replicas(const ClusterMap& map, const BaseSlice& base) {
  static constexpr std::array kStateNames{"in-sync", "syncing", "retained"};
  std::string text = fmt::format("\n  pool  {:016x}:", base.slices.front().first_key);
  for (const PoolReplica& replica : base.pool_replicas) {
    text += fmt::format(" {} {}@{}", kStateNames.at(static_cast<size_t>(replica.state)),
                        describe_shard(map, replica.shard), replica.since_epoch);
  }
  if (base.pool_loss_version != 0) text += fmt::format(" lost@{}", base.pool_loss_version);
  return text;
}

}  // namespace

LogCapture::LogCapture(const World& world, TraceLevel level) {
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("simulation", std::make_shared<TraceSink>(world)));
  spdlog::set_level(level == TraceLevel::kOff ? spdlog::level::off : spdlog::level::trace);
}

LogCapture::~LogCapture() {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("simulation"));
}

FrameTap::FrameTap(Network& network) {
  network.set_send_observer(
      [this](const StreamInfo& stream, ByteSpan bytes) { handle_bytes(stream, bytes); });
}

void FrameTap::handle_bytes(const StreamInfo& stream, ByteSpan bytes) {
  assemble_frames(stream, partial_frames_[stream.id], bytes, [this](const Frame& frame) {
    for (const Observer& observer : observers_) observer(frame);
  });
}

void assemble_frames(const StreamInfo& stream, ByteVector& buffer, ByteSpan bytes,
                     const FrameTap::Observer& observer) {
  buffer.insert(buffer.end(), bytes.begin(), bytes.end());
  ByteSpan remainder = buffer;
  for (ByteSpan input = remainder; const auto header = consume_value<FrameHeader>(input);) {
    const size_t size = get_frame_header_size(header->type) + header->body_size;
    if (remainder.size() < size) break;
    observer(
        {stream, *header, remainder.first(size).last(header->body_size), remainder.size() - size});
    remainder = input = remainder.subspan(size);
  }
  buffer.erase(buffer.begin(), buffer.end() - static_cast<ptrdiff_t>(remainder.size()));
}

size_t Frame::get_size() const { return get_frame_header_size(header.type) + body.size(); }

void flip_frame_bit(Network& network, const Frame& frame, size_t bit_index) {
  network.flip_bit(frame.stream.id, 8 * (frame.get_size() + frame.trailing_size) - 1 - bit_index);
}

std::string describe_frame(const Frame& frame) {
  return fmt::format("-> {} (stream {}, map {}) {}", frame.stream.destination->get_name(),
                     frame.stream.id, frame.header.map_version,
                     describe_body(frame.header.type, frame.body));
}

std::string describe_map_change(const ClusterMap* previous, const ClusterMap& map) {
  std::string text = fmt::format("map version {}{}: {} volumes, {} sessions", map.version,
                                 map.settings.is_stopping ? " (stopping)" : "", map.volumes->size(),
                                 map.sessions->size());
  for (const auto& [id, node] : *map.nodes) {
    const Node* old_node = previous == nullptr ? nullptr : previous->find_node(id);
    if (old_node != nullptr && old_node->is_up == node.is_up &&
        old_node->incarnation == node.incarnation && old_node->is_draining == node.is_draining) {
      continue;
    }
    text += fmt::format("\n  node {} {}: {}{}, started at {}", id, node.name,
                        node.is_up ? "up" : "down", node.is_draining ? ", draining" : "",
                        node.start_version);
  }
  const MapVersion known_version = previous == nullptr ? 0 : previous->version;
  for (const auto& base : map.base_slices) {
    if (base->pool_epoch > known_version) text += describe_replicas(map, *base);
    for (const Slice& slice : base->slices) {
      if (slice.epoch > known_version) text += describe_slice(map, slice);
    }
  }
  return text;
}

}  // namespace symblock::simulation
