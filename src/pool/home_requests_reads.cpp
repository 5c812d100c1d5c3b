// The homes' reads, which wait for their volume's turn.
#include "base/test_hooks.hpp"
#include "pool/home_requests.hpp"
#include "pool/read_listing.hpp"

namespace symblock::pool {
namespace {

// More would fill the device's queue, where they delay commits and block the submitting thread.
constexpr size_t kMaxActiveReadCount = 32;
// One volume's part of them while another volume commits (journal/commits-beside-bulk-load.md).
constexpr ptrdiff_t kMaxVolumeReadCount = 8;

}  // namespace

bool HomeRequests::can_start_read(VolumeId volume_id) const {
  return active_read_volumes_.size() < kMaxActiveReadCount &&
         (!context_.store.get_host_activity().has_urgent_writes() ||
          volume_id == last_urgent_volume_ ||
          std::ranges::count(active_read_volumes_, volume_id) < kMaxVolumeReadCount ||
          !is_rule_enabled("pool.reads_yield_to_commits"));
}

void HomeRequests::start_waiting_reads() {
  const auto start_read = [this](const WaitingRead& read) {
    if (context_.messenger.find_channel(read.origin.channel_id) == nullptr) return;
    context_.scheduler.add_task(read_blocks(read.origin, read.request));
  };
  while (!waiting_reads_.empty() && can_start_read(waiting_reads_.front().request.volume_id)) {
    WaitingRead& read = waiting_reads_.pop();
    start_read(read);
    waiting_read_pool_.release(read);
  }
  // These overtake only while the first waiting read is beyond its own volume's limit.
  for (const WaitingRead& read : new_reads_) {
    if (can_start_read(read.request.volume_id)) {
      start_read(read);
      continue;
    }
    const VolumeLimits* limits = context_.get_map().find_limits(read.request.volume_id);
    waiting_reads_.push(waiting_read_pool_.acquire() = read,
                        limits != nullptr ? limits->weight : kDefaultVolumeWeight);
  }
  new_reads_.clear();
}

bool HomeRequests::handle_read(const RequestOrigin& origin, ByteSpan body) {
  const auto request = consume_value<PoolReadRequest>(body);
  if (!request || !is_valid_read_request(*request)) return false;
  context_.store.get_host_activity().record_read();
  new_reads_.push_back({origin, *request});
  return true;
}

Task<> HomeRequests::read_blocks(RequestOrigin origin, PoolReadRequest request) {
  const bool has_data = (request.flags & kPoolReadBitmapOnly) == 0;
  active_read_volumes_.push_back(request.volume_id);
  if (free_read_states_.empty()) {
    free_read_states_.emplace_back(new ReadState{{}, {context_, resources_.peers}});
  }
  std::unique_ptr<ReadState> state = std::move(free_read_states_.back());
  free_read_states_.pop_back();
  std::vector<StoredBlock>& blocks = state->blocks;
  VerifiedRead& read = state->read;
  const RoutingKey key = get_routing_key(request.volume_id, request.first_block);
  const ExtentId id{get_base_index(key), get_extent_key({request.volume_id, request.first_block})};
  const bool has_absent_blocks = (request.flags & kPoolReadAbsent) != 0;
  BlockBitmap absent_blocks;
  PoolStatus status = PoolStatus::kStale;
  while (status == PoolStatus::kStale) {
    blocks.clear();
    const bool is_loaded = co_await load_read_extent(context_.store.get_loader(), id, request);
    status = is_loaded ? check_home(origin, key) : PoolStatus::kUnavailable;
    if (status == PoolStatus::kOk) {
      status = is_in_sync(id.base_index) ? list_read_blocks(context_, id, request, blocks)
                                         : PoolStatus::kUnavailable;
    }
    if (has_absent_blocks) {
      absent_blocks = status == PoolStatus::kOk
                          ? list_absent_blocks(context_, id, request.cut_version)
                          : BlockBitmap();
    }
    if (status != PoolStatus::kOk || !has_data || blocks.empty()) break;
    status = co_await read.read_blocks(context_.store.get_file(), blocks);
  }
  const size_t data_count = has_data ? blocks.size() : 0;
  const bool has_version = (request.flags & kPoolReadVersion) != 0;
  const size_t size = sizeof(BlockBitmap) + data_count * (sizeof(uint32_t) + kBlockSize) +
                      (has_absent_blocks ? sizeof absent_blocks : 0) +
                      (has_version ? sizeof(WriteVersion) : 0);
  // With kCorrupt, the home can still use the blocks that match their checksums.
  if (status != PoolStatus::kOk && status != PoolStatus::kCorrupt) {
    context_.send_reply(origin, status);
  } else if (std::byte* output = context_.append_reply(origin, status, size)) {
    BlockBitmap bitmap;
    for (const StoredBlock& block : blocks) {
      bitmap.set(static_cast<uint32_t>(block.address.block_index - request.first_block));
    }
    output = store_value(output, bitmap);
    for (size_t index = 0; index < data_count; ++index) {
      output = store_value(output, read.get_block(index).checksum);
    }
    for (size_t index = 0; index < data_count; ++index) {
      output = store_bytes(output, read.get_block(index).get_bytes());
    }
    if (has_absent_blocks) output = store_value(output, absent_blocks);
    if (has_version) {
      store_value(output, blocks.empty() ? get_deletion_version(request) : blocks.front().version);
    }
    context_.metrics.pool_read_bytes += data_count * kBlockSize;
  }
  active_read_volumes_.erase(std::ranges::find(active_read_volumes_, request.volume_id));
  co_await read.store_repairs();
  free_read_states_.push_back(std::move(state));
}

}  // namespace symblock::pool
